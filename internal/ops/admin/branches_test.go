package admin

import (
	"maps"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// extendHistory appends an epoch that seals its parent's log provisionally at sealedBytes.
func extendHistory(t *testing.T, history *cluster.History, sealedBytes uint64, members ...string) *cluster.History {
	t.Helper()
	next := buildProjection(history.Latest(), nil, members...).Configuration
	next.Seals = seal.ListOpenSeals(history)
	if sealedBytes > 0 {
		next.Seals[len(next.Seals)-1].Length = sealedBytes
	}
	extended, err := history.Extend([]*cluster.Projection{cluster.NewProjection(next)})
	testutil.RequireNoError(t, err)
	return extended
}

func TestPlanRestorationKeepsEveryReceipt(t *testing.T) {
	empty := new(cluster.History)
	base := extendHistory(t, empty, 0, "a", "b", "c")
	withAB, withBC := extendHistory(t, base, 0, "a", "b"), extendHistory(t, base, 0, "b", "c")
	onlyC := extendHistory(t, extendHistory(t, extendHistory(t, base, 0, "c"), 0, "c"), 0, "c")
	type histories = [3]*cluster.History
	for name, testCase := range map[string]struct {
		stored       histories
		committedOnA []uint64
		// expected is nil for a refusal.
		expected             *cluster.History
		expectedReplacements map[string]uint64
	}{
		"no epoch":                          {histories{empty, empty, empty}, nil, empty, nil},
		"lagging servers":                   {histories{base, withAB, empty}, nil, withAB, nil},
		"longer read-only branch":           {histories{withAB, withAB, onlyC}, nil, withAB, map[string]uint64{"c": 2}},
		"epoch that a member never stored":  {histories{withAB, withBC, withBC}, nil, withBC, map[string]uint64{"a": 2}},
		"commit that a member forgot":       {histories{withAB, onlyC, onlyC}, []uint64{2}, withAB, map[string]uint64{"b": 2, "c": 2}},
		"commits on both branches":          {histories{withAB, withBC, withBC}, []uint64{2}, nil, nil},
		"sealed bytes on the longer branch": {histories{extendHistory(t, withAB, 4096, "a"), withBC, withBC}, nil, nil, nil},
		"member that was not heard":         {histories{extendHistory(t, base, 0, "a", "d"), withBC, withBC}, nil, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var branches []branch
			var expectedLength uint64
			for index, history := range testCase.stored {
				branches = append(branches, branch{server: cluster.Server{Name: "abc"[index : index+1]}, history: history})
				expectedLength = max(expectedLength, history.Length())
			}
			branches[0].committedEpochs = testCase.committedOnA
			actual, err := planRestoration(branches)
			if (err != nil) != (testCase.expected == nil) {
				t.Fatalf("error = %v, expected a refusal: %t", err, testCase.expected == nil)
			}
			if err != nil {
				return
			}
			if last := testCase.expected.Latest().ID(); actual.history.FindID(last.Number) != last || actual.history.Length() != expectedLength {
				t.Errorf("history ends in %v, expected %d epochs that include %v", actual.history.Latest().ID(), expectedLength, last)
			}
			actualReplacements := map[string]uint64{}
			for server, projection := range actual.replacements {
				actualReplacements[server] = projection.Epoch
			}
			if !maps.Equal(actualReplacements, testCase.expectedReplacements) {
				t.Errorf("replaced epochs = %v, expected %v", actualReplacements, testCase.expectedReplacements)
			}
		})
	}
}

func TestValidateHistoryRefusesGapsAndNewerMaps(t *testing.T) {
	first := buildProjection(nil, nil, "a", "b")
	second := buildProjection(first, nil, "a", "b")
	fromNewerMap := second.Configuration
	fromNewerMap.MapVersion = 2
	for name, projections := range map[string][]*cluster.Projection{"gap": {second}, "newer map": {first, cluster.NewProjection(fromNewerMap)}} {
		if _, err := validateHistory(buildSnapshot().Map, 0, projections); err == nil {
			t.Errorf("%s: history was accepted, expected an error", name)
		}
	}
}
