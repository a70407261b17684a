package client

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual. The heads report their load, whereas by default
// the mock's are of the first release.

func runMockWithLoad(t *testing.T, chainCount int, test func(m *mockCluster, c *Client)) {
	t.Helper()
	runMock(t, chainCount, func(m *mockCluster, c *Client) {
		for _, chain := range m.chains {
			chain.load = &protocol.Load{}
		}
		test(m, c)
	})
}

// warmUp appends until the client has measured its latency, and returns the chain that it uses.
func (m *mockCluster) warmUp(c *Client) (chain int) {
	for range 20 {
		chain, _ = m.appendText(c, "camera", "before")
	}
	return chain
}

func (m *mockCluster) countWrites() (count int) {
	for _, chain := range m.chains {
		count += len(chain.writes)
	}
	return count
}

func (m *mockCluster) setPaused(isPaused bool) {
	for _, chain := range m.chains {
		for _, server := range chain.servers {
			server.process.SetPaused(isPaused)
		}
	}
}

// limitWriteRate makes the chain serve one write at a time.
func (m *mockCluster) limitWriteRate(chain int, serviceTime time.Duration) {
	var busyUntil time.Duration
	m.chains[chain].intercept = interceptWrites(func() error {
		busyUntil = max(busyUntil, m.scheduler.Now()) + serviceTime
		m.scheduler.Sleep(busyUntil - m.scheduler.Now())
		return nil
	})
}

func (m *mockCluster) newCountingClient() (*Client, *countingNetwork) {
	sockets := &countingNetwork{Network: m.sockets}
	m.sockets = sockets
	return m.newClient(), sockets
}

func TestHeldWriteIsSentOnceAndHeldReadToTwoMembers(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		chain := m.chains[m.warmUp(c)]
		writeCount, readCount := m.countWrites(), 0
		chain.intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeRead {
				readCount++
			}
			if requestType != protocol.TypeTopology {
				m.scheduler.Sleep(3 * c.timeout)
			}
			return nil
		}
		receipt, err := c.Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		_, err = c.ReadReceipt(t.Context(), receipt)
		if writeCount = m.countWrites() - writeCount; err != nil || writeCount != 1 || readCount != 2 {
			t.Errorf("error=%v writes=%d reads=%d, expected 1 write and 2 reads", err, writeCount, readCount)
		}
	})
}

func TestTimeoutEndsARequestWithoutProgress(t *testing.T) {
	for name, testCase := range map[string]struct {
		load     protocol.Load
		multiple time.Duration
	}{"stalled": {protocol.Load{IsStalled: true}, 1}, "held forever": {protocol.Load{}, maxHoldMultiple}} {
		t.Run(name, func(t *testing.T) {
			runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
				m.warmUp(c)
				m.chains[0].load = &testCase.load
				m.chains[0].intercept = interceptWrites(func() error { m.scheduler.Sleep(time.Hour); return nil })
				start := m.scheduler.Now()
				_, err := c.Append(t.Context(), "camera", []byte("frame"))
				expectCode(t, err, ErrUnavailable)
				if actual, expected := (m.scheduler.Now() - start).Round(time.Second), testCase.multiple*c.timeout; actual != expected {
					t.Errorf("failed after %v, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestPauseOfEveryServerCausesNoCopy(t *testing.T) {
	const appendCount, pauseDuration = 400, 4 * time.Second
	runMockWithLoad(t, 20, func(m *mockCluster, _ *Client) {
		c, sockets := m.newCountingClient()
		m.warmUp(c)
		writeCount, dialCount := m.countWrites(), sockets.dialCount
		m.setPaused(true)
		m.scheduler.After(pauseDuration, func() { m.setPaused(false) })
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			platform.Sleep(m.process, time.Duration(index)*pauseDuration/appendCount)
			m.appendText(c, "camera", "frame")
		})
		m.scheduler.Sleep(time.Second)
		if writeCount, dialCount = m.countWrites()-writeCount, sockets.dialCount-dialCount; writeCount != appendCount || dialCount > 8 {
			t.Errorf("%d appends sent %d writes and opened %d connections, expected no copy and at most 8", appendCount, writeCount, dialCount)
		}
	})
}

// wakeCounter counts the waits on its signals.
type wakeCounter struct {
	platform.Runtime
	waitCount int
}

type countedSignal struct {
	platform.Signal
	counter *wakeCounter
}

func (r *wakeCounter) NewSignal() platform.Signal { return countedSignal{r.Runtime.NewSignal(), r} }

func (s countedSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	s.counter.waitCount++
	return s.Signal.Wait(ctx, timeout)
}

func TestBacklogDoesNotPollDuringAPause(t *testing.T) {
	const appendCount, pauseDuration = 1000, 4 * time.Second
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 3, func(m *mockCluster, _ *Client) {
		counter := &wakeCounter{Runtime: m.process}
		c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap))}, counter, m.sockets))
		m.requireSuccess(err)
		m.limitWriteRate(m.rankChains()[0], 100*time.Millisecond)
		m.warmUp(c)
		m.chains[m.rankChains()[0]].intercept = nil
		m.setPaused(true)
		m.scheduler.After(pauseDuration, func() {
			if limit := appendCount * int(2+pauseDuration/maxWait); counter.waitCount > limit {
				t.Errorf("%d appends waited %d times during the pause, expected at most %d", appendCount, counter.waitCount, limit)
			}
			m.setPaused(false)
		})
		platform.RunParallel(m.process, appendCount, appendCount, func(int) { m.appendText(c, "camera", blob) })
	})
}

