package replication

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// windowBytes bounds the uncommitted log, and with it the copy that a seal needs.
	windowBytes = 32 << 20
	// targetBatchBytes ends a batch. A batch that large is built at once.
	targetBatchBytes = 256 << 10
	// pipelineDepth is the number of uncommitted batches above which small writes
	// accumulate instead of starting another batch.
	pipelineDepth = 3
	// largeWriteBytes separates the two queues, so that small writes pass queued large ones.
	largeWriteBytes = 512 << 10
	// The task that commits a batch sends up to inlineReceiptCount receipts itself.
	inlineReceiptCount = 4
	receiptsPerTask    = 24
	// watermarkDelay is how long the chain is idle before it logs its watermark, which
	// recovery needs to tell a torn write from damage to a committed one.
	watermarkDelay = 20 * time.Millisecond
)

// Write is a record that waits to be committed.
type Write struct {
	batch.Item
	Waiter Waiter
}

// Waiter observes one write. Its methods must not block.
type Waiter interface {
	// ReleasePayload reports that Item.Payload is no longer used. Complete implies it.
	ReleasePayload()
	// Complete is called once, with the committed entry or with ErrSealed.
	Complete(entry *record.Entry, err error)
}

// writeQueue is committed in order. Replica.mutex guards it.
type writeQueue struct {
	writes                         []Write
	queuedBytes                    int
	submittedCount, committedCount uint64
}

// Submit queues a write on the head of a writable epoch. For an append or a
// reservation, Record.Name is the prefix.
func (r *Replica) Submit(write Write) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.IsSealed() {
		return ErrSealed
	}
	queue := &r.smallWrites
	if len(write.Payload) > largeWriteBytes {
		queue = &r.largeWrites
	}
	queue.writes = append(queue.writes, write)
	queue.queuedBytes += write.EstimateBytes()
	queue.submittedCount++
	r.writers.addWriter(&write.Record.Request.Writer)
	// The first write starts the builder's batch timer.
	if r.isReady(queue, len(queue.writes) == 1) {
		r.builderSignal.Notify()
	}
	return nil
}

// WaitForSubmitted waits until every write that was submitted before the call is committed.
func (r *Replica) WaitForSubmitted() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	smallCount, largeCount := r.smallWrites.submittedCount, r.largeWrites.submittedCount
	r.changed.WaitUntil(r.Runtime, &r.mutex, platform.NoTimeout, func() bool {
		return r.IsSealed() || r.smallWrites.committedCount >= smallCount && r.largeWrites.committedCount >= largeCount
	})
	if r.IsSealed() {
		return ErrSealed
	}
	return nil
}

// isReady reports whether queue should become a batch now.
func (r *Replica) isReady(queue *writeQueue, isIntervalOver bool) bool {
	if len(queue.writes) == 0 || r.received-r.progress.Watermark >= windowBytes {
		return false
	}
	return queue.queuedBytes >= targetBatchBytes || len(r.window) < pipelineDepth && (isIntervalOver || len(queue.writes) >= r.writers.computeBatchThreshold())
}

// takeWrites removes the writes of one batch from queue, if it is ready.
func (r *Replica) takeWrites(queue *writeQueue, isIntervalOver bool) []Write {
	if !r.isReady(queue, isIntervalOver) {
		return nil
	}
	count := 0
	for sizeBytes := 0; count < len(queue.writes) && sizeBytes < targetBatchBytes; count++ {
		itemBytes := queue.writes[count].EstimateBytes()
		sizeBytes, queue.queuedBytes = sizeBytes+itemBytes, queue.queuedBytes-itemBytes
	}
	writes := queue.writes[:count:count]
	queue.writes = queue.writes[count:]
	if len(queue.writes) == 0 {
		queue.writes = make([]Write, 0, count)
	}
	return writes
}

// builder is the state of the head's only task that extends the log.
type builder struct {
	*Replica
	files  *fileTable
	items  []batch.Item
	offset uint64
	// recordsEnd is the end of the last batch with records. loggedWatermark is the
	// highest watermark in a batch header.
	recordsEnd, loggedWatermark uint64
}

func (r *Replica) runBuilder() {
	b := &builder{Replica: r, files: newFileTable(r.Projection, r.FileBytes)}
	for builtAt := (time.Time{}); !r.IsSealed(); {
		now := r.Runtime.Now()
		remainingInterval := batchInterval - now.Sub(builtAt).Abs()
		r.mutex.Lock()
		r.writers.advance(now)
		small, large := r.takeWrites(&r.smallWrites, remainingInterval <= 0), r.takeWrites(&r.largeWrites, true)
		isIdle, isDelaying := len(r.window) == 0, r.isReady(&r.smallWrites, true)
		r.mutex.Unlock()
		if len(small) > 0 {
			builtAt = now
			b.buildBatch(small, &r.smallWrites)
		}
		if len(large) > 0 {
			b.buildBatch(large, &r.largeWrites)
		}
		switch {
		case len(small)+len(large) > 0:
		case isDelaying:
			r.builderSignal.Wait(context.Background(), remainingInterval)
		case !isIdle || b.loggedWatermark >= b.recordsEnd:
			r.builderSignal.Wait(context.Background(), platform.NoTimeout)
		case !r.builderSignal.Wait(context.Background(), watermarkDelay):
			b.buildBatch(nil, nil)
		}
	}
}

func (b *builder) buildBatch(writes []Write, queue *writeQueue) {
	b.items = b.items[:0]
	for index := range writes {
		if err := b.files.assignOffset(&writes[index].Record); err != nil {
			b.OnFailure(err)
		}
		b.items = append(b.items, writes[index].Item)
	}
	header := batch.Header{Chain: b.Projection.Chain, Log: b.log, Offset: b.offset, Watermark: b.Watermark(), UnixNanos: b.Runtime.Now().UnixNano()}
	built, storage := batch.Build(header, b.items)
	clear(b.items)
	b.offset, b.loggedWatermark = built.Range().End, header.Watermark
	for index := range writes {
		b.recordsEnd, writes[index].Payload = b.offset, nil
		writes[index].Waiter.ReleasePayload()
	}

	b.mutex.Lock()
	isSealed := b.IsSealed()
	if !isSealed {
		b.acceptBatch(pendingBatch{Batch: built, storage: storage, writes: writes, queue: queue})
	}
	b.mutex.Unlock()
	if isSealed {
		storage.Release()
		failWrites(writes)
	}
}

// completeWrites divides the writes among tasks, since each receipt costs a system call.
func (r *Replica) completeWrites(committed []pendingBatch) {
	for _, pending := range committed {
		for start := 0; start < len(pending.writes); start += receiptsPerTask {
			completeGroup := func() {
				for index := start; index < min(start+receiptsPerTask, len(pending.writes)); index++ {
					pending.writes[index].Waiter.Complete(&pending.Entries[index], nil)
				}
			}
			if len(pending.writes) <= inlineReceiptCount {
				completeGroup()
			} else {
				r.Runtime.Go(completeGroup)
			}
		}
	}
}

func failWrites(writes []Write) {
	for index := range writes {
		writes[index].Waiter.Complete(nil, ErrSealed)
	}
}
