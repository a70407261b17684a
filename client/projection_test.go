package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestClientLeavesAnEpochThatOnlyALostServerKnew(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		chain := m.chains[0]
		first := chain.projection
		m.changeEpoch(0, 0, 1)
		m.changeEpoch(0, 0, 1)
		m.appendText(c, "camera", "before")

		chain.servers[0].kill()
		m.clusterMap = m.clusterMap.Next()
		m.clusterMap.Chains[0].Servers[0].State = cluster.ServerLost
		chain.projection = first
		m.changeEpoch(0, 1, 2)
		if _, err := c.Append(t.Context(), "camera", []byte("after")); err != nil {
			t.Errorf("Append in the rebuilt epoch 2: %v", err)
		}
	})
}
