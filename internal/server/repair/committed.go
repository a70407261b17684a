package repair

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// FindCommittedLength returns the visible length of log, which never decreases. It does not block.
func (r *Repairer) FindCommittedLength(log cluster.EpochID) storage.CommittedLength {
	view := r.Epochs.View()
	switch {
	case !view.History.Contains(log):
		return storage.CommittedLength{}
	case log.Number == view.History.Length():
		return storage.CommittedLength{Bytes: r.findWatermark(view), Lost: r.listLostRanges(log.Number)}
	}
	seal := view.History.FindSeal(log.Number)
	return storage.CommittedLength{Bytes: seal.Bytes, IsFinal: seal.IsFinal, Lost: r.listLostRanges(log.Number)}
}

// listLostRanges returns what an operator has declared lost of the log of epochNumber.
func (r *Repairer) listLostRanges(epochNumber uint64) rangeset.Set {
	return r.Topology.Snapshot().Chain.ListLostRanges(epochNumber)
}
