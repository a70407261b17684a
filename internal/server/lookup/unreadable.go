package lookup

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A listing has an unreadable entry for an object whose catalog row is left, but not its index.

func hasUnreadableEntry(entries []record.Entry) bool {
	return slices.ContainsFunc(entries, func(entry record.Entry) bool { return entry.IsUnreadable() })
}

// completePage replaces the unreadable entries of page with those that responses have of the same names.
// It fails if a server that has not answered, or has not read all its disks, may have the index of one.
func (f *Finder) completePage(page Result, responses []protocol.LookupResponse) (Result, error) {
	snapshot := f.Topology.Snapshot()
	for index := range page.Entries {
		entry := &page.Entries[index]
		isReplacement := func(other record.Entry) bool { return other.Name == entry.Name && !other.IsUnreadable() }
		for _, response := range responses {
			if !entry.IsUnreadable() {
				break
			}
			if position := slices.IndexFunc(response.Entries, isReplacement); position >= 0 {
				*entry = response.Entries[position]
			}
		}
		mayHaveIndex := func(response protocol.LookupResponse) bool { return mayFindBatch(&response, &entry.Location) }
		isUncertain := len(responses) <= len(snapshot.Peers) || slices.ContainsFunc(responses, mayHaveIndex)
		if entry.IsUnreadable() && isUncertain && !snapshot.Chain.ListLostRanges(entry.Location.Log.Number).Contains(entry.Location.Batch) {
			return Result{}, protocol.Errorf(protocol.Unavailable, "the index of a listed object is damaged on every server that answers and has indexed it")
		}
	}
	return page, nil
}

// mayFindBatch reports whether the batch of location is in an unwaived gap of a server that may still find it, as during a catalog rebuild.
func mayFindBatch(response *protocol.LookupResponse, location *record.Location) bool {
	gaps := findLogRanges(response.Gaps, location.Log.Number).Subtract(findLogRanges(response.Waived, location.Log.Number))
	return !response.HasAllDisks && slices.ContainsFunc(gaps, location.Batch.Overlaps)
}
