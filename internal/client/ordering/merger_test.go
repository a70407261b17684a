package ordering

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// parseRecords parses fields such as "a1@5": writer a, sequence 1, time 5. A suffix of
// "k" adds a fixed key, and "x" gives the record other content.
func parseRecords(t *testing.T, text string) (records []Record) {
	for field := range strings.FieldsSeq(text) {
		r := Record{Length: 1, Request: record.RequestID{Writer: record.Digest{field[0]}}}
		if _, err := fmt.Sscanf(strings.TrimRight(field[1:], "kx"), "%d@%d", &r.Request.Sequence, &r.UnixNanos); err != nil {
			t.Fatalf("field %q: %v", field, err)
		}
		if strings.Contains(field, "k") {
			r.Key = record.Digest{1}
		}
		if strings.Contains(field, "x") {
			r.Checksum = 1
		}
		records = append(records, r)
	}
	return records
}

func TestAdvance(t *testing.T) {
	testCases := []struct {
		name  string
		scans []string
		// expected separates the results of successive scans with "|".
		expected string
	}{
		{"sequence overrides a skewed clock", []string{"a2@1 a1@9", ""}, "|a1 a2"},
		{"writers interleave by time", []string{"a1@1 a2@3 b1@2 b2@4", ""}, "|a1 b1 a2 b2"},
		{"predecessor appears in the next scan", []string{"a2@2", "a1@1 a4@4", "a3@3"}, "|a1 a2|a3 a4"},
		{"copies in one scan", []string{"a1@1 a2@2 a1@3", ""}, "|a1 a2"},
		{"copy of a pending blob", []string{"a1@1 a2@2", "a1@3 a2@0", ""}, "|a1 a2|"},
		{"copy of an evicted blob", []string{"a1@1 a2@2 a3@3 a4@4", "", "a1@5", ""}, "|a1 a2 a3 a4||"},
		{"copy after the release", []string{"a1@1", "", "a1@2", ""}, "|a1||"},
		{"late blob that is no copy", []string{"a2@1", "", "a1@2", ""}, "|a2||a1"},
		{"same ID with other content", []string{"a1@1 a1@2x a1@3", ""}, "|a1 a1"},
		{"same key from two writers", []string{"a1@1k b1@2k", "c1@3k c2@4kx", ""}, "|a1|c2"},
		{"abandoned copy is listed first", []string{"a1@9 b1@2 a1@1 c1@3", ""}, "|a1 b1 c1"},
		{"earliest copy appears in the next scan", []string{"a1@9 b1@2", "a1@1", ""}, "|a1 b1|"},
		{"earliest copy of a key", []string{"a1@9k b1@2 c1@1k", ""}, "|c1 b1"},
		{"older blob of another writer appears in the next scan", []string{"a1@1 c1@3", "b1@2 d1@4", ""}, "|a1|b1 c1 d1"},
		{"slow clock defers a blob by one scan", []string{"a1@9", "b1@1", "b2@2", "b3@3", ""}, "||b1 a1|b2|b3"},
		{"deferred blob precedes its successor", []string{"a1@9", "a2@1", ""}, "||a1 a2"},
		{"stalled blob does not delay its successor", []string{"a1@9 a2@2 b1@3 c1@1", ""}, "|c1 a1 a2 b1"},
		{"copy of a deferred blob", []string{"a1@5 c1@6k", "b1@1", "a1@7 d1@8k"}, "||b1 a1 c1"},
	}
	for _, testCase := range testCases {
		// With a limit of 1, every collection uses its file.
		for _, memoryLimit := range []int{1, 8} {
			var results []string
			for _, released := range mergeScans(t, memoryLimit, testCase.scans) {
				var fields []string
				for _, r := range released {
					fields = append(fields, fmt.Sprintf("%c%d", r.Request.Writer[0], r.Request.Sequence))
				}
				results = append(results, strings.Join(fields, " "))
			}
			if actual := strings.Join(results, "|"); actual != testCase.expected {
				t.Errorf("%s, memory_limit=%d: released %q, expected %q", testCase.name, memoryLimit, actual, testCase.expected)
			}
		}
	}
}

// mergeScans returns the records that each scan releases, and requires that none stays pending.
func mergeScans(t *testing.T, memoryLimit int, scans []string) (released [][]Record) {
	merger := NewMerger(memoryLimit)
	defer merger.Close()
	for index, scan := range scans {
		addRecords(t, merger, scan)
		if merger.NeedsEarlierScans() {
			for _, r := range parseRecords(t, strings.Join(scans[:index], " ")) {
				merger.MarkEarlier(r)
			}
		}
		released = append(released, advanceMerger(t, merger))
	}
	if merger.HasPending() {
		t.Errorf("scans %q leave pending records", scans)
	}
	return released
}

func addRecords(t *testing.T, merger *Merger, text string) {
	for _, r := range parseRecords(t, text) {
		testutil.RequireNoError(t, merger.Add(r))
	}
}

func advanceMerger(t *testing.T, merger *Merger) (released []Record) {
	testutil.RequireNoError(t, merger.Advance(t.Context(), func(r Record) error {
		released = append(released, r)
		return nil
	}))
	return released
}

