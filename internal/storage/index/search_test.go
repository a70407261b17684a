package index

import (
	"math"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var repeatedRequest = record.RequestID{Sequence: 1}

// indexRepeatedRequest indexes a one-byte append with repeatedRequest for each of files.
func indexRepeatedRequest(files []string) *Builder {
	var items []batch.Item
	sizes := map[string]uint64{}
	for _, file := range files {
		items = append(items, batch.Item{Payload: []byte{1}, Record: record.Record{Kind: record.KindAppend, Name: file, Offset: sizes[file], Length: 1, Request: repeatedRequest}})
		sizes[file]++
	}
	b, _ := batch.Build(batch.Header{}, items)
	builder := NewBuilder(b.Log, 0)
	builder.Add(b)
	return builder
}

func TestRequestSearchFiltersByNameBeforeItsLimit(t *testing.T) {
	builder := indexRepeatedRequest([]string{"b/file", "a/b/file", "ab/file", "a", "a/file"})
	for name, expected := range map[string]string{"": "b/file", "a": "a", "a/": "a/file", "a/b/": "a/b/file"} {
		search := Search{
			Query:         protocol.Query{Kind: protocol.QueryRequest, Name: name, Request: repeatedRequest, Limit: 1},
			VisibleLength: func(cluster.EpochID) uint64 { return math.MaxUint64 },
		}
		search.AddBuilder(builder)
		if entries, err := search.Finish(); err != nil || len(entries) != 1 || entries[0].Name != expected {
			t.Errorf("name=%q: entries = %+v, %v; expected one of %q", name, entries, err, expected)
		}
	}
}

func TestRepeatedRequestIDCostsOneVisitPerRunAndOnePage(t *testing.T) {
	const runCount, limit = 8, 10
	builder := indexRepeatedRequest(slices.Repeat([]string{"a/file", "b/file"}, runCount*maxRunRecords/2))
	visitCount := 0
	search := Search{
		Query:         protocol.Query{Kind: protocol.QueryRequest, Name: "b/", Request: repeatedRequest, Limit: limit},
		VisibleLength: func(cluster.EpochID) uint64 { visitCount++; return math.MaxUint64 },
	}
	search.AddBuilder(builder)
	if visitCount != runCount || len(search.entries) > 2*limit {
		t.Errorf("visit_count=%d entry_count=%d, expected %d and at most %d", visitCount, len(search.entries), runCount, 2*limit)
	}
	if entries, err := search.Finish(); err != nil || len(entries) != limit || entries[0].Offset != 0 || entries[limit-1].Offset != limit-1 {
		t.Errorf("entries = %+v, %v; expected the first %d", entries, err, limit)
	}
}

func TestRestoredRecordYieldsToALaterWrite(t *testing.T) {
	const lostEpoch, laterEpoch = 1, 2
	key := record.Digest{1}
	indexEpoch := func(epoch uint64, records ...record.Record) *Builder {
		var items []batch.Item
		for _, r := range records {
			items = append(items, batch.Item{Payload: make([]byte, r.Length), Record: r})
		}
		b, _ := batch.Build(batch.Header{Log: cluster.EpochID{Number: epoch}}, items)
		builder := NewBuilder(b.Log, 0)
		builder.Add(b)
		return builder
	}
	newChunk := func(offset, length uint64) record.Record {
		return record.Record{Kind: record.KindWrite, Name: "a/file", Offset: offset, Length: length}
	}
	object := record.Record{Kind: record.KindObject, Name: "object", Length: 1}
	keyed := record.Record{Kind: record.KindAppend, Name: "b/file", Length: 1, Key: key}
	builders := []*Builder{indexEpoch(lostEpoch, object, keyed, newChunk(0, 10), newChunk(30, 10)), indexEpoch(laterEpoch, object, keyed, newChunk(5, 10))}
	for _, testCase := range []struct {
		query    protocol.Query
		expected []uint64
	}{
		{protocol.Query{Kind: protocol.QueryObject, Name: "object", Limit: 1}, []uint64{laterEpoch}},
		{protocol.Query{Kind: protocol.QueryObjects, Limit: 9}, []uint64{laterEpoch}},
		{protocol.Query{Kind: protocol.QueryRequest, Key: key, Limit: 1}, []uint64{laterEpoch}},
		{protocol.Query{Kind: protocol.QueryChunks, Name: "a/file", Range: rangeset.Range{Start: 5, End: 10}, Limit: 1}, []uint64{laterEpoch}},
		{protocol.Query{Kind: protocol.QueryChunks, Name: "a/file", Range: everyOffset, Limit: 2}, []uint64{laterEpoch, lostEpoch}},
	} {
		search := Search{
			Query:         testCase.query,
			VisibleLength: func(cluster.EpochID) uint64 { return math.MaxUint64 },
			ListWaived: func(epochNumber uint64) rangeset.Set {
				return map[uint64]rangeset.Set{lostEpoch: {everyOffset}}[epochNumber]
			},
		}
		for _, builder := range builders {
			if !search.IsComplete() {
				search.AddBuilder(builder)
			}
		}
		entries, err := search.Finish()
		var actual []uint64
		for _, entry := range entries {
			actual = append(actual, entry.Location.Log.Number)
		}
		if err != nil || !slices.Equal(actual, testCase.expected) {
			t.Errorf("%+v: epochs = %v, %v; expected %v", testCase.query, actual, err, testCase.expected)
		}
	}
}
