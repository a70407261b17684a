package repair

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// FindCommittedLength returns the visible length of log, which never decreases. It does not block.
func (r *Repairer) FindCommittedLength(log cluster.EpochID) storage.CommittedLength {
	view := r.Epochs.View()
	scopes := r.listWaiverScopes(r.Topology.Snapshot().Chain, log)
	switch {
	case !view.History.Contains(log):
		return storage.CommittedLength{}
	case log.Number == view.History.Length():
		return storage.CommittedLength{Bytes: r.findWatermark(view), Lost: r.listLostRanges(log.Number), Waived: r.listWaived(log), WaiverScopes: scopes}
	}
	seal := view.History.FindSeal(log.Number)
	return storage.CommittedLength{Bytes: seal.Bytes, IsFinal: seal.IsFinal, Lost: r.listLostRanges(log.Number), Waived: r.listWaived(log), WaiverScopes: scopes}
}

// listWaived returns the ranges of log whose waiver applies on this server.
func (r *Repairer) listWaived(log cluster.EpochID) rangeset.Set {
	salvaged := r.ListSalvaged(log)
	chain := r.Topology.Snapshot().Chain
	if len(salvaged) == 0 || chain == nil {
		return nil
	}
	return salvaged.Intersect(chain.ListWaivedRanges(log.Number))
}

// listLostRanges returns what an operator has declared lost of the log of epochNumber.
func (r *Repairer) listLostRanges(epochNumber uint64) (ranges rangeset.Set) {
	if chain := r.Topology.Snapshot().Chain; chain != nil {
		for _, lost := range chain.LostRanges {
			if lost.Epoch == epochNumber {
				ranges = ranges.Add(lost.Range)
			}
		}
	}
	return ranges
}
