package client

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// callChainWithSpace delivers r to one of the chains that rank selects from m. It returns ErrNoSpace
// only if those of the current cluster map are all full: the cached map may lack a chain or a weight.
func (o *operation) callChainWithSpace(m *cluster.Map, rank func(*cluster.Map) []uint32, r request) (isAmbiguous bool, err error) {
	var fullChains []uint32
	for ranking := rank(m); ; {
		var mayBeStored bool
		if len(ranking) == 1 {
			mayBeStored, err = o.callChain(ranking[0], r)
		} else {
			mayBeStored, err = o.callRanking(ranking, r)
		}
		isAmbiguous = isAmbiguous || mayBeStored
		// On another chain, a pinned append could get a second copy.
		if write, isWrite := r.(*writeRequest); !errors.Is(err, ErrNoSpace) || isWrite && write.IsPinned && isAmbiguous {
			return isAmbiguous, err
		}
		current, _, sampleError := o.sampleMap()
		if sampleError != nil {
			return isAmbiguous, sampleError
		}
		fullChains = append(fullChains, ranking...)
		ranking = slices.DeleteFunc(slices.Clone(rank(current)), func(id uint32) bool { return slices.Contains(fullChains, id) })
		if len(ranking) == 0 {
			return isAmbiguous, err
		}
	}
}
