package client

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

func TestLossCommandsOmitWhatIsDeclaredLost(t *testing.T) {
	chain := &cluster.Chain{Servers: []cluster.Server{{Name: "a", State: cluster.ServerLost}, {Name: "b", LostDisks: []string{"1"}}, {Name: "c"}}}
	reports := map[string]*ServerStatus{"b": {Disks: []protocol.DiskStatus{{ID: "1", State: protocol.DiskMissing}, {ID: "2", State: protocol.DiskFailed}}}}
	expected := []string{"chainstore admin declare-lost disk b 2 --accept-data-loss", "chainstore admin declare-lost server c --accept-data-loss"}
	if actual := listLossCommands(chain, []string{"a", "b", "c"}, reports); !slices.Equal(actual, expected) {
		t.Errorf("commands = %q, expected %q", actual, expected)
	}
}
