package client

import (
	"testing"
	"time"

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

func TestClientsOfABusyServerSpreadTheirSearchesForItsSuccessor(t *testing.T) {
	const clientCount = 20
	runMockWithLoad(t, 2, func(m *mockCluster, _ *Client) {
		var clients []*Client
		for range clientCount {
			c := m.newClient()
			m.warmUp(c)
			c.pool.maxConnectionCount.Store(1000)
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
