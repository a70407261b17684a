package link

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

var errReceiverClosed = errors.New("the stream from the predecessor has ended")

// Handler takes what arrives on a Receiver, from several tasks. It must retain a buffer that it keeps.
type Handler interface {
	// RelayPiece offers bytes that are not verified yet, and whose batch may have been accepted meanwhile.
	// It never gets the piece that completes a batch, so a successor gets no batch that this member refuses.
	RelayPiece(source *Receiver, piece Piece)
	// AcceptBatch takes the next batch of the log, which is verified. Calls do not overlap. An error ends the stream.
	AcceptBatch(source *Receiver, verified *batch.Batch, body *buffer.Buffer) error
	// AcceptDurable takes the offset that is durable on every predecessor.
	AcceptDurable(offset uint64)
}

// Receiver reads one stream from the predecessor, and its lanes. Each has its own task, which also verifies
// the batches that it completes. An error on any of them ends all. It is safe for concurrent use.
type Receiver struct {
	Conn    *transport.Conn
	epoch   cluster.EpochID
	handler Handler
	// arrivedBytes is the stream's first offset, plus the bytes of batches that it has carried.
	arrivedBytes atomic.Uint64

	// mutex guards the other fields. handler is called without it.
	mutex sync.Mutex
	lanes []*transport.Conn
	// err has ended the stream, or is nil.
	err error
	// arrivals has the batches from nextOffset on of which any byte has arrived, by log offset.
	arrivals   map[uint64]*arrival
	nextOffset uint64
	// isDelivering is true while a task passes batches to handler.
	isDelivering bool
}

// arrival is a batch that is not accepted yet. It holds one reference to body.
type arrival struct {
	body *buffer.Buffer
	// claimed has the ranges of body whose pieces have started to arrive. No byte is received twice.
	claimed       rangeset.Set
	receivedBytes int
	// metadata is nil until the first piece is complete. It then lets each piece be checked while it is in the
	// processor's cache, and beside the other lanes. validBlocks has the ranges of body that have passed.
	metadata    atomic.Pointer[batch.Batch]
	validBlocks rangeset.Set
	// verified is nil until the batch is complete and has passed its checks.
	verified *batch.Batch
}

// NewReceiver returns the receiver of conn, whose first batch is at offset of the log of epoch.
func NewReceiver(conn *transport.Conn, epoch cluster.EpochID, offset uint64, handler Handler) *Receiver {
	r := &Receiver{Conn: conn, epoch: epoch, handler: handler, arrivals: map[uint64]*arrival{}, nextOffset: offset}
	r.arrivedBytes.Store(offset)
	return r
}

// Run reads Conn, and returns the error that ended the stream.
func (r *Receiver) Run() error { return r.end(r.receiveFrames(r.Conn)) }

// RunLane answers the request for a lane on conn, and reads that until the stream ends.
func (r *Receiver) RunLane(conn *transport.Conn) {
	r.mutex.Lock()
	if r.err != nil {
		r.mutex.Unlock()
		return
	}
	r.lanes = append(r.lanes, conn)
	r.mutex.Unlock()
	SendOffset(conn, protocol.TypeReply, 0)
	// A predecessor that could not open all its lanes closes the others unused.
	if conn.WaitForFrame() == nil {
		_ = r.end(r.receiveFrames(conn)) // Run returns the error.
	}
}

// Close ends the stream and its lanes. It does not block.
func (r *Receiver) Close() { _ = r.end(errReceiverClosed) }

// end closes every connection, and returns the first cause that it was given.
func (r *Receiver) end(cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return r.err
	}
	r.err = cause
	r.Conn.Close()
	for _, lane := range r.lanes {
		lane.Close()
	}
	for _, pending := range r.arrivals {
		pending.body.Release()
	}
	clear(r.arrivals)
	return cause
}

// MeasureArrivedBytes returns how much of the log has arrived, including parts of batches.
func (r *Receiver) MeasureArrivedBytes() uint64 { return r.arrivedBytes.Load() }

