package index

import (
	"math"
	"slices"
	"testing"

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
