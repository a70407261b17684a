package lookup

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/waiver"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The name or key of a record in a range that was ever waived may have been written again, and that write has
// precedence. Such a record therefore counts only together with a proof that no later one exists.

// findSupersedable returns the location of the record that decides search, if that may have been superseded, or else nil.
func (f *Finder) findSupersedable(history *cluster.History, search *Search, entries []record.Entry) *record.Location {
	if len(entries) == 0 || search.Kind != protocol.QueryObject && search.Kind != protocol.QueryRequest {
		return nil
	}
	// Any record of a key that has precedence comes first.
	location := &entries[0].Location
	if waiver.MayBeSuperseded(f.Topology.Snapshot().Chain, history, location) {
		return location
	}
	return nil
}

// AreFinal reports whether the entries of a listing stand whatever other records of their names exist. One that
// is unreadable does not, because a peer that has its index may have omitted it.
func (f *Finder) AreFinal(history *cluster.History, entries []record.Entry) bool {
	chain := f.Topology.Snapshot().Chain
	for index := range entries {
		if entries[index].IsUnreadable() || waiver.MayBeSuperseded(chain, history, &entries[index].Location) {
			return false
		}
	}
	return true
}

// coversLaterRecords reports whether response has every record after location, apart from the unknown ones of a waived loss.
func coversLaterRecords(response *protocol.LookupResponse, provisional []cluster.Seal, location *record.Location) bool {
	hasLaterGap := func(gap protocol.LogRanges) bool {
		isLater := func(r rangeset.Range) bool {
			return gap.Epoch > location.Log.Number || gap.Epoch == location.Log.Number && r.End > location.Batch.End && !r.Overlaps(location.Batch)
		}
		return slices.ContainsFunc(gap.Ranges.Subtract(findLogRanges(response.Waived, gap.Epoch)), isLater)
	}
	return !slices.ContainsFunc(response.Gaps, hasLaterGap) &&
		!slices.ContainsFunc(provisional, func(seal cluster.Seal) bool { return seal.Epoch >= location.Log.Number })
}