func (r *Receiver) receiveFrames(conn *transport.Conn) error {
	for {
		header, err := conn.ReadHeader()
		switch {
		case err != nil:
		case header.CallID >= batch.Alignment:
			err = fmt.Errorf("frame of type %d omits %d bytes of padding, expected less than %d", header.Type, header.CallID, batch.Alignment)
		case header.Type == protocol.TypeBatch:
			err = r.receiveBatch(conn, header.BodyBytes, int(header.CallID))
		case header.Type == protocol.TypePiece && header.BodyBytes > protocol.PiecePositionBytes:
			err = r.receivePiece(conn, header.BodyBytes-protocol.PiecePositionBytes, int(header.CallID))
		case header.Type == protocol.TypeDurable:
			err = r.receiveDurable(conn, header.BodyBytes)
		default:
			err = fmt.Errorf("unexpected frame of type %d with %d bytes", header.Type, header.BodyBytes)
		}
		if err != nil {
			return err
		}
	}
}

func (r *Receiver) receiveDurable(conn *transport.Conn, sizeBytes int) error {
	body := buffer.Get(sizeBytes)
	defer body.Release()
	if err := conn.ReadBody(body.Bytes); err != nil {
		return err
	}
	durable, err := protocol.DecodeOffset(body.Bytes)
	if err == nil {
		r.handler.AcceptDurable(durable)
	}
	return err
}

// receiveBatch reads a whole batch, whose own header has its offset.
func (r *Receiver) receiveBatch(conn *transport.Conn, sentBytes, paddingBytes int) error {
	body := buffer.GetContiguous(sentBytes + paddingBytes)
	defer body.Release()
	if err := r.readPadded(conn, body.Bytes, paddingBytes); err != nil {
		return err
	}
	return r.finishBatch(batch.PeekOffset(body.Bytes), body, nil, nil)
}

// readPadded fills destination with the rest of the current frame, followed by paddingBytes zeros.
func (r *Receiver) readPadded(conn *transport.Conn, destination []byte, paddingBytes int) error {
	sentBytes := len(destination) - paddingBytes
	if err := conn.ReadCountedBody(destination[:sentBytes], &r.arrivedBytes); err != nil {
		return err
	}
	clear(destination[sentBytes:])
	r.arrivedBytes.Add(uint64(paddingBytes))
	return nil
}

func (r *Receiver) receivePiece(conn *transport.Conn, sentBytes, paddingBytes int) error {
	sizeBytes := sentBytes + paddingBytes
	var prefix [protocol.PiecePositionBytes]byte
	if err := conn.ReadBody(prefix[:]); err != nil {
		return err
	}
	position := protocol.DecodePiecePosition(prefix)
	pending, err := r.findArrival(position, sizeBytes)
	if err != nil {
		return err
	}
	defer pending.body.Release()
	piece := Piece{position.BatchOffset, pending.body, int(position.Start), int(position.Start) + sizeBytes, paddingBytes}
	if err := r.readPadded(conn, piece.Body.Bytes[piece.Start:piece.End], paddingBytes); err != nil {
		return err
	}
	validBlocks := r.verifyPiece(pending, piece)
	r.mutex.Lock()
	pending.validBlocks = pending.validBlocks.Add(validBlocks)
	pending.receivedBytes += sizeBytes
	isComplete := pending.receivedBytes >= len(piece.Body.Bytes)
	r.mutex.Unlock()
	if isComplete {
		return r.finishBatch(piece.BatchOffset, piece.Body, pending.metadata.Load(), pending.validBlocks)
	}
	r.handler.RelayPiece(r, piece)
	return nil
}

// verifyPiece returns the range of the valid blocks that it has found in piece. finishBatch checks all others.
func (r *Receiver) verifyPiece(pending *arrival, piece Piece) rangeset.Range {
	if piece.Start == 0 && piece.End < len(piece.Body.Bytes) {
		pending.metadata.Store(batch.DecodeFirstPiece(piece.Body.Bytes, piece.End, r.epoch, piece.BatchOffset))
	}
	if metadata := pending.metadata.Load(); metadata != nil {
		return metadata.VerifyPiece(rangeset.Range{Start: uint64(piece.Start), End: uint64(piece.End)})
	}
	return rangeset.Range{}
}

