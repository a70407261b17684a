package cluster

import (
	"errors"
	"fmt"
	"slices"
	"sort"
)

// ErrConflict reports a projection that contradicts a history. A chain has one
// projection per epoch.
var ErrConflict = errors.New("conflicting histories")

// SealedLength is what the latest seal of an epoch says about its log.
type SealedLength struct {
	Bytes   uint64
	IsFinal bool
}

// epochSummary is all that requests need to know about an old epoch.
type epochSummary struct {
	checksum uint64
	seal     SealedLength
}

// History is a chain's projections from epoch 1 on. It is immutable, and the
// zero value is empty.
//
// Invariant: each projection names its predecessor as its parent. bundles and then recent
// hold the projections, and the last one is in recent. epochs has an element for each, with
// the latest seal of every epoch but the last.
type History struct {
	epochs  []epochSummary
	bundles []*Bundle
	recent  []*Projection
	// sealedBytes is the sum of the sealed lengths.
	sealedBytes uint64
	// handovers has one entry for each projection with grants.
	handovers []Handover
	// waiverStatement is the latest projection that has Waivers, or nil. Compact keeps it in recent.
	waiverStatement *Projection
}

// Bundles returns the bundles of h in epoch order. The caller must not modify the slice.
func (h *History) Bundles() []*Bundle { return h.bundles }

// RestoreHistory returns the history that has bundles, which start at epoch 1, and then projections.
func RestoreHistory(bundles []*Bundle, projections []*Projection) (*History, error) {
	if last := len(bundles) - 1; last >= 0 && len(projections) == 0 {
		projections = bundles[last].decodeRange(bundles[last].FirstEpoch, bundles[last].LastEpoch)
		bundles = bundles[:last]
	}
	h := &History{bundles: slices.Clone(bundles)}
	for _, bundle := range bundles {
		if bundle.FirstEpoch != h.Length()+1 {
			return nil, fmt.Errorf("the bundle from epoch %d does not follow epoch %d", bundle.FirstEpoch, h.Length())
		}
		addEpoch := func(checksum uint64, hasGrants bool) {
			h.epochs = append(h.epochs, epochSummary{checksum: checksum})
			if hasGrants {
				h.addHandover(bundle.decodeRange(h.Length(), h.Length())[0])
			}
		}
		_, _ = bundle.scanTable(addEpoch, h.setSeal) // DecodeBundle has checked the table.
	}
	return h.Extend(projections)
}

func (h *History) addHandover(projection *Projection) {
	h.handovers = append(h.handovers, Handover{Chain: projection.Chain, Epoch: projection.ID(), Grants: projection.Grants})
}

func (h *History) setSeal(epoch uint64, seal SealedLength) {
	h.sealedBytes += seal.Bytes - h.epochs[epoch-1].seal.Bytes
	h.epochs[epoch-1].seal = seal
}

// Latest returns the last projection, or nil.
func (h *History) Latest() *Projection { return h.Find(h.Length()) }

// Length returns the last epoch number.
func (h *History) Length() uint64 { return uint64(len(h.epochs)) }

// BundledLength returns the last epoch that is in a bundle, or 0.
func (h *History) BundledLength() uint64 { return h.Length() - uint64(len(h.recent)) }

// FindID returns the identity of an epoch, or zero.
func (h *History) FindID(epoch uint64) EpochID {
	if epoch == 0 || epoch > h.Length() {
		return EpochID{}
	}
	return EpochID{epoch, h.epochs[epoch-1].checksum}
}

// Find returns the projection of an epoch, or nil. It takes about a millisecond if that is in a bundle.
func (h *History) Find(epoch uint64) *Projection {
	if epoch == 0 || epoch > h.Length() {
		return nil
	}
	return h.Page(epoch, 1)[0]
}

// Page returns up to limit projections, starting at fromEpoch. The caller must not modify the result.
func (h *History) Page(fromEpoch uint64, limit int) []*Projection {
	// Epochs start+1 to end are returned.
	start := min(max(fromEpoch, 1)-1, h.Length())
	end := min(start+uint64(limit), h.Length())
	bundledLength := h.BundledLength()
	recent := h.recent[max(start, bundledLength)-bundledLength : max(end, bundledLength)-bundledLength]
	if start >= bundledLength {
		return recent
	}
	var page []*Projection
	for _, bundle := range h.bundles[h.countBundlesThrough(start):] {
		if bundle.FirstEpoch > end {
			break
		}
		page = append(page, bundle.decodeRange(max(start+1, bundle.FirstEpoch), min(end, bundle.LastEpoch))...)
	}
	return append(page, recent...)
}

// countBundlesThrough counts the bundles that have no epoch after lastEpoch.
func (h *History) countBundlesThrough(lastEpoch uint64) int {
	return sort.Search(len(h.bundles), func(index int) bool { return h.bundles[index].LastEpoch > lastEpoch })
}

