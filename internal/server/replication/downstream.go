package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	handshakeTimeout  = 2 * time.Second
	minimumRetryDelay = 5 * time.Millisecond
	maximumRetryDelay = 250 * time.Millisecond
)

// runDownstream keeps a stream to the successor. A new stream resumes at the
// successor's offset, so a broken connection needs no epoch change.
func (r *Replica) runDownstream() {
	successor := r.Projection.Members[r.Index+1]
	for delay := minimumRetryDelay; !r.IsSealed(); delay = min(2*delay, maximumRetryDelay) {
		watermark := r.Watermark()
		err := r.streamDownstream(successor.Address)
		if r.IsSealed() {
			return
		}
		if r.Watermark() > watermark {
			delay = minimumRetryDelay
		}
		r.Logger.Debug("replication stream ended", "epoch", r.log.Number, "successor", successor.Name, "error", err)
		r.OnDisconnect()
		platform.Sleep(r.Runtime, delay)
	}
}

// ResetLink drops the stream to the successor if that is the server called name.
// After a partition a new connection recovers sooner than TCP's retransmission.
func (r *Replica) ResetLink(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Projection.FindMember(name) == r.Index+1 {
		replaceConn(&r.downstream, nil)
	}
}

func (r *Replica) streamDownstream(address string) error {
	stream, err := r.Network.Dial(address, handshakeTimeout)
	if err != nil {
		return err
	}
	conn := transport.NewBulkConn(r.Runtime, stream)
	defer conn.Close()
	conn.Send(transport.Frame{Type: protocol.TypeReplicate, CallID: 1, Prefix: protocol.AppendEpoch(nil, r.log)})
	_ = stream.SetReadDeadline(r.Runtime.Now().Add(handshakeTimeout)) // Fails only if the read does.
	resumeOffset, err := readOffset(conn, protocol.TypeReply)
	if err != nil {
		return err
	}
	_ = stream.SetReadDeadline(time.Time{})
	if err := r.attachDownstream(conn, resumeOffset); err != nil {
		return err
	}
	for {
		watermark, err := readOffset(conn, protocol.TypeWatermark)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		if durable := r.progress.Durable; watermark > durable {
			r.mutex.Unlock()
			return fmt.Errorf("watermark %d exceeds the durable offset %d", watermark, durable)
		}
		committed := r.commitThrough(watermark)
		r.mutex.Unlock()
		r.completeWrites(committed)
	}
}

func readOffset(conn *transport.Conn, expected protocol.Type) (uint64, error) {
	header, body, err := conn.ReadFrame()
	if err != nil {
		return 0, err
	}
	if header.Type != expected {
		return 0, errors.Join(fmt.Errorf("frame has type %d, expected %d", header.Type, expected), transport.DecodeResponse(header, body))
	}
	defer body.Release()
	return protocol.DecodeOffset(body.Bytes)
}

func (r *Replica) attachDownstream(conn *transport.Conn, resumeOffset uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.IsSealed() {
		return ErrSealed
	}
	if resumeOffset < r.progress.Watermark || resumeOffset > r.received {
		return fmt.Errorf("successor resumes at offset %d, outside [%d, %d]", resumeOffset, r.progress.Watermark, r.received)
	}
	replaceConn(&r.downstream, conn)
	for _, pending := range r.window {
		if pending.Offset >= resumeOffset {
			r.forwardBytes(pending.storage, len(pending.Bytes))
		}
	}
	r.announcedDurable = 0
	r.advanceDurable()
	return nil
}

// partialBatch is the start of the arriving batch, which was already sent on conn.
type partialBatch struct {
	conn      *transport.Conn
	sentBytes int
}

// forwardBytes sends the successor what it lacks of the first end bytes of body, the
// next batch of its stream. The caller holds mutex.
func (r *Replica) forwardBytes(body *buffer.Buffer, end int) {
	start := 0
	if r.relayed.conn == r.downstream {
		start = r.relayed.sentBytes
	}
	r.relayed = partialBatch{}
	if r.downstream == nil {
		return
	}
	r.downstream.SendPiece(protocol.TypeBatch, body, start, end)
	if end < len(body.Bytes) {
		r.relayed = partialBatch{r.downstream, end}
	}
}
