package batcher

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// windowBytes bounds the uncommitted log, and with it the copy that a seal needs.
	windowBytes = 32 << 20
	// targetBatchBytes ends a batch. A batch that large is built at once.
	targetBatchBytes = 256 << 10
	// pipelineDepth is the number of uncommitted batches of small writes above which those
	// accumulate until a batch is full or due.
	pipelineDepth = 3
	// Beyond minLargeBatches, large writes fill the window only with what the chain commits
	// in largeWindowDelay, because a small write cannot pass a batch.
	minLargeBatches  = 2
	largeWindowDelay = 100 * time.Millisecond
	// For sharingDuration after a small write, they fill it only with one batch, or else with
	// what it commits in sharedWindowDelay or in twice the latency of a small batch.
	sharingDuration   = 5 * time.Second
	sharedWindowDelay = 25 * time.Millisecond
	// Beyond pipelineDepth, small writes get smallWindowMultiple times that much. The rest stay
	// queued, where they can be canceled and a seal need not copy them.
	smallWindowMultiple = 4
	// After a large batch has taken slowCommitDuration to commit, the next one is alone in the window.
	// It first waits up to receiptDrainTimeout for earlier receipts, whose commit record would otherwise follow it.
	slowCommitDuration  = 5 * time.Second
	receiptDrainTimeout = 500 * time.Millisecond
	// In a log with marks, no receipt waits for the commit record. After watermarkDelay without a commit the head
	// still logs one, because a restarted lone survivor serves only what lies below a logged watermark.
	watermarkDelay = 20 * time.Millisecond
	// sweepInterval is how often a stalled head looks for canceled writes.
	sweepInterval = 4 * time.Millisecond
)

// isReady reports whether queue should become a batch now, if the chain is not stalled.
// isDue means that the delay of computeBatchDelay is over, or that a batch is needed anyway.
func (b *Batcher) isReady(queue *writeQueue, isDue bool) bool {
	uncommittedBytes := b.uncommittedBytes
	switch {
	case queue.countWrites() == 0 || uncommittedBytes >= windowBytes:
		return false
	case queue == &b.largeWrites && !b.slowCommitTime.IsZero():
		isDrained := len(b.window)+len(b.unrecorded) == 0
		return isDrained || b.largeBatchCount == 0 && b.config.Runtime.Now().Sub(b.slowCommitTime).Abs() >= receiptDrainTimeout
	case queue == &b.largeWrites:
		return b.fitsLargeBatchInGroup() || b.hasRoomForLargeBatch(int(uncommittedBytes))
	case b.isPipelineFull():
		isWorthwhile := queue.queuedBytes >= targetBatchBytes || (isDue || b.hasBatchShare(queue)) && b.isCommittingOnTime()
		return isWorthwhile && uncommittedBytes < smallWindowMultiple*uint64(b.commitRate.SizeBytes)
	}
	return queue.queuedBytes >= targetBatchBytes || isDue || b.hasBatchShare(queue) || queue.countWrites() >= b.writers.computeBatchThreshold()
}

func (b *Batcher) hasRoomForLargeBatch(uncommittedBytes int) bool {
	if b.config.Runtime.Now().Sub(b.lastSmallWriteTime).Abs() >= sharingDuration {
		return b.largeBatchCount < minLargeBatches || uncommittedBytes < b.commitRate.SizeBytes
	}
	delay := min(max(sharedWindowDelay, 2*b.smallLatency), largeWindowDelay)
	return b.largeBatchCount == 0 || float64(uncommittedBytes) < float64(b.commitRate.SizeBytes)*delay.Seconds()/largeWindowDelay.Seconds()
}

// fitsLargeBatchInGroup reports whether slow syncs leave room for another large batch. One per
// round trip would be too few. The caller holds mutex.
func (b *Batcher) fitsLargeBatchInGroup() bool {
	extraBytes := b.config.Log.GroupSize().ExtraBytes
	var sizeBytes uint64
	for index := 0; index < len(b.window) && sizeBytes < extraBytes; index++ {
		if pending := &b.window[index]; pending.queue == &b.largeWrites {
			sizeBytes += uint64(len(pending.Bytes))
		}
	}
	return sizeBytes < extraBytes
}

// builder is the state of the head's only task that assigns offsets, in files and in the log.
type builder struct {
	*Batcher
	log    cluster.EpochID
	files  *fileTable
	items  []batch.Item
	offset uint64
	// loggedWatermark is the highest watermark in a batch header.
	loggedWatermark                   uint64
	lastSmallBatchTime, lastSweepTime time.Time
	throttle                          throttle
}

// builderStep is what the builder does next.
type builderStep struct {
	small, large, canceled []*Write
	// timeout bounds the wait that follows a step without writes.
	timeout time.Duration
	// isCommitRecordDue means that a batch must now log the watermark, also if it has no write.
	isCommitRecordDue bool
}

// Run builds batches until the log is sealed.
func (b *Batcher) Run() { newBuilder(b).run() }

func newBuilder(parent *Batcher) *builder {
	return &builder{Batcher: parent, log: parent.config.Projection.ID(), files: newFileTable(parent.config.Projection, parent.config.FileBytes)}
}

func (b *builder) run() {
	for !b.config.Log.IsSealed() {
		now := b.config.Runtime.Now()
		step := b.planStep(now)
		failWrites(step.canceled, ErrCanceled)
		if len(step.small) > 0 {
			b.lastSmallBatchTime = now
			b.buildBatch(step.small, &b.smallWrites)
		}
		if len(step.large) > 0 {
			b.buildBatch(step.large, &b.largeWrites)
		}
		switch {
		case len(step.small)+len(step.large)+len(step.canceled) > 0:
		case step.isCommitRecordDue:
			b.buildBatch(nil, nil)
		default:
			b.builderSignal.Wait(context.Background(), step.timeout)
		}
	}
}

