package simulation

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// checkProjection verifies a new projection against its chain's history and disks, and counts its kind.
func (s *simulation) checkProjection(next *cluster.Projection) error {
	parent := s.registry.findLatestProjection(next.Chain)
	if next.Parent != parent.ID() {
		return fmt.Errorf("R11: epoch %d has parent %v, expected %v", next.Epoch, next.Parent, parent.ID())
	}
	s.counters[fmt.Sprintf("projection: %d members", len(next.Members))]++
	s.counters[fmt.Sprintf("projection: log format %d", next.LogFormat())]++
	if next.HasMarks() && s.registry.clusterMap.SelectFormat() < cluster.MarkFormat {
		return fmt.Errorf("R1: epoch %d has marks, but the map has format %d", next.Epoch, s.registry.clusterMap.SelectFormat())
	}
	if next.Tail() != next.Members[len(next.Members)-1] {
		s.counters["projection: repairing member"]++
	}
	if err := s.checkLogDiskIDs(next); err != nil {
		return err
	}
	if parent == nil {
		return nil
	}
	openSeals := append(slices.DeleteFunc(slices.Clone(parent.Seals), cluster.Seal.IsFinal), cluster.Seal{Epoch: parent.Epoch})
	if !slices.EqualFunc(openSeals, next.Seals, func(previous, seal cluster.Seal) bool {
		return previous.Epoch == seal.Epoch && previous.Length <= seal.Length
	}) {
		return fmt.Errorf("R11: seals %v do not extend the open seals %v", next.Seals, openSeals)
	}
	for index, seal := range next.Seals {
		s.countSeal(openSeals[index], seal)
		sealed := s.registry.histories[next.Chain][seal.Epoch-1]
		if err := s.checkEmptiedMembers(seal, sealed); err != nil {
			return err
		}
		added := rangeset.Range{Start: openSeals[index].Length, End: seal.Length}
		lost, err := s.checkMarkedExtension(next, sealed, seal, added)
		if err != nil {
			return err
		}
		if err := s.checkIgnoredMarks(sealed, openSeals[index], seal, lost); err != nil {
			return err
		}
		if len(lost) > 0 {
			s.recordMarkedLoss(sealed, lost)
		}
		uncommitted := s.findMissing(sealed, sealed.ID(), added, 0).Subtract(lost)
		uncopied := s.findMissing(next, sealed.ID(), added, parent.Epoch)
		if len(uncommitted) > 0 {
			s.counters["seal: includes uncommitted batches"]++
		}
		if uncommitted.Subtract(uncopied).Length() < uncommitted.Length() {
			return fmt.Errorf("R11: seal %v includes the uncommitted ranges %v, but a new member lacks %v", seal, uncommitted, uncopied)
		}
	}
	return nil
}

// findMissing returns the parts of a range of log that some member of projection lacks.
// It ignores the copies that a fault corrupted, or removed in lossEpoch or later.
func (s *simulation) findMissing(projection *cluster.Projection, log cluster.EpochID, r rangeset.Range, lossEpoch uint64) (missing rangeset.Set) {
	for _, member := range projection.Members {
		m := s.findMachine(member.Name)
		held := collectRanges(scanLog(m, log))[log.Number].Union(m.ledger.collectLostRanges(log, lossEpoch))
		missing = missing.Union(held.Gaps(r))
	}
	return missing
}

func (s *simulation) countSeal(previous, seal cluster.Seal) {
	switch {
	case previous.IsFinal() && !seal.IsFinal():
		s.counters["seal: provisional"]++
	case !previous.IsFinal() && seal.IsFinal():
		s.counters["seal: provisional became final"]++
	}
	if !previous.IsFinal() && seal.Length > previous.Length {
		s.counters["seal: provisional was extended"]++
	}
}
