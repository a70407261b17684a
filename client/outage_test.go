package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (c *mockChain) killServers() {
	for _, s := range c.servers {
		s.kill()
	}
}

// startSealedServers starts the servers, which take no write until the returned function is called.
func (m *mockCluster) startSealedServers(id int) (startEpoch func()) {
	chain := m.chains[id]
	chain.load = &protocol.Load{IsStalled: true}
	chain.intercept = interceptWrites(func() error { return protocol.Errorf(ErrWrongEpoch, "the head is sealed") })
	for _, s := range chain.servers {
		s.start()
	}
	return func() {
		chain.load, chain.intercept = &protocol.Load{}, nil
		m.changeEpoch(id, 0, 1, 2)
	}
}

func TestRestartOfAFleetCostsFewDialsAndConnections(t *testing.T) {
	const (
		chainCount, appendCount                  = 100, 30
		downTime, sealedTime                     = 20 * time.Second, 6 * time.Second
		maxDialCount, maxConnectionCount, maxLag = 180, 6, 100 * time.Millisecond
	)
	runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
		sockets := &countingNetwork{Network: m.sockets}
		m.sockets = sockets
		c := m.newClient()
		c.timeout = time.Minute
		m.warmUp(c)
		for _, chain := range m.chains {
			chain.killServers()
		}
		sockets.dialCount = 0
		epochTime := m.scheduler.Now() + downTime + sealedTime
		m.scheduler.After(downTime, func() {
			if sockets.dialCount > maxDialCount {
				t.Errorf("%d dials in %v, expected at most %d", sockets.dialCount, downTime, maxDialCount)
			}
			for id := range m.chains {
				m.scheduler.After(sealedTime, m.startSealedServers(id))
			}
		})
		cost := m.measureCost(func() {
			platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
				m.scheduler.Sleep(time.Duration(index) * time.Second)
				start := m.scheduler.Now()
				m.appendText(c, "camera", fmt.Sprint(index))
				if lag := m.scheduler.Now() - max(start, epochTime); lag > maxLag {
					t.Errorf("append %d ended %v after the epoch, expected at most %v", index, lag, maxLag)
				}
			})
		})
		if cost.connectionCount > maxConnectionCount {
			t.Errorf("the restart cost %d connections, expected at most %d", cost.connectionCount, maxConnectionCount)
		}
	})
}

func TestAppendsFindTheFewChainsThatSurvive(t *testing.T) {
	const chainCount, failedCount = 20, 12
	const maxFirstLatency, maxLatency = time.Second, 100 * time.Millisecond
	runMockWithLoad(t, chainCount, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		for _, id := range m.rankChains()[:failedCount] {
			m.chains[id].killServers()
		}
		for index, limit := 0, maxFirstLatency; index < 30; index, limit = index+1, maxLatency {
			if _, latency := m.appendText(c, "camera", "frame"); latency > limit {
				t.Errorf("append %d took %v, expected at most %v", index, latency, limit)
			}
			m.scheduler.Sleep(700 * time.Millisecond)
		}
	})
}

func TestAppendFindsTheOnlyChainThatReturns(t *testing.T) {
	const chainCount, outageDuration, maxDelay = 20, 15 * time.Second, 9 * time.Second
	for _, isReadOnly := range []bool{false, true} {
		for _, rank := range []int{1, 7, 13, 19} {
			runMockWithLoad(t, chainCount, func(m *mockCluster, c *Client) {
				c.timeout = time.Minute
				m.warmUp(c)
				for id, chain := range m.chains {
					if isReadOnly {
						m.changeEpoch(id, 0)
					} else {
						chain.killServers()
					}
				}
				id := m.rankChains()[rank]
				m.scheduler.After(outageDuration, func() {
					m.changeEpoch(id, 0, 1, 2)
					if !isReadOnly {
						m.startSealedServers(id)()
					}
				})
				if _, latency := m.appendText(c, "camera", "frame"); latency > outageDuration+maxDelay {
					t.Errorf("is_read_only=%t rank=%d: the receipt came %v after the return, expected at most %v", isReadOnly, rank, latency-outageDuration, maxDelay)
				}
			})
		}
	}
}

func TestSearchOfAnOutageAcceptsAnAnswerThatOutlastsItsInterval(t *testing.T) {
	const chainCount, rank = 20, 10
	const answerDelay, maxLatency = 800 * time.Millisecond, 4 * time.Second
	runMockWithLoad(t, chainCount, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		expected := m.rankChains()[rank]
		for id, chain := range m.chains {
			if id != expected {
				chain.killServers()
			}
		}
		m.chains[expected].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeTopology {
				platform.Sleep(m.chains[expected].servers[0].process, answerDelay)
			}
			return nil
		}
		if actual, latency := m.appendText(c, "camera", "frame"); actual != expected || latency > maxLatency {
			t.Errorf("chain=%d latency=%v, expected chain %d within %v", actual, latency, expected, maxLatency)
		}
	})
}

func TestAppendFindsTheOnlyChainThatIsNotPaused(t *testing.T) {
	const chainCount, maxLatency = 20, 30 * time.Second
	for _, rank := range []int{4, 10, 19} {
		runMockWithLoad(t, chainCount, func(m *mockCluster, c *Client) {
			c.timeout = time.Minute
			m.warmUp(c)
			expected := m.rankChains()[rank]
			for id, chain := range m.chains {
				for _, s := range chain.servers {
					s.process.SetPaused(id != expected)
				}
			}
			if actual, latency := m.appendText(c, "camera", "frame"); actual != expected || latency > maxLatency {
				t.Errorf("rank=%d: chain=%d latency=%v, expected chain %d within %v", rank, actual, latency, expected, maxLatency)
			}
		})
	}
}

func TestPollReplacesItsConnectionsToAllServersAfterAPowerLoss(t *testing.T) {
	const pauseTime, lossTime, startTime, maxDelay = 5 * time.Second, 7 * time.Second, 8 * time.Second, 8 * time.Second
	runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
		m.chains[0].projection = nil
		// The servers' kernels acknowledge the last polls, so no retransmission finds that their connections are gone.
		m.scheduler.After(pauseTime, func() { m.setPaused(true) })
		for _, s := range m.chains[0].servers {
			m.scheduler.After(lossTime, func() {
				s.process.Kill()
				s.host.PowerOff()
			})
			m.scheduler.After(startTime, s.start)
		}
		m.scheduler.After(startTime, func() { m.changeEpoch(0, 0, 1, 2) })
		// The refreshes of the map try these endpoints first, and so prove no link.
		endpoints := listAddresses(listServers(m.clusterMap))
		for index := range 2 * roundLength {
			endpoints = append(endpoints, fmt.Sprintf("absent-%d:1", index))
		}
		c, err := New(platform.Inject(Config{Endpoints: endpoints}, m.process, m.sockets))
		m.requireSuccess(err)
		if _, latency := m.appendText(c, "camera", "frame", Pinned()); latency > startTime+maxDelay {
			t.Errorf("the receipt came %v after the restart, expected at most %v", latency-startTime, maxDelay)
		}
	})
}
