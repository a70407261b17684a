// Package batcher turns the head's writes into batches, and completes each write once its commit is recorded.
// It decides when a batch starts, which writes it takes, and their files and offsets.
package batcher

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// ErrSealed reports that the epoch ended. A write that gets it may still become visible.
var ErrSealed = errors.New("the epoch is sealed")

// ErrUnlogged is ErrSealed for a write that was still queued, and so is in no batch.
var ErrUnlogged = fmt.Errorf("%w, and the write is in no batch", ErrSealed)

// GroupSize describes the groups of batches that share one sync.
type GroupSize struct {
	// ExtraBytes is the part of LimitBytes that is due to slow syncs.
	LimitBytes, ExtraBytes uint64
}

// Log is the head's replica. No method blocks, and only AppendBatch may take a lock.
type Log interface {
	// AppendBatch extends the log, unless it is sealed. It takes over storage. Calls do not overlap.
	AppendBatch(built *batch.Batch, storage *buffer.Buffer, now time.Time)
	// IsSealed becomes true before Batcher.FailWrites is called.
	IsSealed() bool
	Watermark() uint64
	GroupSize() GroupSize
}

// Config holds the dependencies of a Batcher.
type Config struct {
	Projection *cluster.Projection
	Runtime    platform.Runtime
	Log        Log
	// FileBytes is the size at which a prefix gets a new file.
	FileBytes uint64
	// InlineCopyBytes is the largest batch of several writes whose payloads the builder copies itself.
	InlineCopyBytes int
	// IngestLimit returns the bytes per second that may be logged, or nil for no limit. It must not block, and may be nil.
	IngestLimit func() *uint64
	// OnFailure must seal the log. It is called when the log cannot continue.
	OnFailure func(err error)
}

// pendingBatch is a batch whose writes are not completed yet. Only the length of its Bytes may be used.
type pendingBatch struct {
	*batch.Batch
	acceptedAt time.Time
	// isUnobstructed is true if neither the batch nor a predecessor in the window was large, and those were few.
	isUnobstructed bool
	// writes correspond to Entries and came from queue, which is nil for an empty batch.
	writes []*Write
	queue  *writeQueue
	mark   throughput.Mark
}

// Batcher is safe for concurrent use.
//
// Invariant: every submitted write is completed once. Until then it is in the inbox, in a queue, in
// window or in unrecorded, unless the builder or a Receipts has just taken it, or it is staged after FailWrites.
// No write of a staged batch is completed, since that would release a payload during its copy.
type Batcher struct {
	config        Config
	builderSignal platform.Signal
	isDraining    atomic.Bool
	lastLoad      atomic.Pointer[measuredLoad]
	_             cpu.CacheLinePad
	inbox         inbox
	_             cpu.CacheLinePad

	mutex sync.Mutex
	// changed is broadcast when batches are committed or failed.
	changed                  platform.Condition
	smallWrites, largeWrites writeQueue
	// window holds the batches above the watermark, which have uncommittedBytes and uncommittedWriteCount.
	window                []pendingBatch
	uncommittedBytes      uint64
	uncommittedWriteCount int
	// staged holds the last batches of window, and keeps them after FailWrites.
	staged []*stagedBatch
	// isAppending is true while a task moves batches from staged to the log.
	isAppending, hasFailedWrites bool
	// unrecorded holds the committed batches with writes whose commit is not recorded.
	unrecorded []pendingBatch
	// committedWritesEnd is the end of the last committed batch with writes.
	committedWritesEnd uint64
	// largeBatchCount counts the batches of window that came from largeWrites.
	largeBatchCount int

	// pendingSince is when the watermark last moved, or window got its first batch.
	pendingSince time.Time
	commitRate   throughput.Window
	// slowCommitTime is when the last large batch committed, if that took slowCommitDuration, or zero.
	slowCommitTime time.Time
	// smallLatency is the mean commit latency of small batches with no large one ahead.
	smallLatency       time.Duration
	lastSmallWriteTime time.Time
	writers            writerCounter
	stalls             stallTimer
	pauses             pauseDetector
}

// New returns a Batcher that builds no batch until Run is called.
func New(config Config) *Batcher {
	b := &Batcher{config: config, builderSignal: config.Runtime.NewSignal()}
	b.commitRate.TargetDelay = largeWindowDelay
	b.smallWrites.backlog.creditBytes = targetBatchBytes
	b.smallWrites.backlog.hasAgeShare = true
	b.largeWrites.backlog.creditBytes = record.MaxBlobBytes
	return b
}