// Contains reports whether id is an epoch of h.
func (h *History) Contains(id EpochID) bool { return id.Number > 0 && h.FindID(id.Number) == id }

// Contradicts reports whether h has another epoch with id's number.
func (h *History) Contradicts(id EpochID) bool {
	return h.FindID(id.Number).Number > 0 && !h.Contains(id)
}

// FindSeal returns the latest seal of an epoch of h. That of the last epoch is zero.
func (h *History) FindSeal(epoch uint64) SealedLength { return h.epochs[epoch-1].seal }

// SealedBytes returns the visible length of all logs but the last.
func (h *History) SealedBytes() uint64 { return h.sealedBytes }

// CountHandovers returns the number of epochs that gave slots away.
func (h *History) CountHandovers() int { return len(h.handovers) }

// IsFinal reports whether log has a final seal.
func (h *History) IsFinal(log EpochID) bool { return h.Contains(log) && h.FindSeal(log.Number).IsFinal }

// ProvisionalSeals returns the seals that may still grow, in epoch order.
func (h *History) ProvisionalSeals() []Seal {
	if h.Length() == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.Latest().Seals), Seal.IsFinal)
}

// VisibleLength returns the offset below which the records of log are visible,
// given the commit watermark of the last epoch.
func (h *History) VisibleLength(log EpochID, watermark uint64) uint64 {
	switch {
	case !h.Contains(log):
		return 0
	case log.Number == h.Length():
		return watermark
	}
	return h.FindSeal(log.Number).Bytes
}

// FinalLengths returns the length of every log with a final seal.
func (h *History) FinalLengths() map[EpochID]uint64 {
	lengths := make(map[EpochID]uint64, len(h.epochs))
	for index, summary := range h.epochs {
		if summary.seal.IsFinal {
			lengths[EpochID{uint64(index + 1), summary.checksum}] = summary.seal.Bytes
		}
	}
	return lengths
}

// Extend returns h followed by those of projections, which are in epoch order,
// that it lacks. The error wraps ErrConflict if one of them contradicts h.
func (h *History) Extend(projections []*Projection) (*History, error) {
	epochs := append(make([]epochSummary, 0, len(h.epochs)+len(projections)), h.epochs...)
	next := &History{epochs, h.bundles, slices.Clone(h.recent), h.sealedBytes, slices.Clip(h.handovers), h.waiverStatement}
	for _, projection := range projections {
		switch {
		case next.Contains(projection.ID()):
			continue
		case next.Contradicts(projection.ID()):
			return nil, fmt.Errorf("%w: epoch %v differs from %v", ErrConflict, projection.ID(), next.FindID(projection.Epoch))
		case projection.Epoch != next.Length()+1:
			return nil, fmt.Errorf("epoch %d does not follow epoch %d", projection.Epoch, next.Length())
		case projection.Parent != next.FindID(next.Length()):
			return nil, fmt.Errorf("%w: epoch %d has parent %v, expected %v", ErrConflict, projection.Epoch, projection.Parent, next.FindID(next.Length()))
		}
		for _, seal := range projection.Seals {
			if previous := next.FindSeal(seal.Epoch); previous.IsFinal || seal.Length < previous.Bytes {
				return nil, fmt.Errorf("epoch %d changes seal %+v to %+v", projection.Epoch, previous, seal)
			}
			next.setSeal(seal.Epoch, SealedLength{seal.Length, seal.IsFinal()})
		}
		if len(projection.Grants) > 0 {
			next.addHandover(projection)
		}
		if len(projection.Waivers) > 0 {
			next.waiverStatement = projection
		}
		next.epochs = append(next.epochs, epochSummary{checksum: projection.id.Checksum})
		next.recent = append(next.recent, projection)
	}
	return next, nil
}

// Truncate returns the history that ends at lastEpoch.
func (h *History) Truncate(lastEpoch uint64) (*History, error) {
	bundles := h.bundles[:h.countBundlesThrough(lastEpoch)]
	var bundledLength uint64
	if len(bundles) > 0 {
		bundledLength = bundles[len(bundles)-1].LastEpoch
	}
	return RestoreHistory(bundles, h.Page(bundledLength+1, int(lastEpoch-bundledLength)))
}

// Compact returns an equal history in which old projections have moved to the added bundles,
// of epochCount each. More than a quarter of that number stay outside.
func (h *History) Compact(epochCount int) (compacted *History, added []*Bundle) {
	recent := h.recent
	for len(recent) > epochCount+epochCount/4 && !slices.Contains(recent[:epochCount], h.waiverStatement) {
		added = append(added, newBundle(recent[:epochCount]))
		recent = recent[epochCount:]
	}
	if len(added) == 0 {
		return h, nil
	}
	return &History{h.epochs, slices.Concat(h.bundles, added), slices.Clone(recent), h.sealedBytes, h.handovers, h.waiverStatement}, added
}
