package simulation

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// waiveLostEpochs does what an operator does about an epoch whose members have all departed
// unheard: waive its proof. Its seal stays provisional otherwise.
func (s *simulation) waiveLostEpochs() {
	for _, chain := range s.registry.clusterMap.Chains {
		for _, projection := range s.registry.histories[chain.ID] {
			seal, exists := s.registry.findSeal(chain.ID, projection.Epoch)
			if !exists {
				seal = cluster.Seal{Epoch: projection.Epoch}
				for _, member := range projection.Members {
					seal.PendingMembers = append(seal.PendingMembers, member.Name)
				}
			}
			if seal.IsFinal() || !chain.NeedsWaiver(seal, projection) {
				continue
			}
			s.counters["recovery: lost epoch waived"]++
			s.changeMap(
				func(next *cluster.Map) {
					waived := &next.Chains[chain.ID].WaivedEpochs
					*waived = slices.Sorted(slices.Values(append(slices.Clone(*waived), seal.Epoch)))
				},
				func(current *cluster.Map) bool {
					return slices.Contains(current.Chains[chain.ID].WaivedEpochs, seal.Epoch)
				})
		}
	}
}
