package epoch

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestCoverageCacheListsEveryUnsettledEpoch(t *testing.T) {
	const logBytes, epochCount = 4096, 100
	history := &cluster.History{}
	extendHistory := func(reason string, seals ...cluster.Seal) {
		configuration := cluster.Configuration{Epoch: history.Length() + 1, Parent: history.Latest().ID(), Members: []cluster.Member{{Name: "a"}}, Reason: reason, Seals: seals}
		var err error
		history, err = history.Extend([]*cluster.Projection{cluster.NewProjection(configuration)})
		testutil.RequireNoError(t, err)
	}
	extendHistory("first")
	for history.Length() < epochCount {
		extendHistory("next", cluster.Seal{Epoch: history.Length(), Length: logBytes})
	}

	var cache CoverageCache
	var regressionCount uint64
	coveredBytes := map[uint64]uint64{7: 1}
	check := func(step string, maxQueryCount int, expected ...uint64) {
		t.Helper()
		queryCount := 0
		actual := cache.ListUnsettled(history, regressionCount, func(log cluster.EpochID) rangeset.Set {
			queryCount++
			if sizeBytes, isPartial := coveredBytes[log.Number]; isPartial {
				return rangeset.Set{{End: sizeBytes}}
			}
			return rangeset.Set{{End: logBytes}}
		})
		if !slices.Equal(actual, expected) || queryCount > maxQueryCount {
			t.Fatalf("%s: epochs = %v after %d queries, expected %v after at most %d", step, actual, queryCount, expected, maxQueryCount)
		}
	}
	check("first call", epochCount, 7, 100)
	check("no change", 1, 7, 100)
	clear(coveredBytes)
	check("repair", 2, 100)
	coveredBytes[3] = 1
	regressionCount++
	check("regression", epochCount, 3, 100)

	beforeFork := history
	extendHistory("final", cluster.Seal{Epoch: 100, Length: logBytes})
	check("next epoch", 3, 3, 101)
	history = beforeFork
	extendHistory("fork", cluster.Seal{Epoch: 100, Length: logBytes, PendingMembers: []string{"a"}})
	check("other branch with a provisional seal", epochCount, 3, 100, 101)
	extendHistory("extension", cluster.Seal{Epoch: 100, Length: 2 * logBytes}, cluster.Seal{Epoch: 101})
	check("longer final seal", 6, 3, 100, 102)
	if expected := uint64(101 * logBytes); history.SealedBytes() != expected {
		t.Errorf("SealedBytes = %d, expected %d", history.SealedBytes(), expected)
	}
}
