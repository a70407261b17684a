package replication

import (
	"errors"
	"slices"
	"time"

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
	// ArrivalTime is when the head had received the request.
	ArrivalTime time.Time
	// sequence is the position in the write's queue, starting at 1.
	sequence uint64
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

// writeQueue is committed in order, except for the writes that are canceled. Replica.mutex guards it.
type writeQueue struct {
	writes      []Write
	queuedBytes int
	// These are the sequences of the last write that reached each stage.
	lastSubmitted, lastBatched, lastCommitted uint64
}

func (q *writeQueue) push(write Write) {
	q.lastSubmitted++
	write.sequence = q.lastSubmitted
	q.writes = append(q.writes, write)
	q.queuedBytes += write.EstimateBytes()
}

// takeBatch removes the writes of one batch, and appends the canceled ones among them to
// canceled instead.
func (q *writeQueue) takeBatch(canceled *[]Write) []Write {
	count := 0
	for sizeBytes := 0; count < len(q.writes) && sizeBytes < targetBatchBytes; count++ {
		itemBytes := q.writes[count].EstimateBytes()
		sizeBytes += itemBytes
		q.queuedBytes -= itemBytes
	}
	writes := removeCanceled(q.writes[:count:count], canceled)
	q.writes = q.writes[count:]
	if len(q.writes) == 0 {
		q.writes = make([]Write, 0, count)
	}
	if len(writes) > 0 {
		q.lastBatched = writes[len(writes)-1].sequence
	}
	return writes
}

// takeCanceled moves every canceled write to canceled.
func (q *writeQueue) takeCanceled(canceled *[]Write) {
	start := len(*canceled)
	q.writes = removeCanceled(q.writes, canceled)
	for index := start; index < len(*canceled); index++ {
		q.queuedBytes -= (*canceled)[index].EstimateBytes()
	}
}

func removeCanceled(writes []Write, canceled *[]Write) []Write {
	return slices.DeleteFunc(writes, func(write Write) bool {
		isCanceled := write.Waiter.IsCanceled()
		if isCanceled {
			*canceled = append(*canceled, write)
		}
		return isCanceled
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
	lastSmall, lastLarge := r.smallWrites.lastSubmitted, r.largeWrites.lastSubmitted
	r.changed.WaitUntil(r.Runtime, &r.mutex, platform.NoTimeout, func() bool {
		return r.IsSealed() || r.smallWrites.isSettledThrough(lastSmall) && r.largeWrites.isSettledThrough(lastLarge)
	})
	if r.IsSealed() {
		return ErrSealed
	}
	return nil
}
