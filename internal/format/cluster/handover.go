package cluster

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// A chain gives slots away in a projection, which freezes them: its later logs hold no name
// or key of those slots. The map repeats such a handover once no rollback can undo it, and
// only then does the next owner start. A map may lack handovers, but never has a false one
// (journal/slot-handover.md).

// Grant passes a range of slots to the chain To.
type Grant struct {
	SlotRange
	To uint32 `json:"to"`
}

// Handover holds the grants of one epoch of Chain.
type Handover struct {
	Chain  uint32  `json:"chain"`
	Epoch  EpochID `json:"epoch"`
	Grants []Grant `json:"grants"`
	// FallbackEpoch, unless zero, is the first epoch of Chain after a rebuild of the registry whose
	// history lacked Epoch. It has no grants, and replaces Epoch unless that is restored after all.
	FallbackEpoch uint64 `json:"fallback_epoch,omitempty"`
}

func (h *Handover) findRecipient(slot uint32) (chain uint32, isGranted bool) {
	for _, grant := range h.Grants {
		if grant.Contains(slot) {
			return grant.To, true
		}
	}
	return 0, false
}

// Tenure is a past period in which Chain owned a slot. Its names and keys are in the logs
// before the epoch End, all of which have final seals unless End is a Handover.FallbackEpoch.
type Tenure struct {
	Chain uint32
	End   EpochID
}

// IsOpen reports whether t stands for the present owner, whose tenure has no End.
func (t Tenure) IsOpen() bool { return t.End == EpochID{} }

func (r SlotRange) convert() rangeset.Range {
	return rangeset.Range{Start: uint64(r.Start), End: uint64(r.End)}
}

// TraceSlot returns the chain that owns slot, and the earlier tenures in order. m must be valid.
func (m *Map) TraceSlot(slot uint32) (owner uint32, earlier []Tenure) {
	owner = uint32(slices.IndexFunc(m.Chains, func(chain Chain) bool { return chain.Slots.Contains(slot) }))
	for index := range m.Handovers {
		handover := &m.Handovers[index]
		if handover.Chain != owner {
			continue
		}
		if recipient, isGranted := handover.findRecipient(slot); isGranted {
			earlier = append(earlier, Tenure{owner, handover.Epoch})
			owner = recipient
		}
	}
	return owner, earlier
}

// SlotOwner returns the ID of the chain that owns slot. m must be valid.
func (m *Map) SlotOwner(slot uint32) uint32 {
	owner, _ := m.TraceSlot(slot)
	return owner
}

// ListOwnedSlots returns the slots of each chain, by ID. m must be valid.
func (m *Map) ListOwnedSlots() []rangeset.Set {
	owned, _ := m.replayHandovers()
	return owned
}

func (m *Map) replayHandovers() ([]rangeset.Set, error) {
	owned := make([]rangeset.Set, len(m.Chains))
	for index, chain := range m.Chains {
		owned[index] = owned[index].Add(chain.Slots.convert())
	}
	for _, handover := range m.Handovers {
		for _, grant := range handover.Grants {
			slots := grant.convert()
			hasChains := int(max(handover.Chain, grant.To)) < len(m.Chains) && handover.Chain != grant.To
			if !hasChains || slots.IsEmpty() || !owned[handover.Chain].Contains(slots) {
				return nil, fmt.Errorf("epoch %d of chain %d cannot hand slots %v to chain %d", handover.Epoch.Number, handover.Chain, slots, grant.To)
			}
			owned[handover.Chain] = owned[handover.Chain].Subtract(rangeset.Set{slots})
			owned[grant.To] = owned[grant.To].Add(slots)
		}
	}
	return owned, nil
}

// FindUnpublishedHandover returns the first handover of history that m lacks, or nil.
func (m *Map) FindUnpublishedHandover(history *History) *Handover {
	for index, own := range history.handovers {
		if !slices.ContainsFunc(m.Handovers, func(published Handover) bool { return published.Epoch == own.Epoch }) {
			return &history.handovers[index]
		}
	}
	return nil
}

// ListLostHandovers returns the indexes of the handovers of chain whose epochs history lacks.
func (m *Map) ListLostHandovers(chain uint32, history *History) (indexes []int) {
	for index, handover := range m.Handovers {
		if handover.Chain == chain && !history.Contains(handover.Epoch) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// IsFallbackEpoch reports whether a handover of chain has that FallbackEpoch.
func (m *Map) IsFallbackEpoch(chain uint32, epoch uint64) bool {
	return slices.ContainsFunc(m.Handovers, func(handover Handover) bool { return handover.Chain == chain && handover.FallbackEpoch == epoch })
}

// ApplyFallbackEpochs returns the successor of m in which each lost handover of history's chain has its
// FallbackEpoch as its Epoch, or nil if there is none. history must end in a serving epoch. The chain has
// refused those slots since the rebuild, so the logs before that epoch have all that remains of them.
func (m *Map) ApplyFallbackEpochs(history *History) (next *Map) {
	for _, index := range m.ListLostHandovers(history.Latest().Chain, history) {
		fallback := history.FindID(m.Handovers[index].FallbackEpoch)
		if fallback.Number == 0 {
			continue
		}
		if next == nil {
			next = m.Next()
		}
		next.Handovers[index].Epoch, next.Handovers[index].FallbackEpoch = fallback, 0
	}
	return next
}

// SlotRole is what one chain is to a slot.
type SlotRole struct {
	// Owner is the latest owner that the chain knows.
	Owner uint32
	// IsOwner is true if the chain may store new names and keys of the slot.
	IsOwner bool
	// FreezeEpoch ended the chain's latest known tenure. It is zero for an owner, and without a tenure.
	FreezeEpoch uint64
	// Earlier lists the tenures before the chain's own.
	Earlier []Tenure
}

// HasTenure reports whether the chain owns the slot, or knows that it did.
func (r SlotRole) HasTenure() bool { return r.IsOwner || r.FreezeEpoch > 0 }

// ResolveSlot returns the role of history's chain, in its latest epoch. Either of m and
// history may lack handovers that the other has.
func (m *Map) ResolveSlot(history *History, slot uint32) SlotRole {
	chain := history.Latest().Chain
	owner, earlier := m.TraceSlot(slot)
	role := SlotRole{Owner: owner}
	for index, tenure := range earlier {
		if tenure.Chain != chain {
			continue
		}
		if !history.Contains(tenure.End) {
			return SlotRole{Owner: owner}
		}
		role.FreezeEpoch = tenure.End.Number
		role.Earlier = earlier[:index]
	}
	if owner != chain {
		return role
	}
	for index := range history.handovers {
		handover := &history.handovers[index]
		if recipient, isGranted := handover.findRecipient(slot); isGranted && handover.Epoch.Number > role.FreezeEpoch {
			return SlotRole{Owner: recipient, FreezeEpoch: handover.Epoch.Number, Earlier: earlier}
		}
	}
	return SlotRole{Owner: owner, IsOwner: true, Earlier: earlier}
}
