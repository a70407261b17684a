package batcher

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

// Write is a record that waits to be committed. It belongs to the Batcher from Submit until its completion.
type Write struct {
	batch.Item
	Waiter Waiter
	// Loop, unless nil, is where Waiter prefers to get its receipt.
	Loop   *platform.EventLoop
	Client admission.ClientID
	// Connection identifies the connection of the request. It is zero if the receipt has no other to share a system call with.
	Connection admission.ClientID
	// ArrivalTime is when the head had received the request.
	ArrivalTime time.Time
	// StartMilliseconds is that of protocol.WriteRequest.
	StartMilliseconds uint64
	// sizeBytes is the result of EstimateBytes.
	sizeBytes int
	// previous links the writes of the inbox.
	previous *Write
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

// writeQueue holds writes until they enter a batch. Batcher.mutex guards it.
type writeQueue struct {
	// writes begins the next batch. A head that keeps up does not use backlog.
	writes  []*Write
	backlog backlog
	// queuedBytes covers both.
	queuedBytes int
}

func (q *writeQueue) countWrites() int { return len(q.writes) + q.backlog.writeCount }

// peekNext returns the write that enters a batch next, or nil.
func (q *writeQueue) peekNext() *Write {
	switch {
	case len(q.writes) > 0:
		return q.writes[0]
	case q.backlog.writeCount > 0:
		return q.backlog.peek()
	}
	return nil
}

func (q *writeQueue) push(write *Write) {
	write.sizeBytes = write.EstimateBytes()
	if q.queuedBytes < targetBatchBytes && q.backlog.writeCount == 0 {
		q.writes = append(q.writes, write)
	} else {
		q.backlog.push(write)
	}
	q.queuedBytes += write.sizeBytes
}

func sumBytes(writes []*Write) (sizeBytes int) {
	for index := range writes {
		sizeBytes += writes[index].sizeBytes
	}
	return sizeBytes
}

// takeBatch removes the writes of one batch, and appends the canceled ones among them to
// canceled instead.
func (q *writeQueue) takeBatch(canceled *[]*Write) []*Write {
	sizeBytes := sumBytes(q.writes)
	for sizeBytes < targetBatchBytes && q.backlog.writeCount > 0 {
		write := q.backlog.pop()
		sizeBytes += write.sizeBytes
		q.writes = append(q.writes, write)
	}
	q.queuedBytes -= sizeBytes
	writes := removeWrites(q.writes, isCanceled, canceled)
	q.writes = make([]*Write, 0, len(writes))
	return writes
}

// takeMatching moves the writes that isMatch accepts to taken.
func (q *writeQueue) takeMatching(isMatch func(*Write) bool, taken *[]*Write) {
	start := len(*taken)
	q.writes = removeWrites(q.writes, isMatch, taken)
	q.backlog.remove(isMatch, taken)
	q.queuedBytes -= sumBytes((*taken)[start:])
}

// takeCanceled moves every canceled write to canceled.
func (q *writeQueue) takeCanceled(canceled *[]*Write) { q.takeMatching(isCanceled, canceled) }

// takeAll removes every write.
func (q *writeQueue) takeAll() (writes []*Write) {
	q.takeMatching(func(*Write) bool { return true }, &writes)
	return writes
}

func isCanceled(write *Write) bool { return write.Waiter.IsCanceled() }

// removeWrites moves the writes that isMatch accepts to removed, and returns the others.
func removeWrites(writes []*Write, isMatch func(*Write) bool, removed *[]*Write) []*Write {
	return slices.DeleteFunc(writes, func(write *Write) bool { return moveIfMatching(write, isMatch, removed) })
}

func moveIfMatching(write *Write, isMatch func(*Write) bool, removed *[]*Write) bool {
	isRemoved := isMatch(write)
	if isRemoved {
		*removed = append(*removed, write)
	}
	return isRemoved
}

// Submit queues a write on the head of a writable epoch. For an append or a
// reservation, Record.Name is the prefix.
func (b *Batcher) Submit(write *Write) error {
	if b.config.Log.IsSealed() {
		return ErrSealed
	}
	write.sizeBytes = write.EstimateBytes()
	isLarge := write.isLarge()
	isAdded, isBuilderDue := b.inbox.push(write)
	if !isAdded {
		return ErrSealed
	}
	if isBuilderDue || isLarge {
		b.builderSignal.Notify()
	}
	return nil
}

func (w *Write) isLarge() bool { return len(w.Payload) > largeWriteBytes }

// queueWrite takes a write from the inbox. The caller holds mutex.
func (b *Batcher) queueWrite(write *Write) {
	queue := &b.smallWrites
	if write.isLarge() {
		queue = &b.largeWrites
	}
	if len(write.Payload) <= admission.SmallBytes {
		b.lastSmallWriteTime = write.ArrivalTime
	}
	queue.push(write)
	b.writers.addWriter(&write.Record.Request.Writer)
}

// drainInbox precedes every use of the queues. The caller holds mutex.
func (b *Batcher) drainInbox() { b.inbox.drain(false, b.queueWrite) }
