package replication

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// ServeUpstream receives the predecessor's stream until it ends, and closes conn.
// The caller has checked the stream's epoch.
func (r *Replica) ServeUpstream(conn *transport.Conn) {
	defer conn.Close()
	r.mutex.Lock()
	if r.IsSealed() || r.IsHead() {
		r.mutex.Unlock()
		return
	}
	r.replaceUpstream(conn)
	offset := r.received
	sendOffset(conn, protocol.TypeReply, offset)
	sendOffset(conn, protocol.TypeWatermark, r.progress.Watermark)
	r.mutex.Unlock()

	err := r.receiveFrames(conn, offset)
	r.Logger.Debug("replication stream ended", "epoch", r.log.Number, "error", err)
	r.mutex.Lock()
	if r.upstream == conn {
		r.replaceUpstream(nil)
	}
	r.mutex.Unlock()
	r.OnDisconnect()
}

// MeasureArrivedBytes returns about how much of the log has arrived, including a part of the next batch.
// It decreases if the predecessor's stream ends within a batch.
func (r *Replica) MeasureArrivedBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	arrivedBytes := r.received
	if r.upstream != nil {
		arrivedBytes += r.upstream.BodyBytes.Load()
	}
	for _, stream := range r.stripeStreams {
		arrivedBytes += stream.conn.BodyBytes.Load()
	}
	return arrivedBytes
}

// replaceUpstream also drops the stream to the successor if that is in the middle
// of a batch, which the old upstream will not complete. The caller holds mutex.
func (r *Replica) replaceUpstream(conn *transport.Conn) {
	r.closeUpstream()
	r.upstream = conn
	if r.relayed.conn == r.downstream {
		r.replaceDownstream(nil)
	}
	r.relayed = partialBatch{}
}

// receiveFrames returns the error that ended a stream whose first batch is at offset.
func (r *Replica) receiveFrames(conn *transport.Conn, offset uint64) error {
	var partial stripedBatch
	defer func() { partial.body.Release() }()
	for {
		header, err := conn.ReadHeader()
		if err != nil {
			return err
		}
		body := buffer.GetContiguous(header.BodyBytes)
		switch header.Type {
		case protocol.TypeBatch:
			err = r.receiveBatch(conn, body, offset)
			offset += uint64(header.BodyBytes)
		case protocol.TypeAnnouncePiece:
			err = r.receivePiece(conn, body.Bytes, &partial, &offset)
		case protocol.TypeDurable:
			err = r.receiveDurable(conn, body.Bytes)
		default:
			err = fmt.Errorf("frame has unexpected type %d", header.Type)
		}
		body.Release()
		if err != nil {
			return err
		}
	}
}

// receiveBatch reads a batch into body. It relays a large one in pieces while it
// arrives, except the last, so the successor gets no batch that this member refuses.
func (r *Replica) receiveBatch(conn *transport.Conn, body *buffer.Buffer, offset uint64) error {
	start, isRelayed := 0, !r.isLast() && len(body.Bytes) > 2*r.PieceBytes
	for ; isRelayed && start+r.PieceBytes < len(body.Bytes); start += r.PieceBytes {
		if err := conn.ReadBody(body.Bytes[start:][:r.PieceBytes]); err != nil {
			return err
		}
		r.relayBytes(conn, body, start+r.PieceBytes)
	}
	if err := conn.ReadBody(body.Bytes[start:]); err != nil {
		return err
	}
	return r.acceptReceivedBatch(conn, body, offset)
}

// relayBytes forwards the first end bytes of the batch that is arriving on conn.
func (r *Replica) relayBytes(conn *transport.Conn, body *buffer.Buffer, end int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream == conn {
		r.forwardBytes(body, end)
	}
}

// acceptReceivedBatch verifies that body, which arrived on conn, is the batch at offset.
func (r *Replica) acceptReceivedBatch(conn *transport.Conn, body *buffer.Buffer, offset uint64) error {
	decoded, err := batch.Decode(body.Bytes, r.log, offset)
	if err != nil {
		return err
	}
	if len(decoded.Bytes) != len(body.Bytes) {
		return fmt.Errorf("frame of %d bytes holds a batch of %d", len(body.Bytes), len(decoded.Bytes))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.upstream != conn { // Seal clears upstream.
		return errors.New("the stream was replaced or its epoch is sealed")
	}
	conn.BodyBytes.Store(0)
	for _, stream := range r.stripeStreams {
		stream.conn.BodyBytes.Store(0)
	}
	r.acceptBatch(pendingBatch{Batch: decoded, storage: body.Retain()})
	// The head may have learned a watermark first. The one in memory never trails the log's.
	r.commitThrough(min(decoded.Watermark, r.progress.Durable))
	return nil
}

func (r *Replica) receiveDurable(conn *transport.Conn, body []byte) error {
	if err := conn.ReadBody(body); err != nil {
		return err
	}
	durable, err := protocol.DecodeOffset(body)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.upstreamDurable = max(r.upstreamDurable, durable)
	r.advanceDurable() // Only the head has writes to complete.
	return nil
}
