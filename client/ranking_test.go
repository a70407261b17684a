package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

func TestPinnedAppendWaitsForTheFirstChainWithSpace(t *testing.T) {
	runMock(t, 4, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		m.chains[ranking[0]].isFull = true
		m.chains[ranking[1]].isFull = true
		expected := ranking[2]
		m.chains[expected].intercept = interceptWrites(func() error { m.scheduler.Sleep(2 * time.Second); return nil })
		if actual, _ := m.appendText(c, "camera", "frame", Pinned()); actual != expected || len(m.chains[ranking[3]].writes) > 0 {
			t.Errorf("chain=%d later_writes=%d, expected chain %d and none", actual, len(m.chains[ranking[3]].writes), expected)
		}
	})
}

func TestPinnedAppendThatMayBeStoredStaysOnAFullChain(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		full, other := m.chains[ranking[0]], m.chains[ranking[1]]
		full.isFull = true
		full.intercept = interceptWrites(func() error {
			if len(full.writes) == 1 {
				return protocol.Errorf(ErrUnavailable, "the outcome is unknown")
			}
			return nil
		})
		_, err := c.Append(t.Context(), "camera", []byte("frame"), Pinned())
		expectCode(t, err, ErrUnavailable)
		if len(other.writes) > 0 {
			t.Errorf("the other chain has %d writes, expected none", len(other.writes))
		}
	})
}

func TestPinnedAppendLeavesAFullChainThatHasFencedIt(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		full := m.chains[ranking[0]]
		full.intercept = interceptWrites(func() error {
			if len(full.writes) == 1 {
				return protocol.Errorf(ErrUnavailable, "the outcome is unknown")
			}
			return &Error{Code: ErrNoSpace, IsFenced: true}
		})
		if actual, _ := m.appendText(c, "camera", "frame", Pinned()); actual != ranking[1] {
			t.Errorf("chain = %d, expected %d", actual, ranking[1])
		}
	})
}
