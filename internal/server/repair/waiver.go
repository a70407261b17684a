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
	for _, id := range r.Store.ListDamagedPacks(log, snapshot.Chain.ListWaivedRanges(log.Number)) {
		hasScope := slices.ContainsFunc(scopes, func(scope storage.WaiverScope) bool { return scope.Pack == id.Range })
		if blocks := r.Store.ListLostBlocks(id); !hasScope && len(blocks) > 0 {
			scopes = append(scopes, storage.WaiverScope{Pack: id.Range, Blocks: blocks, MapVersion: snapshot.Map.Version})
		}
	}
	return scopes
}
