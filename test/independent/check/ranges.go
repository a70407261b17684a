package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// rangeEntry is a range with the operation that showed it.
type rangeEntry struct {
	history.Range
	operation *history.Operation
}

// rangeIndex holds the ranges of each file in offset order. Lookups assume that they
// are disjoint, which checkWriteOnce asserts.
type rangeIndex map[string][]rangeEntry

func (r rangeIndex) add(added history.Range, operation *history.Operation) {
	r[added.File] = append(r[added.File], rangeEntry{added, operation})
}

// sortRanges keeps the first that was added of entries with equal ranges and payloads.
func (r rangeIndex) sortRanges() {
	for file, entries := range r {
		slices.SortStableFunc(entries, func(a, b rangeEntry) int { return cmp.Compare(a.Offset, b.Offset) })
		r[file] = slices.CompactFunc(entries, func(a, b rangeEntry) bool {
			return a.Range == b.Range && a.operation.Payload == b.operation.Payload
		})
	}
}

func (r rangeIndex) findOverlapping(target history.Range) []rangeEntry {
	entries := r[target.File]
	entries = entries[sort.Search(len(entries), func(i int) bool { return entries[i].End() > target.Offset }):]
	return entries[:sort.Search(len(entries), func(i int) bool { return entries[i].Offset >= target.End() })]
}

// findCovering returns the entries that overlap target, and whether they hold every byte of it.
func (r rangeIndex) findCovering(target history.Range) (entries []rangeEntry, isCovered bool) {
	entries = r.findOverlapping(target)
	coveredEnd := target.Offset
	for _, entry := range entries {
		if entry.Offset > coveredEnd {
			return entries, false
		}
		coveredEnd = entry.End()
	}
	return entries, coveredEnd >= target.End()
}
