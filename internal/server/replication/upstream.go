package replication

// This file serves the streams that other members open. Each caller has checked the stream's epoch.

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/server/replication/link"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// ServeUpstream receives the predecessor's stream until it ends, and closes conn.
func (r *Replica) ServeUpstream(conn *transport.Conn) {
	defer conn.Close()
	r.mutex.Lock()
	if r.IsSealed() || r.IsHead() {
		r.mutex.Unlock()
		return
	}
	offset := r.state.Received()
	receiver := link.NewReceiver(conn, r.dialer.Epoch, offset, upstreamHandler{r})
	r.replacePredecessor(receiver)
	link.SendOffset(conn, protocol.TypeReply, offset)
	link.SendOffset(conn, protocol.TypeWatermark, r.state.Watermark())
	r.mutex.Unlock()

	err := receiver.Run()
	r.Logger.Debug("replication stream ended", "epoch", r.Projection.Epoch, "error", err)
	r.mutex.Lock()
	if r.predecessor == receiver {
		r.replacePredecessor(nil)
	}
	r.mutex.Unlock()
	r.OnDisconnect()
}

// replacePredecessor also abandons the batches that were partly relayed, since the old stream will not complete them. The caller holds mutex.
func (r *Replica) replacePredecessor(receiver *link.Receiver) {
	if r.predecessor != nil {
		r.predecessor.Close()
	}
	r.predecessor = receiver
	r.successor.AbandonRelayedPieces()
}

// upstreamHandler implements link.Handler. It takes no bytes from a stream that was replaced, as a seal does too.
type upstreamHandler struct{ *Replica }

func (h upstreamHandler) RelayPiece(source *link.Receiver, piece link.Piece) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Another lane may have completed the batch, whose acceptance has then sent this piece.
	if h.predecessor == source && piece.BatchOffset >= h.state.Received() {
		h.successor.RelayPiece(piece)
	}
}

func (h upstreamHandler) AcceptBatch(source *link.Receiver, verified *batch.Batch, body *buffer.Buffer) (err error) {
	h.updateState(func() {
		if h.predecessor != source {
			err = errStreamReplaced
			return
		}
		h.acceptBatch(verified, body.Retain(), h.Runtime.Now())
	})
	return err
}

func (h upstreamHandler) AcceptDurable(offset uint64) {
	h.updateState(func() { h.state.ReceiveDurable(offset) })
}

// ServeLane receives a lane of the predecessor's stream until that stream ends, and closes conn.
func (r *Replica) ServeLane(conn *transport.Conn) {
	defer conn.Close()
	r.mutex.Lock()
	receiver := r.predecessor
	r.mutex.Unlock()
	if receiver != nil {
		receiver.RunLane(conn)
	}
}

// ServeDirect receives the durable offsets of the member at memberIndex until its stream ends, and closes conn.
func (r *Replica) ServeDirect(conn *transport.Conn, memberIndex uint64) {
	defer conn.Close()
	if !r.attachMember(conn, memberIndex) {
		return
	}
	for {
		durable, err := link.ReadOffset(conn, protocol.TypeDurable)
		if err != nil {
			r.Logger.Debug("replication stream ended", "epoch", r.Projection.Epoch, "member_index", memberIndex, "error", err)
			return
		}
		r.updateState(func() { r.state.ReceiveDirectDurable(memberIndex, durable) })
	}
}

func (r *Replica) attachMember(conn *transport.Conn, memberIndex uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	durable, watermark, isAccepted := r.state.ResumeDirect(memberIndex)
	if isAccepted {
		link.ReplaceConn(&r.memberConns[memberIndex], conn)
		link.SendOffset(conn, protocol.TypeReply, durable)
		link.SendOffset(conn, protocol.TypeWatermark, watermark)
	}
	return isAccepted
}
