package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// The durations in this file are virtual.

// findKeyOfEachChain stores keys until each chain has one.
func (m *mockCluster) findKeyOfEachChain(c *Client) map[int]AppendOption {
	keys := map[int]AppendOption{}
	for index := 0; len(keys) < len(m.chains); index++ {
		key := WithIdempotencyKey(fmt.Sprint("key-", index))
		chain, _ := m.appendText(c, "camera", "frame", key)
		keys[chain] = key
	}
	return keys
}

func TestKeyedAppendsProbeASlowHeadRarely(t *testing.T) {
	const roundCount, maxProbeCount = 20, 2
	for _, latency := range []time.Duration{200 * time.Millisecond, time.Second} {
		runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
			keys := m.findKeyOfEachChain(c)
			m.limitWriteRate(0, latency)
			actual := m.measureCost(func() {
				for range roundCount {
					// The other chains keep the client's mean latency low.
					for range 19 {
						m.appendText(c, "camera", "frame", keys[1])
					}
					m.appendText(c, "camera", "frame", keys[0])
				}
			})
			if actual.topologyRequestCount > maxProbeCount {
				t.Errorf("latency=%v: %d probes, expected at most %d", latency, actual.topologyRequestCount, maxProbeCount)
			}
		})
	}
}

func TestLongPinnedBacklogGetsMoreOfItsHeadThanShortOnes(t *testing.T) {
	const clientCount, shortCount, longCount, serviceTime = 40, 8, 24, 25 * time.Millisecond
	// With equal rates, the long backlog has two thirds left when the short ones end.
	const maxRemainingCount = longCount * 2 / 5
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
		m.limitWriteRate(0, serviceTime)
		remainingCount, shortClientCount := longCount, clientCount-1
		platform.RunParallel(m.process, clientCount, clientCount, func(index int) {
			c, appendCount := m.newClientOn(m.process), shortCount
			if index == 0 {
				appendCount = longCount
			}
			platform.RunParallel(m.process, appendCount, appendCount, func(int) {
				if m.appendText(c, "camera", blob, Pinned()); index == 0 {
					remainingCount--
				}
			})
			if index > 0 {
				shortClientCount--
			}
			if index > 0 && shortClientCount == 0 && remainingCount > maxRemainingCount {
				t.Errorf("%d of %d appends remain, expected at most %d", remainingCount, longCount, maxRemainingCount)
			}
		})
	})
}

func TestSilentChainsDoNotDelayTheFailoverOfAnother(t *testing.T) {
	const chainCount, silentCount, failureTimeout, maxLatency = 20, 14, 3 * time.Second, 4500 * time.Millisecond
	runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
		c := m.newClientOn(m.process)
		keys := m.findKeyOfEachChain(c)
		for id := chainCount - silentCount; id < chainCount; id++ {
			for _, s := range m.chains[id].servers {
				m.network.Block(m.clientHost, s.host)
			}
			m.process.Go(func() { _, _ = c.Append(context.Background(), "camera", []byte("frame"), keys[id]) })
		}
		m.scheduler.Sleep(10 * time.Second)
		for id := range 2 {
			m.appendText(c, "camera", "frame", keys[id])
			m.network.Block(m.clientHost, m.chains[id].servers[0].host)
			m.scheduler.After(failureTimeout, func() { m.changeEpoch(id, 1, 2) })
			if _, latency := m.appendText(c, "camera", "frame", keys[id]); latency > maxLatency {
				t.Errorf("chain=%d: latency = %v, expected at most %v", id, latency, maxLatency)
			}
		}
	})
}
