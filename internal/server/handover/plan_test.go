package handover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func listTestServers(chain int) (servers []cluster.Server) {
	for _, letter := range "abc" {
		name := fmt.Sprintf("%c%d", letter, chain)
		servers = append(servers, cluster.Server{Name: name, Address: name + ":1"})
	}
	return servers
}

// newTestMap returns a map whose first initialCount chains own the slots. Chain 0 has the servers a0, b0 and c0.
func newTestMap(initialCount, chainCount int) *cluster.Map {
	var groups [][]cluster.Server
	for chain := range initialCount {
		groups = append(groups, listTestServers(chain))
	}
	m := cluster.NewMap("cluster", groups)
	for chain := initialCount; chain < chainCount; chain++ {
		m.AddChain(listTestServers(chain))
	}
	return m
}

func TestDivideSlotsFollowsTheWeights(t *testing.T) {
	m := newTestMap(1, 4)
	m.Chains[2].Weight = cluster.ZeroWeight
	m.Chains[3].Weight = 3
	actual := divideSlots(m, m.ListOwnedSlots()[0], []uint32{1, 2, 3})
	expected := []cluster.Grant{
		{SlotRange: cluster.SlotRange{End: cluster.SlotCount / 4}, To: 1},
		{SlotRange: cluster.SlotRange{Start: cluster.SlotCount / 4, End: cluster.SlotCount}, To: 3},
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("grants = %v, expected %v", actual, expected)
	}
	if actual := divideSlots(m, m.ListOwnedSlots()[0], []uint32{2}); actual != nil {
		t.Errorf("grants to a chain of weight 0 = %v, expected none", actual)
	}
}

func TestTenGenerationsKeepTheMapSmallAndTheSlotsSpread(t *testing.T) {
	const groupSize, generationCount = 20, 10
	random := rand.New(rand.NewPCG(1, 1))
	m := newTestMap(groupSize, groupSize*(generationCount+1))
	initialBytes := len(m.Encode())
	for source := range groupSize * generationCount {
		var recipients []uint32
		for _, offset := range random.Perm(groupSize) {
			recipients = append(recipients, uint32((source/groupSize+1)*groupSize+offset))
		}
		grants := divideSlots(m, m.ListOwnedSlots()[source], recipients)
		m.Handovers = append(m.Handovers, cluster.Handover{Chain: uint32(source), Epoch: cluster.EpochID{Number: 1000, Checksum: random.Uint64()}, Grants: grants})
	}
	testutil.RequireNoError(t, m.Validate())
	if addedBytes := len(m.Encode()) - initialBytes; addedBytes > 80_000 {
		t.Errorf("the handovers take %d bytes of the map, expected at most 80,000", addedBytes)
	} else {
		t.Logf("the handovers add %d bytes to %d", addedBytes, initialBytes)
	}
	for chain, owned := range m.ListOwnedSlots() {
		if limit := uint64(chain/(groupSize*generationCount)) * 3 * cluster.SlotCount / groupSize; owned.Length() > limit {
			t.Errorf("chain %d owns %d slots, expected at most %d", chain, owned.Length(), limit)
		}
	}
}

func TestSelectRecipients(t *testing.T) {
	ample, small, scarce := candidate{1, 1000, true}, candidate{2, 200, true}, candidate{3, 900, false}
	for _, testCase := range []struct {
		name       string
		candidates []candidate
		isUrgent   bool
		expected   []uint32
	}{
		{"ample space first", []candidate{scarce, ample}, true, []uint32{1}},
		{"far less space than another", []candidate{small, ample}, false, []uint32{1}},
		{"early, to a chain that is nearly full", []candidate{scarce}, false, nil},
		{"urgent, to a chain that is nearly full", []candidate{scarce}, true, []uint32{3}},
	} {
		if actual := selectRecipients(testCase.candidates, testCase.isUrgent); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: recipients = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
