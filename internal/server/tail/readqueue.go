package tail

// A few tasks answer the reads that a confirmation releases, in turns that the pacer admits. See journal/read-pacing.md.

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
)

// readsPerTurn lets the tasks take all of a round, so that no read is admitted while the queue is long.
const readsPerTurn = admission.ReadsPerProcessor

// readQueue holds the confirmed reads that no task has taken. It is safe for concurrent use.
type readQueue struct {
	mutex sync.Mutex
	// batches has no empty element, and readCount reads in all.
	batches   [][]pendingRead
	readCount int
	// taskCount tasks will call pop again.
	taskCount int
}

// push returns the number of tasks that the caller must start. Each calls pop until that returns isLast.
func (q *readQueue) push(reads []pendingRead) (newTaskCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches = append(q.batches, reads)
	q.readCount += len(reads)
	newTaskCount = max(min((q.readCount+readsPerTurn-1)/readsPerTurn, platform.MaxProcessorCount)-q.taskCount, 0)
	q.taskCount += newTaskCount
	return newTaskCount
}

// pop fills a prefix of turn with the oldest reads, and returns it. After isLast, the calling task may block.
func (q *readQueue) pop(turn *[readsPerTurn]pendingRead) (reads []pendingRead, isLast bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for count < len(turn) && len(q.batches) > 0 {
		copiedCount := copy(turn[count:], q.batches[0])
		count += copiedCount
		if q.batches[0] = q.batches[0][copiedCount:]; len(q.batches[0]) == 0 {
			q.batches[0] = nil
			q.batches = q.batches[1:]
		}
	}
	q.readCount -= count
	isLast = q.readCount == 0
	if isLast {
		q.taskCount--
	}
	return turn[:count], isLast
}

func (t *Tail) answerQueuedReads() {
	platform.GrowStack()
	var turn [readsPerTurn]pendingRead
	for isLast := false; !isLast; {
		var reads []pendingRead
		if reads, isLast = t.queue.pop(&turn); len(reads) > 0 {
			t.Pacer.Resume(len(reads))
		}
		for index, read := range reads {
			if read.serve == nil && t.replyFromCache(read.view, read.dataRead) {
				continue
			}
			if isLast && index == len(reads)-1 {
				t.serveUncached(read)
			} else {
				t.startUncached(read)
			}
		}
	}
}

func (t *Tail) startUncached(read pendingRead) {
	t.Runtime.Go(func() {
		platform.GrowStack()
		t.serveUncached(read)
	})
}

// serveUncached may block.
func (t *Tail) serveUncached(read pendingRead) {
	if read.serve == nil {
		read.serve = func(view *epoch.View) error { return t.serveRead(view, read.dataRead) }
	}
	if err := read.serve(read.view); err != nil {
		read.request.Fail(err)
	}
}
