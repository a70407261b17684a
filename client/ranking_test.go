package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// setWeights publishes a map with weights, which changes no epoch.
func (m *mockCluster) setWeights(weights ...float64) {
	m.clusterMap = m.clusterMap.Next()
	for index, weight := range weights {
		m.clusterMap.Chains[index].Weight = max(weight, cluster.ZeroWeight)
	}
}

func TestNoSpaceNeedsTheCurrentMap(t *testing.T) {
	for name, options := range map[string][]AppendOption{"plain": nil, "pinned": {Pinned()}, "keyed": {WithIdempotencyKey("key")}} {
		t.Run(name, func(t *testing.T) {
			runMock(t, 2, func(m *mockCluster, c *Client) {
				key := record.ComputeKey("camera", "key")
				full := int(m.clusterMap.SlotOwner(cluster.ComputeSlot(key[:])))
				m.setWeights(float64(1-full), float64(full))
				m.appendText(c, "camera", "frame")
				m.chains[full].isFull = true
				_, err := c.Append(t.Context(), "camera", []byte("frame"), options...)
				expectCode(t, err, ErrNoSpace)

				m.setWeights(float64(full), float64(1-full))
				if actual, _ := m.appendText(c, "camera", "frame", options...); actual != 1-full {
					t.Errorf("chain = %d, expected %d", actual, 1-full)
				}
			})
		})
	}
}

func TestAppendFindsAChainThatWasAddedWhileItsClientWasIdle(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		m.chains[0].isFull = true
		m.addChain()
		if actual, _ := m.appendText(c, "camera", "frame"); actual != 1 {
			t.Errorf("chain = %d, expected 1", actual)
		}
	})
}
