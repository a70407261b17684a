package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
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
		if maxLatency > 13*time.Second || finalLatency > 3*time.Second || copyCount > 0 {
			t.Errorf("max_latency=%v final_latency=%v copies=%d, expected at most 13s, 3s and 0", maxLatency, finalLatency, copyCount)
		}
	})
}
