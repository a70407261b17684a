package cluster

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// UnknownEnd is the end of an UnidentifiedLoss if nobody knows how long its log was.
const UnknownEnd = math.MaxUint64

// RowDigest identifies the names and keys that a catalog has of a log range. It is zero if there are none.
type RowDigest struct {
	RowCount uint64 `json:"row_count"`
	// SHA256 is hexadecimal, and covers the sorted keys of the rows.
	SHA256 string `json:"sha256"`
}

// UnidentifiedLoss is a range of a log that had records whose names and keys no index has. It is a gap, a
// partial pack, or the lost end of a log. The unknown records are those of Range that neither digest covers.
type UnidentifiedLoss struct {
	Epoch  uint64         `json:"epoch"`
	Range  rangeset.Range `json:"range"`
	Digest RowDigest      `json:"digest,omitzero"`
	// RetainedDigest covers the names, keys and request IDs whose rows a rebuild of a catalog has dropped.
	RetainedDigest RowDigest `json:"retained_digest,omitzero"`
}

// CountKnownNames returns the number of names and keys to which a waiver of l does not apply.
func (l UnidentifiedLoss) CountKnownNames() uint64 {
	return l.Digest.RowCount + l.RetainedDigest.RowCount
}

func (l UnidentifiedLoss) String() string {
	if l.Range.End == UnknownEnd {
		return fmt.Sprintf("the end of the log of epoch %d", l.Epoch)
	}
	return fmt.Sprintf("range %v of the log of epoch %d", l.Range, l.Epoch)
}

// Waiver lets names and keys count as absent although they may be among the unknown records of one
// loss. It never applies to byte ranges, nor on a server whose own digest of the range is another.
type Waiver struct {
	UnidentifiedLoss
	// IsEnded is true once a server has regained some of the unknown records. Should those be
	// lost again, that is a later loss. An ended waiver only gives later writes precedence.
	IsEnded bool `json:"ended,omitempty"`
}

// waiverRestatementInterval is the number of epochs after which unchanged waivers are stated again, so that the previous statement can move to a bundle.
const waiverRestatementInterval = 32

// Waivers returns the chain's waivers in log order, ended ones included. None is ever removed, so those of the latest
// projection that has any count. An epoch that v0.5 proposes therefore keeps them. The caller must not modify the slice.
func (h *History) Waivers() []Waiver {
	if h.waiverStatement == nil {
		return nil
	}
	return h.waiverStatement.Waivers
}

// StateWaivers returns the Configuration.Waivers of the epoch after h. A change that is not
// ended replaces the waiver of the same range. An ended one ends the waiver of the same loss.
func (h *History) StateWaivers(changes []Waiver) []Waiver {
	next := slices.Clone(h.Waivers())
	for _, change := range changes {
		if !change.IsEnded {
			next = slices.DeleteFunc(next, func(waiver Waiver) bool { return waiver.Epoch == change.Epoch && waiver.Range == change.Range })
			next = append(next, change)
		}
	}
	for index := range next {
		ended := Waiver{next[index].UnidentifiedLoss, true}
		if slices.Contains(changes, ended) {
			next[index] = ended
		}
	}
	slices.SortFunc(next, func(a, b Waiver) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Range.Start, b.Range.Start), cmp.Compare(a.Range.End, b.Range.End))
	})
	if len(next) > 0 && slices.Equal(next, h.Waivers()) && h.Length()-h.waiverStatement.Epoch < waiverRestatementInterval {
		return nil
	}
	return next
}

// ListLostEnds returns a waiver for the end of each log in seals that is final because of WaivedEpochs.
func (c *Chain) ListLostEnds(seals []Seal) (waivers []Waiver) {
	for _, seal := range seals {
		if seal.IsFinal() && slices.Contains(c.WaivedEpochs, seal.Epoch) {
			waivers = append(waivers, Waiver{UnidentifiedLoss: UnidentifiedLoss{Epoch: seal.Epoch, Range: rangeset.Range{Start: seal.Length, End: UnknownEnd}}})
		}
	}
	return waivers
}

// ListLostRanges returns what an operator has declared lost of the log of epochNumber. c may be nil.
func (c *Chain) ListLostRanges(epochNumber uint64) rangeset.Set {
	return c.selectLostRanges(func(lost LostRange) bool { return lost.Epoch == epochNumber })
}

// ListFormerlyWaivedRanges returns the part of ListLostRanges that has WaiveProof. c may be nil.
func (c *Chain) ListFormerlyWaivedRanges(epochNumber uint64) rangeset.Set {
	return c.selectLostRanges(func(lost LostRange) bool { return lost.Epoch == epochNumber && lost.WaiveProof })
}

func (c *Chain) selectLostRanges(isSelected func(LostRange) bool) (ranges rangeset.Set) {
	if c == nil {
		return nil
	}
	for _, lost := range c.LostRanges {
		if isSelected(lost) {
			ranges = ranges.Add(lost.Range)
		}
	}
	return ranges
}
