package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestListingKeepsAnUnreadableEntryUnlessItIsSuperseded(t *testing.T) {
	allSlots := cluster.SlotRange{End: cluster.SlotCount}
	for _, testCase := range []struct {
		owners             []uint32
		unreadableChain    uint32
		expectedUnreadable bool
	}{
		{[]uint32{0, 1}, 1, true},
		{[]uint32{0, 1}, 0, false},
		{[]uint32{1, 0}, 0, true},
		{[]uint32{1, 0}, 1, false},
		// The map lacks the handover, or does not show which tenure has the record.
		{[]uint32{0}, 0, true},
		{[]uint32{0}, 1, true},
		{[]uint32{0, 1, 0}, 0, true},
		{[]uint32{0, 1, 0}, 1, true},
	} {
		m := &cluster.Map{Chains: []cluster.Chain{{ID: 0}, {ID: 1}}}
		m.Chains[testCase.owners[0]].Slots = allSlots
		for index, recipient := range testCase.owners[1:] {
			m.Handovers = append(m.Handovers, cluster.Handover{Chain: testCase.owners[index], Grants: []cluster.Grant{{SlotRange: allSlots, To: recipient}}})
		}
		var cursors []*nameCursor
		for chain := range uint32(2) {
			entry := record.Entry{Record: record.Record{Kind: record.KindObject, Name: "object"}}
			if chain != testCase.unreadableChain {
				entry.Length, entry.UnixNanos = 3, 1
			}
			cursors = append(cursors, &nameCursor{chain: chain, clusterMap: m, entries: []record.Entry{entry}, isExhausted: true})
		}
		if ready, _ := takeReadyEntries(cursors); len(ready) != 1 || ready[0].IsUnreadable() != testCase.expectedUnreadable {
			t.Errorf("entries for %+v = %+v", testCase, ready)
		}
	}
}