// planStep takes writes from the queues. A stalled chain gets no batch beyond pipelineDepth,
// because a write can be canceled, and moved without a second copy, only while it is queued.
func (b *builder) planStep(now time.Time) builderStep {
	throttleDelay := b.throttle.computeDelay(now, b.findIngestLimit())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writers.advance(now)
	b.drainInbox()
	defer b.awaitWrites()
	step := b.planCommitRecord(now)
	if b.smallWrites.countWrites()+b.largeWrites.countWrites() == 0 {
		return step
	}
	if delay := b.pauses.computeRemainingDelay(now); delay > 0 {
		step.timeout = delay
		return step
	}
	b.watchForPauses(now)
	step.timeout = minStallTimeout
	isStalled := b.isStalled(now)
	if isStalled {
		b.sweepQueues(now, &step.canceled)
		step.timeout = sweepInterval
	}
	if throttleDelay > 0 {
		b.sweepQueues(now, &step.canceled)
		step.timeout = throttleDelay
	} else if !isStalled || len(b.window) < pipelineDepth {
		b.takeBatches(now, &step)
	}
	return step
}

// awaitWrites has Submit wake the builder for the first small write, which starts its timers, and for each
// that can make isReady true. The caller holds mutex.
func (b *builder) awaitWrites() {
	queuedCount := b.smallWrites.countWrites()
	dueCount := b.computeBatchShare()
	if !b.isPipelineFull() {
		dueCount = min(dueCount, b.writers.computeBatchThreshold())
	}
	if queuedCount == 0 {
		dueCount = 1
	}
	if b.inbox.setThresholds(dueCount-queuedCount, targetBatchBytes-b.smallWrites.queuedBytes) {
		b.builderSignal.Notify()
	}
}

// planCommitRecord returns the step of a head without queued writes. A commit record follows
// each committed write that lies above the watermark of every batch header. The caller holds mutex.
func (b *builder) planCommitRecord(now time.Time) builderStep {
	if b.committedWritesEnd <= b.loggedWatermark {
		return builderStep{timeout: platform.NoTimeout}
	}
	if delay := watermarkDelay - now.Sub(b.pendingSince).Abs(); delay > 0 && b.config.Projection.HasMarks() {
		return builderStep{timeout: delay}
	}
	return builderStep{timeout: platform.NoTimeout, isCommitRecordDue: true}
}

func (b *builder) sweepQueues(now time.Time, canceled *[]*Write) {
	if now.Sub(b.lastSweepTime).Abs() >= sweepInterval {
		b.lastSweepTime = now
		b.smallWrites.takeCanceled(canceled)
		b.largeWrites.takeCanceled(canceled)
	}
}

func (b *builder) takeBatches(now time.Time, step *builderStep) {
	delay := b.computeBatchDelay(now)
	// Small writes that wait for the pipeline must not end up behind another large batch.
	isLargeReady := b.isReady(&b.largeWrites, true)
	if isLargeReady || b.isReady(&b.smallWrites, delay <= 0 || step.isCommitRecordDue) {
		step.small = b.smallWrites.takeBatch(&step.canceled)
	} else if b.isReady(&b.smallWrites, true) {
		step.timeout = delay
	}
	if isLargeReady {
		step.large = b.largeWrites.takeBatch(&step.canceled)
	}
}

// buildBatch logs writes as one batch. Empty batches precede it if one of its blocks would otherwise imitate a header.
func (b *builder) buildBatch(writes []*Write, queue *writeQueue) {
	b.items = b.items[:0]
	for index := range writes {
		if err := b.files.assignOffset(&writes[index].Record); err != nil {
			b.config.OnFailure(err)
		}
		b.items = append(b.items, writes[index].Item)
	}
	built, storage := batch.Prepare(b.newHeader(), b.items)
	if safeOffset := built.FindSafeOffset(); safeOffset != b.offset {
		storage.Release()
		for b.offset < safeOffset {
			empty, emptyStorage := batch.Build(b.newHeader(), nil)
			b.logBatch(pendingBatch{Batch: empty}, emptyStorage)
		}
		built, storage = batch.Prepare(b.newHeader(), b.items)
	}
	clear(b.items)
	b.logBatch(pendingBatch{Batch: built, writes: writes, queue: queue}, storage)
}

func (b *builder) newHeader() batch.Header {
	return batch.Header{Chain: b.config.Projection.Chain, Log: b.log, Offset: b.offset, Watermark: b.config.Log.Watermark(), UnixNanos: b.config.Runtime.Now().UnixNano()}
}

// logBatch has pending follow the earlier batches into the log, or fails its writes if the log is sealed.
func (b *builder) logBatch(pending pendingBatch, storage *buffer.Buffer) {
	b.throttle.debtBytes += float64(len(pending.Bytes))
	b.offset, b.loggedWatermark = pending.Range().End, pending.Watermark
	pending.acceptedAt = b.config.Runtime.Now()
	staged := &stagedBatch{pendingBatch: pending, storage: storage}
	switch {
	case !b.addToWindow(staged):
		staged.abandon()
	case len(pending.writes) > 1 && len(pending.Bytes) > b.config.InlineCopyBytes:
		b.config.Runtime.Go(func() {
			platform.GrowStack()
			b.copyAndAppend(staged)
		})
	default:
		b.copyAndAppend(staged)
	}
}
