package membership

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestServerReturnsToTheMapIfASealWaitsForIt(t *testing.T) {
	first := cluster.NewProjection(cluster.Configuration{Epoch: 1, Members: []cluster.Member{{Name: "a"}, {Name: "retired", Address: "retired:1"}}})
	second := cluster.NewProjection(cluster.Configuration{
		Epoch: 2, Parent: first.ID(), Members: []cluster.Member{{Name: "a"}, {Name: "b"}}, Seals: []cluster.Seal{{Epoch: 1, PendingMembers: []string{"retired"}}},
	})
	history, err := new(cluster.History).Extend([]*cluster.Projection{first, second})
	if err != nil {
		t.Fatal(err)
	}
	current := cluster.NewMap("cluster", [][]cluster.Server{{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}}})
	next := planRecall(current, &current.Chains[0], history)
	if next == nil {
		t.Fatal("planRecall = nil, expected a map with the retired server")
	}
	if actual := next.Chains[0].FindServer("retired"); actual == nil || actual.Address != "retired:1" || actual.State != cluster.ServerRetiring {
		t.Errorf("server = %+v, expected a retiring one at retired:1", actual)
	}
	if actual := planRecall(next, &next.Chains[0], history); actual != nil {
		t.Errorf("second planRecall = %+v, expected nil", actual)
	}
}
