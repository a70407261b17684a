package tail

// A small read whose bytes are in RAM gets no task of its own. The reads of one event loop wait for a confirmation
// together, and that loop answers them in turn. See journal/small-reads.md.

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

// eventLoop runs tasks that do not block. See platform.EventLoop.
type eventLoop interface{ Post(task func()) }

// readBatch holds the reads of one loop that wait for one confirmation.
type readBatch struct {
	view *epoch.View
	// While Epochs.CountConfirmations is confirmationCount, the batch's confirmation has not started, so a read may join.
	confirmationCount uint64
	reads             []dataRead
}

// readBatcher has the latest batch of a loop. Its mutex guards the reads of all its batches.
type readBatcher struct {
	mutex  sync.Mutex
	latest *readBatch
}

// addRead returns the batch that read has begun, or nil if it has joined one.
func (b *readBatcher) addRead(epochs Epochs, view *epoch.View, read dataRead) (begun *readBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if count := epochs.CountConfirmations(); b.latest == nil || b.latest.view != view || b.latest.confirmationCount != count {
		begun = &readBatch{view: view, confirmationCount: count}
		b.latest = begun
	}
	b.latest.reads = append(b.latest.reads, read)
	return begun
}

func (b *readBatcher) takeReads(batch *readBatch) []dataRead {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.latest == batch {
		b.latest = nil
	}
	return batch.reads
}

// startSmallRead does not block.
func (t *Tail) startSmallRead(read dataRead) {
	if loop, view := read.request.Loop(), t.Epochs.TryAdmit(read.Epoch); loop != nil && view != nil && view.Replica.MayServeBytes() {
		t.batchRead(loop, view, read)
		return
	}
	t.confirmEpoch(read.request, read.Epoch, func(view *epoch.View) { t.enqueueRead(confirmedRead{read, view}) })
}

func (t *Tail) batchRead(loop eventLoop, view *epoch.View, read dataRead) {
	stored, exists := t.batchers.Load(loop)
	if !exists {
		stored, _ = t.batchers.LoadOrStore(loop, &readBatcher{})
	}
	batcher := stored.(*readBatcher)
	if batch := batcher.addRead(t.Epochs, view, read); batch != nil {
		t.Epochs.StartConfirmation(view, func(err error) {
			loop.Post(func() { t.answerBatch(view, batcher.takeReads(batch), err) })
		})
	}
}

// answerBatch does not block.
func (t *Tail) answerBatch(view *epoch.View, reads []dataRead, confirmationErr error) {
	for _, read := range reads {
		if confirmationErr != nil {
			read.request.Fail(confirmationErr)
		} else if !t.replyFromCache(view, read) {
			t.startTask(read.request, func() error { return t.serveRead(view, read) })
		}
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
