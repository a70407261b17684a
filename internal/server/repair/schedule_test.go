package repair

import (
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestJobsAreLimitedByDisksAndMemory(t *testing.T) {
	first, second := &memorySource{}, &memorySource{}
	locate := func(source Source, diskID string, isFast bool) sourceFile {
		return sourceFile{source, protocol.FileLocation{DiskID: diskID, IsDiskFast: isFast}}
	}
	fast := []sourceFile{locate(first, "0", true), locate(second, "0", true)}
	many := jobLimits{100, 100}
	for _, testCase := range []struct {
		name        string
		kind        jobKind
		candidates  []sourceFile
		limits      jobLimits
		memoryBytes int
		// expected counts the jobs of each source.
		expected map[Source]int
	}{
		{"hard disks of the sources", packJob, []sourceFile{locate(first, "0", false), locate(second, "0", false)}, many, DefaultMemoryBytes, map[Source]int{first: 1, second: 1}},
		{"one fast source", gapJob, fast[:1], many, DefaultMemoryBytes, map[Source]int{first: fastDiskJobCount}},
		{"local log disks", gapJob, fast, jobLimits{100, 2}, DefaultMemoryBytes, map[Source]int{first: 1, second: 1}},
		{"local archive disks", packJob, fast, jobLimits{4, 100}, DefaultMemoryBytes, map[Source]int{first: 2, second: 2}},
		{"memory", restoreJob, fast, many, 2 * jobMemoryBytes[restoreJob], map[Source]int{first: 1, second: 1}},
		{"unknown files", gapJob, nil, many, 3 * jobMemoryBytes[gapJob], map[Source]int{nil: 3}},
		{"no capacity", packJob, fast, jobLimits{}, 0, map[Source]int{first: 1}},
	} {
		p := &pass{Repairer: &Repairer{Config: Config{MemoryBytes: testCase.memoryBytes}}, pacer: &pacer{}}
		actual := map[Source]int{}
		for start := range uint64(50) {
			next := &job{kind: testCase.kind, ranges: rangeset.Set{{Start: start, End: start + 1}}, candidates: testCase.candidates}
			if p.admitJob(next, testCase.limits) {
				p.running = append(p.running, next)
				actual[next.selected.source]++
			}
		}
		if !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("%s: jobs by source = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestUnpacedPassRunsOneJobOfAKind(t *testing.T) {
	p := &pass{Repairer: &Repairer{Config: Config{MemoryBytes: DefaultMemoryBytes}}}
	for start, expected := range []bool{true, false} {
		next := &job{kind: gapJob, ranges: rangeset.Set{{Start: uint64(start), End: uint64(start + 1)}}}
		if actual := p.admitJob(next, jobLimits{100, 100}); actual != expected {
			t.Errorf("job %d is admitted = %t, expected %t", start, actual, expected)
		}
		p.running = append(p.running, next)
	}
}

func TestStripesStartWithSegmentsAndCoverTheGaps(t *testing.T) {
	var segments segmentMap
	// The second peer's segments start at other batches.
	for _, start := range []uint64{0, 100, 200, 300, 0, 110, 210, 260} {
		segments = append(segments, sourceFile{FileLocation: protocol.FileLocation{Range: rangeset.Range{Start: start, End: start + 50}}})
	}
	gaps := rangeset.Set{{Start: 70, End: 120}, {Start: 130, End: 320}}
	expected := []rangeset.Set{{{Start: 70, End: 120}, {Start: 130, End: 200}}, {{Start: 200, End: 260}}, {{Start: 260, End: 320}}}
	if actual := segments.splitIntoStripes(gaps, 50); !reflect.DeepEqual(actual, expected) {
		t.Errorf("stripes = %v, expected %v", actual, expected)
	}
	if actual := segmentMap(nil).splitIntoStripes(gaps, 50); !reflect.DeepEqual(actual, []rangeset.Set{gaps}) {
		t.Errorf("stripes without segments = %v, expected only %v", actual, gaps)
	}
}
