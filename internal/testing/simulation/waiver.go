package simulation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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
			seal, _ := s.registry.findSeal(chain.ID, projection.Epoch)
			mayKnowLogEnd := func(member cluster.Member) bool {
				return !slices.Contains(seal.EmptiedMembers, member.Name) && !chain.HasDeparted(member.Name, projection)
			}
			if len(seal.EmptiedMembers) > 0 && !slices.ContainsFunc(projection.Members, mayKnowLogEnd) && !slices.Contains(chain.WaivedEpochs, seal.Epoch) {
				s.counters["recovery: emptied epoch waived"]++
				s.waiveEpoch(chain.ID, projection.Epoch)
			}
		}
	}
}

// translateWaivedLosses returns the operations for the history checker. The servers must refuse a byte range that may be
// in the lost end of a waived log. No such end had a receipt here, so a read that they refuse must qualify as unwritten.
func (s *simulation) translateWaivedLosses() []history.Operation {
	operations := slices.Clone(s.operations)
	for index := range operations {
		o := &operations[index]
		file, err := record.ParseFileName(o.Name)
		if o.Error != protocol.DataLost || !o.HasUnidentifiedLoss || err != nil {
			continue
		}
		if !slices.ContainsFunc(s.registry.clusterMap.Chains[file.Chain].WaivedEpochs, func(epoch uint64) bool { return epoch >= file.Epoch.Number }) {
			continue
		}
		s.counters["recovery: byte range refused after a waiver"]++
		o.Error = protocol.Unavailable
		if o.Kind == history.KindRead {
			o.Error = protocol.Unwritten
		}
	}
	return operations
}

// checkLossFlags fails if an answer has has_unidentified_loss although the run has lost nothing. The history checker accepts that flag.
func (s *simulation) checkLossFlags() error {
	hasLoss := func(c cluster.Chain) bool { return len(c.LostRanges) > 0 || len(c.WaivedEpochs) > 0 || c.Gap != nil }
	index := slices.IndexFunc(s.operations, func(o history.Operation) bool { return o.HasUnidentifiedLoss })
	if index < 0 || len(s.monitor.destroyedBatches) > 0 || slices.ContainsFunc(s.registry.clusterMap.Chains, hasLoss) {
		return nil
	}
	return fmt.Errorf("R8: no batch was destroyed and no loss declared, but an answer reports an unidentified loss: %v", &s.operations[index])
}

// checkEmptiedMembers fails if seal, which is that of sealed, lists a member as emptied that still has all its log disks.
// A waiver would hide that error.
func (s *simulation) checkEmptiedMembers(seal cluster.Seal, sealed *cluster.Projection) error {
	for _, name := range seal.EmptiedMembers {
		s.counters["seal: emptied member"]++
		m, diskIDs := s.findMachine(name), sealed.LogDiskIDs[name]
		if m.countDisks(m.directories, diskIDs) == len(diskIDs) {
			return fmt.Errorf("R12: seal %v lists %s as emptied, but it has all its log disks %v", seal, name, diskIDs)
		}
	}
	return nil
}

// checkLogDiskIDs fails if projection records an archive disk, whose loss must not need a waiver.
func (s *simulation) checkLogDiskIDs(projection *cluster.Projection) error {
	for _, member := range projection.Members {
		m, diskIDs := s.findMachine(member.Name), projection.LogDiskIDs[member.Name]
		// Any other directory may have been a log disk when its server reported.
		directories := slices.DeleteFunc(slices.Clone(m.archiveDirectories), func(path string) bool { return !strings.HasPrefix(path, archivePrefix) })
		if m.countDisks(directories, diskIDs) > 0 {
			return fmt.Errorf("R12: the log disks %v of %s in epoch %d include an archive disk", diskIDs, m.name, projection.Epoch)
		}
	}
	return nil
}

// countDisks returns the number of diskIDs that are in directories.
func (m *machine) countDisks(directories, diskIDs []string) (diskCount int) {
	for _, diskID := range diskIDs {
		if slices.ContainsFunc(directories, func(directory string) bool { return m.hasDisk(directory, diskID) }) {
			diskCount++
		}
	}
	return diskCount
}

func (s *simulation) waiveEpoch(chainID uint32, epoch uint64) {
	s.changeMap(
		func(next *cluster.Map) {
			waived := &next.Chains[chainID].WaivedEpochs
			*waived = slices.Sorted(slices.Values(append(slices.Clone(*waived), epoch)))
		},
		func(current *cluster.Map) bool { return slices.Contains(current.Chains[chainID].WaivedEpochs, epoch) })
}
