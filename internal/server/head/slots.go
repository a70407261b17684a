package head

import (
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// isForSlotOwner reports whether w is an object, or the first or last step of a keyed append.
func (w *Write) isForSlotOwner() bool {
	return w.Kind == record.KindObject || w.hasKey() && (w.Hop == 0 || w.NamesFile())
}

// findObject returns this chain's record of an object, or nil if the chain may create it.
// Otherwise it refers the caller to the chain that holds the object or may create it.
func (h *Head) findObject(view *epoch.View, name string) (*record.Entry, error) {
	query := protocol.FrozenQuery{Name: name}
	role := h.Slots.ResolveSlot(view, query.Slot())
	if !role.HasTenure() {
		return nil, h.Slots.ReferToOwner(role)
	}
	objects, err := h.Finder.Find(view, lookup.NewObjectSearch(name).Before(role.FreezeEpoch))
	switch {
	case err != nil:
		return nil, err
	case len(objects) > 0:
		return h.checkPrecedence(view, query, &objects[0])
	case !role.IsOwner:
		return nil, h.Slots.ReferToOwner(role)
	}
	earlier, err := h.Slots.Consult(role.Earlier, query, false)
	if earlier.Outcome == protocol.FrozenPresent || earlier.Outcome == protocol.FrozenSupersedable {
		return nil, h.Slots.ReferTo(earlier.Chain)
	}
	return nil, err
}

// findKeyOfSlot is findKey for the slot's owner. The binding of the earliest tenure decides, and
// the chain that holds it answers. Without one, a forward of an earlier tenure counts as the owner's.
func (h *Head) findKeyOfSlot(w *Write) (*record.Entry, error) {
	role := h.Slots.ResolveSlot(w.view, cluster.ComputeSlot(w.Key[:]))
	if !role.HasTenure() {
		return nil, h.Slots.ReferToOwner(role)
	}
	query := protocol.FrozenQuery{Name: w.selectPrefix(), Key: w.Key}
	earlier, err := h.Slots.Consult(role.Earlier, query, false)
	endEpoch := role.FreezeEpoch
	switch {
	case err != nil:
		return nil, err
	case earlier.Outcome != protocol.FrozenPresent:
	case earlier.Chain != w.view.Projection.Chain:
		return nil, h.Slots.ReferTo(earlier.Chain)
	default:
		endEpoch = earlier.End.Number
	}
	original, err := h.findKey(w, endEpoch)
	switch {
	case err != nil:
		return nil, err
	case original != nil:
		return h.checkPrecedence(w.view, query, original)
	case !role.IsOwner:
		return nil, h.Slots.ReferToOwner(role)
	case earlier.Outcome == protocol.FrozenSupersedable && earlier.Chain != w.view.Projection.Chain:
		return nil, h.Slots.ReferTo(earlier.Chain)
	case earlier.Outcome == protocol.FrozenPresent, earlier.Outcome == protocol.FrozenSupersedable:
		return nil, protocol.Errorf(protocol.Unavailable, "the index of %s lacks an idempotency key that another server of its chain holds", h.Name)
	case earlier.Outcome == protocol.FrozenForwarded && !w.NamesFile():
		return nil, newForwardError(earlier.Chain, earlier.NextChain)
	}
	return nil, nil
}

// checkPrecedence returns entry, unless a later owner of the slot may have superseded it.
func (h *Head) checkPrecedence(view *epoch.View, query protocol.FrozenQuery, entry *record.Entry) (*record.Entry, error) {
	if err := h.Slots.CheckPrecedence(view, query, entry); err != nil {
		return nil, err
	}
	return entry, nil
}

func (w *Write) selectPrefix() string {
	if !w.NamesFile() {
		return w.Name
	}
	prefix, _ := record.SplitFileName(w.Name)
	return prefix
}

func newForwardError(fullChain, nextChain uint32) error {
	refusal := protocol.Errorf(protocol.NoSpace, "chain %d was full, and has forwarded the idempotency key to chain %d", fullChain, nextChain)
	refusal.NextChain = &nextChain
	return refusal
}
