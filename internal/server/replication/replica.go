// Package replication runs one member's part of one epoch's log.
//
// The head builds batches. Every member forwards a batch while it writes it.
// The offset that is durable on a member and all its predecessors flows down the
// chain; at the last member it becomes the commit watermark, which flows back up.
// Direct streams to the tail shorten both paths to one hop. A receipt also waits for
// the commit of a later batch whose header records that watermark.
package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	defaultFileBytes  = 1 << 30
	defaultPieceBytes = 256 << 10
)

// ErrSealed reports that the epoch ended. A write that gets it may still become visible.
var ErrSealed = errors.New("the epoch is sealed")

// ErrUnlogged is ErrSealed for a write that was still queued, and so is in no batch.
var ErrUnlogged = fmt.Errorf("%w, and the write is in no batch", ErrSealed)

// Sizes are the thresholds that tests lower. Zero selects the default.
type Sizes struct {
	// FileBytes is the size at which a prefix gets a new file.
	FileBytes uint64
	// PieceBytes is the unit in which a batch of more than two such pieces is
	// forwarded while it arrives. See journal/large-batches.md.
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
	// isUnobstructed is true if neither the batch nor a predecessor in the window was large, and those were few.
	isUnobstructed bool
	// On the head, writes correspond to Entries and came from queue.
	writes []Write
	queue  *writeQueue
	mark   throughput.Mark
}

// Progress is a snapshot of a replica's offsets and timing.
type Progress struct {
	Durable, Watermark uint64
	// PendingSince is when the watermark last moved while batches wait for it, or zero.
	PendingSince time.Time
	// CommitLatencySum is the total time from acceptance to commit of CommitCount batches.
	CommitLatencySum time.Duration
	CommitCount      uint64
}

// Replica is safe for concurrent use.
//
// Invariant: watermark <= durable <= received, and until the replica is sealed
// window holds the batches of [watermark, received). After that the watermark
// never moves and no offset is announced.
type Replica struct {
	Config
	log                          cluster.EpochID
	writerSignal, builderSignal  platform.Signal
	watermark, recordedWatermark atomic.Uint64
	isSealed, isDraining         atomic.Bool
	lastStripeID                 atomic.Uint64

	mutex sync.Mutex
	// changed is broadcast on commit, on sealing, and when the writer stops.
	changed              platform.Condition
	window               []pendingBatch
	received             uint64
	progress             Progress
	isWriting            bool
	upstream, downstream *transport.Conn
	relayed              partialBatch
	// unrecorded holds the head's committed batches with writes above recordedWatermark. Their Bytes are released.
	unrecorded []pendingBatch
	// stripes is nil, or belongs to downstream. stripeStreams belong to upstream.
	stripes       *stripeSender
	stripeStreams map[uint64]stripeStream
	// upstreamDurable is durable on every predecessor. announcedDurable was sent downstream.
	upstreamDurable, announcedDurable uint64
	// announcedWatermark was sent upstream.
	announcedWatermark       uint64
	sender                   directSender
	receiver                 directReceiver
	smallWrites, largeWrites writeQueue
	writers                  writerCounter
	// largeBatchCount counts the batches of window that came from largeWrites.
	largeBatchCount int
	groups          groupSizer
	commitRate      throughput.Window
	// slowCommitTime is when the last large batch committed, if that took slowCommitDuration, or zero.
	slowCommitTime time.Time
	// smallLatency is the mean commit latency of small batches with no large one ahead.
	smallLatency       time.Duration
	lastSmallWriteTime time.Time
	stalls             stallTimer
	pauses             pauseDetector
}

// Start returns a running replica.
func Start(config Config) *Replica {
	config.Sizes = Sizes{cmp.Or(config.FileBytes, defaultFileBytes), cmp.Or(config.PieceBytes, defaultPieceBytes)}
	r := &Replica{Config: config, log: config.Projection.ID(), writerSignal: config.Runtime.NewSignal(), builderSignal: config.Runtime.NewSignal()}
	r.stripeStreams = map[uint64]stripeStream{}
	r.commitRate.TargetDelay = largeWindowDelay
	r.smallWrites.backlog.creditBytes = targetBatchBytes
	r.largeWrites.backlog.creditBytes = record.MaxBlobBytes
	if !r.Projection.IsWritable() {
		return r
	}
	if r.IsHead() {
		r.upstreamDurable = ^uint64(0)
		r.Runtime.Go(r.runBuilder)
	}
	r.startDirectStreams()
	r.Runtime.Go(r.runWriter)
	if !r.isLast() {
		r.Runtime.Go(func() { r.keepStream(r.Projection.Members[r.Index+1], r.streamDownstream) })
	}
	return r
}

