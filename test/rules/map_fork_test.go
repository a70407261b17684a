//go:build long

package rules

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

func TestR16ForkedMapVersionIsSuperseded(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		waitForMapVersion := func(version uint64) {
			for _, m := range []*machine{s.a, s.b, s.c} {
				s.waitUntil("the server has the map", func() bool { return m.getStatus().MapVersion == version })
			}
		}
		s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds = 1000 })
		forkedVersion := s.readMap().Version
		waitForMapVersion(forkedVersion)
		s.registry.streams[registry.MapStream] = s.registry.streams[registry.MapStream][:forkedVersion-1]
		s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds = 2000 })
		waitForMapVersion(forkedVersion + 1)
		expectEqual(s, "spare delay", s.readMap().SpareDelaySeconds, 2000)
	})
}

// revokeToken commits changeCount versions of the map, which revoke tokenID.
func (s *script) revokeToken(tokenID string, changeCount int, isCompacted bool) {
	next := s.readMap().Next()
	next.RevokedTokens = append(next.RevokedTokens, tokenID)
	if isCompacted {
		compacted, lists := next.CompactRevocations()
		s.registry.appendEntry(registry.RevocationStream(lists[0].Name), registry.Entry{Number: 1, Value: lists[0].Encode()})
		next.RevokedTokens, next.RevocationLists = nil, compacted.RevocationLists
	}
	s.changeMap(func(m *cluster.Map) { *m = *next })
	for range changeCount - 1 {
		s.changeMap(func(m *cluster.Map) { m.SpareDelaySeconds++ })
	}
}

func TestR16ForkedMapKeepsTheRevocationsOfBothBranches(t *testing.T) {
	t.Parallel()
	const serverTokenID, registryTokenID = "0000000000000001", "0000000000000002"
	const serverChangeCount = 2
	for _, registryChangeCount := range []int{1, 2, 3} {
		for _, isCompacted := range []bool{false, true} {
			t.Run(fmt.Sprintf("registry_change_count=%d is_compacted=%t", registryChangeCount, isCompacted), func(t *testing.T) {
				t.Parallel()
				runScript(t, func(s *script) {
					common := s.registry.streams[registry.MapStream]
					s.revokeToken(serverTokenID, serverChangeCount, isCompacted)
					for _, m := range s.machines {
						s.waitUntil("the server refuses the first token", func() bool { return m.server.ClusterMap().IsRevoked(serverTokenID) })
					}
					s.registry.streams = map[string][]registry.Entry{
						registry.MapStream: common, registry.ChainStream(0): s.registry.streams[registry.ChainStream(0)],
					}
					s.revokeToken(registryTokenID, registryChangeCount, isCompacted)
					for _, m := range s.machines {
						s.waitUntil("the server refuses the second token", func() bool {
							expectEqual(s, "the first token is revoked", m.server.ClusterMap().IsRevoked(serverTokenID), true)
							return m.server.ClusterMap().IsRevoked(registryTokenID)
						})
					}
					added := s.addMachine("d")
					s.sleep(settleDuration)
					for _, tokenID := range []string{serverTokenID, registryTokenID} {
						expectEqual(s, "a new server refuses token "+tokenID, added.server.ClusterMap().IsRevoked(tokenID), true)
					}
				})
			})
		}
	}
}

func TestR16ForkedMapKeepsAnAddedChain(t *testing.T) {
	t.Parallel()
	// The branch with the added chain has 2 changes.
	for _, registryChangeCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprintf("registry_change_count=%d", registryChangeCount), func(t *testing.T) {
			t.Parallel()
			runScript(t, func(s *script) {
				added := describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f"))
				s.changeMap(func(next *cluster.Map) {
					next.Spares = []cluster.Server{{Name: added[0].Name, Address: added[0].Address, State: cluster.ServerActive}}
				})
				common := s.registry.streams[registry.MapStream]
				s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
				s.publishSpareDelay(1000)
				s.waitUntil("the added chain serves", func() bool { return s.machines[3].getStatus().IsServing })
				s.registry.streams[registry.MapStream] = common
				for range registryChangeCount {
					s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds++ })
				}
				s.waitUntil("the registry has the added chain", func() bool { return len(s.readMap().Chains) == 2 })
				s.publishSpareDelay(2000)
			})
		})
	}
}

func TestR16RestoredMapKeepsAChainOfTheShorterBranch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		common := s.registry.streams[registry.MapStream]
		s.publishSpareDelay(1000)
		s.publishSpareDelay(2000)
		restoredVersion := s.readMap().Version
		s.registry.streams[registry.MapStream] = common
		s.changeMap(func(next *cluster.Map) {
			next.AddChain(describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f")))
		})
		s.waitUntil("the registry has the servers' branch", func() bool { return s.readMap().SpareDelaySeconds == 2000 })
		expectEqual(s, "chain count", len(s.readMap().Chains), 2)
		s.waitUntil("chain 0 refuses listings that omit the added chain", func() bool { return s.readLatestProjection().MapVersion > restoredVersion })
		s.publishSpareDelay(3000)
	})
}

// publishSpareDelay commits a map with delaySeconds, and waits until every server has installed it.
func (s *script) publishSpareDelay(delaySeconds uint64) {
	s.Helper()
	s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds = delaySeconds })
	for _, m := range s.machines {
		s.waitUntil(m.name+" has the latest map", func() bool {
			return m.getStatus().MapVersion > 0 && m.server.ClusterMap().SpareDelaySeconds == delaySeconds
		})
	}
}

func TestR16ForkedMapNeverLowersTheChainsVersion(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		added := describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f"))
		common := s.registry.streams[registry.MapStream]
		s.publishSpareDelay(1000)
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		required := s.readMap().ChainsVersion
		s.waitUntil("chain 0 refuses listings that omit the added chain", func() bool { return s.readLatestProjection().MapVersion == required })
		s.registry.streams[registry.MapStream] = common
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		for range 2 {
			s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds++ })
		}
		s.waitUntil("the registry's map permits listings", func() bool { return s.readMap().ChainsVersion == required })
		s.publishSpareDelay(2000)
	})
}