func TestAppendThatAStalledHeadHandsBackMovesAtOnce(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		stalled := m.chains[m.warmUp(c)]
		entryCount := len(stalled.entries)
		stalled.load.IsStalled = true
		stalled.isHolding = true
		for _, limit := range []time.Duration{25 * time.Millisecond, 5 * time.Millisecond, 5 * time.Millisecond} {
			if actual, latency := m.appendText(c, "camera", "moved"); actual != ranking[1] || latency > limit {
				t.Errorf("chain=%d latency=%v, expected chain %d within %v", actual, latency, ranking[1], limit)
			}
			m.scheduler.Sleep(2 * time.Second)
		}
		stalled.load.IsStalled = false
		stalled.isHolding = false
		m.scheduler.Sleep(2 * time.Second)
		if actual := len(stalled.entries) - entryCount; actual != 0 {
			t.Errorf("the stalled chain stored %d copies, expected 0", actual)
		}
		if actual := m.warmUp(c); actual != ranking[0] {
			t.Errorf("chain after the recovery = %d, expected %d", actual, ranking[0])
		}
	})
}

func TestAppendMovesOnlyToAChainWithHeadroom(t *testing.T) {
	for name, load := range map[string]protocol.Load{"stalled": {IsStalled: true}, "full": {IsFull: true}, "queued": {QueueDelay: time.Second}} {
		t.Run(name, func(t *testing.T) {
			runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
				ranking := m.rankChains()
				m.chains[m.warmUp(c)].servers[0].process.SetPaused(true)
				m.chains[ranking[1]].load = &load
				actual, latency := m.appendText(c, "camera", "moved")
				if writeCount := len(m.chains[ranking[1]].writes); actual != ranking[2] || latency > 100*time.Millisecond || writeCount != 0 {
					t.Errorf("chain=%d latency=%v, with %d writes to the second chain; expected chain %d within 100ms", actual, latency, writeCount, ranking[2])
				}
			})
		})
	}
}

func TestBacklogWaitsInTheClientWithoutTimingOut(t *testing.T) {
	const appendCount, serviceTime = 2000, 10 * time.Millisecond
	blob := string(generateBytes(4096))
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.limitWriteRate(0, serviceTime)
		start := m.scheduler.Now()
		maxHeldCount := 0
		platform.RunParallel(m.process, appendCount, appendCount, func(int) {
			m.appendText(c, "camera", blob)
			maxHeldCount = max(maxHeldCount, len(m.chains[0].writes)-len(m.chains[0].entries))
		})
		duration := m.scheduler.Now() - start
		if m.countWrites() != appendCount || maxHeldCount > int(2*windowDelay/serviceTime) || duration > appendCount*serviceTime*101/100 {
			t.Errorf("writes=%d max_held=%d duration=%v, expected %d writes at the chain's rate, and a queue of about %v", m.countWrites(), maxHeldCount, duration, appendCount, windowDelay)
		}
	})
}

