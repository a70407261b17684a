package tail

// Requests wait for a confirmation in batches, and a small read whose bytes are in RAM gets no task of its own. See journal/small-reads.md.

import (
	"context"
	"sync"
	"time"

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
	// filled is nil unless the batch's confirmation is requested only after waitUntilFilled.
	filled platform.Signal
	// While isFilling, or while Epochs.CountConfirmations is confirmationCount, the batch's confirmation has not started, so a read may join.
	isFilling         bool
	confirmationCount uint64
	reads             []pendingRead
}

// readBatcher has the latest batch. Its mutex guards the fields of all batches, except view and filled.
type readBatcher struct {
	mutex  sync.Mutex
	latest *readBatch
	sizer  batchSizer
}

// addRead returns the batch that read has begun, or nil if it has joined one.
func (b *readBatcher) addRead(runtime platform.Runtime, epochs Epochs, read pendingRead) (begun *readBatch) {
	now := runtime.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	fullCount := b.sizer.recordRead(read.request.ConnectionID(), now)
	if count := epochs.CountConfirmations(); b.latest == nil || b.latest.view != read.view || !b.latest.isFilling && b.latest.confirmationCount != count {
		begun = &readBatch{view: read.view, isFilling: fullCount > 0, confirmationCount: count, reads: make([]pendingRead, 0, 2*fullCount)}
		if begun.isFilling {
			begun.filled = runtime.NewSignal()
		}
		b.latest = begun
	}
	b.latest.reads = append(b.latest.reads, read)
	if b.latest.isFilling && len(b.latest.reads) >= fullCount {
		b.latest.filled.Notify()
	}
	return begun
}

func (b *readBatcher) waitUntilFilled(epochs Epochs, batch *readBatch) {
	batch.filled.Wait(context.Background(), maxFillDelay)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch.isFilling, batch.confirmationCount = false, epochs.CountConfirmations()
}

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
