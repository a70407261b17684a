package simulation

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// listLostEpochs returns the epochs without a final seal whose members have all departed unheard.
func (s *simulation) listLostEpochs() (lost []*cluster.Projection) {
	for _, chain := range s.registry.clusterMap.Chains {
		for _, projection := range s.registry.histories[chain.ID] {
			seal, isSealed := s.registry.findSeal(chain.ID, projection.Epoch)
			if !slices.ContainsFunc(projection.Members, func(member cluster.Member) bool {
				isHeard := isSealed && !slices.Contains(seal.PendingMembers, member.Name)
				return isHeard || chain.FindServer(member.Name) != nil && !s.findMachine(member.Name).isDestroyed
			}) {
				lost = append(lost, projection)
			}
		}
	}
	return lost
}

// waiveLostEpochs does what an operator does about lost epochs: waive their proof. Their seals stay provisional otherwise.
// It fails if that would give up a committed batch, which no fault of the simulation may cause.
func (s *simulation) waiveLostEpochs() error {
	for _, projection := range s.listLostEpochs() {
		seal, _ := s.registry.findSeal(projection.Chain, projection.Epoch)
		if watermark := s.monitor.watermarks[projection.ID()]; watermark > seal.Length {
			return fmt.Errorf("P1: epoch %d of chain %d has no member left, and its seal %v is below its watermark %d", projection.Epoch, projection.Chain, seal, watermark)
		}
		s.counters["recovery: lost epoch waived"]++
		s.changeMap(
			func(next *cluster.Map) {
				waived := &next.Chains[projection.Chain].WaivedEpochs
				*waived = slices.Sorted(slices.Values(append(slices.Clone(*waived), projection.Epoch)))
			},
			func(current *cluster.Map) bool {
				return slices.Contains(current.Chains[projection.Chain].WaivedEpochs, projection.Epoch)
			})
	}
	return nil
}