func TestOverloadWithDeadlinesKeepsGoodputAndLeavesNoCopy(t *testing.T) {
	const appendCount, serviceTime, timeout = 3000, 10 * time.Millisecond, 3 * time.Second
	blob := generateBytes(4096)
	runMockWithLoad(t, 1, func(m *mockCluster, c *Client) {
		m.limitWriteRate(0, serviceTime)
		receiptCount := 0
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			platform.Sleep(m.process, time.Duration(index)*serviceTime/3)
			_, err := c.Append(virtualDeadline{t.Context(), m.process.Now().Add(timeout)}, "camera", blob)
			if err == nil {
				receiptCount++
			} else if !errors.Is(err, ErrOverloaded) {
				t.Errorf("error = %v, expected overloaded", err)
			}
		})
		if expected := int(m.scheduler.Now()/serviceTime) * 95 / 100; receiptCount < expected || m.countWrites() != receiptCount {
			t.Errorf("receipts=%d writes=%d, expected as many, and at least %d", receiptCount, m.countWrites(), expected)
		}
	})
}

// virtualDeadline is a context whose deadline is on the scheduler's clock.
type virtualDeadline struct {
	context.Context
	deadline time.Time
}

func (c virtualDeadline) Deadline() (time.Time, bool) { return c.deadline, true }

func TestSlowLinkCarriesEachByteOnce(t *testing.T) {
	const bytesPerSecond = 125_000
	content := generateBytes(MaxBlobBytes)
	runMockWithLoad(t, 4, func(m *mockCluster, c *Client) {
		m.clientHost.BytesPerSecond = bytesPerSecond
		m.clientHost.ExtraLatency = 50 * time.Millisecond
		m.network.WindowBytes = 64 << 10
		var receipt Receipt
		for _, transfer := range []struct {
			name string
			run  func() error
		}{
			{"Append", func() (err error) { receipt, err = c.Append(t.Context(), "camera", content); return err }},
			{"ReadReceipt", func() error { _, err := c.ReadReceipt(t.Context(), receipt); return err }},
			{"PutObject", func() error { _, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(content)); return err }},
			{"WriteRange", func() error { _, err := readObjectRange(t, c, "run/a", 0, MaxBlobBytes); return err }},
		} {
			start := m.scheduler.Now()
			err := transfer.run()
			if actual, limit := m.scheduler.Now()-start, time.Second*MaxBlobBytes/bytesPerSecond*105/100; err != nil || actual > limit {
				t.Errorf("%s returned %v after %v, expected success within %v", transfer.name, err, actual, limit)
			}
		}
	})
}

func TestClientOpensNoConnectionsWhileItsChainLacksAMember(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, _ *Client) {
		c, sockets := m.newCountingClient()
		first := m.warmUp(c)
		m.chains[first].servers[0].kill()
		m.changeEpoch(first, 1, 2)
		var dialCount int
		for second := range 120 {
			if second == 10 {
				dialCount = sockets.dialCount
			}
			m.appendText(c, "camera", "frame")
			m.scheduler.Sleep(time.Second)
		}
		// The cluster map is refreshed about once a minute.
		if actual := sockets.dialCount - dialCount; actual > 6 {
			t.Errorf("%d connections were opened in 110 s, expected at most 6", actual)
		}
	})
}

func TestShortStallOfTheOtherChainDelaysAMoveOnlyBriefly(t *testing.T) {
	const stallDuration, maxLatency = 100 * time.Millisecond, 250 * time.Millisecond
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		other := m.chains[m.rankChains()[1]]
		m.chains[m.warmUp(c)].servers[0].process.SetPaused(true)
		other.load.IsStalled = true
		m.scheduler.After(stallDuration, func() { other.load.IsStalled = false })
		if _, latency := m.appendText(c, "camera", "moved"); latency > maxLatency {
			t.Errorf("latency = %v, expected at most %v", latency, maxLatency)
		}
	})
}

func TestAppendMovesToAChainWhosePauseHasJustEnded(t *testing.T) {
	const maxLatency = 150 * time.Millisecond
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		first, second := m.chains[m.warmUp(c)], m.chains[m.rankChains()[1]]
		first.servers[0].process.SetPaused(true)
		m.appendText(c, "camera", "moved")
		m.scheduler.Sleep(2 * time.Second)
		first.servers[0].process.SetPaused(false)
		second.load.IsStalled, second.isHolding = true, true
		m.scheduler.Sleep(10 * time.Millisecond)
		c.router.avoidChain(c.topology.findChain(uint32(m.rankChains()[0])), causeOverload, m.process.Now().Add(-140*time.Millisecond))
		if _, latency := m.appendText(c, "camera", "moved back"); latency > maxLatency {
			t.Errorf("latency = %v, expected at most %v", latency, maxLatency)
		}
	})
}
