package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual.

// slowDown makes chain take writeDelay for each write, and report that in its prompt answers to probes.
func (m *mockCluster) slowDown(chain int, writeDelay time.Duration) {
	m.chains[chain].load = &protocol.Load{QueueDelay: writeDelay}
	m.chains[chain].intercept = interceptWrites(func() error {
		m.scheduler.Sleep(writeDelay)
		return nil
	})
}

func TestAppendsLeaveAChainThatAnswersFarLaterThanAnother(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		m.slowDown(home, 1500*time.Millisecond)
		writeCount := len(m.chains[home].writes)
		const appendCount = 60
		for range appendCount {
			if chain, latency := m.appendText(c, "camera", "frame"); chain == home || latency > 500*time.Millisecond {
				t.Fatalf("receipt from chain %d after %v, expected one from another within 500ms", chain, latency)
			}
			m.scheduler.Sleep(100 * time.Millisecond)
		}
		if actual := len(m.chains[home].writes) - writeCount; actual > appendCount/10 {
			t.Errorf("%d of %d appends tried the slow chain, expected at most a tenth", actual, appendCount)
		}
	})
}

func TestLateAppendMovesOnlyIfItsHeadReportsACause(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
			home := m.warmUp(c)
			m.chains[home].load = &protocol.Load{IsStarved: isStarved}
			m.chains[home].intercept = interceptWrites(func() error {
				m.scheduler.Sleep(2 * time.Second)
				return nil
			})
			if chain, _ := m.appendText(c, "camera", "frame"); (chain != home) != isStarved {
				t.Errorf("is_starved=%t: receipt from chain %d, whereas the first choice is %d", isStarved, chain, home)
			}
		})
	}
}

func TestAppendsStayWhileEveryChainIsSlow(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		for chain := range m.chains {
			m.slowDown(chain, 1500*time.Millisecond)
		}
		writeCount := m.countWrites()
		for range 10 {
			m.appendText(c, "camera", "frame")
		}
		if actual := m.countWrites() - writeCount; actual != 10 {
			t.Errorf("%d writes, expected 10", actual)
		}
	})
}

func TestAppendDoesNotMoveToAChainThatWasSlowAMomentAgo(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
			home := m.warmUp(c)
			// The other head reports no queue, since its backlog is still in its sockets.
			m.slowDown(home, 800*time.Millisecond)
			c.topology.findChain(uint32(1-home)).load.peakLatency.observe(2*time.Second, m.process.Now())
			m.chains[home].load.IsStalled = isStalled
			writeCount := m.countWrites()
			m.appendText(c, "camera", "frame")
			if actual := m.countWrites() - writeCount; actual != 1 {
				t.Errorf("is_stalled=%t: %d writes, expected 1", isStalled, actual)
			}
		})
	}
}

func TestConcurrentLargeAppendsLeaveASlowChain(t *testing.T) {
	blob := string(generateBytes(MaxBlobBytes / 2))
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		for _, chain := range m.chains {
			chain.isForgetful = true
		}
		appendConcurrently := func() (maxLatency time.Duration) {
			platform.RunParallel(m.process, 6, 6, func(int) {
				_, latency := m.appendText(c, "camera", blob)
				maxLatency = max(maxLatency, latency)
			})
			return maxLatency
		}
		appendConcurrently()
		m.slowDown(m.rankChains()[0], 3*time.Second)
		if actual := appendConcurrently(); actual > time.Second {
			t.Errorf("the slowest append took %v, expected at most 1s", actual)
		}
	})
}

func TestClientsOfABusyServerSpreadTheirSearchesForItsSuccessor(t *testing.T) {
	const clientCount = 20
	runMockWithLoad(t, 2, func(m *mockCluster, _ *Client) {
		var clients []*Client
		for range clientCount {
			c := m.newClient()
			m.warmUp(c)
			c.topology.maxConnectionCount.Store(1000)
			clients = append(clients, c)
		}
		home := m.rankChains()[0]
		m.chains[home].servers[0].kill()
		m.changeEpoch(home, 1, 2, 0)
		countReturnedClients := func(duration time.Duration) (count int) {
			for end := m.scheduler.Now() + duration; m.scheduler.Now() < end; m.scheduler.Sleep(100 * time.Millisecond) {
				count = 0
				for _, c := range clients {
					if chain, _ := m.appendText(c, "camera", "frame"); chain == home {
						count++
					}
				}
			}
			return count
		}
		if actual := countReturnedClients(time.Second); actual > clientCount/2 {
			t.Errorf("%d of %d clients returned within 1s, expected at most half", actual, clientCount)
		}
		if actual := countReturnedClients(maxPollSpread); actual != clientCount {
			t.Errorf("%d of %d clients returned in the end, expected all", actual, clientCount)
		}
	})
}

