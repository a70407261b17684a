package client

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual.

// cutClients drops the packets between the clients and every server for duration.
func (m *mockCluster) cutClients(duration time.Duration) {
	for _, chain := range m.chains {
		for _, s := range chain.servers {
			m.scheduler.After(duration, m.network.Block(m.clientHost, s.host))
		}
	}
}

func (m *mockCluster) newClientOn(runtime platform.Runtime) *Client {
	c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap)), Timeout: time.Minute}, runtime, m.sockets))
	m.requireSuccess(err)
	return c
}

func TestWaitingCallsSleepThroughAnOutage(t *testing.T) {
	const callCount, settlingTime, outageDuration = 500, 2 * time.Second, 11 * time.Second
	// The client's own tasks wake about 20 times a second, whatever the number of calls.
	const maxWakeCount = callCount * 3 / 4
	faults := map[string]func(m *mockCluster){
		"cut": func(m *mockCluster) { m.cutClients(outageDuration) },
		"pause": func(m *mockCluster) {
			m.setPaused(true)
			m.scheduler.After(outageDuration, func() { m.setPaused(false) })
		},
		"crash": func(m *mockCluster) {
			for id, chain := range m.chains {
				chain.killServers()
				m.scheduler.After(outageDuration, func() { m.startSealedServers(id)() })
			}
		},
	}
	for name, inject := range faults {
		// Small appends are mostly in flight, and those of 4 KiB mostly queued.
		for _, blob := range []string{"frame", string(generateBytes(4096))} {
			for _, options := range [][]AppendOption{nil, {Pinned()}} {
				runMockWithLoad(t, 4, func(m *mockCluster, _ *Client) {
					counter := &wakeCounter{Runtime: m.process}
					c := m.newClientOn(counter)
					m.warmUp(c)
					inject(m)
					m.scheduler.After(settlingTime, func() { counter.waitCount = 0 })
					m.scheduler.After(outageDuration-time.Millisecond, func() {
						if counter.waitCount > maxWakeCount {
							t.Errorf("fault=%s size_bytes=%d options=%d: %d wake-ups, expected at most %d", name, len(blob), len(options), counter.waitCount, maxWakeCount)
						}
					})
					platform.RunParallel(m.process, callCount, callCount, func(int) { m.appendText(c, "camera", blob, options...) })
				})
			}
		}
	}
}

func TestCutOffClientDialsRarelyAndKeepsItsConnections(t *testing.T) {
	const cutDuration, appendCount = 10 * time.Second, 160
	const maxDialCount, maxDelay = 6, 3 * time.Second
	for _, isKeyed := range []bool{false, true} {
		for _, chainCount := range []int{3, 20} {
			runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
				sockets := &countingNetwork{Network: m.sockets}
				m.sockets = sockets
				c := m.newClientOn(m.process)
				appendFrame := func(key string) {
					if isKeyed {
						m.appendText(c, "camera", "frame", WithIdempotencyKey(key))
					} else {
						m.appendText(c, "camera", "frame")
					}
				}
				for index := range appendCount {
					appendFrame(fmt.Sprint("before-", index))
				}
				connectionCount, endTime := m.countConnections(), m.scheduler.Now()+cutDuration
				sockets.dialCount = 0
				m.cutClients(cutDuration)
				m.scheduler.After(cutDuration-time.Millisecond, func() {
					openCount := 0
					for _, conn := range c.pool.connections {
						if conn.HasSession() && !conn.answerTime.IsZero() {
							openCount++
						}
					}
					if sockets.dialCount > maxDialCount || openCount < connectionCount {
						t.Errorf("is_keyed=%t chains=%d: %d dials and %d open connections, expected at most %d and at least %d",
							isKeyed, chainCount, sockets.dialCount, openCount, maxDialCount, connectionCount)
					}
				})
				platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
					m.scheduler.Sleep(time.Duration(index) * cutDuration / appendCount)
					appendFrame(fmt.Sprint("during-", index))
				})
				if delay := m.scheduler.Now() - endTime; delay > maxDelay {
					t.Errorf("is_keyed=%t chains=%d: the last receipt came %v after the cut, expected at most %v", isKeyed, chainCount, delay, maxDelay)
				}
			})
		}
	}
}

