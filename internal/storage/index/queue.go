package index

import (
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// dueRecordCount records take about 0.2 ms to index, which is long enough to be worth a task.
const dueRecordCount = 512

// batchRecords is what an index needs of a batch. It does not refer to the batch's bytes.
type batchRecords struct {
	batch.Header
	logRange rangeset.Range
	entries  []record.Entry
}

func selectRecords(b *batch.Batch) batchRecords { return batchRecords{b.Header, b.Range(), b.Entries} }

// batchQueue holds the batches that a Builder has accepted but not indexed.
// Its mutex is never held together with Builder.mutex.
type batchQueue struct {
	// These count batches. They change with mutex held.
	enqueuedCount, indexedCount atomic.Int64

	// mutex guards the fields below.
	mutex sync.Mutex
	// drained is nil, or is closed when the task that has removed batches has indexed them. Its waiters all resume at once,
	// whereas those of a mutex would wake each other in turn. No task blocks while it indexes, so none waits in the simulation.
	drained chan struct{}
	batches []batchRecords
	// weight is the number of batches and records since the latest removal, or since Enqueue reported them as due.
	weight int
}

// Enqueue is Add that leaves the work to the next query, Encode or IndexQueued, and never waits for one of those.
// It retains next.Entries. If isDue is true, the caller should have another task call IndexQueued.
func (b *Builder) Enqueue(next *batch.Batch) (isDue bool) {
	b.addMaxSize(next.Entries)
	q := &b.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.enqueuedCount.Add(1)
	q.batches = append(q.batches, selectRecords(next))
	q.weight += 1 + len(next.Entries)
	isDue = q.weight >= dueRecordCount
	if isDue {
		q.weight = 0
	}
	return isDue
}

// IndexQueued returns once every batch of an earlier call of Enqueue is indexed.
func (b *Builder) IndexQueued() {
	q := &b.queue
	for targetCount := q.enqueuedCount.Load(); q.indexedCount.Load() < targetCount; {
		batches, drained := q.startDrain()
		if drained != nil {
			<-drained
			continue
		}
		for _, next := range batches {
			b.indexRecords(next, func(*record.Entry, *memoryRun) {})
		}
		q.finishDrain(len(batches))
	}
}

// startDrain removes the batches, after which the caller must call finishDrain. If another task is doing that, it returns that task's channel instead.
func (q *batchQueue) startDrain() (batches []batchRecords, drained <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.drained != nil {
		return nil, q.drained
	}
	q.drained = make(chan struct{})
	batches, q.batches, q.weight = q.batches, nil, 0
	return batches, nil
}

func (q *batchQueue) finishDrain(batchCount int) {
	q.mutex.Lock()
	drained := q.drained
	q.drained = nil
	q.indexedCount.Add(int64(batchCount))
	q.mutex.Unlock()
	close(drained)
}
