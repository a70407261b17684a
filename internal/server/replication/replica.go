// Package replication runs one member's part of one epoch's log.
//
// A Replica connects three parts: on the head, batcher turns writes into batches; link carries
// batches and offsets between the members; and commit decides what is committed. Every member
// forwards a batch while it writes it.
package replication

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication/batcher"
	"github.com/rivenmoor/chainstore/internal/server/replication/commit"
	"github.com/rivenmoor/chainstore/internal/server/replication/link"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	defaultFileBytes  = 1 << 30
	defaultPieceBytes = 512 << 10
	// inlineCopyDivisor divides PieceBytes into the batch whose copy takes about as long as starting a task for it.
	inlineCopyDivisor = 8
)

// Sizes are the thresholds that tests lower. Zero selects the default.
type Sizes struct {
	// FileBytes is the size at which a prefix gets a new file.
	FileBytes uint64
	// PieceBytes is the largest piece of a batch on a lane. A member forwards the pieces while they arrive.
	PieceBytes int
}

// Config holds the dependencies of a Replica.
type Config struct {
	Projection *cluster.Projection
	// Index is this server's position in Projection.Members.
	Index   int
	Runtime platform.Runtime
	Network platform.Network
	Logger  *slog.Logger
	Sizes
	// WriteBatches returns once batches are synced and indexed.
	WriteBatches func(batches []*batch.Batch) error
	// WriteMark returns once offset is the synced persist mark. It is called only if the log has marks, and may overlap WriteBatches.
	WriteMark func(offset uint64) error
	// IngestLimit returns the bytes per second that the head may log, or nil for no limit. It must not block, and may be nil.
	IngestLimit func() *uint64
	// OnFailure must seal the replica. It is called when the log cannot continue.
	OnFailure func(err error)
	// OnDisconnect is called when a link to a neighbor breaks. It must not block.
	OnDisconnect func()
}

// pendingBatch is a batch that is not committed yet.
type pendingBatch struct {
	*batch.Batch
	storage    *buffer.Buffer
	acceptedAt time.Time
}

// Replica is safe for concurrent use. It takes the locks of its Batcher and its Receiver while it holds mutex.
//
// Invariant: until the replica is sealed, window holds the batches between the watermark and the received offset of state.
type Replica struct {
	Config
	// Batcher takes the writes of the head, and is nil on the other members.
	Batcher  *batcher.Batcher
	position commit.Position
	dialer   link.Dialer
	groups   groupSizer
	// These repeat state, for readers without mutex.
	watermark, recordedWatermark atomic.Uint64
	isSealed                     atomic.Bool

	mutex sync.Mutex
	// changed is broadcast on commit, on sealing, and when the writer stops.
	changed platform.Condition
	state   *commit.State
	window  []pendingBatch
	timing  Timing
	// observer may be nil.
	observer CommitObserver
	// idleWriters wakes the tasks of runWriter that have no work.
	idleWriters                          []platform.Signal
	isWriting, isMarking, hasWriteFailed bool
	// markDuration is that of the last mark.
	markDuration time.Duration

	successor   link.Sender
	predecessor *link.Receiver
	// tailConn is this member's direct stream. On the tail, memberConns has those of the others, by index.
	tailConn    *transport.Conn
	memberConns []*transport.Conn
}

// Start returns a running replica.
func Start(config Config) *Replica {
	config.Sizes = Sizes{cmp.Or(config.FileBytes, defaultFileBytes), cmp.Or(config.PieceBytes, defaultPieceBytes)}
	members := config.Projection.Members
	position := commit.Position{Index: config.Index, MemberCount: len(members), HasRepairingMember: members[len(members)-1] != config.Projection.Tail()}
	r := &Replica{
		Config: config, position: position, state: commit.NewState(position, config.Projection.HasMarks()),
		dialer:    link.Dialer{Runtime: config.Runtime, Network: config.Network, Epoch: config.Projection.ID()},
		successor: link.Sender{PieceBytes: config.PieceBytes}, memberConns: make([]*transport.Conn, config.Index),
	}
	if r.IsHead() {
		r.Batcher = batcher.New(batcher.Config{
			Projection: r.Projection, Runtime: r.Runtime, Log: headLog{r}, FileBytes: r.FileBytes, IngestLimit: r.IngestLimit, OnFailure: r.OnFailure,
			InlineCopyBytes: r.PieceBytes / inlineCopyDivisor,
		})
	}
	if !r.Projection.IsWritable() {
		return r
	}
	if r.IsHead() {
		r.Runtime.Go(r.Batcher.Run)
	}
	if position.HasDirectPaths() && !position.IsLast() {
		r.Runtime.Go(func() { r.keepStream(members[len(members)-1], r.streamDirect) })
	}
	r.Runtime.Go(r.runWriter)
	if r.Projection.HasMarks() {
		r.Runtime.Go(r.runWriter)
	}
	if !position.IsLast() {
		r.Runtime.Go(func() { r.keepStream(members[r.Index+1], r.streamDownstream) })
	}
	return r
}

// IsHead reports whether this member orders the writes.
func (r *Replica) IsHead() bool { return r.position.IsHead() }