func TestKeyedAppendsFindTheSuccessorsOfAllHeads(t *testing.T) {
	const chainCount, appendCount, failureTimeout, maxDelay = 20, 200, 3 * time.Second, time.Second
	for name, fail := range map[string]func(*mockServer){"killed": (*mockServer).kill, "paused": func(s *mockServer) { s.process.SetPaused(true) }} {
		runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
			c := m.newClientOn(m.process)
			for index := range appendCount {
				m.appendText(c, "camera", "frame", WithIdempotencyKey(fmt.Sprint("before-", index)))
			}
			for id, chain := range m.chains {
				fail(chain.servers[0])
				m.scheduler.After(failureTimeout, func() { m.changeEpoch(id, 1, 2) })
			}
			platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
				if _, latency := m.appendText(c, "camera", "frame", WithIdempotencyKey(fmt.Sprint("during-", index))); latency > failureTimeout+maxDelay {
					t.Errorf("%s: the receipt came %v after the epochs, expected at most %v", name, latency-failureTimeout, maxDelay)
				}
			})
		})
	}
}

func TestClientFindsTheMapThatReplacesEveryServerOfItsChain(t *testing.T) {
	const maxLatency = 6 * time.Second
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		for _, s := range m.chains[home].servers {
			s.process.Kill()
			s.host.PowerOff()
		}
		m.clusterMap = m.clusterMap.Next()
		start := m.scheduler.Now()
		m.process.Go(func() { _, _ = c.Append(t.Context(), "camera", []byte("frame"), Pinned()) })
		for c.topology.clusterMap.Load().Version < m.clusterMap.Version && m.scheduler.Now()-start < maxLatency {
			m.scheduler.Sleep(100 * time.Millisecond)
		}
		if actual := c.topology.clusterMap.Load().Version; actual != m.clusterMap.Version {
			t.Errorf("map version = %d after %v, expected %d", actual, maxLatency, m.clusterMap.Version)
		}
	})
}

func TestNewClientThatReachesOnlyItsEndpointsChainFindsIt(t *testing.T) {
	const chainCount, maxLatency = 20, 5 * time.Second
	runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
		expected := m.rankChains()[chainCount-1]
		for id, chain := range m.chains {
			for _, s := range chain.servers {
				if id != expected {
					m.network.Block(m.clientHost, s.host)
				}
			}
		}
		c, err := New(platform.Inject(Config{Endpoints: []string{m.chains[expected].servers[0].server.Address}}, m.process, m.sockets))
		m.requireSuccess(err)
		if _, latency := m.appendText(c, "camera", "frame"); latency > maxLatency {
			t.Errorf("latency = %v, expected at most %v", latency, maxLatency)
		}
	})
}

func TestLateReceiptsStopProbesAndDials(t *testing.T) {
	const appendCount = 10
	runMockWithLoad(t, 20, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		// An overloaded head reads each request late, including a probe.
		for _, chain := range m.chains {
			chain.intercept = func(protocol.Type) error {
				m.scheduler.Sleep(time.Second)
				return nil
			}
		}
		// The search of the first append ends during the second.
		m.appendText(c, "camera", "frame")
		m.appendText(c, "camera", "frame")
		actual := m.measureCost(func() {
			for range appendCount {
				m.appendText(c, "camera", "frame")
			}
		})
		// The client may try another chain for the congestion, at growing intervals.
		if actual.connectionCount > 2 || actual.topologyRequestCount > 2 {
			t.Errorf("cost = %+v, expected at most 2 of each", actual)
		}
	})
}

// laggingRuntime fires every timer lag late, as a process does that is short of CPU.
type laggingRuntime struct {
	platform.Runtime
	lag time.Duration
}

type laggingSignal struct {
	platform.Signal
	runtime *laggingRuntime
}

func (r *laggingRuntime) NewSignal() platform.Signal { return laggingSignal{r.Runtime.NewSignal(), r} }

func (s laggingSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	return s.Signal.Wait(ctx, max(timeout, timeout+s.runtime.lag))
}