// IsHead reports whether this member orders the writes.
func (r *Replica) IsHead() bool { return r.Index == 0 }

// IsTail reports whether this member serves reads.
func (r *Replica) IsTail() bool { return r.Projection.Members[r.Index] == r.Projection.Tail() }

func (r *Replica) isLast() bool { return r.Index == len(r.Projection.Members)-1 }

// IsSealed reports whether Seal was called.
func (r *Replica) IsSealed() bool { return r.isSealed.Load() }

// Watermark returns the offset below which the log is known to be committed.
func (r *Replica) Watermark() uint64 { return r.watermark.Load() }

// Progress returns the current offsets and timing.
func (r *Replica) Progress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

// Seal ends the replica's part in the epoch permanently and fails the pending
// writes. It does not block.
func (r *Replica) Seal() {
	r.mutex.Lock()
	r.isSealed.Store(true)
	queued := slices.Concat(r.smallWrites.takeAll(), r.largeWrites.takeAll())
	var abandoned []Write
	for _, pending := range r.unrecorded {
		abandoned = append(abandoned, pending.writes...)
	}
	r.unrecorded = nil
	for _, pending := range r.window {
		abandoned = append(abandoned, pending.writes...)
		pending.storage.Release()
	}
	r.window = nil
	r.progress.PendingSince = time.Time{}
	r.closeUpstream()
	r.replaceDownstream(nil)
	r.closeDirectStreams()
	r.changed.Broadcast()
	r.mutex.Unlock()

	r.writerSignal.Notify()
	r.builderSignal.Notify()
	failWrites(queued, ErrUnlogged)
	failWrites(abandoned, ErrSealed)
}

// IsWriting reports whether a disk write is running.
func (r *Replica) IsWriting() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isWriting
}

// WaitForWriter waits until a sealed replica has finished its last disk write.
func (r *Replica) WaitForWriter(timeout time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changed.WaitUntil(r.Runtime, &r.mutex, timeout, func() bool { return !r.isWriting })
}

// acceptBatch appends a verified batch to the window, forwards it and wakes the
// writer. The caller holds mutex and has checked that the replica is not sealed.
func (r *Replica) acceptBatch(pending pendingBatch) {
	if pending.Offset != r.received {
		panic(fmt.Sprintf("replication: batch at offset %d, expected %d", pending.Offset, r.received))
	}
	pending.acceptedAt = r.Runtime.Now()
	pending.mark = r.commitRate.Start(pending.acceptedAt)
	if pending.queue == &r.largeWrites {
		r.largeBatchCount++
	}
	pending.isUnobstructed = r.largeBatchCount == 0 && len(r.window) < pipelineDepth
	if len(r.window) == 0 {
		r.progress.PendingSince = pending.acceptedAt
	}
	r.window, r.received = append(r.window, pending), pending.Range().End
	r.forwardBytes(pending.storage, len(pending.Bytes))
	r.writerSignal.Notify()
}

