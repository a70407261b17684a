package tail

// Requests wait for a confirmation in batches, and a small read whose bytes are in RAM gets no task of its own. See journal/small-reads.md.

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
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
}

// readBatcher has the latest batch. Its mutex guards the reads of all batches.
type readBatcher struct {
	mutex  sync.Mutex
	latest *readBatch
}

// addRead returns the batch that read has begun, or nil if it has joined one.
func (b *readBatcher) addRead(epochs Epochs, read pendingRead) (begun *readBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if count := epochs.CountConfirmations(); b.latest == nil || b.latest.view != read.view || b.latest.confirmationCount != count {
		begun = &readBatch{view: read.view, confirmationCount: count}
		b.latest = begun
	}
	b.latest.reads = append(b.latest.reads, read)
	return begun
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
