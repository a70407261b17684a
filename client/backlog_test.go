package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual.

func TestBacklogOfAPauseDrainsEvenly(t *testing.T) {
	const chainCount, clientCount, serviceTime = 4, 16, 20 * time.Millisecond
	const pauseStart, pauseDuration, loadDuration = 5 * time.Second, 4 * time.Second, 55 * time.Second
	// The load is 90% of the capacity, so the backlog takes 36 s to drain.
	const interval = serviceTime * 10 / 9 / chainCount
	const appendCount = int(loadDuration / interval)
	blob := string(generateBytes(4096))
	runMockWithLoad(t, chainCount, func(m *mockCluster, _ *Client) {
		var clients []*Client
		for range clientCount {
			clients = append(clients, m.newClient())
		}
		for id, chain := range m.chains {
			chain.isForgetful = true
			m.limitWriteRate(id, serviceTime)
		}
		m.scheduler.After(pauseStart, func() { m.setPaused(true) })
		m.scheduler.After(pauseStart+pauseDuration, func() { m.setPaused(false) })
		var maxLatency, finalLatency time.Duration
		receiptCount := 0
		for index := range appendCount {
			platform.Sleep(m.process, interval)
			clientIndex := m.scheduler.Random.IntN(clientCount)
			m.process.Go(func() {
				_, latency := m.appendText(clients[clientIndex], fmt.Sprint("camera-", clientIndex), blob)
				receiptCount++
				maxLatency = max(maxLatency, latency)
				if index > appendCount*99/100 {
					finalLatency = max(finalLatency, latency)
				}
			})
		}
		for receiptCount < appendCount {
			platform.Sleep(m.process, time.Second)
		}
		copyCount := m.countWrites() - appendCount
		t.Logf("max_latency=%v final_latency=%v", maxLatency, finalLatency)
		if maxLatency > 8*time.Second || finalLatency > 2500*time.Millisecond || copyCount > 0 {
			t.Errorf("max_latency=%v final_latency=%v copies=%d, expected at most 8s, 2.5s and 0", maxLatency, finalLatency, copyCount)
		}
	})
}

func TestPauseLeavesTheBacklogOfAnIdleClientMovable(t *testing.T) {
	const appendCount, maxSentCount = 200, 16
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		for range 20 {
			m.appendText(c, "camera", blob)
		}
		m.limitWriteRate(0, 10*time.Millisecond)
		m.setPaused(true)
		m.scheduler.After(2*time.Second, func() {
			if actual := c.topology.findChain(0).smallWindow.inFlightBytes / len(blob); actual > maxSentCount {
				t.Errorf("%d appends are in flight, expected at most %d", actual, maxSentCount)
			}
			m.setPaused(false)
		})
		platform.RunParallel(m.process, appendCount, appendCount, func(int) { m.appendText(c, "camera", blob) })
	})
}

func TestBacklogIsSentOldestFirstAcrossChains(t *testing.T) {
	const appendCount, serviceTime = 1200, 20 * time.Millisecond
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		for id := range m.chains {
			m.limitWriteRate(id, serviceTime)
		}
		endTimes := make([]time.Duration, appendCount)
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			platform.Sleep(m.process, time.Duration(index)*time.Millisecond)
			m.appendText(c, "camera", blob)
			endTimes[index] = m.scheduler.Now()
		})
		var latestEnd, maxLead time.Duration
		for _, endTime := range endTimes {
			// Until the backlog waits at every chain, a new append may find an idle one.
			if endTime-endTimes[0] < queueJoinDelays[1]+maxWait+windowDelay {
				continue
			}
			latestEnd = max(latestEnd, endTime)
			maxLead = max(maxLead, latestEnd-endTime)
		}
		duration := latestEnd - endTimes[0]
		if maxLead > 2*windowDelay || duration > appendCount*serviceTime/3+2*time.Second || m.countWrites() != appendCount {
			t.Errorf("max_lead=%v duration=%v writes=%d, expected at most %v, the rate of 3 chains and %d", maxLead, duration, m.countWrites(), 2*windowDelay, appendCount)
		}
		for id := range m.chains {
			if w := &c.topology.findChain(uint32(id)).smallWindow; w.inFlightBytes != 0 || w.countWaiters() != 0 {
				t.Errorf("chain %d: in_flight_bytes=%d waiters=%d at the end, expected 0", id, w.inFlightBytes, w.countWaiters())
			}
		}
	})
}

func TestFullClientRefusesAtOnceAndRecovers(t *testing.T) {
	const acceptedCount, offeredCount = 10, 30
	blob := generateBytes(4096)
	runMockWithLoad(t, 1, func(m *mockCluster, _ *Client) {
		config := Config{Endpoints: listAddresses(listServers(m.clusterMap)), MaxPendingBytes: acceptedCount * (len(blob) + callOverheadBytes)}
		c, err := New(platform.Inject(config, m.process, m.sockets))
		m.requireSuccess(err)
		m.limitWriteRate(0, 100*time.Millisecond)
		for round := 1; round <= 2; round++ {
			start := m.scheduler.Now()
			platform.RunParallel(m.process, offeredCount, offeredCount, func(int) {
				_, err := c.Append(t.Context(), "camera", blob)
				if latency := m.scheduler.Now() - start; err != nil && (!errors.Is(err, ErrOverloaded) || latency > time.Millisecond) {
					t.Errorf("error = %v after %v, expected overloaded at once", err, latency)
				}
			})
			if actual := m.countWrites(); actual != round*acceptedCount {
				t.Errorf("writes = %d after round %d, expected %d", actual, round, round*acceptedCount)
			}
		}
		// A single blob may exceed the limit.
		m.appendText(c, "camera", string(generateBytes(config.MaxPendingBytes)))
	})
}

