package repair

import (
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
		return storage.CommittedLength{Bytes: r.findWatermark(view)}
	}
	seal := view.History.Seals()[log.Number-1]
	return storage.CommittedLength{Bytes: seal.Length, IsFinal: seal.IsFinal()}
}
