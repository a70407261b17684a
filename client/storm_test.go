package client

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// serverCost is what clients have made the servers do.
type serverCost struct{ connectionCount, topologyRequestCount int }

// measureCost returns the cost of what happens during run.
func (m *mockCluster) measureCost(run func()) serverCost {
	m.cost = serverCost{}
	run()
	return m.cost
}

// expectResumption fails the test unless an append gets its receipt at most maxDelay after
// an epoch of the servers at memberIndexes, which starts after outageDuration.
func (m *mockCluster) expectResumption(c *Client, outageDuration, maxDelay time.Duration, memberIndexes ...int) {
	m.t.Helper()
	m.scheduler.After(outageDuration, func() { m.changeEpoch(0, memberIndexes...) })
	if _, latency := m.appendText(c, "camera", "frame"); latency > outageDuration+maxDelay {
		m.t.Errorf("the receipt came %v after the epoch, expected at most %v", latency-outageDuration, maxDelay)
	}
}

func TestWaitingClientCostsFewConnectionsAndRequests(t *testing.T) {
	killHead := func(m *mockCluster) { m.chains[0].servers[0].kill() }
	pauseHead := func(m *mockCluster) { m.chains[0].servers[0].process.SetPaused(true) }
	sealHead := func(m *mockCluster) {
		parent := m.chains[0].projection
		m.chains[0].intercept = interceptWrites(func() error {
			if m.chains[0].projection == parent {
				return protocol.Errorf(ErrWrongEpoch, "the head is sealed")
			}
			return nil
		})
	}
	for _, testCase := range []struct {
		name           string
		fail           func(*mockCluster)
		outageDuration time.Duration
		memberIndexes  []int
		maxCost        serverCost
	}{
		{"killed head", killHead, 600 * time.Millisecond, []int{1, 2}, serverCost{1, 1}},
		{"killed head and a late epoch", killHead, 8 * time.Second, []int{1, 2}, serverCost{2, 8}},
		{"paused head", pauseHead, 5 * time.Second, []int{1, 2}, serverCost{2, 5}},
		{"killed middle", sealHead, 600 * time.Millisecond, []int{0, 2}, serverCost{0, 1}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
				m.warmUp(c)
				testCase.fail(m)
				actual := m.measureCost(func() { m.expectResumption(c, testCase.outageDuration, 5*time.Millisecond, testCase.memberIndexes...) })
				if actual.connectionCount > testCase.maxCost.connectionCount || actual.topologyRequestCount > testCase.maxCost.topologyRequestCount {
					t.Errorf("cost = %+v, expected at most %+v", actual, testCase.maxCost)
				}
			})
		})
	}
}

func TestClientBacksOffFromServersThatHoldNoRequest(t *testing.T) {
	const maxConnectionCount, maxRequestCount = 2, 40
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		m.chains[0].ignoresAwaitedEpoch = true
		m.chains[0].servers[0].kill()
		actual := m.measureCost(func() { m.expectResumption(c, 8*time.Second, 1300*time.Millisecond, 1, 2) })
		if actual.connectionCount > maxConnectionCount || actual.topologyRequestCount > maxRequestCount {
			t.Errorf("cost = %+v, expected at most %d connections and %d requests", actual, maxConnectionCount, maxRequestCount)
		}
	})
}

func TestClientFindsAnEpochThatTheSecondMemberLacks(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		chain := m.chains[0]
		chain.servers[1].staleProjection = chain.projection
		chain.servers[0].kill()
		m.expectResumption(c, 100*time.Millisecond, 1500*time.Millisecond, 2, 1)
	})
}

func TestAppendsReturnToAChainWhoseSecondMemberLacksItsEpoch(t *testing.T) {
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		chain := m.chains[home]
		chain.servers[1].staleProjection = chain.projection
		chain.servers[0].kill()
		m.changeEpoch(home, 2, 1, 0)
		m.appendText(c, "camera", "moved")
		m.scheduler.Sleep(2 * time.Second)
		if actual, _ := m.appendText(c, "camera", "returned"); actual != home {
			t.Errorf("receipt from chain %d, expected %d", actual, home)
		}
	})
}