// findArrival returns the batch of a piece, which it adds for the first one. The caller releases one reference to its body.
func (r *Receiver) findArrival(position protocol.PiecePosition, sizeBytes int) (*arrival, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batchBytes := int(position.BatchBytes)
	pending := r.arrivals[position.BatchOffset]
	claim := rangeset.Range{Start: uint64(position.Start), End: uint64(position.Start) + uint64(sizeBytes)}
	isInBatch := position.BatchBytes <= batch.MaxBytes && claim.End <= uint64(position.BatchBytes)
	switch {
	case r.err != nil:
		return nil, r.err
	case !isInBatch || position.BatchOffset < r.nextOffset:
		return nil, fmt.Errorf("piece of %d bytes at %+v is outside its batch, or below offset %d", sizeBytes, position, r.nextOffset)
	case pending == nil:
		pending = &arrival{body: buffer.GetContiguous(batchBytes)}
		r.arrivals[position.BatchOffset] = pending
	case len(pending.body.Bytes) != batchBytes || pending.verified != nil || slices.ContainsFunc(pending.claimed, claim.Overlaps):
		return nil, fmt.Errorf("piece of %d bytes at %+v does not fit a batch of %d bytes, of which %d have arrived",
			sizeBytes, position, len(pending.body.Bytes), pending.receivedBytes)
	}
	pending.claimed = pending.claimed.Add(claim)
	pending.body.Retain()
	return pending, nil
}

// finishBatch verifies that body is the batch at offset, apart from validBlocks. decoded is nil, or has its metadata.
// It then delivers the batches that are next in the log, unless another task does.
func (r *Receiver) finishBatch(offset uint64, body *buffer.Buffer, decoded *batch.Batch, validBlocks rangeset.Set) (err error) {
	if decoded == nil {
		if decoded, err = batch.DecodeMetadata(body.Bytes, r.epoch, offset); err != nil {
			return err
		}
	}
	if err := decoded.VerifyRemaining(validBlocks); err != nil {
		return err
	}
	if len(decoded.Bytes) != len(body.Bytes) {
		return fmt.Errorf("%d bytes at offset %d hold a batch of %d", len(body.Bytes), offset, len(decoded.Bytes))
	}
	mustDeliver, err := r.addVerified(decoded, body)
	for mustDeliver && err == nil {
		next := r.takeNextVerified()
		if next == nil {
			break
		}
		err = r.handler.AcceptBatch(r, next.verified, next.body)
		next.body.Release()
	}
	return err
}

// addVerified reports whether the caller has become the task that delivers.
func (r *Receiver) addVerified(verified *batch.Batch, body *buffer.Buffer) (mustDeliver bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending := r.arrivals[verified.Offset]
	switch {
	case r.err != nil:
		return false, r.err
	case verified.Offset < r.nextOffset || pending != nil && pending.body != body:
		return false, fmt.Errorf("the batch at offset %d has arrived twice", verified.Offset)
	case pending == nil:
		pending = &arrival{body: body.Retain(), receivedBytes: len(body.Bytes)}
		r.arrivals[verified.Offset] = pending
	}
	pending.verified = verified
	mustDeliver = !r.isDelivering
	r.isDelivering = true
	return mustDeliver, nil
}

// takeNextVerified removes the batch at nextOffset. If that is not verified yet, it ends the delivery and returns nil.
func (r *Receiver) takeNextVerified() *arrival {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := r.arrivals[r.nextOffset]
	if next == nil || next.verified == nil {
		r.isDelivering = false
		return nil
	}
	delete(r.arrivals, r.nextOffset)
	r.nextOffset = next.verified.Range().End
	return next
}
