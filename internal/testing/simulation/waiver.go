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
	s.waiveEmptiedEpochs()
	for _, projection := range s.listLostEpochs() {
		seal, _ := s.registry.findSeal(projection.Chain, projection.Epoch)
		if watermark := s.monitor.watermarks[projection.ID()]; watermark > seal.Length {
			return fmt.Errorf("P1: epoch %d of chain %d has no member left, and its seal %v is below its watermark %d", projection.Epoch, projection.Chain, seal, watermark)
		}
		s.counters["recovery: lost epoch waived"]++
		s.waiveEpoch(projection.Chain, projection.Epoch)
	}
	return nil
}

// waiveEmptiedEpochs waives the epochs whose remaining members have all reported the loss of a log disk. The faults have
// left a copy of each committed batch, which the servers cannot know, so the history is checked as without a waiver.
func (s *simulation) waiveEmptiedEpochs() {
	for _, chain := range s.registry.clusterMap.Chains {
		for _, projection := range s.registry.histories[chain.ID] {
			if seal, _ := s.registry.findSeal(chain.ID, projection.Epoch); len(seal.EmptiedMembers) > 0 && chain.NeedsWaiver(seal, projection) {
				s.counters["recovery: emptied epoch waived"]++
				s.waiveEpoch(chain.ID, projection.Epoch)
			}
		}
	}
}

func (s *simulation) waiveEpoch(chainID uint32, epoch uint64) {
	s.changeMap(
		func(next *cluster.Map) {
			waived := &next.Chains[chainID].WaivedEpochs
			*waived = slices.Sorted(slices.Values(append(slices.Clone(*waived), epoch)))
		},
		func(current *cluster.Map) bool { return slices.Contains(current.Chains[chainID].WaivedEpochs, epoch) })
}
