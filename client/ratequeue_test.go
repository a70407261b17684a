package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual.

// limitByQuota makes chain admit one write to the prefix "lab1/camera" in each interval, with a burst of one second.
func (m *mockCluster) limitByQuota(chain *mockChain, interval time.Duration) {
	m.limitByNamedQuota(chain, interval, "lab1/camera")
}

func (m *mockCluster) limitByNamedQuota(chain *mockChain, interval time.Duration, quotaName string) {
	var debtEnd time.Duration
	chain.intercept = interceptWrites(func() error {
		if write := chain.writes[len(chain.writes)-1]; write.Name != "lab1/camera" || write.IsRepeatOnly {
			return nil
		}
		debtEnd = max(debtEnd, m.scheduler.Now())
		if excess := debtEnd - m.scheduler.Now() - time.Second; excess > 0 {
			return &Error{Code: ErrOverloaded, QuotaName: quotaName, RetryAfterMilliseconds: 1 + uint32(min(excess, time.Second).Milliseconds())}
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

// A head of v0.6 names no quota, and refuses a write with an unknown flag as malformed.
func TestRateQuotaOfAnEarlierReleaseKeepsTheOrderWithoutRepeatChecks(t *testing.T) {
	const appendCount, interval = 500, 20 * time.Millisecond
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		m.limitByNamedQuota(m.chains[0], interval, "")
		var order []int
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			m.scheduler.Sleep(time.Duration(index) * interval / 20)
			_, err := c.Append(t.Context(), "lab1/camera", []byte("frame"), WithIdempotencyKey(fmt.Sprint(index)))
			m.requireSuccess(err)
			order = append(order, index)
		})
		for position, index := range order {
			if position > index+2 {
				t.Fatalf("append %d ended at position %d, expected at most 2 later", index, position)
			}
		}
		writes := m.chains[0].writes
		if len(writes) > 4*appendCount || slices.ContainsFunc(writes, func(write protocol.WriteRequest) bool { return write.IsRepeatOnly }) {
			t.Errorf("%d writes were sent, expected at most %d, and none with IsRepeatOnly", len(writes), 4*appendCount)
		}
	})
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
			for _, prefix := range []string{"lab2/camera", "lab1/sequencer"} {
				if _, latency := m.appendText(c, prefix, "frame"); latency > 5*time.Millisecond {
					t.Errorf("latency of %s = %v, expected at most 5ms", prefix, latency)
				}
			}
		})
	})
}

func TestRateQuotaDelaysNoRepeatAndKeepsTheOrderOfNewKeys(t *testing.T) {
	const appendCount, interval = 500, 20 * time.Millisecond
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		appendKeyed := func(index int) {
			_, err := c.Append(t.Context(), "lab1/camera", []byte("frame"), WithIdempotencyKey(fmt.Sprint(index)))
			m.requireSuccess(err)
		}
		appendKeyed(0)
		m.limitByQuota(m.chains[0], interval)
		var order []int
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			if index > 0 {
				m.scheduler.Sleep(time.Duration(index) * interval / 20)
				appendKeyed(index)
				order = append(order, index)
				return
			}
			m.scheduler.Sleep(time.Second)
			start := m.scheduler.Now()
			appendKeyed(0)
			if latency := m.scheduler.Now() - start; latency > 5*time.Millisecond {
				t.Errorf("latency of the repeat = %v, expected at most 5ms", latency)
			}
		})
		for position, index := range order {
			if position > index+2 {
				t.Fatalf("append %d ended at position %d, expected at most 2 later", index, position)
			}
		}
	})
}

func TestRateQuotaDelaysNoRepeatAfterAnEpochChange(t *testing.T) {
	const newCount, repeatCount, maxLatency = 20, 60, 5 * time.Second
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "lab1/camera", "frame", WithIdempotencyKey("stored"))
		m.limitByQuota(m.chains[0], time.Second)
		m.scheduler.After(2*time.Second, func() { m.changeEpoch(0, 1, 2) })
		platform.RunParallel(m.process, newCount+repeatCount, newCount+repeatCount, func(index int) {
			if index >= repeatCount {
				m.appendText(c, "lab1/camera", "frame")
				return
			}
			m.scheduler.Sleep(2*time.Second + time.Duration(index)*50*time.Millisecond)
			if _, latency := m.appendText(c, "lab1/camera", "frame", WithIdempotencyKey("stored")); latency > maxLatency {
				t.Errorf("latency of repeat %d = %v, expected at most %v", index, latency, maxLatency)
			}
		})
	})
}

// Once the camera's quota has refused its writes, that of its lab refuses the first attempt of each.
func TestWriteThatTwoRateQuotasDelayAdvancesBothQueues(t *testing.T) {
	// A queue without receipts starts one write per maxRateWait.
	const appendCount, maxDuration = 100, 100 * maxRateWait / 4
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.warmUp(c)
		start, chain, isRefused := m.scheduler.Now(), m.chains[0], map[uint64]bool{}
		chain.intercept = interceptWrites(func() error {
			sequence := chain.writes[len(chain.writes)-1].Request.Sequence
			switch {
			case m.scheduler.Now()-start < time.Second:
				return &Error{Code: ErrOverloaded, QuotaName: "lab1/camera", RetryAfterMilliseconds: 1000}
			case !isRefused[sequence]:
				isRefused[sequence] = true
				return &Error{Code: ErrOverloaded, QuotaName: "lab1", RetryAfterMilliseconds: 10}
			}
			return nil
		})
		platform.RunParallel(m.process, appendCount, appendCount, func(int) { m.appendText(c, "lab1/camera", "frame") })
		if actual := m.scheduler.Now() - start; actual > maxDuration {
			t.Errorf("the appends took %v, expected at most %v", actual, maxDuration)
		}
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
