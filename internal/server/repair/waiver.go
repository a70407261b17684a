package repair

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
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

// extendWaiverScopes returns listWaiverScopes with a scope for each other waived pack that has lost blocks.
// It precedes confirmPacks, so that a waiver does not cover the blocks that are lost after it.
func (r *Repairer) extendWaiverScopes(log cluster.EpochID) []storage.WaiverScope {
	snapshot := r.Topology.Snapshot()
	scopes := r.listWaiverScopes(snapshot.Chain, log)
	if snapshot.Chain == nil {
		return scopes
	}
	recordedScopes, waived := r.findSalvageResult(log).waiverScopes, snapshot.Chain.ListWaivedRanges(log.Number)
	unconfirmedPacks := r.Store.ListUnconfirmedPacks(log, waived)
	for _, id := range r.Store.ListDamagedPacks(log, waived) {
		matchesPack := func(scope storage.WaiverScope) bool { return scope.Pack == id.Range }
		if slices.ContainsFunc(scopes, matchesPack) {
			continue
		}
		if index := slices.IndexFunc(recordedScopes, matchesPack); index >= 0 && slices.Contains(unconfirmedPacks, id) {
			// The later waiver covers the damage that awaits its confirmation. Until then, the superseded scope has no effect.
			scopes = append(scopes, recordedScopes[index])
		} else if blocks := r.Store.ListLostBlocks(id); len(blocks) > 0 {
			scopes = append(scopes, storage.WaiverScope{Pack: id.Range, Blocks: blocks, MapVersion: snapshot.Map.Version})
		}
	}
	return scopes
}
