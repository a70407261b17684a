package repair

import (
	"context"
	"errors"
	"math"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The servers exchange their retained names, so that a name that one catalog knew outlasts its server.

func (r *Repairer) computeRetainedDigest(log cluster.EpochID) cluster.RowDigest {
	return r.Inventory.State(log).RetainedNames.ComputeDigest(rangeset.Range{End: math.MaxUint64})
}

// copyRetainedNames adds the names of each peer that may have others than this server.
func (a *salvageAttempt) copyRetainedNames() (err error) {
	for _, peer := range a.peers {
		if digest := a.reports[peer.Name].RetainedDigest; digest.RowCount > 0 && digest != a.computeRetainedDigest(a.log) {
			err = errors.Join(err, a.copyRetainedNamesFrom(peer))
		}
	}
	return err
}

// copyRetainedNamesFrom can miss a name if the peer's set changes between pages. Its next report then causes another attempt.
func (a *salvageAttempt) copyRetainedNamesFrom(peer *topology.Peer) error {
	for names := []protocol.RetainedName(nil); ; {
		var page []protocol.RetainedName
		request := protocol.RetainedNameRequest{Log: a.log, FirstIndex: uint64(len(names))}
		if err := peer.Bulk.CallJSON(context.Background(), protocol.TypeListRetainedNames, request, &page, packTimeout); err != nil {
			return err
		}
		if len(page) == 0 {
			return a.LossRecords.UpdateRetainedNames(a.log, names)
		}
		names = append(names, page...)
	}
}

// removeRestoredNames drops the retained names of the ranges that repair has restored.
func (r *Repairer) removeRestoredNames() {
	for _, log := range r.LossRecords.ListRetainedLogs() {
		if err := r.LossRecords.UpdateRetainedNames(log, nil); err != nil {
			r.Logger.Warn("removing the retained names of restored records failed", "epoch", log.Number, "error", err)
		}
	}
}
