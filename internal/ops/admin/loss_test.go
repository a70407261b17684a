package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestPredictReplacement(t *testing.T) {
	m := cluster.NewMap("test", [][]cluster.Server{{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	s := Snapshot{Map: m.Next(), Statuses: map[string]*protocol.ServerStatus{"spare": {Name: "spare", MapFormat: cluster.LatestFormat, Disks: []protocol.DiskStatus{{State: protocol.DiskHealthy}}}}}
	expectPrediction := func(name, expected string) {
		t.Helper()
		m.Chains[0].FindServer(name).State = cluster.ServerLost
		if actual := s.predictReplacement(m, name); !strings.Contains(actual, expected) {
			t.Errorf("prediction for %s = %q, expected %q", name, actual, expected)
		}
	}
	m.Spares = []cluster.Server{{Name: "stopped"}, {Name: "spare"}}
	expectPrediction("a", "admin replace a")
	m.SpareDelaySeconds = 1
	expectPrediction("a", "spare spare replaces it automatically")
	expectPrediction("a", "already has a replacement")
	expectPrediction("b", "admin add-spare")
}

func TestRebuildDropsTheGapsOfReusedEpochs(t *testing.T) {
	current := buildSnapshot().Map
	current.Chains[0].AddGapLog(cluster.GapLog{Epoch: 2, Length: 4096})
	current.Chains[0].AddGapLog(cluster.GapLog{Epoch: 3, Length: 4096})
	plan := &Plan{Next: current}
	plan.dropLossDeclarations(current, 0, 2)
	if gap := plan.Next.Chains[0].Gap; gap.FindLog(2) == nil || gap.FindLog(3) != nil || plan.Next.Version != current.Version+1 {
		t.Errorf("map version %d has the gap %+v, expected a new version with only epoch 2", plan.Next.Version, gap)
	}
}
