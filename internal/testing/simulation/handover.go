package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// handoverFault makes a chain give its slots away while the other faults go on.
var handoverFault = fault{name: "handover", inject: (*simulation).forceHandover}

// addHandovers makes about half of the faults handovers, between two or three chains.
func (p *profile) addHandovers(chainCount int) {
	p.chainCount = max(p.chainCount, chainCount)
	p.injectorCount = max(p.injectorCount, 2)
	p.faults = append(p.faults, slices.Repeat([]*fault{&handoverFault}, len(p.faults))...)
}

// forceHandover fills or closes the chain that owns a random slot, until that chain has frozen it.
func (s *simulation) forceHandover(*machine) {
	if s.slots.isForced {
		return
	}
	s.slots.isForced = true
	defer func() { s.slots.isForced = false }()
	slot := s.Random.Uint32N(cluster.SlotCount)
	chain := s.slots.findOwner(slot)
	if s.DrawBool(0.5) {
		s.slots.closedChains = append(s.slots.closedChains, chain)
		s.setWeight(chain, cluster.ZeroWeight)
		defer s.setWeight(chain, 1)
	} else {
		defer s.fillChain(chain)()
	}
	for s.slots.findOwner(slot) == chain && s.holdFor(pollInterval) {
	}
	s.holdFor(s.DrawDuration(0, time.Second))
}

func (s *simulation) setWeight(chain uint32, weight float64) {
	s.changeMap(
		func(next *cluster.Map) { next.Chains[chain].Weight = weight },
		func(current *cluster.Map) bool { return current.Chains[chain].Weight == weight })
}

// fillChain leaves no free byte on any disk of chain, until release is called.
func (s *simulation) fillChain(chain uint32) (release func()) {
	var group []*machine
	for _, server := range s.registry.clusterMap.Chains[chain].Servers {
		group = append(group, s.findMachine(server.Name))
	}
	setCapacities := func(findCapacity func(m *machine, directory string) uint64) {
		for _, m := range group {
			for _, directory := range m.directories {
				m.disks.SetCapacity(directory, findCapacity(m, directory))
			}
		}
	}
	setCapacities(func(m *machine, directory string) uint64 { return 1 + m.disks.UsedBytes(directory) })
	return func() { setCapacities(func(*machine, string) uint64 { return 0 }) }
}

// slotLedger decides who owns a slot from the committed projections alone, without the map's copy of them.
type slotLedger struct {
	initial []cluster.Chain
	// freezes are the projections with grants, in commit order.
	freezes []*cluster.Projection
	// owned holds the objects by name, and the redirects by key.
	owned    map[ownedIdentity][]batchID
	isForced bool
	// closedChains have had the weight zero.
	closedChains []uint32
}

type ownedIdentity struct {
	name string
	key  record.Digest
}

// ownership is the epochs from firstEpoch to before endEpoch in which chain may store the names of a slot.
type ownership struct {
	chain                uint32
	firstEpoch, endEpoch uint64
}

func (l *slotLedger) listOwnerships(slot uint32) []ownership {
	const open = ^uint64(0)
	periods := []ownership{{uint32(slices.IndexFunc(l.initial, func(chain cluster.Chain) bool { return chain.Slots.Contains(slot) })), 0, open}}
	lastFreezes := map[uint32]uint64{}
	for _, freeze := range l.freezes {
		for _, grant := range freeze.Grants {
			if grant.Contains(slot) {
				periods[len(periods)-1].endEpoch = freeze.Epoch
				lastFreezes[freeze.Chain] = freeze.Epoch
				periods = append(periods, ownership{grant.To, lastFreezes[grant.To], open})
			}
		}
	}
	return periods
}

func (l *slotLedger) findOwner(slot uint32) uint32 {
	periods := l.listOwnerships(slot)
	return periods[len(periods)-1].chain
}

// discardFreezes forgets the grants of projections, which a fork has replaced.
func (l *slotLedger) discardFreezes(projections []*cluster.Projection) {
	l.freezes = slices.DeleteFunc(l.freezes, func(freeze *cluster.Projection) bool { return slices.Contains(projections, freeze) })
}

