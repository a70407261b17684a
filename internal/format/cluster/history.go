package cluster

import (
	"errors"
	"fmt"
	"slices"
)

// ErrConflict reports a projection that contradicts a history. A chain has one
// projection per epoch.
var ErrConflict = errors.New("conflicting histories")

// History is a chain's projections from epoch 1 on. It is immutable, and the
// zero value is empty.
//
// Invariant: each projection names its predecessor as its parent, and seals
// holds the latest seal of every epoch but the last.
type History struct {
	projections []*Projection
	seals       []Seal
	// sealedBytes is the sum of the lengths in seals.
	sealedBytes uint64
	// handovers has one entry for each projection with grants.
	handovers []Handover
}

// Latest returns the last projection, or nil.
func (h *History) Latest() *Projection { return h.Find(h.Length()) }

// Length returns the last epoch number.
func (h *History) Length() uint64 { return uint64(len(h.projections)) }

// Find returns the projection of an epoch, or nil.
func (h *History) Find(epoch uint64) *Projection {
	if epoch == 0 || epoch > h.Length() {
		return nil
	}
	return h.projections[epoch-1]
}

// Page returns up to limit projections, starting at fromEpoch.
func (h *History) Page(fromEpoch uint64, limit int) []*Projection {
	page := h.projections[min(max(fromEpoch, 1)-1, h.Length()):]
	return page[:min(len(page), limit)]
}

// Contains reports whether id is an epoch of h.
func (h *History) Contains(id EpochID) bool { return id.Number > 0 && h.Find(id.Number).ID() == id }

// Contradicts reports whether h has another epoch with id's number.
func (h *History) Contradicts(id EpochID) bool { return h.Find(id.Number) != nil && !h.Contains(id) }

// Seals returns the latest seal of every epoch but the last, in epoch order.
// The caller must not modify the result.
func (h *History) Seals() []Seal { return h.seals }

// SealedBytes returns the visible length of all logs but the last.
func (h *History) SealedBytes() uint64 { return h.sealedBytes }

// CountHandovers returns the number of epochs that gave slots away.
func (h *History) CountHandovers() int { return len(h.handovers) }

// IsFinal reports whether log has a final seal.
func (h *History) IsFinal(log EpochID) bool {
	return h.Contains(log) && log.Number < h.Length() && h.seals[log.Number-1].IsFinal()
}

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
	return h.seals[log.Number-1].Length
}

// FinalLengths returns the length of every log with a final seal.
func (h *History) FinalLengths() map[EpochID]uint64 {
	lengths := make(map[EpochID]uint64, len(h.seals))
	for _, seal := range h.seals {
		if seal.IsFinal() {
			lengths[h.Find(seal.Epoch).ID()] = seal.Length
		}
	}
	return lengths
}

// Extend returns h followed by those of projections, which are in epoch order,
// that it lacks. The error wraps ErrConflict if one of them contradicts h.
func (h *History) Extend(projections []*Projection) (*History, error) {
	next := &History{slices.Clone(h.projections), slices.Clone(h.seals), h.sealedBytes, slices.Clip(h.handovers)}
	for _, projection := range projections {
		switch {
		case next.Contains(projection.ID()):
			continue
		case next.Contradicts(projection.ID()):
			return nil, fmt.Errorf("%w: epoch %v differs from %v", ErrConflict, projection.ID(), next.Find(projection.Epoch).ID())
		case projection.Epoch != next.Length()+1:
			return nil, fmt.Errorf("epoch %d does not follow epoch %d", projection.Epoch, next.Length())
		case projection.Parent != next.Latest().ID():
			return nil, fmt.Errorf("%w: epoch %d has parent %v, expected %v", ErrConflict, projection.Epoch, projection.Parent, next.Latest().ID())
		}
		if parent := next.Latest(); parent != nil {
			// The placeholder is provisional, so only the projection can make it final.
			next.seals = append(next.seals, Seal{Epoch: parent.Epoch, PendingMembers: []string{parent.Head().Name}})
		}
		for _, seal := range projection.Seals {
			if previous := next.seals[seal.Epoch-1]; previous.IsFinal() || seal.Length < previous.Length {
				return nil, fmt.Errorf("epoch %d changes seal %+v to %+v", projection.Epoch, previous, seal)
			}
			next.sealedBytes += seal.Length - next.seals[seal.Epoch-1].Length
			next.seals[seal.Epoch-1] = seal
		}
		if len(projection.Grants) > 0 {
			next.handovers = append(next.handovers, Handover{projection.Chain, projection.ID(), projection.Grants})
		}
		next.projections = append(next.projections, projection)
	}
	return next, nil
}
