package tail

// A small read whose bytes are in RAM gets no task of its own. A confirmation releases many reads at once, and
// a few tasks answer them in turn. See journal/small-reads.md.

import (
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// readsPerTask reads take about as long as waking a thread for another task.
const readsPerTask = 8

// dataRead is a request for the data of a file.
type dataRead struct {
	*protocol.ReadRequest
	request *transport.Request
	arrival time.Time
}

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
		case read.request == nil || t.replyFromCache(read):
		case isLast:
			t.serveUncached(read)
		default:
			t.Runtime.Go(func() {
				platform.GrowStack()
				t.serveUncached(read)
			})
		}
		if isLast {
			return
		}
	}
}

func (t *Tail) serveUncached(read confirmedRead) {
	if err := t.serveRead(read.view, read.dataRead); err != nil {
		read.request.Fail(err)
	}
}

// replyFromCache does not block.
func (t *Tail) replyFromCache(read confirmedRead) (isAnswered bool) {
	data := buffer.Get(int(read.Length))
	if !t.Finder.ReadCached(read.view, read.Name, read.Offset, data.Bytes) || !read.request.TryReserveResponse(int(read.Length)) {
		data.Release()
		return false
	}
	read.request.SetReloader(func(offset int, part []byte) error { return t.readPart(read.view, read.dataRead, offset, part) })
	t.sendData(read.request, data, read.Length, read.arrival)
	return true
}
