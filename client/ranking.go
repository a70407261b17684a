package client

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// chainSelection is the state of callChainWithSpace.
type chainSelection struct {
	name     string
	isPinned bool
	// ranking has the chains that are being called.
	ranking, fullChains []uint32
}

// rankRemaining returns the chains of m that the selection may still call.
func (o *operation) rankRemaining(m *cluster.Map) []uint32 {
	s := &o.selection
	remaining := o.client.router.rankChains(m, s.name)
	if len(s.fullChains) > 0 {
		remaining = slices.DeleteFunc(slices.Clone(remaining), func(id uint32) bool { return slices.Contains(s.fullChains, id) })
	}
	if s.isPinned {
		return remaining[:min(len(remaining), 1)]
	}
	return remaining
}

func (o *operation) ranksOtherChain(m *cluster.Map) bool {
	return slices.ContainsFunc(o.rankRemaining(m), func(id uint32) bool { return !slices.Contains(o.selection.ranking, id) })
}

// callChainWithSpace delivers r to one of the chains that name ranks in m, or in a newer map if those
// fail. It returns ErrNoSpace only if those of the current cluster map are all full: the cached map may lack a chain or a weight.
func (o *operation) callChainWithSpace(m *cluster.Map, name string, r request) (isAmbiguous bool, err error) {
	write, isWrite := r.(*writeRequest)
	isPinned := isWrite && write.IsPinned
	s := &o.selection
	*s = chainSelection{name: name, isPinned: isPinned}
	for ranking := o.rankRemaining(m); ; {
		if !isPinned {
			s.ranking = ranking
			o.route = route{m.Version, o.client.runtime.Now(), (*operation).ranksOtherChain}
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
				write.wasAmbiguous = write.wasAmbiguous || isAmbiguous
			}
			m = o.client.topology.clusterMap.Load()
			if remaining := o.rankRemaining(m); len(remaining) > 0 {
				ranking = remaining
			}
			continue
		}
		// On another chain, a pinned append could get a second copy.
		if !errors.Is(err, ErrNoSpace) || isPinned && isAmbiguous {
			return isAmbiguous, err
		}
		s.fullChains = append(s.fullChains, ranking...)
		if ranking = o.rankRemaining(m); len(ranking) > 0 {
			continue
		}
		current, _, sampleError := o.sampleMap()
		if sampleError != nil {
			return isAmbiguous, sampleError
		}
		m, ranking = current, o.rankRemaining(current)
		if len(ranking) == 0 {
			return isAmbiguous, err
		}
	}
}
