package client

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// listedEntry is an entry with the cursor of the chain that listed it.
type listedEntry struct {
	*record.Entry
	cursor *nameCursor
}

// selectEntryPerName takes entries that are sorted by name, and then by descending time. Several chains report
// the same directory. They report the same object only if it was written again after a waiver. An unreadable
// entry has no time, so it takes precedence unless the slot's handovers show that it is the earlier one.
func selectEntryPerName(sorted []listedEntry) (selected []*record.Entry) {
	var current listedEntry
	for _, entry := range sorted {
		switch {
		case current.Entry == nil || entry.Name != current.Name:
			current = entry
			selected = append(selected, entry.Entry)
		case entry.IsUnreadable() && !current.IsUnreadable() && !isEarlierOwner(entry.cursor.clusterMap, entry.Name, entry.cursor.chain, current.cursor.chain):
			current = entry
			selected[len(selected)-1] = entry.Entry
		}
	}
	return selected
}

// isEarlierOwner reports whether m shows that each tenure of chain precedes each tenure of otherChain, for the slot of the object name.
func isEarlierOwner(m *cluster.Map, name string, chain, otherChain uint32) bool {
	owner, tenures := m.TraceSlot(cluster.ComputeSlot([]byte(name)))
	tenures = append(tenures, cluster.Tenure{Chain: owner})
	otherIndex := slices.IndexFunc(tenures, func(tenure cluster.Tenure) bool { return tenure.Chain == otherChain })
	isOfChain := func(tenure cluster.Tenure) bool { return tenure.Chain == chain }
	return otherIndex >= 0 && slices.ContainsFunc(tenures[:otherIndex], isOfChain) && !slices.ContainsFunc(tenures[otherIndex:], isOfChain)
}
