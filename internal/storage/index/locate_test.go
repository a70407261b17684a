package index

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

func TestChunkRunCacheKeepsUsedRunsWithinItsLimit(t *testing.T) {
	const runBytes, capacity = 100, 20
	cache := NewChunkRunCache(capacity * (cachedRunOverheadBytes + len("file")))
	locateRun := func(number uint64) rangeset.Range {
		return rangeset.Range{Start: number * runBytes, End: (number + 1) * runBytes}
	}
	for number := range uint64(10 * capacity) {
		cache.Add("file", Run{Range: locateRun(number)}, nil)
		if _, isFound := cache.Find("file", locateRun(0)); !isFound {
			t.Fatalf("run 0 is absent after run %d, although it is used all the time", number)
		}
	}
	if actual := len(cache.current["file"]) + len(cache.previous["file"]); actual > capacity+1 {
		t.Errorf("the cache has %d runs, expected at most %d", actual, capacity+1)
	}
}

func TestChunkRunCacheReplacesOverlappingRuns(t *testing.T) {
	cache := NewChunkRunCache(1 << 20)
	for _, r := range []rangeset.Range{{End: 10}, {Start: 10, End: 20}, {Start: 20, End: 30}, {Start: 30, End: 40}, {Start: 15, End: 30}} {
		cache.Add("file", Run{Range: r}, nil)
	}
	for bounds, expected := range map[rangeset.Range]rangeset.Range{
		{End: 10}: {End: 10}, {Start: 10, End: 11}: {}, {Start: 15, End: 25}: {Start: 15, End: 30}, {Start: 29, End: 31}: {}, {Start: 39, End: 40}: {Start: 30, End: 40},
	} {
		if actual, _ := cache.Find("file", bounds); actual.Range != expected {
			t.Errorf("Find(%v) = %v, expected %v", bounds, actual.Range, expected)
		}
	}
}
