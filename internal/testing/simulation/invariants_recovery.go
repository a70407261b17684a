package simulation

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A keyed or pinned append waits for its chain. This file excuses it from P5 only if that chain needs an operator.

// appendIdentity matches an append of the history with its requests on the wire.
type appendIdentity struct {
	// prefix is empty if there is a key, whose digest covers it.
	prefix   string
	key      record.Digest
	checksum checksum.Sum
}

// recordAppendChain notes that write has arrived at a server of chain.
func (m *monitor) recordAppendChain(write *protocol.WriteRequest, chain uint32) {
	identity := appendIdentity{key: write.Key, checksum: write.Checksum}
	if write.IsPinned {
		identity.prefix = write.Name
	} else if write.Key == (record.Digest{}) {
		return
	}
	m.appendChains[identity] = append(m.appendChains[identity], chain)
}

// listAppendChains returns the chains that the keyed or pinned append o was sent or forwarded to.
// If it has failed, they include those that its client may have waited for without a request.
func (s *simulation) listAppendChains(o *history.Operation) []uint32 {
	if o.Key != "" {
		key := record.ComputeKey(o.Name, o.Key)
		chains := slices.Clone(s.monitor.appendChains[appendIdentity{key: key, checksum: o.Checksum}])
		if o.Error != "" {
			for _, period := range s.slots.listOwnerships(cluster.ComputeSlot(key[:])) {
				chains = append(chains, period.chain)
			}
		}
		return chains
	}
	chains := s.monitor.appendChains[appendIdentity{prefix: o.Name, checksum: o.Checksum}]
	if len(chains) > 0 {
		return chains
	}
	for _, entry := range s.registry.streams[registry.MapStream] {
		clusterMap, _ := cluster.DecodeMap(entry.Value) // commitMap has decoded it.
		ranking := placement.Rank(clusterMap.Chains, []byte(o.Name))
		chains = append(chains, ranking[:min(len(ranking), 1)]...)
	}
	return chains
}

// mayViolateRecovery reports whether the append o needed a halted chain, repeats a keyed one of a lost batch, or has ended by the proof deadline of a chain that it needed.
func (s *simulation) mayViolateRecovery(o *history.Operation) bool {
	if len(s.registry.haltedChains) == len(s.registry.clusterMap.Chains) || o.Key != "" && s.needsLostRecord(o) {
		return true
	}
	return (o.Key != "" || o.IsPinned) && slices.ContainsFunc(s.listAppendChains(o), func(chain uint32) bool {
		loss := s.markedLosses[chain]
		return s.registry.haltedChains[chain] || o.End <= s.proofDeadlines[chain] || loss != nil && loss.startTime <= o.End && o.End <= loss.proofDeadline
	})
}
