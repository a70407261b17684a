package client

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLossCommandsOmitWhatIsDeclaredLost(t *testing.T) {
	chain := &cluster.Chain{Servers: []cluster.Server{{Name: "a", State: cluster.ServerLost}, {Name: "b", LostDisks: []string{"1"}}, {Name: "c"}}}
	reports := map[string]*ServerStatus{"b": {Disks: []protocol.DiskStatus{{ID: "1", State: protocol.DiskMissing}, {ID: "2", State: protocol.DiskFailed}}}}
	expected := []string{"chainstore admin declare-lost disk b 2 --accept-data-loss", "chainstore admin declare-lost server c --accept-data-loss"}
	if actual := listLossCommands(chain, []string{"a", "b", "c"}, reports); !slices.Equal(actual, expected) {
		t.Errorf("commands = %q, expected %q", actual, expected)
	}
}

func TestStatusUsesMapThatOnlyOneServerHas(t *testing.T) {
	runMock(t, 10, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		expected := m.clusterMap
		for _, chain := range m.chains {
			expected = expected.Next()
			chain.servers[1].ownMap = expected
			if status, err := c.Status(t.Context()); err != nil || status.MapVersion != expected.Version {
				t.Errorf("map version = %d, %v; expected %d", status.MapVersion, err, expected.Version)
			}
		}
	})
}