// observeGrants checks that a new projection gives away only what its chain owns.
func (s *simulation) observeGrants(next *cluster.Projection) error {
	if len(next.Grants) == 0 || slices.ContainsFunc(s.slots.freezes, func(freeze *cluster.Projection) bool { return freeze.ID() == next.ID() }) {
		return nil
	}
	for _, grant := range next.Grants {
		for _, slot := range []uint32{grant.Start, grant.End - 1} {
			periods := s.slots.listOwnerships(slot)
			if owner := periods[len(periods)-1].chain; owner != next.Chain {
				return fmt.Errorf("R19: epoch %d of chain %d grants slot %d, which chain %d owns", next.Epoch, next.Chain, slot, owner)
			}
			s.counters[fmt.Sprintf("handover: number %d of a slot", min(len(periods), 3))]++
			if slices.ContainsFunc(periods, func(period ownership) bool { return period.chain == grant.To }) {
				s.counters["handover: to an earlier owner"]++
			}
		}
	}
	s.slots.freezes = append(s.slots.freezes, next)
	return nil
}

// checkPublishedHandovers verifies that a map has only handovers that no rollback has undone.
func (s *simulation) checkPublishedHandovers(m *cluster.Map) error {
	for _, handover := range m.Handovers {
		isCommitted := func(projection *cluster.Projection) bool {
			return projection.ID() == handover.Epoch && slices.Equal(projection.Grants, handover.Grants)
		}
		if !slices.ContainsFunc(s.slots.freezes, isCommitted) {
			return fmt.Errorf("R19: map version %d has the handover %+v, which no epoch made", m.Version, handover)
		}
	}
	return nil
}

// checkOwnedRecord fails the run if an object or a key's redirect is logged by a chain that does
// not own its slot, or although an earlier owner has a visible one. The waiver of a lost one frees its name.
func (s *simulation) checkOwnedRecord(logRecord *record.Record, id batchID) error {
	identity, slot := ownedIdentity{name: logRecord.Name}, cluster.ComputeSlot([]byte(logRecord.Name))
	_, isForward := s.records.forwardedKeys[logRecord.Key]
	switch {
	case logRecord.Kind == record.KindRedirect && !isForward:
		identity, slot = ownedIdentity{key: logRecord.Key}, cluster.ComputeSlot(logRecord.Key[:])
	case logRecord.Kind != record.KindObject:
		return nil
	}
	chain := s.registry.projections[id.log].Chain
	periods := s.selectBranchSlots(id.log).listOwnerships(slot)
	index := slices.IndexFunc(periods, func(period ownership) bool {
		return period.chain == chain && period.firstEpoch <= id.log.Number && id.log.Number < period.endEpoch
	})
	if index < 0 {
		return fmt.Errorf("R19: epoch %d of chain %d stores %+v, but its slot has the owners %+v", id.log.Number, chain, logRecord, periods)
	}
	if index > 0 {
		s.counters["handover: record on a later owner"]++
	}
	for _, other := range s.slots.owned[identity] {
		otherChain := s.registry.projections[other.log].Chain
		isWaived := s.isMarkedLoss(other) && s.isDeclaredLost(other)
		if otherChain != chain && !isWaived && id.log.Number == s.registry.findLatestProjection(chain).Epoch && s.wasVisible(other) {
			return fmt.Errorf("R19: chain %d stores %+v, although chain %d has such a record in %v", chain, logRecord, otherChain, other)
		}
	}
	s.slots.owned[identity] = append(s.slots.owned[identity], id)
	return nil
}

// wasVisible reports whether a watermark or a seal has included id, in any branch of its chain's history.
func (s *simulation) wasVisible(id batchID) bool {
	b := storedBatch{batchKey: batchKey{id.log.Number, id.logRange}, log: id.log}
	return s.isCommitted(b) || s.isSealed(b)
}

// selectBranchSlots returns the freezes that bind the head of log. After a fork of its chain they include
// those of its own branch, even if discarded, and omit only the unpublished ones of another branch.
func (s *simulation) selectBranchSlots(log cluster.EpochID) *slotLedger {
	projection := s.registry.projections[log]
	if !s.registry.forkedChains[projection.Chain] {
		return &s.slots
	}
	freezes := slices.DeleteFunc(slices.Clone(s.slots.freezes), func(freeze *cluster.Projection) bool {
		isPublished := slices.ContainsFunc(s.registry.clusterMap.Handovers, func(handover cluster.Handover) bool { return handover.Epoch == freeze.ID() })
		return freeze.Chain == projection.Chain && !isPublished
	})
	insertionIndex := len(freezes)
	for ancestor := projection; ancestor != nil; ancestor = s.registry.projections[ancestor.Parent] {
		if len(ancestor.Grants) > 0 && !slices.ContainsFunc(freezes, func(freeze *cluster.Projection) bool { return freeze.ID() == ancestor.ID() }) {
			freezes = slices.Insert(freezes, insertionIndex, ancestor)
		}
	}
	return &slotLedger{initial: s.slots.initial, freezes: freezes}
}
