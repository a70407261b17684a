package tail

// Without event loops, a few tasks answer the small reads that a confirmation releases, in turn. See journal/small-reads.md.

import (
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
)

// readsPerTask reads take about as long as waking a thread for another task.
const readsPerTask = 8

// confirmedRead is a small read whose epoch is confirmed.
type confirmedRead struct {
	dataRead
	view *epoch.View
}

// readQueue holds the confirmed reads that no task has taken. It is safe for concurrent use.
type readQueue struct {
	mutex sync.Mutex
	// reads[firstIndex:] are waiting.
	reads      []confirmedRead
	firstIndex int
	// taskCount tasks will call pop again.
	taskCount int
}

// push reports whether the caller must start a task that calls pop until that returns isLast.
func (q *readQueue) push(read confirmedRead) (needsTask bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.firstIndex > len(q.reads)/2 {
		q.reads, q.firstIndex = slices.Delete(q.reads, 0, q.firstIndex), 0
	}
	q.reads = append(q.reads, read)
	needsTask = len(q.reads)-q.firstIndex > q.taskCount*readsPerTask && q.taskCount < platform.MaxProcessorCount
	if needsTask {
		q.taskCount++
	}
	return needsTask
}

// pop returns the oldest read, or the zero value if none is waiting. After isLast, the calling task may block.
func (q *readQueue) pop() (read confirmedRead, isLast bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.firstIndex < len(q.reads) {
		read, q.reads[q.firstIndex] = q.reads[q.firstIndex], confirmedRead{}
		q.firstIndex++
	}
	isLast = q.firstIndex == len(q.reads)
	if isLast {
		q.taskCount--
	}
	return read, isLast
}

// enqueueRead does not block.
func (t *Tail) enqueueRead(read confirmedRead) {
	if t.queue.push(read) {
		t.Runtime.Go(t.answerQueuedReads)
	}
}

func (t *Tail) answerQueuedReads() {
	platform.GrowStack()
	for {
		read, isLast := t.queue.pop()
		switch {
		case read.request == nil || t.replyFromCache(read.view, read.dataRead):
		case isLast:
			if err := t.serveRead(read.view, read.dataRead); err != nil {
				read.request.Fail(err)
			}
		default:
			t.startTask(read.request, func() error { return t.serveRead(read.view, read.dataRead) })
		}
		if isLast {
			return
		}
	}
}
