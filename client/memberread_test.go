package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// readAtInterval starts readCount reads of receipt, and returns the latency of each once all have ended.
func (m *mockCluster) readAtInterval(c *Client, receipt Receipt, readCount int, interval time.Duration) (latencies []time.Duration) {
	for range readCount {
		m.process.Go(func() {
			start := m.scheduler.Now()
			_, err := c.ReadReceipt(m.t.Context(), receipt)
			m.requireSuccess(err)
			latencies = append(latencies, m.scheduler.Now()-start)
		})
		m.scheduler.Sleep(interval)
	}
	for len(latencies) < readCount {
		m.scheduler.Sleep(interval)
	}
	return latencies
}

// The members share one processor, which gets twice as many reads as it can serve.
func TestQueuedReadsGetNoHedge(t *testing.T) {
	const readCount, serviceTime = 300, 10 * time.Millisecond
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		receipt, err := c.Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		servedCount, idleTime := 0, time.Duration(0)
		m.chains[0].doAllMembersRead = true
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeRead {
				servedCount++
				idleTime = max(idleTime, m.scheduler.Now()) + serviceTime
				m.scheduler.Sleep(idleTime - m.scheduler.Now())
			}
			return nil
		}
		m.readAtInterval(c, receipt, readCount, serviceTime/2)
		if expected := readCount + readCount/50; servedCount > expected {
			t.Errorf("the members served %d requests for %d reads, expected at most %d", servedCount, readCount, expected)
		}
	})
}

func TestOvertakenReadGetsAHedge(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		receipt, err := c.Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		requestCount := 0
		m.chains[0].doAllMembersRead = true
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeRead {
				if requestCount++; requestCount == 10 {
					m.scheduler.Sleep(5 * time.Second)
				}
			}
			return nil
		}
		for _, actual := range m.readAtInterval(c, receipt, 200, 10*time.Millisecond) {
			if expected := 200 * time.Millisecond; actual > expected {
				t.Errorf("a read took %v, expected at most %v", actual, expected)
			}
		}
	})
}
