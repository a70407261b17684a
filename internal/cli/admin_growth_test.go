//go:build linux

package cli

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestRepeatedAddChainSelectsMembersBesideASpare(t *testing.T) {
	groups := [][]cluster.Server{{{Name: "a0"}, {Name: "a1"}}, {{Name: "b0"}}, {{Name: "c0"}}}
	clusterMap := cluster.NewMap("test", [][]cluster.Server{{groups[0][0], groups[1][0], groups[2][0]}})
	if actual := selectNewServers(clusterMap, groups); len(actual) != 4 {
		t.Errorf("a repetition selected %v, expected all 4 servers", actual)
	}
	if actual := selectNewServers(clusterMap, groups[:1]); len(actual) != 1 || actual[0].Name != "a1" {
		t.Errorf("one host selected %v, expected a1", actual)
	}
}

func TestServerGivenByAddressGetsItsHostAndRack(t *testing.T) {
	added := cluster.Server{Name: "a1", Address: "127.0.0.3:2", Host: "127.0.0.3"}
	others := []cluster.Server{{Name: "b0", Address: "127.0.0.4:1", Host: "b"}}
	for _, known := range []cluster.Server{{Name: "a1", Address: "a:2", Host: "a", Rack: "r"}, {Name: "a0", Address: "127.0.0.3:1", Host: "a", Rack: "r"}} {
		if actual := locateServer(added, append(slices.Clip(others), known)); actual.Host != "a" || actual.Rack != "r" {
			t.Errorf("with %+v the server is %+v, expected host a and rack r", known, actual)
		}
	}
}