func TestRepeatedPausesOfAllServersOpenNoFurtherConnection(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		runPause := func() {
			m.setPaused(true)
			m.scheduler.After(3500*time.Millisecond, func() { m.setPaused(false) })
			m.appendText(c, "camera", "frame")
			for range 10 {
				m.scheduler.Sleep(300 * time.Millisecond)
				m.warmUp(c)
			}
		}
		if actual := m.measureCost(runPause).connectionCount; actual > 2 {
			t.Errorf("the first pause cost %d connections, expected at most those to the 2 other heads", actual)
		}
		if actual := m.measureCost(runPause).connectionCount; actual > 0 {
			t.Errorf("the second pause cost %d connections, expected none", actual)
		}
	})
}

func TestIdleConnectionsCloseEarlyWhileDescriptorsAreShort(t *testing.T) {
	for limit, expected := range map[int64]int{1: 1, 2: 2} {
		runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
			c.pool.descriptors.limit = limit
			m.chains[m.warmUp(c)].isFull = true
			m.warmUp(c)
			m.scheduler.Sleep(time.Second)
			m.warmUp(c)
			if actual := m.countConnections(); actual != expected {
				t.Errorf("limit=%d: %d connections, expected %d", limit, actual, expected)
			}
			m.requireSuccess(c.Close())
			if actual := c.pool.descriptors.count.Load(); actual != 0 {
				t.Errorf("limit=%d: %d descriptors are counted after Close, expected 0", limit, actual)
			}
		})
	}
}

func TestProbesOfABackloggedHeadFollowItsQueueAndTheTimeout(t *testing.T) {
	const holdTime = 12 * time.Second
	for timeout, maxProbeCount := range map[time.Duration]int{DefaultTimeout: 5, 2 * time.Second: 13} {
		runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
			c.timeout, c.router.maxProbeDelay = timeout, selectMaxProbeDelay(timeout)
			chain := m.chains[m.warmUp(c)]
			chain.load.QueueDelay = 2 * time.Second
			chain.intercept = interceptWrites(func() error {
				m.scheduler.Sleep(holdTime)
				return nil
			})
			if actual := m.measureCost(func() { m.appendText(c, "camera", "frame") }).topologyRequestCount; actual > maxProbeCount {
				t.Errorf("timeout=%v: %d probes in %v, expected at most %d", timeout, actual, holdTime, maxProbeCount)
			}
		})
	}
}

func TestClientWithAShortTimeoutFindsTheEpochAfterASilentHead(t *testing.T) {
	const timeout, maxAttemptCount = 800 * time.Millisecond, 3
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		c.timeout = timeout
		m.chains[0].servers[0].process.SetPaused(true)
		m.changeEpoch(0, 1, 2)
		var err error
		for range maxAttemptCount {
			if _, err = c.Append(t.Context(), "camera", []byte("frame")); err == nil {
				return
			}
		}
		t.Errorf("append %d with timeout=%v: %v, expected a receipt", maxAttemptCount, timeout, err)
	})
}

func TestClientOfAnotherClusterOpensFewConnections(t *testing.T) {
	const maxConnectionCount = 35
	runMock(t, 20, func(m *mockCluster, _ *Client) {
		c := m.newClient()
		c.topology.pinnedClusterID = "another"
		if _, err := c.Append(t.Context(), "camera", []byte("frame")); !errors.Is(err, ErrUnavailable) {
			t.Errorf("error = %v, expected ErrUnavailable", err)
		}
		if actual := m.cost.connectionCount; actual > maxConnectionCount {
			t.Errorf("%d connections within %v, expected at most %d", actual, c.timeout, maxConnectionCount)
		}
	})
}

func TestOutageBeforeTheFirstMapDoesNotLengthenTheTimeouts(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.chains[0].intercept = func(protocol.Type) error { return protocol.Errorf(ErrUnavailable, "no cluster map yet") }
		m.scheduler.After(2*time.Second, func() { m.chains[0].intercept = nil })
		m.appendText(c, "camera", "frame")
		timer := c.router.getTimer(roleHead)
		if actual, limit := timer.ProbeDelay(), 20*time.Millisecond; actual > limit {
			t.Errorf("probe delay = %v, expected at most %v", actual, limit)
		}
	})
}