func TestHeadWithALongQueueIsProbedRarely(t *testing.T) {
	const holdTime, maxProbeCount = 3 * time.Second, 4
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		chain := m.chains[m.warmUp(c)]
		chain.load.QueueDelay = time.Second
		probeCount := 0
		chain.intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeTopology {
				probeCount++
			} else {
				m.scheduler.Sleep(holdTime)
			}
			return nil
		}
		m.appendText(c, "camera", "frame")
		if probeCount == 0 || probeCount > maxProbeCount {
			t.Errorf("probes = %d in %v, expected 1 to %d", probeCount, holdTime, maxProbeCount)
		}
	})
}

func TestDialTimeoutsDoNotSpreadAnAppendOverChains(t *testing.T) {
	const outageDuration = 4500 * time.Millisecond
	runMockWithLoad(t, 20, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		c.pool.connections[m.chains[home].projection.Head().Address].Disconnect()
		for _, chain := range m.chains {
			m.scheduler.After(outageDuration, m.network.Block(m.clientHost, chain.servers[0].host))
		}
		m.scheduler.After(outageDuration-time.Millisecond, func() {
			for id, chain := range c.topology.chains {
				if !chain.load.avoidance.startTime.IsZero() {
					t.Errorf("chain %d is avoided, expected none without an answer from another", id)
				}
			}
		})
		m.appendText(c, "camera", "frame")
	})
}

func TestShortBacklogOpensNoFurtherConnection(t *testing.T) {
	const appendCount = 8
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		for id := range m.chains {
			m.limitWriteRate(id, time.Second)
		}
		usedChains := map[int]bool{}
		platform.RunParallel(m.process, appendCount, appendCount, func(int) {
			chain, _ := m.appendText(c, "camera", blob)
			usedChains[chain] = true
		})
		if len(usedChains) != 1 || len(c.pool.connections) != 1 {
			t.Errorf("the client used the chains %v and has %d connections, expected one of each", usedChains, len(c.pool.connections))
		}
	})
}

func TestBacklogBehindASlowHeadJoinsASecondQueueAtOnce(t *testing.T) {
	const appendCount, headDelay = 40, 600 * time.Millisecond
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home, _ := m.appendText(c, "camera", blob)
		m.chains[home].intercept = interceptWrites(func() error {
			m.scheduler.Sleep(headDelay)
			return nil
		})
		c.topology.findChain(uint32(home)).smallWindow.meanLatency = headDelay
		promptCount := 0
		platform.RunParallel(m.process, appendCount, appendCount, func(int) {
			if _, latency := m.appendText(c, "camera", blob); latency < queueJoinDelays[0]/2 {
				promptCount++
			}
		})
		if promptCount < appendCount/4 {
			t.Errorf("%d appends had a prompt receipt from the idle chain, expected at least %d", promptCount, appendCount/4)
		}
	})
}

func TestBacklogWakesEachAppendOnlyNearItsTurn(t *testing.T) {
	const appendCount, maxWaitsPerAppend = 2000, 5
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 3, func(m *mockCluster, _ *Client) {
		counter := &wakeCounter{Runtime: m.process}
		c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap))}, counter, m.sockets))
		m.requireSuccess(err)
		m.warmUp(c)
		for id := range m.chains {
			m.limitWriteRate(id, 10*time.Millisecond)
		}
		platform.RunParallel(m.process, appendCount, appendCount, func(int) { m.appendText(c, "camera", blob) })
		if counter.waitCount > maxWaitsPerAppend*appendCount {
			t.Errorf("%d appends waited %d times, expected at most %d times each", appendCount, counter.waitCount, maxWaitsPerAppend)
		}
	})
}

func TestDeepBacklogLeavesAPausedHeadPromptly(t *testing.T) {
	const appendCount, serviceTime, pauseStart, maxDelay = 3000, 2 * time.Millisecond, 2 * time.Second, 500 * time.Millisecond
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home := m.warmUp(c)
		for id, chain := range m.chains {
			chain.isForgetful = true
			m.limitWriteRate(id, serviceTime)
		}
		m.scheduler.After(pauseStart, func() { m.chains[home].servers[0].process.SetPaused(true) })
		m.scheduler.After(pauseStart+maxDelay, func() {
			if c.router.findAvoidanceStart(c.topology.findChain(uint32(home)), m.process.Now()).IsZero() && c.topology.findChain(uint32(home)).load.monitors[roleHead].suspicion.isZero() {
				t.Errorf("no suspicion %v after the pause, expected one", maxDelay)
			}
		})
		platform.RunParallel(m.process, appendCount, appendCount, func(int) { m.appendText(c, "camera", blob) })
	})
}
