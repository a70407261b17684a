package epoch

import (
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// CoverageCache remembers which finally sealed logs a store covers completely, so that a search
// for gaps costs the same after any number of epochs. The zero value is ready and safe for concurrent use.
type CoverageCache struct {
	latest atomic.Pointer[coverage]
}

// coverage is immutable.
//
// Invariant: while the store's regression count is regressionCount, every epoch up to
// lastEpoch that is not in unsettled has a final seal and is covered up to its length.
type coverage struct {
	regressionCount uint64
	lastEpoch       cluster.EpochID
	unsettled       []uint64
}

// ListUnsettled returns, in ascending order, at least the epochs of history whose visible log is not
// within findCovered. regressionCount must have been read before the call, and must increase whenever
// a result of findCovered shrinks. The caller must not modify the result.
func (c *CoverageCache) ListUnsettled(history *cluster.History, regressionCount uint64, findCovered func(cluster.EpochID) rangeset.Set) []uint64 {
	known := c.latest.Load()
	// An epoch's checksum covers all earlier epochs, and so the seals that they stated.
	if known == nil || known.regressionCount != regressionCount || !history.Contains(known.lastEpoch) {
		known = &coverage{}
	}
	isSettled := func(number uint64) bool {
		log := history.FindID(number)
		return history.IsFinal(log) && findCovered(log).Contains(rangeset.Range{End: history.VisibleLength(log, 0)})
	}
	if known.lastEpoch.Number == history.Length() && !slices.ContainsFunc(known.unsettled, isSettled) {
		return known.unsettled
	}
	unsettled := slices.DeleteFunc(slices.Clone(known.unsettled), isSettled)
	for number := known.lastEpoch.Number + 1; number <= history.Length(); number++ {
		if !isSettled(number) {
			unsettled = append(unsettled, number)
		}
	}
	c.latest.Store(&coverage{regressionCount, history.Latest().ID(), unsettled})
	return unsettled
}