func TestDeferredRecordFollowsTheOlderOneInTheNextScan(t *testing.T) {
	merger := NewMerger(8)
	defer merger.Close()
	for index, step := range []struct {
		scan                string
		expectedCount       int
		expectedHasDeferred bool
	}{{"a1@9", 0, false}, {"b1@1", 0, true}, {"c1@2", 2, false}} {
		addRecords(t, merger, step.scan)
		if released := advanceMerger(t, merger); len(released) != step.expectedCount || merger.HasDeferred() != step.expectedHasDeferred {
			t.Errorf("scan %d: released %+v with has_deferred=%t, expected %+v", index, released, merger.HasDeferred(), step)
		}
	}
}

func TestOnlyRecordsBelowWindowNeedEarlierScans(t *testing.T) {
	for text, expected := range map[string]bool{"a1@0": true, "a2@0": true, "a3@0": true, "a4@0": false, "a5@0": false, "b1@0": false, "a1@0k": false} {
		merger := NewMerger(2)
		addRecords(t, merger, "a1@0 a3@0 a5@0 a7@0 a9@0")
		advanceMerger(t, merger)
		advanceMerger(t, merger)
		addRecords(t, merger, text)
		if merger.NeedsEarlierScans() != expected {
			t.Errorf("NeedsEarlierScans after %s = %t, expected %t", text, !expected, expected)
		}
		merger.Close()
	}
}

func TestMemoryLimitDoesNotChangeStream(t *testing.T) {
	for seed := range uint64(20) {
		random, scans := rand.New(rand.NewPCG(seed, 0)), make([]string, 6)
		for index := range len(scans) - 1 {
			for range 200 {
				writer, sequence := random.IntN(12), 1+random.IntN(20*(index+1))
				suffix := []string{"", "", "", "", "", "", "x", "k"}[random.IntN(8)]
				if writer == 0 && suffix == "k" || writer > 0 && suffix != "k" {
					scans[index] += fmt.Sprintf(" %c%d@%d%s", 'a'+writer, sequence, sequence*(writer+7)%50, suffix)
				}
			}
		}
		if difference := cmp.Diff(mergeScans(t, 10_000, scans), mergeScans(t, 3, scans)); difference != "" {
			t.Fatalf("seed=%d: stream differs (-in memory +in files):\n%s", seed, difference)
		}
	}
}

func TestRecordFormatKeepsEveryField(t *testing.T) {
	format := NewRecordFormat()
	for _, file := range []string{"a", "b", "a"} {
		expected := Record{file, 1 << 40, 8 << 20, 1 << 63, record.RequestID{Writer: record.Digest{1, 15: 2}, Sequence: 1 << 50}, record.Digest{3, 15: 4}, strings.Repeat("a", record.MaxAttributeBytes), -5, -6}
		if data := format.Append(nil, &expected); len(data) != format.SizeBytes || format.Decode(data) != expected {
			t.Errorf("%d bytes decode to %+v, expected %d bytes and %+v", len(data), format.Decode(data), format.SizeBytes, expected)
		}
	}
}

// TestMemoryIsIndependentOfBacklog uses a new writer for each blob, and a key for every other one.
func TestMemoryIsIndependentOfBacklog(t *testing.T) {
	const blobCount, memoryLimit, maxHeapBytes = 200_000, 4096, 8 << 20
	merger := NewMerger(memoryLimit)
	defer merger.Close()
	checkHeap := func(index int) {
		if index%(blobCount/4) == blobCount/4-1 {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			if statistics.HeapAlloc > maxHeapBytes {
				t.Fatalf("heap at blob %d = %d bytes, expected at most %d", index, statistics.HeapAlloc, maxHeapBytes)
			}
		}
	}
	for index := range blobCount {
		r := Record{Length: 1, UnixNanos: int64(index), Request: record.RequestID{Writer: record.ComputeKey("", fmt.Sprint(index)), Sequence: 1}}
		if index%2 == 0 {
			r.Key = r.Request.Writer
		}
		testutil.RequireNoError(t, merger.Add(r))
		checkHeap(index)
	}
	advanceMerger(t, merger)
	releasedCount := 0
	testutil.RequireNoError(t, merger.Advance(t.Context(), func(r Record) error {
		if r.UnixNanos != int64(releasedCount) {
			return fmt.Errorf("record %+v has index %d", r, releasedCount)
		}
		checkHeap(releasedCount)
		releasedCount++
		return nil
	}))
	if releasedCount != blobCount {
		t.Errorf("released %d blobs, expected %d", releasedCount, blobCount)
	}
}

func TestUndecidedRecordsLeaveMemory(t *testing.T) {
	const memoryLimit, oldCount, maxGrowthBytes = 1024, 100_000, 2 << 20
	merger := NewMerger(memoryLimit)
	defer merger.Close()
	addSequences := func(start, end uint64) {
		for sequence := start; sequence < end; sequence++ {
			if err := merger.Add(Record{File: "file", Offset: sequence, Length: 1, Request: record.RequestID{Sequence: sequence}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	addSequences(oldCount, oldCount+3*memoryLimit)
	advanceMerger(t, merger)
	advanceMerger(t, merger)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	addSequences(1, oldCount)
	runtime.GC()
	runtime.ReadMemStats(&after)
	if after.HeapAlloc > before.HeapAlloc+maxGrowthBytes {
		t.Errorf("the heap grew from %d to %d bytes, expected at most %d more", before.HeapAlloc, after.HeapAlloc, maxGrowthBytes)
	}
	merger.MarkEarlier(Record{Length: 1, Request: record.RequestID{Sequence: oldCount - 1}})
	if actual := len(advanceMerger(t, merger)) + len(advanceMerger(t, merger)); actual != oldCount-2 {
		t.Errorf("%d records were released, expected %d", actual, oldCount-2)
	}
}
