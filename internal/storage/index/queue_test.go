package index

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// buildAppends returns consecutive batches of one record each, whose sequences count from 1.
func buildAppends(batchCount int) (batches []*batch.Batch) {
	for number := range uint64(batchCount) {
		stored := record.Record{Kind: record.KindAppend, Name: "a/file", Offset: number, Length: 1, Request: record.RequestID{Sequence: number + 1}}
		built, _ := batch.Build(batch.Header{Offset: number * batch.Alignment}, []batch.Item{{Record: stored, Payload: []byte{1}}})
		batches = append(batches, built)
	}
	return batches
}

func TestQueuedBatchesAreEncodedAndCounted(t *testing.T) {
	const batchCount = 10
	enqueueAll := func() *Builder {
		builder := NewBuilder(cluster.EpochID{}, 0)
		for _, next := range buildAppends(batchCount) {
			builder.Enqueue(next)
			clear(next.Bytes) // The caller reuses them.
		}
		return builder
	}
	expected := NewBuilder(cluster.EpochID{}, 0)
	for _, next := range buildAppends(batchCount) {
		expected.Add(next)
	}
	if !bytes.Equal(enqueueAll().Encode(), expected.Encode()) {
		t.Error("Enqueue and Add give different index files")
	}
	var writtenBytes uint64
	enqueueAll().VisitWrites(rangeset.Range{End: math.MaxUint64}, func(write usage.Write) { writtenBytes += write.Bytes })
	if recordCount := enqueueAll().Size().RecordCount; recordCount != batchCount || writtenBytes != batchCount {
		t.Errorf("record_count=%d written_bytes=%d, expected %d each", recordCount, writtenBytes, batchCount)
	}
}

func TestSearchFindsABatchAsSoonAsItIsQueued(t *testing.T) {
	const batchCount, readerCount = 4 * dueRecordCount, 4
	builder := NewBuilder(cluster.EpochID{}, 0)
	var queuedCount atomic.Uint64
	findLatest := func() (sequence uint64) {
		sequence = queuedCount.Load()
		search := Search{
			Query:         protocol.Query{Kind: protocol.QueryRequest, Request: record.RequestID{Sequence: sequence}, Limit: 1},
			VisibleLength: func(cluster.EpochID) uint64 { return math.MaxUint64 },
		}
		search.AddBuilder(builder)
		if entries, err := search.Finish(); sequence > 0 && len(entries) != 1 {
			t.Errorf("sequence=%d: entries = %+v, %v; expected one", sequence, entries, err)
		}
		return sequence
	}
	var tasks sync.WaitGroup
	for range readerCount {
		tasks.Go(func() {
			for findLatest() < batchCount && !t.Failed() {
			}
		})
	}
	for _, next := range buildAppends(batchCount) {
		builder.Enqueue(next)
		queuedCount.Add(1)
		tasks.Go(builder.IndexQueued)
	}
	tasks.Wait()
}

func TestQueueIsDueOncePerDueRecordCount(t *testing.T) {
	builder, dueCount := NewBuilder(cluster.EpochID{}, 0), 0
	for _, next := range buildAppends(dueRecordCount) { // A batch counts like a record.
		if builder.Enqueue(next) {
			dueCount++
		}
	}
	if dueCount != 2 {
		t.Errorf("due_count=%d, expected 2", dueCount)
	}
}
