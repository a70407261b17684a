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
// Lock order: drainMutex, and then mutex or Builder.mutex.
type batchQueue struct {
	// drainMutex is held from the removal of batches until they are indexed.
	drainMutex sync.Mutex
	// unindexedCount includes the batches that were removed, until they are indexed.
	unindexedCount atomic.Int64

	// mutex guards the fields below.
	mutex   sync.Mutex
	batches []batchRecords
	// weight is the number of batches and records since the latest removal, or since Enqueue reported them as due.
	weight int
}

// Enqueue is Add that leaves the work to the next query, Encode or IndexQueued, and never waits for one of those.
// It retains next.Entries. If isDue is true, the caller should have another task call IndexQueued.
func (b *Builder) Enqueue(next *batch.Batch) (isDue bool) {
	b.recordCount.Add(int64(len(next.Entries)))
	q := &b.queue
	q.unindexedCount.Add(1)
	q.mutex.Lock()
	defer q.mutex.Unlock()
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
	if q.unindexedCount.Load() == 0 {
		return
	}
	q.drainMutex.Lock()
	defer q.drainMutex.Unlock()
	for _, next := range q.removeAll() {
		b.indexRecords(next, func(*record.Entry, *memoryRun) {})
		q.unindexedCount.Add(-1)
	}
}

func (q *batchQueue) removeAll() (batches []batchRecords) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches, q.batches, q.weight = q.batches, nil, 0
	return batches
}
