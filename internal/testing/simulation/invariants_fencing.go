package simulation

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// This file checks P4. A rollback excuses an answer in an old epoch in two cases only: the epoch ends a
// branch of a fork, so no proposer has sealed it, or its only member confirms it through the rolled-back registry.

// serverEpoch identifies the answers of the server at address in one epoch of a chain.
type serverEpoch struct {
	address string
	chain   uint32
	epoch   uint64
}

// fencingState is the registry's state when a request arrived at a server.
type fencingState struct {
	// highestEpoch is the highest number that was ever committed, and latestNumber that of the stream's last entry.
	highestEpoch, latestNumber uint64
	rollbackCount              int
	// endsBranch and isOnlyMember describe the projections that have the request's number and the server as a member.
	endsBranch, isOnlyMember bool
}

func (r *registryStore) captureFencing(chain uint32, epoch uint64, server string) fencingState {
	state := fencingState{latestNumber: r.findLatestNumber(registry.ChainStream(chain)), rollbackCount: len(r.rollbacks)}
	projections := r.histories[chain]
	if r.forkedChains[chain] {
		projections = nil
		for _, projection := range r.projections {
			if projection.Chain == chain {
				projections = append(projections, projection)
			}
		}
	}
	for _, projection := range projections {
		state.highestEpoch = max(state.highestEpoch, projection.Epoch)
		if projection.Epoch == epoch && slices.ContainsFunc(projection.Members, func(member cluster.Member) bool { return member.Name == server }) {
			hasChild := slices.ContainsFunc(projections, func(other *cluster.Projection) bool { return other.Parent == projection.ID() })
			state.endsBranch = state.endsBranch || !hasChild
			state.isOnlyMember = state.isOnlyMember || len(projection.Members) == 1
		}
	}
	return state
}

// checkFencing verifies that sender did not answer a request that arrived after a newer epoch was committed.
func (s *simulation) checkFencing(sender *machine, request dataRequest, isAnswered bool) error {
	state := request.fencing
	if request.epoch >= state.highestEpoch {
		return nil
	}
	s.counters["protocol: request in an old epoch"]++
	if state.rollbackCount > 0 {
		s.counters["protocol: request in an old epoch after a rollback"]++
	}
	if !isAnswered {
		return nil
	}
	lacksSuccessor := state.latestNumber <= request.epoch || slices.ContainsFunc(s.registry.rollbacks[state.rollbackCount:], func(r rollback) bool {
		return r.chain == request.chain && r.latestNumber <= request.epoch
	})
	switch {
	case state.endsBranch:
		s.counters["protocol: answer in the last epoch of a forked branch"]++
	case state.isOnlyMember && lacksSuccessor:
		s.counters["protocol: answer of an only member after a rollback"]++
	default:
		return fmt.Errorf("P4: it was served, although it arrived after epoch %d was committed", state.highestEpoch)
	}
	s.monitor.unfencedEpochs[serverEpoch{sender.host.Address, request.chain, request.epoch}] = true
	return nil
}
