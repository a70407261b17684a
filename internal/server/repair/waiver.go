package repair

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// listWaiverScopes returns the recorded scopes of log that no later waiver of chain, which may be nil, has superseded.
func (r *Repairer) listWaiverScopes(chain *cluster.Chain, log cluster.EpochID) (scopes []storage.WaiverScope) {
	for _, scope := range r.findSalvageResult(log).waiverScopes {
		if chain == nil || scope.MapVersion >= chain.WaiverVersion {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// extendWaiverScopes returns listWaiverScopes with a scope for each other waived pack that has one on a peer, or lost blocks.
// It precedes confirmPacks, so that a waiver does not cover the blocks that are lost after it.
func (a *salvageAttempt) extendWaiverScopes() []storage.WaiverScope {
	snapshot := a.Topology.Snapshot()
	scopes := a.listWaiverScopes(snapshot.Chain, a.log)
	if snapshot.Chain == nil {
		return scopes
	}
	recordedScopes, waived := a.findSalvageResult(a.log).waiverScopes, snapshot.Chain.ListWaivedRanges(a.log.Number)
	salvaged := a.ListSalvaged(a.log)
	peerScopes := a.mergePeerScopes(snapshot.Chain)
	for _, scope := range peerScopes {
		id := pack.ID{Log: a.log, Range: scope.Pack}
		matchesPack := func(recorded storage.WaiverScope) bool { return recorded.Pack == scope.Pack }
		// Any other server is new, or has lost its checkpoint or catalog. It cannot tell which blocks were lost before the waiver.
		knowsWaivedBlocks := (slices.ContainsFunc(recordedScopes, matchesPack) || slices.ContainsFunc(salvaged, id.Overlaps)) && len(a.Store.ListLostBlocks(id)) > 0
		if !slices.ContainsFunc(scopes, matchesPack) && !knowsWaivedBlocks {
			scopes = append(scopes, scope)
		}
	}
	// Outside these ranges, a peer may have a scope that it has not reported yet. No waiver applies there, and no block is confirmed.
	settled := salvaged.Union(a.listExamined(a.declared))
	unconfirmedPacks := a.Store.ListUnconfirmedPacks(a.log, waived)
	for _, id := range a.Store.ListDamagedPacks(a.log, waived) {
		matchesPack := func(scope storage.WaiverScope) bool { return scope.Pack == id.Range }
		if slices.ContainsFunc(scopes, matchesPack) {
			continue
		}
		index := slices.IndexFunc(recordedScopes, matchesPack)
		if index >= 0 && slices.Contains(unconfirmedPacks, id) {
			// The later waiver covers the damage that awaits its confirmation. Until then, the superseded scope has no effect.
			scopes = append(scopes, recordedScopes[index])
		} else if blocks := a.Store.ListLostBlocks(id); len(blocks) > 0 && (index >= 0 || slices.ContainsFunc(settled, id.Overlaps)) {
			intactRuns, err := a.Store.ListIntactRuns(id, blocks)
			if err != nil {
				a.Logger.Warn("reading the indexes in the lost blocks of a waived pack failed", "epoch", id.Log.Number, "range", id.Range, "error", err)
			}
			scopes = append(scopes, storage.WaiverScope{Pack: id.Range, Blocks: blocks, MapVersion: snapshot.Map.Version, IntactRuns: intactRuns})
		}
	}
	// The waiver does not cover an index that was damaged only here.
	for index, scope := range scopes {
		for _, peerScope := range peerScopes {
			if peerScope.Pack == scope.Pack {
				scopes[index].IntactRuns = mergePositions(scope.IntactRuns, peerScope.IntactRuns)
			}
		}
	}
	return scopes
}

// recordEmptyWaiverScopes records a scope without blocks for each waived pack that has no current scope and
// is intact on every server. extendWaiverScopes would otherwise take its next loss for the waived one.
func (r *Repairer) recordEmptyWaiverScopes(view *epoch.View) {
	snapshot := r.Topology.Snapshot()
	if snapshot.Chain == nil || !r.checkpoint.isLoaded {
		return
	}
	for _, lost := range snapshot.Chain.LostRanges {
		if !lost.WaiveProof || lost.Epoch == 0 || lost.Epoch > view.History.Length() {
			continue
		}
		log := view.History.FindID(lost.Epoch)
		unscoped := rangeset.Set{lost.Range}.Intersect(r.Held(log))
		for _, scope := range r.listWaiverScopes(snapshot.Chain, log) {
			unscoped = unscoped.Subtract(rangeset.Set{scope.Pack})
		}
		for _, location := range r.Store.ListPacks(log, unscoped).Packs {
			if !r.Held(log).Contains(location.Range) || !isHeldByAllPeers(snapshot, log, location.Range) {
				continue
			}
			result := *r.findSalvageResult(log)
			result.waiverScopes = slices.DeleteFunc(slices.Clone(result.waiverScopes), func(scope storage.WaiverScope) bool { return scope.Pack == location.Range })
			result.waiverScopes = append(result.waiverScopes, storage.WaiverScope{Pack: location.Range, MapVersion: snapshot.Map.Version})
			r.salvageResults.Store(log, &result)
		}
	}
}

// isHeldByAllPeers reports whether every peer of snapshot holds the range target of log. The local state
// does not suffice, because a rebuilt catalog lacks the known damage.
func isHeldByAllPeers(snapshot *topology.Snapshot, log cluster.EpochID, target rangeset.Range) bool {
	peers := snapshot.ListAnsweringPeers()
	return len(peers) == len(snapshot.Peers) && !slices.ContainsFunc(peers, func(peer *topology.Peer) bool {
		report, err := fetchDamageReport(peer, log, rangeset.Set{target})
		return err != nil || !report.Held.Contains(target)
	})
}

// mergePeerScopes returns one scope per pack from the reported ones that no later waiver of chain has superseded.
// It has the union of their blocks, because a lookup accepts any server's proof of absence.
func (a *salvageAttempt) mergePeerScopes(chain *cluster.Chain) (scopes []storage.WaiverScope) {
	for _, peer := range a.peers {
		for _, reported := range a.reports[peer.Name].WaiverScopes {
			if reported.MapVersion < chain.WaiverVersion {
				continue
			}
			if index := slices.IndexFunc(scopes, func(scope storage.WaiverScope) bool { return scope.Pack == reported.Pack }); index >= 0 {
				scopes[index].Blocks = scopes[index].Blocks.Union(reported.Blocks)
				scopes[index].MapVersion = min(scopes[index].MapVersion, reported.MapVersion)
				scopes[index].IntactRuns = mergePositions(scopes[index].IntactRuns, reported.IntactRuns)
			} else {
				scopes = append(scopes, storage.WaiverScope(reported))
			}
		}
	}
	return scopes
}

// mergePositions returns the sorted union of a and b.
func mergePositions(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