// IsTail reports whether this member serves reads.
func (r *Replica) IsTail() bool { return r.Projection.Members[r.Index] == r.Projection.Tail() }

// MayServeBytes reports whether this member is the tail or precedes it. The watermark reaches
// such a member no sooner than the tail, so the tail never denies bytes that are visible here.
// It reaches a repairing member behind the tail sooner.
func (r *Replica) MayServeBytes() bool {
	return r.Index <= r.Projection.FindMember(r.Projection.Tail().Name)
}

// IsSealed reports whether Seal was called.
func (r *Replica) IsSealed() bool { return r.isSealed.Load() }

// Seal ends the replica's part in the epoch permanently and fails the pending
// writes. It does not block.
func (r *Replica) Seal() {
	r.mutex.Lock()
	r.isSealed.Store(true)
	r.state.Seal()
	for _, pending := range r.window {
		pending.storage.Release()
	}
	r.window = nil
	r.timing.PendingSince = time.Time{}
	r.replacePredecessor(nil)
	r.successor.ReplaceStream(nil)
	link.ReplaceConn(&r.tailConn, nil)
	for index := range r.memberConns {
		link.ReplaceConn(&r.memberConns[index], nil)
	}
	r.changed.Broadcast()
	for _, signal := range r.idleWriters {
		signal.Notify()
	}
	r.mutex.Unlock()

	if r.IsHead() {
		r.Batcher.FailWrites()
	}
}

// updateState calls giveInput with mutex held, executes the actions that result, and then sends the receipts that are due.
func (r *Replica) updateState(giveInput func()) {
	r.mutex.Lock()
	giveInput()
	hasCommitted := false
	for _, action := range r.state.TakeActions() {
		r.executeAction(action)
		hasCommitted = hasCommitted || action.Kind == commit.Commit
	}
	var receipts batcher.Receipts
	if hasCommitted {
		receipts = r.releaseCommitted()
	}
	r.mutex.Unlock()
	receipts.Send(r.Runtime)
}

func (r *Replica) executeAction(action commit.Action) {
	isDirect := action.Path == commit.Direct
	switch {
	case action.Kind == commit.Commit:
		r.watermark.Store(action.Offset)
	case action.Kind == commit.StartWatch:
		r.Runtime.Go(r.watchDirectPaths)
	case action.Kind == commit.SendDurable && isDirect:
		link.SendOffset(r.tailConn, protocol.TypeDurable, action.Offset)
	case action.Kind == commit.SendDurable:
		r.successor.SendDurable(action.Offset)
	case isDirect:
		// The head is first, since it has receipts to send.
		for _, conn := range r.memberConns {
			link.SendOffset(conn, protocol.TypeWatermark, action.Offset)
		}
	case r.predecessor != nil:
		link.SendOffset(r.predecessor.Conn, protocol.TypeWatermark, action.Offset)
	}
}

// releaseCommitted removes the batches below the watermark from the window. The caller holds mutex.
func (r *Replica) releaseCommitted() batcher.Receipts {
	now := r.Runtime.Now()
	count := 0
	for ; count < len(r.window) && r.window[count].Offset < r.state.Watermark(); count++ {
		r.window[count].storage.Release()
		if r.observer != nil {
			r.observer(r.window[count].Entries, r.window[count].Range().End)
		}
	}
	r.window = slices.Delete(r.window, 0, count)
	r.timing.PendingSince, r.timing.CommitTime = now, now
	if len(r.window) == 0 {
		r.timing.PendingSince = time.Time{}
	}
	r.recordedWatermark.Store(r.state.Recorded())
	r.changed.Broadcast()
	if !r.IsHead() {
		return nil
	}
	return r.Batcher.Commit(r.state.Watermark(), r.state.Recorded(), now)
}

// acceptBatch appends a verified batch to the window, forwards it and wakes the writer. It
// takes over storage. The caller is inside updateState, and has checked that the replica is not sealed.
func (r *Replica) acceptBatch(accepted *batch.Batch, storage *buffer.Buffer, now time.Time) {
	r.state.AcceptBatch(accepted.Range(), accepted.Watermark)
	if len(r.window) == 0 {
		r.timing.PendingSince = now
	}
	accepted.Storage = storage
	r.window = append(r.window, pendingBatch{accepted, storage, now})
	// Go runs the task that was woken last on this thread, and the others once a sleeping thread has woken.
	// The successors have further to go than the writer.
	r.wakeWriter()
	r.successor.SendBatch(accepted)
}

// headLog implements batcher.Log.
type headLog struct{ *Replica }

func (l headLog) GroupSize() batcher.GroupSize {
	limitBytes := l.groups.limitBytes()
	return batcher.GroupSize{LimitBytes: limitBytes, ExtraBytes: limitBytes - minGroupBytes}
}

func (l headLog) AppendBatch(built *batch.Batch, storage *buffer.Buffer, now time.Time) {
	l.updateState(func() {
		if l.IsSealed() {
			storage.Release()
		} else {
			l.acceptBatch(built, storage, now)
		}
	})
}