// addToWindow reports whether the log was not sealed. The caller must then pass staged to copyAndAppend.
func (b *Batcher) addToWindow(staged *stagedBatch) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.config.Log.IsSealed() {
		return false
	}
	b.staged = append(b.staged, staged)
	pending := staged.pendingBatch
	pending.mark = b.commitRate.Start(pending.acceptedAt)
	if pending.queue == &b.largeWrites {
		b.largeBatchCount++
	}
	pending.isUnobstructed = b.largeBatchCount == 0 && len(b.window) < pipelineDepth
	if len(b.window) == 0 {
		b.pendingSince = pending.acceptedAt
	}
	b.window = append(b.window, pending)
	b.uncommittedBytes += uint64(len(pending.Bytes))
	b.uncommittedWriteCount += len(pending.writes)
	return true
}

// Commit reports that the log is committed below watermark, and that the commit is recorded below
// recordedWatermark. Calls must be in order. The caller sends the result once it holds no lock.
func (b *Batcher) Commit(watermark, recordedWatermark uint64, now time.Time) Receipts {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stalls.recordInterval(max(0, now.Sub(b.pendingSince)))
	b.pendingSince = now
	count := 0
	for ; count < len(b.window) && b.window[count].Offset < watermark; count++ {
		b.observeCommit(&b.window[count], now)
		if b.window[count].queue != nil {
			b.unrecorded = append(b.unrecorded, b.window[count])
			b.committedWritesEnd = b.window[count].Range().End
		}
	}
	b.window = slices.Delete(b.window, 0, count)
	b.changed.Broadcast()
	b.builderSignal.Notify()
	return b.takeRecordedBatches(recordedWatermark)
}

// observeCommit updates the figures that pace the batches. The caller holds mutex.
func (b *Batcher) observeCommit(committed *pendingBatch, now time.Time) {
	latency := now.Sub(committed.acceptedAt)
	b.uncommittedBytes -= uint64(len(committed.Bytes))
	b.uncommittedWriteCount -= len(committed.writes)
	b.commitRate.Finish(committed.mark, len(committed.Bytes), now)
	if committed.isUnobstructed {
		b.smallLatency += (min(latency.Abs(), largeWindowDelay) - b.smallLatency) / 8
	}
	if committed.queue == &b.largeWrites {
		b.largeBatchCount--
		b.slowCommitTime = time.Time{}
		if latency >= slowCommitDuration {
			b.slowCommitTime = now
		}
	}
}

// takeRecordedBatches removes the batches below recordedWatermark from unrecorded. The caller holds mutex.
func (b *Batcher) takeRecordedBatches(recordedWatermark uint64) (recorded Receipts) {
	for _, pending := range b.unrecorded {
		if pending.Offset >= recordedWatermark {
			break
		}
		recorded = append(recorded, pending)
	}
	b.unrecorded = slices.Delete(b.unrecorded, 0, len(recorded))
	return recorded
}

// FailWrites completes every pending write with an error, and ends Run. The log must be sealed.
// It leaves the writes of the staged batches to copyAndAppend.
func (b *Batcher) FailWrites() {
	b.mutex.Lock()
	b.inbox.drain(true, b.queueWrite)
	queued := slices.Concat(b.smallWrites.takeAll(), b.largeWrites.takeAll())
	b.hasFailedWrites = true
	b.window = b.window[:max(len(b.window)-len(b.staged), 0)]
	var abandoned []*Write
	for _, pending := range slices.Concat(b.unrecorded, b.window) {
		abandoned = append(abandoned, pending.writes...)
	}
	b.unrecorded = nil
	b.window = nil
	b.changed.Broadcast()
	b.mutex.Unlock()

	b.builderSignal.Notify()
	failWrites(queued, ErrUnlogged)
	failWrites(abandoned, ErrSealed)
}

// FindOldestPendingTime returns when the oldest batch that awaits its commit or its receipts was built, or zero.
func (b *Batcher) FindOldestPendingTime() time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case len(b.unrecorded) > 0:
		return b.unrecorded[0].acceptedAt
	case len(b.window) > 0:
		return b.window[0].acceptedAt
	}
	return time.Time{}
}
