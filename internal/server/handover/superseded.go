package handover

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/waiver"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A name or key that was absent by a waiver may have been written again on a later owner of its slot. If the first
// record is then restored, a client whose map predates the handover still sends its writes to that record's chain.

// CheckPrecedence returns nil only if no later owner of the slot of query has superseded entry, the record
// of view's chain for query. If one has, it returns the referral to that chain.
func (r *Resolver) CheckPrecedence(view *epoch.View, query protocol.FrozenQuery, entry *record.Entry) error {
	snapshot := r.Topology.Snapshot()
	if !waiver.MayBeSuperseded(snapshot.Chain, view.History, &entry.Location) {
		return nil
	}
	chain := view.Projection.Chain
	owner, tenures := snapshot.Map.TraceSlot(query.Slot())
	if role := r.ResolveSlot(view, query.Slot()); owner == chain && !role.IsOwner {
		return r.ReferToOwner(role) // The map lacks the handover.
	}
	tenures = append(tenures, cluster.Tenure{Chain: owner})
	own := slices.IndexFunc(tenures, func(tenure cluster.Tenure) bool {
		return tenure.Chain == chain && (tenure.IsOpen() || tenure.End.Number > entry.Location.Log.Number)
	})
	// The search that found entry has covered this chain's own later tenures.
	later := slices.DeleteFunc(tenures[own+1:], func(tenure cluster.Tenure) bool { return tenure.Chain == chain })
	finding, err := r.Consult(later, query, false)
	if finding.Outcome == protocol.FrozenPresent || finding.Outcome == protocol.FrozenSupersedable {
		return r.ReferTo(finding.Chain)
	}
	return err
}

// checkOpenTenure returns nil if view shows every record that its chain, as the owner of the slots of queries, has acknowledged.
func (r *Resolver) checkOpenTenure(view *epoch.View, queries []protocol.FrozenQuery) error {
	if view.Replica == nil || !view.Replica.IsTail() || slices.ContainsFunc(queries, func(query protocol.FrozenQuery) bool { return !r.ResolveSlot(view, query.Slot()).IsOwner }) {
		return protocol.Errorf(protocol.Unavailable, "%s is not the tail of the slot's owner", r.Name)
	}
	return r.Epochs.Confirm(view)
}
