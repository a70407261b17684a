package tail

// Requests wait for a confirmation in batches, and a small read whose bytes are in RAM gets no task of its own. See journal/small-reads.md.

import (
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// dataRead is a request for the data of a file.
type dataRead struct {
	*protocol.ReadRequest
	request *transport.Request
	arrival time.Time
}

// pendingRead is a request that needs a confirmation of view's epoch.
type pendingRead struct {
	dataRead
	view *epoch.View
	// serve is nil for a small read. Otherwise dataRead has only its request, to which serve replies unless it returns an error.
	serve func(view *epoch.View) error
}

// readBatch holds the reads that wait for one confirmation.
type readBatch struct {
	view *epoch.View
	// While Epochs.CountConfirmations is confirmationCount, the batch's confirmation has not started, so a read may join.
	confirmationCount uint64
	reads             []pendingRead
	filled, wait      platform.Signal
}

// readBatcher has the latest batch. Its mutex guards the reads of all batches.
type readBatcher struct {
	mutex  sync.Mutex
	latest *readBatch
	// connections has those that have sent a read since periodStart. A batch waits for minReadCount reads.
	connections  map[*admission.Cancellation]struct{}
	periodStart  time.Time
	minReadCount int
}

// addRead returns the batch that read has begun, or nil if it has joined one.
func (b *readBatcher) addRead(runtime platform.Runtime, epochs Epochs, read pendingRead) (begun *readBatch) {
	now := runtime.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if age := now.Sub(b.periodStart).Abs(); age > batchPeriod {
		b.minReadCount = int(time.Duration(len(b.connections)/batchDivisor) * batchPeriod * 2 / max(age, 2*batchPeriod))
		b.connections, b.periodStart = map[*admission.Cancellation]struct{}{}, now
	}
	b.connections[read.request.Caller().Cancellation.Parent] = struct{}{}
	count := epochs.CountConfirmations()
	if b.latest == nil || b.latest.view != read.view || b.latest.filled == nil && b.latest.confirmationCount != count {
		begun = &readBatch{view: read.view, confirmationCount: count}
		if b.minReadCount > 1 {
			begun.filled = runtime.NewSignal()
			begun.wait = begun.filled
		}
		b.latest = begun
	}
	b.latest.reads = append(b.latest.reads, read)
	if b.latest.filled != nil && len(b.latest.reads) >= b.minReadCount {
		b.latest.filled.Notify()
	}
	return begun
}

func (b *readBatcher) waitUntilFilled(epochs Epochs, batch *readBatch) {
	batch.wait.Wait(context.Background(), time.Millisecond)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch.filled, batch.confirmationCount = nil, epochs.CountConfirmations()
}

var (
	batchPeriod  = time.Duration(platform.Knob("PERIOD", 4)) * time.Millisecond
	batchDivisor = platform.Knob("DIVISOR", 100000)
)

func (b *readBatcher) takeReads(batch *readBatch) []pendingRead {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.latest == batch {
		b.latest = nil
	}
	return batch.reads
}

// finishBatch does not block.
func (t *Tail) finishBatch(batch *readBatch, confirmationErr error) {
	reads := t.batcher.takeReads(batch)
	if confirmationErr != nil {
		for _, read := range reads {
			read.request.Fail(confirmationErr)
		}
		return
	}
	for range t.queue.push(reads) {
		t.Runtime.Go(t.answerQueuedReads)
	}
}

// replyFromCache does not block.
func (t *Tail) replyFromCache(view *epoch.View, read dataRead) (isAnswered bool) {
	data := buffer.Get(int(read.Length))
	if !t.Finder.ReadCached(view, read.Name, read.Offset, data.Bytes) || !read.request.TryReserveResponse(int(read.Length)) {
		data.Release()
		return false
	}
	read.request.SetReloader(func(offset int, part []byte) error { return t.readPart(view, read, offset, part) })
	t.sendData(read.request, data, read.Length, read.arrival)
	return true
}
