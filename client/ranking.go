package client

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// callChainWithSpace delivers r to one of the chains that rank selects from m, or from a newer map if those
// fail. It returns ErrNoSpace only if those of the current cluster map are all full: the cached map may lack a chain or a weight.
func (o *operation) callChainWithSpace(m *cluster.Map, rank func(*cluster.Map) []uint32, r request) (isAmbiguous bool, err error) {
	write, isWrite := r.(*writeRequest)
	isPinned := isWrite && write.IsPinned
	var fullChains []uint32
	rankRemaining := func(current *cluster.Map) []uint32 {
		remaining := rank(current)
		if len(fullChains) > 0 {
			remaining = slices.DeleteFunc(slices.Clone(remaining), func(id uint32) bool { return slices.Contains(fullChains, id) })
		}
		if isPinned {
			return remaining[:min(len(remaining), 1)]
		}
		return remaining
	}
	for ranking := rankRemaining(m); ; {
		if !isPinned {
			o.route = route{m.Version, o.client.runtime.Now(), func(current *cluster.Map) bool {
				return slices.ContainsFunc(rankRemaining(current), func(id uint32) bool { return !slices.Contains(ranking, id) })
			}}
		}
		var mayBeStored bool
		if len(ranking) == 1 {
			mayBeStored, err = o.callChain(ranking[0], r)
		} else {
			mayBeStored, err = o.callRanking(ranking, r)
		}
		o.route = route{}
		isAmbiguous = isAmbiguous || mayBeStored
		if errors.Is(err, errRerouted) {
			// The next ranking can repeat a chain that has stored an attempt.
			if isWrite {
				write.wasAmbiguous = isAmbiguous
			}
			m = o.client.topology.clusterMap.Load()
			if remaining := rankRemaining(m); len(remaining) > 0 {
				ranking = remaining
			}
			continue
		}
		// On another chain, a pinned append could get a second copy.
		if !errors.Is(err, ErrNoSpace) || isPinned && isAmbiguous {
			return isAmbiguous, err
		}
		fullChains = append(fullChains, ranking...)
		if ranking = rankRemaining(m); len(ranking) > 0 {
			continue
		}
		current, _, sampleError := o.sampleMap()
		if sampleError != nil {
			return isAmbiguous, sampleError
		}
		m, ranking = current, rankRemaining(current)
		if len(ranking) == 0 {
			return isAmbiguous, err
		}
	}
}
