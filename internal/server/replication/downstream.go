package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	handshakeTimeout  = 2 * time.Second
	minimumRetryDelay = 5 * time.Millisecond
	maximumRetryDelay = 250 * time.Millisecond
)

// keepStream calls stream with member's address until the replica is sealed. A new stream
// resumes at the member's offset, so a broken connection needs no epoch change.
func (r *Replica) keepStream(member cluster.Member, stream func(address string) error) {
	for delay := minimumRetryDelay; !r.IsSealed(); delay = min(2*delay, maximumRetryDelay) {
		watermark := r.Watermark()
		err := stream(member.Address)
		if r.IsSealed() {
			return
		}
		if r.Watermark() > watermark {
			delay = minimumRetryDelay
		}
		r.Logger.Debug("replication stream ended", "epoch", r.log.Number, "member", member.Name, "error", err)
		r.OnDisconnect()
		platform.Sleep(r.Runtime, delay)
	}
}

// ResetLink drops the streams that this member opened to the server called name.
// After a partition a new connection recovers sooner than TCP's retransmission.
func (r *Replica) ResetLink(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Projection.FindMember(name) == r.Index+1 {
		r.replaceDownstream(nil)
	}
	if name == r.Projection.Tail().Name {
		replaceConn(&r.sender.conn, nil)
	}
}

// openedStream is a stream whose request was answered.
type openedStream struct {
	*transport.Conn
	socket      platform.Conn
	replyOffset uint64
	roundTrip   time.Duration
}

// openStream returns a new stream, which the caller closes.
func (r *Replica) openStream(address string, request protocol.ReplicateRequest) (openedStream, error) {
	stream, err := r.Network.Dial(address, handshakeTimeout)
	if err != nil {
		return openedStream{}, err
	}
	conn, start := transport.NewBulkConn(r.Runtime, stream), r.Runtime.Now()
	conn.SendHello("")
	conn.Send(transport.Frame{Type: protocol.TypeReplicate, CallID: 1, Prefix: request.Append(nil), IsImmediate: true})
	_ = stream.SetReadDeadline(start.Add(handshakeTimeout)) // Fails only if the read does.
	var offset uint64
	if err = conn.ReadHelloResponse(); err == nil {
		offset, err = readOffset(conn, protocol.TypeReply)
	}
	if err != nil {
		conn.Close()
		return openedStream{}, err
	}
	_ = stream.SetReadDeadline(time.Time{})
	return openedStream{conn, stream, offset, r.Runtime.Now().Sub(start)}, nil
}

func (r *Replica) streamDownstream(address string) error {
	stream, err := r.openStream(address, protocol.ReplicateRequest{Epoch: r.log})
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := r.attachDownstream(stream.Conn, stream.replyOffset); err != nil {
		return err
	}
	if stream.roundTrip >= minStripedRoundTrip {
		r.Runtime.Go(func() { r.openStripes(stream.Conn, address) })
	}
	err = r.receiveWatermarks(stream.Conn)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replaceDownstream(nil)
	return err
}

// receiveWatermarks returns the error that ended the stream.
func (r *Replica) receiveWatermarks(conn *transport.Conn) error {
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
		if r.IsHead() && conn == r.sender.conn && watermark > r.progress.Watermark {
			r.sender.isChainBypassed = true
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
	r.replaceDownstream(conn)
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
	isStriped bool
}

// forwardBytes sends the successor what it lacks of the first end bytes of body, the
// next batch of its stream. The caller holds mutex.
func (r *Replica) forwardBytes(body *buffer.Buffer, end int) {
	sent := r.relayed
	r.relayed = partialBatch{}
	if r.downstream == nil {
		return
	}
	if sent.conn != r.downstream {
		sent = partialBatch{conn: r.downstream, isStriped: r.stripes != nil && len(body.Bytes) > r.PieceBytes/unstripedDivisor}
	}
	if sent.isStriped {
		r.stripes.sendBytes(body, sent.sentBytes, end, r.PieceBytes/stripeDivisor)
	} else {
		r.downstream.SendPiece(protocol.TypeBatch, body, sent.sentBytes, end)
	}
	if end < len(body.Bytes) {
		r.relayed = partialBatch{r.downstream, end, sent.isStriped}
	}
}