// runWriter writes and syncs the received batches, several at a time.
func (r *Replica) runWriter() {
	var batches []*batch.Batch
	var storage []*buffer.Buffer
	for !r.IsSealed() {
		batches, storage = batches[:0], storage[:0]
		r.mutex.Lock()
		for _, pending := range r.window {
			// A batch that would overfill the group starts the next, so that it does not delay those before it.
			if pending.Offset == r.progress.Durable || pending.Offset > r.progress.Durable && pending.Range().End <= r.progress.Durable+r.groups.limitBytes() {
				batches, storage = append(batches, pending.Batch), append(storage, pending.storage.Retain())
			}
		}
		r.isWriting = len(batches) > 0
		r.mutex.Unlock()
		if len(batches) == 0 {
			r.writerSignal.Wait(context.Background(), platform.NoTimeout)
			continue
		}

		start := r.Runtime.Now()
		err := r.WriteBatches(batches)
		duration := r.Runtime.Now().Sub(start).Abs()
		r.mutex.Lock()
		r.groups.recordWrite(duration, batches[len(batches)-1].Range().End-batches[0].Offset)
		if err == nil {
			r.progress.Durable = batches[len(batches)-1].Range().End
		}
		r.isWriting = false
		r.changed.Broadcast()
		committed := r.advanceDurable()
		r.mutex.Unlock()
		r.completeWrites(committed)
		for _, written := range storage {
			written.Release()
		}
		clear(batches)
		if err != nil {
			r.OnFailure(err) // A failed sync is never retried, because a later success would prove nothing.
			return
		}
	}
}

// advanceDurable announces what is durable here and upstream. On the last member
// it commits that. The caller holds mutex.
func (r *Replica) advanceDurable() (committed []pendingBatch) {
	if r.IsSealed() {
		return nil
	}
	durable := min(r.progress.Durable, max(r.upstreamDurable, r.receiver.findDurable()))
	if r.isLast() {
		committed = r.commitThrough(durable)
	}
	r.sendDirectDurable()
	if r.downstream != nil && durable > r.announcedDurable && !r.sender.isChainBypassed {
		r.announcedDurable = durable
		sendOffset(r.downstream, protocol.TypeDurable, durable)
	}
	r.announceWatermark()
	return committed
}

// announceWatermark answers each durable offset on the path by which it came. The caller holds mutex.
func (r *Replica) announceWatermark() {
	r.sendDirectWatermarks()
	if r.upstream != nil && min(r.progress.Watermark, r.upstreamDurable) > r.announcedWatermark {
		r.announcedWatermark = r.progress.Watermark
		sendOffset(r.upstream, protocol.TypeWatermark, r.progress.Watermark)
	}
}

// commitThrough moves the watermark, and returns the batches whose receipts are due. The
// caller holds mutex, and passes them to completeWrites after releasing it.
func (r *Replica) commitThrough(watermark uint64) (committed []pendingBatch) {
	if r.IsSealed() || watermark <= r.progress.Watermark {
		return nil
	}
	r.progress.Watermark = watermark
	r.watermark.Store(watermark)
	r.announceWatermark()
	now, count := r.Runtime.Now(), 0
	r.stalls.recordInterval(max(0, now.Sub(r.progress.PendingSince)))
	for ; count < len(r.window) && r.window[count].Offset < watermark; count++ {
		pending := r.window[count]
		r.commitRate.Finish(pending.mark, len(pending.Bytes), now)
		pending.storage.Release()
		r.progress.CommitLatencySum += now.Sub(pending.acceptedAt)
		r.progress.CommitCount++
		if pending.isUnobstructed {
			r.smallLatency += (min(now.Sub(pending.acceptedAt).Abs(), largeWindowDelay) - r.smallLatency) / 8
		}
		if pending.queue == &r.largeWrites {
			r.largeBatchCount--
			r.slowCommitTime = time.Time{}
			if now.Sub(pending.acceptedAt) >= slowCommitDuration {
				r.slowCommitTime = now
			}
		}
		if pending.queue != nil {
			r.unrecorded = append(r.unrecorded, pending)
		}
		r.recordedWatermark.Store(pending.Watermark)
	}
	r.window, r.progress.PendingSince = slices.Delete(r.window, 0, count), now
	if len(r.window) == 0 {
		r.progress.PendingSince = time.Time{}
	}
	r.changed.Broadcast()
	if r.IsHead() {
		r.builderSignal.Notify()
	}
	return r.takeRecordedBatches()
}

func sendOffset(conn *transport.Conn, frameType protocol.Type, offset uint64) {
	var field [8]byte
	conn.Send(transport.Frame{Type: frameType, Prefix: codec.AppendUint64(field[:0], offset), IsImmediate: true})
}

func replaceConn(current **transport.Conn, next *transport.Conn) {
	if *current != nil {
		(*current).Close()
	}
	*current = next
}
