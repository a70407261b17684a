package replication

// In a chain of three or more full members, each member also keeps a direct stream to the tail.
// It carries the member's own durable offset to the tail and the watermark back, so offsets take
// one hop and wait behind no batch. See journal/direct-offsets.md.
//
// The path along the chain stays valid at all times, and either path can commit. The head omits
// its durable offset from the chain only while the direct streams deliver watermarks in time.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// directTimeout is how long the head waits for a watermark before it also uses the chain.
const directTimeout = 50 * time.Millisecond

// directSender is a member's end of its direct stream. Replica.mutex guards it.
type directSender struct {
	conn             *transport.Conn
	announcedDurable uint64
	// isChainBypassed and isWatching are used only on the head. isWatching is true while watchDirectStreams runs.
	isChainBypassed, isWatching bool
}

// directReceiver is the tail's end of the direct streams. Replica.mutex guards it.
type directReceiver struct {
	// conns and durables are indexed by member, and are empty in an epoch without direct streams.
	conns    []*transport.Conn
	durables []uint64
	// announcedWatermark never exceeds findDurable, so it shows the head that every direct stream works.
	announcedWatermark uint64
}

// findDurable returns the offset that every other member has reported as durable.
func (d *directReceiver) findDurable() uint64 {
	if len(d.durables) == 0 {
		return 0
	}
	return slices.Min(d.durables)
}

// startDirectStreams does nothing for two members, which are neighbors, or with a repairing
// member, whose watermark has to pass the tail on its way to the head.
func (r *Replica) startDirectStreams() {
	members := r.Projection.Members
	tail := members[len(members)-1]
	switch {
	case len(members) < 3 || tail != r.Projection.Tail():
	case r.isLast():
		r.receiver = directReceiver{conns: make([]*transport.Conn, r.Index), durables: make([]uint64, r.Index)}
	default:
		r.Runtime.Go(func() { r.keepStream(tail, r.streamDirect) })
	}
}

// streamDirect runs one direct stream to the tail at address.
func (r *Replica) streamDirect(address string) error {
	stream, err := r.openStream(address, protocol.ReplicateRequest{Epoch: r.log, Kind: protocol.StreamDirect, ID: uint64(r.Index)})
	if err != nil {
		return err
	}
	defer r.replaceDirectStream(nil)
	r.replaceDirectStream(stream.Conn)
	return r.receiveWatermarks(stream.Conn)
}

func (r *Replica) replaceDirectStream(conn *transport.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	replaceConn(&r.sender.conn, conn)
	if r.IsSealed() {
		replaceConn(&r.sender.conn, nil)
	}
	r.sender.announcedDurable = 0
	r.sender.isChainBypassed = false
	r.advanceDurable() // Only the last member commits here, and it has no writes to complete.
}

// sendDirectDurable announces this member's own durable offset. The caller holds mutex.
func (r *Replica) sendDirectDurable() {
	if r.sender.conn != nil && r.progress.Durable > r.sender.announcedDurable {
		r.sender.announcedDurable = r.progress.Durable
		sendOffset(r.sender.conn, protocol.TypeDurable, r.progress.Durable)
	}
	if r.sender.isChainBypassed && !r.sender.isWatching && r.progress.Durable > r.progress.Watermark {
		r.sender.isWatching = true
		r.Runtime.Go(r.watchDirectStreams)
	}
}

// watchDirectStreams ends the bypass if a durable batch is not committed within directTimeout.
// It returns then, or once the chain is idle.
func (r *Replica) watchDirectStreams() {
	for dueOffset, isWatching := uint64(0), true; isWatching; {
		r.mutex.Lock()
		if r.progress.Watermark < dueOffset {
			r.sender.isChainBypassed = false
		}
		isWatching = r.sender.isChainBypassed && dueOffset < r.progress.Durable
		r.sender.isWatching = isWatching
		dueOffset = r.progress.Durable
		r.advanceDurable()
		r.mutex.Unlock()
		if isWatching {
			platform.Sleep(r.Runtime, directTimeout)
		}
	}
}

// ServeDirect receives the durable offsets of the member at memberIndex until its stream
// ends, and closes conn. The caller has checked the stream's epoch.
func (r *Replica) ServeDirect(conn *transport.Conn, memberIndex uint64) {
	defer conn.Close()
	r.mutex.Lock()
	if r.IsSealed() || memberIndex >= uint64(len(r.receiver.conns)) {
		r.mutex.Unlock()
		return
	}
	replaceConn(&r.receiver.conns[memberIndex], conn)
	sendOffset(conn, protocol.TypeReply, r.receiver.durables[memberIndex])
	sendOffset(conn, protocol.TypeWatermark, r.receiver.announcedWatermark)
	r.mutex.Unlock()

	for {
		durable, err := readOffset(conn, protocol.TypeDurable)
		if err != nil {
			r.Logger.Debug("replication stream ended", "epoch", r.log.Number, "member_index", memberIndex, "error", err)
			return
		}
		r.mutex.Lock()
		r.receiver.durables[memberIndex] = max(r.receiver.durables[memberIndex], durable)
		r.advanceDurable() // Only the head has writes to complete.
		r.mutex.Unlock()
	}
}

// sendDirectWatermarks serves the head first, since it has receipts to send. The caller holds mutex.
func (r *Replica) sendDirectWatermarks() {
	watermark := min(r.progress.Watermark, r.receiver.findDurable())
	if watermark <= r.receiver.announcedWatermark {
		return
	}
	r.receiver.announcedWatermark = watermark
	for _, conn := range r.receiver.conns {
		if conn != nil {
			sendOffset(conn, protocol.TypeWatermark, watermark)
		}
	}
}

// closeDirectStreams is part of Seal. The caller holds mutex.
func (r *Replica) closeDirectStreams() {
	replaceConn(&r.sender.conn, nil)
	for index := range r.receiver.conns {
		replaceConn(&r.receiver.conns[index], nil)
	}
}
