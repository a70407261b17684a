package link

import (
	"fmt"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Handler takes what arrives on a Receiver, in order. It must retain a buffer that it keeps.
type Handler interface {
	// RelayBytes offers the first end bytes of the arriving batch, which are not verified yet.
	RelayBytes(source *Receiver, body *buffer.Buffer, end int)
	// AcceptBatch takes the next batch of the log, which is verified. An error ends the stream.
	AcceptBatch(source *Receiver, verified *batch.Batch, body *buffer.Buffer) error
	// AcceptDurable takes the offset that is durable on every predecessor.
	AcceptDurable(offset uint64)
}

// Receiver reads one stream from the predecessor, and its stripes. Its methods may be called while Run runs.
type Receiver struct {
	Conn  *transport.Conn
	Epoch cluster.EpochID
	// PieceBytes is the unit in which a batch of more than two such pieces is relayed while it arrives. Zero disables that.
	PieceBytes int
	Handler    Handler

	// mutex guards stripes and isClosed. Handler is called without it.
	mutex    sync.Mutex
	stripes  map[uint64]stripeStream
	isClosed bool
}

// Run returns the error that ended the stream, whose first batch is at offset.
func (r *Receiver) Run(offset uint64) error {
	var partial stripedBatch
	defer func() { partial.body.Release() }()
	for {
		header, err := r.Conn.ReadHeader()
		if err != nil {
			return err
		}
		body := buffer.GetContiguous(header.BodyBytes)
		switch header.Type {
		case protocol.TypeBatch:
			err = r.receiveBatch(body, offset)
			offset += uint64(header.BodyBytes)
		case protocol.TypeAnnouncePiece:
			err = r.receivePiece(body.Bytes, &partial, &offset)
		case protocol.TypeDurable:
			err = r.receiveDurable(body.Bytes)
		default:
			err = fmt.Errorf("frame has unexpected type %d", header.Type)
		}
		body.Release()
		if err != nil {
			return err
		}
	}
}

// MeasurePartialBytes returns about how much of the next batch has arrived.
func (r *Receiver) MeasurePartialBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sizeBytes := r.Conn.BodyBytes.Load()
	for _, stream := range r.stripes {
		sizeBytes += stream.conn.BodyBytes.Load()
	}
	return sizeBytes
}

// ResetPartialBytes must be called when a batch is accepted.
func (r *Receiver) ResetPartialBytes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Conn.BodyBytes.Store(0)
	for _, stream := range r.stripes {
		stream.conn.BodyBytes.Store(0)
	}
}

// receiveBatch reads a batch into body. It relays a large one in pieces while it
// arrives, except the last, so the successor gets no batch that this member refuses.
func (r *Receiver) receiveBatch(body *buffer.Buffer, offset uint64) error {
	start := 0
	isRelayed := r.PieceBytes > 0 && len(body.Bytes) > 2*r.PieceBytes
	for ; isRelayed && start+r.PieceBytes < len(body.Bytes); start += r.PieceBytes {
		if err := r.Conn.ReadBody(body.Bytes[start:][:r.PieceBytes]); err != nil {
			return err
		}
		r.Handler.RelayBytes(r, body, start+r.PieceBytes)
	}
	if err := r.Conn.ReadBody(body.Bytes[start:]); err != nil {
		return err
	}
	return r.finishBatch(body, offset)
}

// finishBatch verifies that body is the batch at offset, and passes it on.
func (r *Receiver) finishBatch(body *buffer.Buffer, offset uint64) error {
	decoded, err := batch.Decode(body.Bytes, r.Epoch, offset)
	if err != nil {
		return err
	}
	if len(decoded.Bytes) != len(body.Bytes) {
		return fmt.Errorf("frame of %d bytes holds a batch of %d", len(body.Bytes), len(decoded.Bytes))
	}
	return r.Handler.AcceptBatch(r, decoded, body)
}

func (r *Receiver) receiveDurable(body []byte) error {
	if err := r.Conn.ReadBody(body); err != nil {
		return err
	}
	durable, err := protocol.DecodeOffset(body)
	if err == nil {
		r.Handler.AcceptDurable(durable)
	}
	return err
}
