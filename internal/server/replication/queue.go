package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// largeWriteBytes separates the two queues, so that small writes pass queued large ones.
const largeWriteBytes = 512 << 10

// ErrCanceled reports that a write left the queue without entering a batch. It never becomes visible.
var ErrCanceled = errors.New("the write was canceled before it entered a batch")

// Write is a record that waits to be committed.
type Write struct {
	batch.Item
	Waiter Waiter
	Client admission.ClientID
	// ArrivalTime is when the head had received the request.
	ArrivalTime time.Time
	// submission and sequence count from 1, in the order of clientTurns.admit and of
	// writeQueue.writes. submission is zero in a write that took no turn.
	submission, sequence uint64
}

// Waiter observes one write. Its methods must not block.
type Waiter interface {
	// IsCanceled reports that the client no longer needs the write.
	IsCanceled() bool
	// ReleasePayload reports that Item.Payload is no longer used. Complete implies it.
	ReleasePayload()
	// Complete is called once, with the committed entry, ErrCanceled or ErrSealed.
	Complete(entry *record.Entry, err error)
}

// writeQueue is committed in order, except for the writes that are canceled. Clients take
// turns in it, as described at clientTurns. Replica.mutex guards it.
type writeQueue struct {
	writes      []Write
	queuedBytes int
	turns       clientTurns
	// These are the sequences of the last write that reached each stage.
	lastQueued, lastBatched, lastCommitted uint64
}

func (q *writeQueue) push(write Write) {
	// The first batch of a queue needs no turns, so a head that keeps up does not count them.
	isFirstBatch := q.queuedBytes < targetBatchBytes && len(q.turns.deferred) == 0
	if isFirstBatch || q.turns.admit(&write) {
		q.enqueue(write)
	}
}

func (q *writeQueue) enqueue(write Write) {
	q.lastQueued++
	write.sequence = q.lastQueued
	q.writes = append(q.writes, write)
	q.queuedBytes += write.EstimateBytes()
}

// releaseWrites accounts for writes that have left q.writes, and queues their clients' next ones.
func (q *writeQueue) releaseWrites(writes []Write) {
	for index := range writes {
		q.queuedBytes -= writes[index].EstimateBytes()
		q.turns.release(&writes[index], q.enqueue)
	}
}

// takeAll removes every write.
func (q *writeQueue) takeAll() []Write {
	writes := q.writes
	q.writes = nil
	return append(writes, q.turns.takeDeferred(func(Write) bool { return true })...)
}

// takeBatch removes the writes of one batch, and appends the canceled ones among them to
// canceled instead.
func (q *writeQueue) takeBatch(canceled *[]Write) []Write {
	count := 0
	for sizeBytes := 0; count < len(q.writes) && sizeBytes < targetBatchBytes; count++ {
		sizeBytes += q.writes[count].EstimateBytes()
	}
	writes := q.writes[:count:count]
	q.writes = q.writes[count:]
	if len(q.writes) == 0 {
		q.writes = make([]Write, 0, count)
	}
	q.releaseWrites(writes)
	writes = removeWrites(writes, isCanceled, canceled)
	if len(writes) > 0 {
		q.lastBatched = writes[len(writes)-1].sequence
	}
	return writes
}

// takeCanceled moves every canceled write to canceled.
func (q *writeQueue) takeCanceled(canceled *[]Write) {
	*canceled = append(*canceled, q.turns.takeDeferred(isCanceled)...)
	start := len(*canceled)
	q.writes = removeWrites(q.writes, isCanceled, canceled)
	q.releaseWrites((*canceled)[start:])
}

func isCanceled(write Write) bool { return write.Waiter.IsCanceled() }

// removeWrites moves the writes that isMatch accepts to removed, and returns the others.
func removeWrites(writes []Write, isMatch func(Write) bool, removed *[]Write) []Write {
	return slices.DeleteFunc(writes, func(write Write) bool {
		isRemoved := isMatch(write)
		if isRemoved {
			*removed = append(*removed, write)
		}
		return isRemoved
	})
}

// isSettledThrough reports whether every write up to sequence is committed or canceled.
func (q *writeQueue) isSettledThrough(sequence uint64) bool {
	isQueued := len(q.writes) > 0 && q.writes[0].sequence <= sequence
	return !isQueued && q.lastCommitted >= min(sequence, q.lastBatched)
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
	if len(write.Payload) <= admission.SmallBytes {
		r.lastSmallWriteTime = write.ArrivalTime
	}
	queue.push(write)
	r.writers.addWriter(&write.Record.Request.Writer)
	// The first write starts the builder's timers.
	if len(queue.writes) == 1 || r.isReady(queue, false) {
		r.builderSignal.Notify()
	}
	return nil
}

// WaitForSubmitted waits until every write that was submitted before the call is
// committed or canceled.
func (r *Replica) WaitForSubmitted() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A deferred write gets its sequence only when its turn comes.
	lastSmall, lastLarge := r.smallWrites.turns.lastSubmission, r.largeWrites.turns.lastSubmission
	r.changed.WaitUntil(r.Runtime, &r.mutex, platform.NoTimeout, func() bool {
		return r.IsSealed() || !r.smallWrites.turns.hasDeferredThrough(lastSmall) && !r.largeWrites.turns.hasDeferredThrough(lastLarge)
	})
	lastSmall, lastLarge = r.smallWrites.lastQueued, r.largeWrites.lastQueued
	r.changed.WaitUntil(r.Runtime, &r.mutex, platform.NoTimeout, func() bool {
		return r.IsSealed() || r.smallWrites.isSettledThrough(lastSmall) && r.largeWrites.isSettledThrough(lastLarge)
	})
	if r.IsSealed() {
		return ErrSealed
	}
	return nil
}
