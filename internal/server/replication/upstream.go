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
	receiver := &link.Receiver{Conn: conn, Epoch: r.dialer.Epoch, Handler: upstreamHandler{r}}
	if !r.position.IsLast() {
		receiver.PieceBytes = r.PieceBytes
	}
	r.mutex.Lock()
	if r.IsSealed() || r.IsHead() {
		r.mutex.Unlock()
		return
	}
	r.replacePredecessor(receiver)
	offset := r.state.Received()
	link.SendOffset(conn, protocol.TypeReply, offset)
	link.SendOffset(conn, protocol.TypeWatermark, r.state.Watermark())
	r.mutex.Unlock()

	err := receiver.Run(offset)
	r.Logger.Debug("replication stream ended", "epoch", r.Projection.Epoch, "error", err)
	r.mutex.Lock()
	if r.predecessor == receiver {
		r.replacePredecessor(nil)
	}
	r.mutex.Unlock()
	r.OnDisconnect()
}

// replacePredecessor also abandons a batch that was partly relayed, since the old stream will not complete it. The caller holds mutex.
func (r *Replica) replacePredecessor(receiver *link.Receiver) {
	if r.predecessor != nil {
		r.predecessor.Close()
	}
	r.predecessor = receiver
	r.successor.AbandonBatch()
}

// upstreamHandler implements link.Handler. It takes no bytes from a stream that was replaced, as a seal does too.
type upstreamHandler struct{ *Replica }

func (h upstreamHandler) RelayBytes(source *link.Receiver, body *buffer.Buffer, end int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.predecessor == source {
		h.successor.SendBytes(body, end)
	}
}

func (h upstreamHandler) AcceptBatch(source *link.Receiver, verified *batch.Batch, body *buffer.Buffer) (err error) {
	h.updateState(func() {
		if h.predecessor != source {
			err = errStreamReplaced
			return
		}
		source.ResetPartialBytes()
		h.acceptBatch(verified, body.Retain(), h.Runtime.Now())
	})
	return err
}

func (h upstreamHandler) AcceptDurable(offset uint64) {
	h.updateState(func() { h.state.ReceiveDurable(offset) })
}

// ServeStripe offers conn to the reader of the predecessor's stream, and closes it when that stream ends.
func (r *Replica) ServeStripe(conn *transport.Conn, id uint64) {
	defer conn.Close()
	r.mutex.Lock()
	receiver := r.predecessor
	r.mutex.Unlock()
	if receiver != nil {
		receiver.ServeStripe(r.Runtime, conn, id)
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
