package check

import (
	"slices"
	"sort"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

type operations = []*history.Operation

// index groups the operations of a history. Every list is in order of End unless it says otherwise.
type index struct {
	Input
	byKind map[history.Kind]operations
	// writesByPayload holds all appends and writes.
	writesByPayload map[payload.Payload]operations
	// acknowledgedByPrefix holds the successful appends and writes.
	acknowledgedByPrefix map[string]operations
	// receipts holds the first acknowledgment of each range.
	receipts rangeIndex
	// chunks and chunksByPayload hold the chunks that the read-back returned.
	chunks          rangeIndex
	chunksByPayload map[payload.Payload]operations
}

func newIndex(input Input) *index {
	x := &index{
		Input: input, byKind: map[history.Kind]operations{}, writesByPayload: map[payload.Payload]operations{},
		acknowledgedByPrefix: map[string]operations{}, receipts: rangeIndex{}, chunks: rangeIndex{}, chunksByPayload: map[payload.Payload]operations{},
	}
	x.Operations = slices.Clone(input.Operations)
	slices.SortStableFunc(x.Operations, func(a, b *history.Operation) int { return a.End.Compare(b.End) })
	for _, operation := range x.Operations {
		x.byKind[operation.Kind] = append(x.byKind[operation.Kind], operation)
		if operation.Kind == history.Append || operation.Kind == history.Write {
			x.addWrite(operation)
		}
	}
	for _, chunk := range x.listSuccessful(history.StoredChunk) {
		x.chunks.add(chunk.Range, chunk)
		x.chunksByPayload[chunk.Payload] = append(x.chunksByPayload[chunk.Payload], chunk)
	}
	x.receipts.sortRanges()
	x.chunks.sortRanges()
	return x
}

func (x *index) addWrite(write *history.Operation) {
	x.writesByPayload[write.Payload] = append(x.writesByPayload[write.Payload], write)
	if write.Outcome == history.OK {
		x.acknowledgedByPrefix[write.Name] = append(x.acknowledgedByPrefix[write.Name], write)
		x.receipts.add(write.Receipt, write)
	}
}

// listSuccessful returns the successful operations of each of kinds in turn.
func (x *index) listSuccessful(kinds ...history.Kind) operations {
	var selected operations
	for _, kind := range kinds {
		selected = append(selected, filterByOutcome(x.byKind[kind], history.OK)...)
	}
	return selected
}

func filterByOutcome(candidates operations, outcome history.Outcome) operations {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *history.Operation) bool { return candidate.Outcome != outcome })
}

func groupByName(candidates operations) map[string]operations {
	groups := map[string]operations{}
	for _, candidate := range candidates {
		groups[candidate.Name] = append(groups[candidate.Name], candidate)
	}
	return groups
}

// isBefore reports whether earlier precedes later whatever the clock skew.
func (x *index) isBefore(earlier, later time.Time) bool {
	return earlier.Add(x.ClockSkew).Before(later)
}

// listEndedBefore returns the leading operations of sorted that ended before start.
func (x *index) listEndedBefore(sorted operations, start time.Time) operations {
	return sorted[:sort.Search(len(sorted), func(i int) bool { return !x.isBefore(sorted[i].End, start) })]
}
