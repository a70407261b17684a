package deployment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// buildServers returns serverCounts[i] servers on host i, which is in rack i % rackCount.
func buildServers(rackCount int, serverCounts []int) []cluster.Server {
	var servers []cluster.Server
	for host, count := range serverCounts {
		for index := range count {
			servers = append(servers, cluster.Server{Name: fmt.Sprint(host, "-", index), Host: fmt.Sprint(host), Rack: fmt.Sprint(host % rackCount)})
		}
	}
	return servers
}

// checkPlacement verifies each guarantee in the comment of PlaceChains.
func checkPlacement(servers []cluster.Server, chains [][]cluster.Server, spares []cluster.Server) error {
	placed := map[string]bool{}
	positionCounts := map[string][]int{}
	rackCounts := map[string]int{}
	for _, server := range slices.Concat(append(chains, spares)...) {
		placed[server.Name] = true
		positionCounts[server.Host] = make([]int, cluster.ReplicaCount)
	}
	if len(placed) != len(servers) || len(chains)*cluster.ReplicaCount+len(spares) != len(servers) {
		return fmt.Errorf("%d distinct servers are placed, expected %d", len(placed), len(servers))
	}
	canSeparateRacks := true
	for _, chain := range chains {
		for position, server := range chain {
			positionCounts[server.Host][position]++
			rackCounts[server.Rack]++
			canSeparateRacks = canSeparateRacks && rackCounts[server.Rack] <= len(chains)
		}
	}
	for _, chain := range chains {
		if domain := DescribeSharedDomain(chain); domain != "" && canSeparateRacks || strings.HasPrefix(domain, "host") && len(positionCounts) >= cluster.ReplicaCount {
			return fmt.Errorf("chain %v shares %s", chain, domain)
		}
	}
	for host, counts := range positionCounts {
		if slices.Max(counts)-slices.Min(counts) > 1 {
			return fmt.Errorf("host %s has %v heads, middles and tails", host, counts)
		}
	}
	return nil
}

func TestPlaceChains(t *testing.T) {
	for _, testCase := range []struct {
		name                                  string
		rackCount, spareCount, expectedChains int
		serverCounts                          []int
	}{
		{"one host", 1, 0, 1, []int{3}},
		{"two hosts", 1, 0, 2, []int{3, 3}},
		{"fleet with spares", 3, 3, 20, slices.Repeat([]int{1}, 63)},
		{"1000 servers on 100 hosts", 10, 0, 333, slices.Repeat([]int{10}, 100)},
		{"one large host", 4, 0, 1, []int{9, 1, 1, 1}},
		{"two racks", 2, 0, 4, []int{3, 3, 3, 3}},
	} {
		servers := buildServers(testCase.rackCount, testCase.serverCounts)
		chains, spares := PlaceChains(servers, testCase.spareCount)
		if err := checkPlacement(servers, chains, spares); err != nil || len(chains) != testCase.expectedChains {
			t.Errorf("%s: %d chains, expected %d; error: %v", testCase.name, len(chains), testCase.expectedChains, err)
		}
	}
}

func TestPlaceChainsOnRandomFleets(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		serverCounts := make([]int, 3+random.IntN(12))
		for host := range serverCounts {
			serverCounts[host] = 1 + random.IntN(9)
		}
		servers := buildServers(1+random.IntN(6), serverCounts)
		spareCount := random.IntN(min(len(servers)-2, 5))
		chains, spares := PlaceChains(servers, spareCount)
		if err := checkPlacement(servers, chains, spares); err != nil || len(spares) < spareCount || len(chains) == 0 {
			t.Fatalf("seed=%d: %d chains, %d of %d spares; error: %v", seed, len(chains), len(spares), spareCount, err)
		}
	}
}