func TestStarvedClientDelaysItsSearchForALimitedTime(t *testing.T) {
	const lag = 300 * time.Millisecond
	for hasSuccessor, maxLatency := range map[bool]time.Duration{true: 15 * time.Second, false: 2 * maxSearchDelay} {
		runMockWithLoad(t, 3, func(m *mockCluster, _ *Client) {
			runtime := &laggingRuntime{Runtime: m.process}
			c := m.newClientOn(runtime)
			home := m.warmUp(c)
			runtime.lag = lag
			m.chains[home].servers[0].process.SetPaused(true)
			if hasSuccessor {
				m.changeEpoch(home, 1, 2)
			}
			m.cost = serverCost{}
			m.scheduler.After(placement.MaxLagDelay-time.Second, func() {
				if m.cost.connectionCount > 0 {
					t.Errorf("%d connections, expected none while the timers are %v late", m.cost.connectionCount, lag)
				}
			})
			if _, latency := m.appendText(c, "camera", "frame"); latency > maxLatency {
				t.Errorf("has_successor=%t: latency = %v, expected at most %v", hasSuccessor, latency, maxLatency)
			}
		})
	}
}

func TestRefusalsOfOtherCallsExtendNoDeadline(t *testing.T) {
	const appendCount, refusalInterval = 10, 3 * time.Second
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		// The head answers its probes, and refuses one write at a time.
		var busyUntil time.Duration
		m.chains[0].intercept = interceptWrites(func() error {
			busyUntil = max(busyUntil, m.scheduler.Now()) + refusalInterval
			m.scheduler.Sleep(busyUntil - m.scheduler.Now())
			return protocol.Errorf(ErrUnavailable, "no member confirms the epoch")
		})
		start := m.scheduler.Now()
		platform.RunParallel(m.process, appendCount, appendCount, func(int) {
			_, err := c.Append(t.Context(), "camera", []byte("frame"))
			expectCode(t, err, ErrUnavailable)
		})
		if actual, limit := m.scheduler.Now()-start, c.timeout+refusalInterval; actual > limit {
			t.Errorf("the last append failed after %v, expected at most %v", actual, limit)
		}
	})
}

func TestClosingALostConnectionDelaysOtherDialsOnlyIfACallReplacesIt(t *testing.T) {
	for _, hasCall := range []bool{false, true} {
		runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
			head := m.chains[m.warmUp(c)].servers[0]
			head.process.SetPaused(true)
			probe := c.pool.start(head.server.Address, protocol.TypeTopology, nil, nil, m.process.NewSignal())
			if hasCall {
				c.pool.acquire(head.server.Address)
			}
			m.scheduler.Sleep(disconnectTimeout + time.Second)
			now := m.process.Now()
			c.pool.budget.recordResult(nil, now)
			c.pool.reviewConnection(probe, &resumption{}, now)
			if isDelayed := !c.pool.budget.withdraw(placement.Dial, &budgetClaim{}, now).IsZero(); !probe.IsDone() || isDelayed != hasCall {
				t.Errorf("has_call=%t: is_closed=%t is_delayed=%t, expected true and %t", hasCall, probe.IsDone(), isDelayed, hasCall)
			}
		})
	}
}

// slowLookupRuntime delays each dial, as the lookup of its host's name does. The simulated network has no names.
type slowLookupRuntime struct {
	platform.Runtime
	lookupDuration time.Duration
}

func (r slowLookupRuntime) Go(task func()) {
	caller, _, _, _ := runtime.Caller(1)
	isDial := strings.HasSuffix(runtime.FuncForPC(caller).Name(), ".registerCall")
	r.Runtime.Go(func() {
		if isDial {
			platform.Sleep(r.Runtime, r.lookupDuration)
		}
		task()
	})
}

func TestSlowLookupDoesNotHideAPausedHeadFromANewClient(t *testing.T) {
	// One lookup precedes the map. Those of the paused head and of the next one overlap.
	const lookupDuration, maxDelay = 5 * time.Second, 2 * time.Second
	runMockWithLoad(t, 20, func(m *mockCluster, _ *Client) {
		ranking := m.rankChains()
		m.chains[ranking[0]].servers[0].process.SetPaused(true)
		config := Config{Endpoints: []string{m.chains[ranking[19]].servers[2].server.Address}, Timeout: time.Minute}
		c, err := New(platform.Inject(config, slowLookupRuntime{m.process, lookupDuration}, m.sockets))
		m.requireSuccess(err)
		if _, latency := m.appendText(c, "camera", "frame"); latency < 2*lookupDuration || latency > 2*lookupDuration+maxDelay {
			t.Errorf("latency = %v, expected two lookups of %v and at most %v", latency, lookupDuration, maxDelay)
		}
	})
}
