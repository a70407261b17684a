package client

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual.

// limitByQuota makes chain admit one write to the prefix "lab1/camera" in each interval, with a burst of one second.
func (m *mockCluster) limitByQuota(chain *mockChain, interval time.Duration) {
	var debtEnd time.Duration
	chain.intercept = interceptWrites(func() error {
		if chain.writes[len(chain.writes)-1].Name != "lab1/camera" {
			return nil
		}
		debtEnd = max(debtEnd, m.scheduler.Now())
		if excess := debtEnd - m.scheduler.Now() - time.Second; excess > 0 {
			return &Error{Code: ErrOverloaded, RetryAfterMilliseconds: 1 + uint32(min(excess, time.Second).Milliseconds())}
		}
		debtEnd += interval
		return nil
	})
}

func TestWritesUnderARateQuotaGoOldestFirstAtItsRate(t *testing.T) {
	for appendCount, interval := range map[int]time.Duration{20: 2 * time.Second, 2000: 10 * time.Millisecond} {
		runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
			m.warmUp(c)
			m.chains[0].isForgetful = true
			m.limitByQuota(m.chains[0], interval)
			start, writeCount := m.scheduler.Now(), m.countWrites()
			var order []int
			platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
				m.scheduler.Sleep(time.Duration(index) * interval / 20)
				m.appendText(c, "lab1/camera", "frame")
				order = append(order, index)
			})
			for position, index := range order {
				if position > index+2 {
					t.Fatalf("interval=%v: append %d ended at position %d, expected at most 2 later", interval, index, position)
				}
			}
			duration, writeCount := m.scheduler.Now()-start, m.countWrites()-writeCount
			if limit := time.Duration(appendCount) * interval; duration > limit || writeCount > 4*appendCount {
				t.Errorf("interval=%v: %d writes in %v, expected at most %d in %v", interval, writeCount, duration, 4*appendCount, limit)
			}
			if actual := c.topology.findChain(0).rateQueues.count.Load(); actual != 0 {
				t.Errorf("%d rate queues remain, expected 0", actual)
			}
		})
	}
}

func TestRateQuotaDelaysNoOtherPrefix(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		m.limitByQuota(m.chains[0], time.Second)
		platform.RunParallel(m.process, 10, 10, func(index int) {
			if index > 0 {
				m.appendText(c, "lab1/camera", "frame")
				return
			}
			m.scheduler.Sleep(2 * time.Second)
			if _, latency := m.appendText(c, "lab2/camera", "frame"); latency > 5*time.Millisecond {
				t.Errorf("latency = %v, expected at most 5ms", latency)
			}
		})
	})
}

func TestAppendsThatWaitForARateQuotaLeaveAFailedChain(t *testing.T) {
	const appendCount, failureTime, maxDelay = 50, 2 * time.Second, 1500 * time.Millisecond
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		home, _ := m.appendText(c, "lab1/camera", "frame")
		m.limitByQuota(m.chains[home], time.Second)
		m.scheduler.After(failureTime, m.chains[home].killServers)
		latencies := make([]time.Duration, appendCount)
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) { _, latencies[index] = m.appendText(c, "lab1/camera", "frame") })
		if actual := slices.Max(latencies) - failureTime; actual > maxDelay {
			t.Errorf("the last receipt came %v after the failure, expected at most %v", actual, maxDelay)
		}
	})
}

func TestWriteThatARateQuotaNeverAdmitsTimesOut(t *testing.T) {
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.chains[0].intercept = interceptWrites(func() error { return &protocol.Error{Code: ErrOverloaded, RetryAfterMilliseconds: 1000} })
		platform.RunParallel(m.process, 5, 5, func(int) {
			_, err := c.Append(t.Context(), "lab1/camera", []byte("frame"))
			expectCode(t, err, ErrOverloaded)
		})
		if actual := m.scheduler.Now().Round(time.Second); actual != c.timeout {
			t.Errorf("the appends failed after %v, expected %v", actual, c.timeout)
		}
	})
}
