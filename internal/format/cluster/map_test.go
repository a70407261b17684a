package cluster

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func newServer(name, host, rack string) Server {
	return Server{Name: name, Address: name + ":7100", Host: host, Rack: rack, State: ServerActive}
}

func newTestMap(chainCount int) *Map {
	groups := make([][]Server, chainCount)
	for chain := range groups {
		for index := range ReplicaCount {
			groups[chain] = append(groups[chain], newServer(fmt.Sprintf("server-%d", chain*ReplicaCount+index), fmt.Sprintf("host-%d", index), fmt.Sprintf("rack-%d", index)))
		}
	}
	return NewMap("test", groups)
}

func TestNewMapDividesSlotsEvenly(t *testing.T) {
	for _, chainCount := range []int{1, 3, 333} {
		m, err := DecodeMap(newTestMap(chainCount).Encode())
		if err != nil {
			t.Fatalf("chain_count=%d: %v", chainCount, err)
		}
		slotCounts := make([]int, chainCount)
		for slot := range uint32(SlotCount) {
			slotCounts[m.SlotOwner(slot)]++
		}
		if slices.Max(slotCounts)-slices.Min(slotCounts) > 1 {
			t.Errorf("slots per chain = %v, expected a difference of at most 1", slotCounts)
		}
	}
}

func TestValidateRejectsReversedSlotRange(t *testing.T) {
	m := newTestMap(3)
	m.Chains[1].Slots.End, m.Chains[2].Slots.Start = 10, 10
	if m.Validate() == nil {
		t.Errorf("slots %v and %v are valid, expected an error", m.Chains[1].Slots, m.Chains[2].Slots)
	}
}

func TestValidateSuccessor(t *testing.T) {
	added := newServer("added", "", "")
	for _, testCase := range []struct {
		name    string
		modify  func(*Map)
		isValid bool
	}{
		{"added chain", func(m *Map) { m.AddChain([]Server{added}) }, true},
		{"replaced server", func(m *Map) { _ = m.ReplaceServer("server-0", added) }, true},
		{"address of a lost server reused", func(m *Map) { _ = m.ReplaceServer("server-5", Server{Name: "added", Address: "server-5:7100"}) }, true},
		{"drained server", func(m *Map) { m.Chains[0].Servers[0].State = ServerDrained }, true},
		{"added revocation", func(m *Map) { m.RevokedTokens = append(m.RevokedTokens, "another") }, true},
		{"undone revocation", func(m *Map) { m.RevokedTokens = nil }, false},
		{"skipped version", func(m *Map) { m.Version++ }, false},
		{"other cluster", func(m *Map) { m.ClusterID = "other" }, false},
		{"removed chain", func(m *Map) { m.Chains = m.Chains[:1]; m.Chains[0].Slots.End = SlotCount }, false},
		{"moved slots", func(m *Map) { m.Chains[0].Slots.End++; m.Chains[1].Slots.Start++ }, false},
		{"removed server", func(m *Map) { m.Chains[0].Servers = m.Chains[0].Servers[1:] }, false},
		{"lost server returns", func(m *Map) { m.Chains[1].Servers[2].State = ServerActive }, false},
		{"unknown state", func(m *Map) { m.Chains[0].Servers[0].State = "unknown" }, false},
		{"duplicate name", func(m *Map) { m.Spares = []Server{{Name: "server-0", Address: "other:1", State: ServerActive}} }, false},
		{"duplicate address", func(m *Map) { m.Chains[0].Servers[0].Address = "server-1:7100" }, false},
		{"zero weight", func(m *Map) { m.Chains[0].Weight = 0 }, false},
		{"chain without servers", func(m *Map) { m.AddChain(nil) }, false},
		{"stale chains_version", func(m *Map) { m.AddChain([]Server{added}); m.ChainsVersion = 1 }, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			current := newTestMap(2)
			current.RevokedTokens = []string{"revoked"}
			current.Chains[1].Servers[2].State = ServerLost
			expected, next := current.Encode(), current.Next()
			testCase.modify(next)
			if err := current.ValidateSuccessor(next); (err == nil) != testCase.isValid {
				t.Errorf("error = %v, expected is_valid=%t", err, testCase.isValid)
			}
			if actual := current.Encode(); !bytes.Equal(actual, expected) {
				t.Errorf("original map = %s, expected %s", actual, expected)
			}
		})
	}
}

func TestSelectSparesAvoidsSharedHostsAndRacks(t *testing.T) {
	m := newTestMap(1)
	m.Spares = []Server{
		newServer("shared-host", "host-1", "rack-9"),
		newServer("shared-rack", "host-9", "rack-2"),
		newServer("same-location-as-replaced", "host-0", "rack-0"),
	}
	var actual []string
	for _, spare := range m.SelectSpares(&m.Chains[0], "server-0") {
		actual = append(actual, spare.Name)
	}
	if expected := []string{"same-location-as-replaced", "shared-rack"}; !slices.Equal(actual, expected) {
		t.Errorf("spares = %q, expected %q", actual, expected)
	}
}

func FuzzDecodeMap(f *testing.F) {
	f.Add(mustMarshal(newTestMap(2)), uint16(0))
	f.Fuzz(func(t *testing.T, content []byte, slot uint16) {
		m, err := DecodeMap(addEnvelope(content))
		if err != nil {
			return
		}
		owners := slices.DeleteFunc(slices.Clone(m.Chains), func(chain Chain) bool { return !chain.Slots.Contains(uint32(slot)) })
		if len(owners) != 1 || owners[0].ID != m.SlotOwner(uint32(slot)) {
			t.Errorf("owners of slot %d = %+v, expected exactly one", slot, owners)
		}
	})
}
