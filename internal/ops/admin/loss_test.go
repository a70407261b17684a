package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestPredictReplacement(t *testing.T) {
	m := cluster.NewMap("test", [][]cluster.Server{{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	s := Snapshot{Map: m.Next(), Statuses: map[string]*protocol.ServerStatus{"spare": {Name: "spare", CountsFailedDisks: true, Disks: []protocol.DiskStatus{{State: protocol.DiskHealthy}}}}}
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
