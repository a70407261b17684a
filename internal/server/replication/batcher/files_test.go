package batcher

import (
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestFileTableEvictsTheLeastRecentlyUsedPrefix(t *testing.T) {
	table := newFileTable(cluster.NewProjection(cluster.Configuration{Epoch: 1}), 1<<30)
	assignOffset := func(prefix string) uint64 {
		logRecord := &record.Record{Kind: record.KindAppend, Name: prefix, Length: 1}
		testutil.RequireNoError(t, table.assignOffset(logRecord))
		return logRecord.Offset
	}
	for index := range maxOpenFiles {
		assignOffset(strconv.Itoa(index))
	}
	for _, step := range []struct {
		prefix   string
		expected uint64
	}{{"0", 1}, {"new", 0}, {"0", 2}, {"2", 1}, {"1", 0}} {
		if actual := assignOffset(step.prefix); actual != step.expected {
			t.Errorf("offset in prefix %q = %d, expected %d", step.prefix, actual, step.expected)
		}
	}
}

func BenchmarkAssignOffset(b *testing.B) {
	table := newFileTable(cluster.NewProjection(cluster.Configuration{Epoch: 1}), 1<<30)
	var prefixes [256]string
	for index := range prefixes {
		prefixes[index] = "instrument-" + strconv.Itoa(index)
	}
	b.ReportAllocs()
	for index := uint8(0); b.Loop(); index++ {
		if err := table.assignOffset(&record.Record{Kind: record.KindAppend, Name: prefixes[index], Length: 1}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestFileTableOfLongPrefixesStaysWithinItsMemory(t *testing.T) {
	table, initialBytes := newFileTable(cluster.NewProjection(cluster.Configuration{Epoch: 1}), 1<<30), testutil.MeasureHeapBytes()
	for index := range maxOpenFiles {
		testutil.RequireNoError(t, table.assignOffset(&record.Record{Kind: record.KindAppend, Name: strings.Repeat("x", 980) + strconv.Itoa(index), Length: 1}))
	}
	if actual, limit := testutil.MeasureHeapBytes()-initialBytes, maxFileTableBytes*5/4; actual > limit {
		t.Errorf("heap bytes = %d, expected at most %d", actual, limit)
	}
	runtime.KeepAlive(table)
}