func TestRefusedDialDoesNotMarkAPinnedAppendAsARetry(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		chain := m.chains[0]
		chain.servers[0].kill()
		// The client sees the end of its connection before the append, whose attempts therefore dial.
		m.scheduler.Sleep(100 * time.Millisecond)
		m.scheduler.After(time.Second, func() { m.changeEpoch(0, 1, 2) })
		writeCount := len(chain.writes)
		_, latency := m.appendText(c, "camera", "frame", Pinned())
		if writes := chain.writes[writeCount:]; latency < time.Second || len(writes) != 1 || writes[0].IsRetry {
			t.Errorf("latency=%v writes=%+v, expected one write with IsRetry=false after 1s", latency, writes)
		}
	})
}

func TestClientFindsTheNextEpochWithinAShortFailureTimeout(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.requireSuccess(m.clusterMap.SetFailureTimeout(300 * time.Millisecond))
		m.warmUp(c)
		m.chains[0].servers[0].process.SetPaused(true)
		m.scheduler.After(350*time.Millisecond, func() { m.changeEpoch(0, 1, 2) })
		if _, latency := m.appendText(c, "camera", "frame"); latency > 500*time.Millisecond {
			t.Errorf("latency = %v, expected at most 500ms", latency)
		}
	})
}

func TestWriteStatesItsStartOnlyOnceEveryServerReadsIt(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "before the upgrade")
		m.clusterMap = m.clusterMap.Next()
		m.clusterMap.MinimumFormat = cluster.LatestFormat
		expected := uint64(m.process.Now().UnixMilli())
		m.appendText(m.newClient(), "camera", "after the upgrade")
		if writes := m.chains[0].writes; writes[0].StartMilliseconds != 0 || writes[1].StartMilliseconds != expected {
			t.Errorf("writes = %+v, expected the starts 0 and %d", writes, expected)
		}
	})
}

func TestAppendsReturnToASlowChainOnlyOnceItsHeadIsNotStarved(t *testing.T) {
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		appendFor := func(duration time.Duration) (chain int) {
			for end := m.scheduler.Now() + duration; m.scheduler.Now() < end; m.scheduler.Sleep(100 * time.Millisecond) {
				chain, _ = m.appendText(c, "camera", "frame")
			}
			return chain
		}
		m.slowDown(home, 1500*time.Millisecond)
		m.chains[home].load = &protocol.Load{IsStarved: true}
		writeCount := len(m.chains[home].writes)
		appendFor(20 * time.Second)
		if actual := len(m.chains[home].writes) - writeCount; actual > 1 {
			t.Errorf("%d appends tried the starved head, expected at most 1", actual)
		}
		m.slowDown(home, 0)
		if actual := appendFor(10 * time.Second); actual != home {
			t.Errorf("chain after the recovery = %d, expected %d", actual, home)
		}
	})
}

func TestQuickReceiptsEndTheDelayOfMovesToAChain(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		peak := &c.topology.findChain(0).load.peakLatency
		peak.observe(2*time.Second, m.process.Now())
		for range 5 {
			m.appendText(c, "camera", "frame")
		}
		if actual, limit := peak.measure(m.process.Now()), minLateAge/peakLatencyMultiple; actual > limit {
			t.Errorf("peak latency = %v, expected at most %v", actual, limit)
		}
	})
}

func TestAppendLeavesAPausedHeadForAChainThatHasRecoveredFromSlowness(t *testing.T) {
	const maxLatency = 200 * time.Millisecond
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		c.router.avoidChain(c.topology.findChain(uint32(home)), causeLatency, m.process.Now())
		m.warmUp(c)
		m.scheduler.Sleep(avoidanceRules[causeLatency].duration / 2)
		m.chains[1-home].servers[0].process.SetPaused(true)
		if chain, latency := m.appendText(c, "camera", "frame"); chain != home || latency > maxLatency {
			t.Errorf("chain=%d latency=%v, expected chain %d within %v", chain, latency, home, maxLatency)
		}
	})
}
