package replication

// This file runs the streams that a member opens: to its successor, and to the tail.

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication/commit"
	"github.com/rivenmoor/chainstore/internal/server/replication/link"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	minimumRetryDelay = 5 * time.Millisecond
	maximumRetryDelay = 250 * time.Millisecond
)

var errStreamReplaced = errors.New("the stream was replaced or its epoch is sealed")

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
		r.Logger.Debug("replication stream ended", "epoch", r.Projection.Epoch, "member", member.Name, "error", err)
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
		r.successor.ReplaceStream(nil)
	}
	if name == r.Projection.Tail().Name {
		link.ReplaceConn(&r.tailConn, nil)
	}
}

func (r *Replica) streamDownstream(address string) error {
	stream, err := r.dialer.OpenStream(address, protocol.StreamChain, 0)
	if err != nil {
		return err
	}
	defer stream.Close()
	r.updateState(func() { err = r.attachSuccessor(stream) })
	if err != nil {
		return err
	}
	r.Runtime.Go(func() { r.addLanes(stream, address) })
	err = r.receiveWatermarks(stream.Conn, commit.Chain)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.successor.ReplaceStream(nil)
	return err
}

// attachSuccessor sends stream the batches that it lacks. The caller is inside updateState.
func (r *Replica) attachSuccessor(stream link.Stream) error {
	if r.IsSealed() {
		return errStreamReplaced
	}
	if err := r.state.ConnectSuccessor(stream.ReplyOffset); err != nil {
		return err
	}
	r.successor.ReplaceStream(stream.Conn)
	for _, pending := range r.window {
		if pending.Offset >= stream.ReplyOffset {
			r.successor.SendBatch(pending.Batch)
		}
	}
	return nil
}

// addLanes leaves stream usable if it fails.
func (r *Replica) addLanes(stream link.Stream, address string) {
	lanes := r.dialer.OpenLanes(stream, address)
	if lanes == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.successor.AdoptLanes(lanes) {
		r.Logger.Debug("replication stream has lanes", "epoch", r.Projection.Epoch)
	}
}

// streamDirect runs one direct stream to the tail at address.
func (r *Replica) streamDirect(address string) error {
	stream, err := r.dialer.OpenStream(address, protocol.StreamDirect, uint64(r.Index))
	if err != nil {
		return err
	}
	defer r.replaceTailConn(nil)
	r.replaceTailConn(stream.Conn)
	return r.receiveWatermarks(stream.Conn, commit.Direct)
}

func (r *Replica) replaceTailConn(conn *transport.Conn) {
	r.updateState(func() {
		link.ReplaceConn(&r.tailConn, conn)
		if r.IsSealed() {
			link.ReplaceConn(&r.tailConn, nil)
		}
		r.state.ResetDirectPath()
	})
}

// receiveWatermarks returns the error that ended the stream.
func (r *Replica) receiveWatermarks(conn *transport.Conn, path commit.Path) error {
	for {
		watermark, err := link.ReadOffset(conn, protocol.TypeWatermark)
		if err == nil {
			r.updateState(func() { err = r.state.ReceiveWatermark(path, watermark) })
		}
		if err != nil {
			return err
		}
	}
}

// watchDirectPaths executes commit.StartWatch.
func (r *Replica) watchDirectPaths() {
	for {
		var isWatching bool
		r.updateState(func() { isWatching = r.state.CheckDirectPaths() })
		if !isWatching {
			return
		}
		platform.Sleep(r.Runtime, commit.DirectTimeout)
	}
}
