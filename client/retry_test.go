package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The durations in this file are virtual, so they do not depend on the machine.

func expectCode(t *testing.T, actual error, expected Code) {
	t.Helper()
	if coded, ok := errors.AsType[*Error](actual); !ok || coded.Code != expected || !strings.HasPrefix(actual.Error(), expected.Error()) {
		t.Errorf("error = %v, expected an *Error with code %q", actual, expected)
	}
}

func TestIdleClientKeepsOneConnectionAndOneTask(t *testing.T) {
	runMock(t, 4, func(m *mockCluster, c *Client) {
		for range 10 {
			m.appendText(c, "camera", "frame")
		}
		m.scheduler.Sleep(time.Second)
		// The tasks are this test and the connection's reader.
		if connections, tasks := m.countConnections(), m.process.taskCount; connections != 1 || tasks != 2 {
			t.Errorf("connections=%d tasks=%d, expected 1 and 2", connections, tasks)
		}
		for index, write := range m.chains[m.rankChains()[0]].writes {
			if write.IsRetry || write.Request.Sequence != uint64(index+1) || write.Acknowledged != uint64(index) {
				t.Errorf("write %d = %+v, expected a first attempt that acknowledges its predecessor", index, write)
			}
		}
		m.requireSuccess(c.Close())
		m.scheduler.Sleep(time.Second)
		_, err := c.Append(t.Context(), "camera", []byte("frame"))
		expectCode(t, err, ErrUnavailable)
		if connections, tasks := m.countConnections(), m.process.taskCount; connections != 0 || tasks != 1 {
			t.Errorf("after Close connections=%d tasks=%d, expected 0 and 1", connections, tasks)
		}
	})
}

func TestDiscoveryHedgesPastSilentEndpoints(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.changeEpoch(0, 0, 1)
		m.chains[0].servers[2].host.PowerOff()
		if _, latency := m.appendText(c, "camera", "frame"); latency > 200*time.Millisecond {
			t.Errorf("latency = %v, expected at most 200ms", latency)
		}
	})
}

func TestDiscoveryFailsEarly(t *testing.T) {
	testCases := []struct {
		name     string
		prepare  func(chain *mockChain)
		isRead   bool
		expected Code
		limit    time.Duration
	}{
		{"refused token", func(chain *mockChain) {
			chain.intercept = func(protocol.Type) error { return protocol.Errorf(ErrUnauthenticated, "token is revoked") }
		}, false, ErrUnauthenticated, 300 * time.Millisecond},
		{"no process listens", func(chain *mockChain) {
			for _, server := range chain.servers {
				server.kill()
			}
		}, true, ErrUnavailable, 3 * time.Second},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runMock(t, 1, func(m *mockCluster, c *Client) {
				testCase.prepare(m.chains[0])
				var err error
				if testCase.isRead {
					_, err = c.Read(t.Context(), record.FileName{Prefix: "camera", Epoch: m.chains[0].projection.ID()}.String(), 0, 1)
				} else {
					_, err = c.Append(t.Context(), "camera", []byte("frame"))
				}
				expectCode(t, err, testCase.expected)
				if actual := m.scheduler.Now(); actual > testCase.limit {
					t.Errorf("failed after %v, expected at most %v", actual, testCase.limit)
				}
			})
		})
	}
}

func TestFirstAppendOutlastsRestartOfEveryServer(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		const outageDuration = 8 * time.Second
		for _, server := range m.chains[0].servers {
			server.kill()
			m.scheduler.After(outageDuration, server.start)
		}
		if _, latency := m.appendText(c, "camera", "frame"); latency > outageDuration+time.Second {
			t.Errorf("latency = %v, expected at most 1s more than %v", latency, outageDuration)
		}
	})
}

func TestAppendResumesAfterHeadFailure(t *testing.T) {
	testCases := []struct {
		name        string
		fail        func(head *mockServer)
		changeDelay time.Duration
	}{
		{"killed", (*mockServer).kill, 100 * time.Millisecond},
		{"paused", func(head *mockServer) { head.process.SetPaused(true) }, 5 * time.Second},
		{"powered off", func(head *mockServer) { head.process.Kill(); head.host.PowerOff() }, 5 * time.Second},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runMock(t, 1, func(m *mockCluster, c *Client) {
				m.appendText(c, "camera", "first")
				testCase.fail(m.chains[0].servers[0])
				m.scheduler.After(testCase.changeDelay, func() { m.changeEpoch(0, 1, 2) })
				if _, latency := m.appendText(c, "camera", "second"); latency > testCase.changeDelay+250*time.Millisecond {
					t.Errorf("latency = %v, expected at most 250ms more than the epoch change at %v", latency, testCase.changeDelay)
				}
				if writes := m.chains[0].writes; len(writes) != 2 || !writes[1].IsRetry || writes[1].Request.Sequence != 2 {
					t.Errorf("writes = %+v, expected sequence 2 once, as a retry", writes)
				}
			})
		})
	}
}

func TestAttemptAfterAnUnloggedOneIsNoRetry(t *testing.T) {
	for _, isUnlogged := range []bool{false, true} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			m.appendText(c, "camera", "first")
			m.chains[0].intercept = interceptWrites(func() error {
				m.chains[0].intercept = nil
				return &protocol.Error{Code: ErrWrongEpoch, IsUnlogged: isUnlogged}
			})
			m.appendText(c, "camera", "second")
			if writes := m.chains[0].writes; writes[len(writes)-1].IsRetry == isUnlogged {
				t.Errorf("is_unlogged=%t: writes = %+v, expected the last to have IsRetry=%t", isUnlogged, writes, !isUnlogged)
			}
		})
	}
}

func TestPinnedAppendWaitsWithoutResending(t *testing.T) {
	runMock(t, 3, func(m *mockCluster, c *Client) {
		expected := m.rankChains()[0]
		m.chains[expected].intercept = interceptWrites(func() error { m.scheduler.Sleep(2 * time.Second); return nil })
		if actual, _ := m.appendText(c, "camera", "frame", Pinned()); actual != expected || len(m.chains[expected].writes) != 1 {
			t.Errorf("chain=%d writes=%d, expected chain %d and 1 write", actual, len(m.chains[expected].writes), expected)
		}
	})
}

func TestAppendMovesAndReturns(t *testing.T) {
	refuseWrites := func(code Code) func(*mockCluster, int) {
		return func(m *mockCluster, chain int) {
			m.chains[chain].intercept = interceptWrites(func() error { return protocol.Errorf(code, "injected") })
		}
	}
	testCases := []struct {
		name string
		fail func(m *mockCluster, chain int)
	}{
		{"paused head", func(m *mockCluster, chain int) { m.chains[chain].servers[0].process.SetPaused(true) }},
		{"overloaded", refuseWrites(ErrOverloaded)},
		{"sealed", refuseWrites(ErrWrongEpoch)},
		{"full", refuseWrites(ErrNoSpace)},
		{"read-only", func(m *mockCluster, chain int) { m.changeEpoch(chain, 0) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runMock(t, 3, func(m *mockCluster, c *Client) {
				ranking := m.rankChains()
				m.appendText(c, "camera", "before")
				testCase.fail(m, ranking[0])
				for index, limit := range []time.Duration{110 * time.Millisecond, 5 * time.Millisecond} {
					if actual, latency := m.appendText(c, "camera", "moved"); actual != ranking[1] || latency > limit {
						t.Errorf("append %d: chain=%d latency=%v, expected chain %d within %v", index, actual, latency, ranking[1], limit)
					}
				}
				if moved := m.chains[ranking[1]].writes[0]; moved.IsRetry || moved.Request.Sequence != 2 {
					t.Errorf("moved write = %+v, expected sequence 2 as this chain's first attempt", moved)
				}

				m.chains[ranking[0]].intercept = nil
				m.chains[ranking[0]].servers[0].process.SetPaused(false)
				if testCase.name == "read-only" {
					m.changeEpoch(ranking[0], 0, 1, 2)
				}
				var actual int
				for range 10 {
					m.scheduler.Sleep(time.Second)
					actual, _ = m.appendText(c, "camera", "after")
				}
				if actual != ranking[0] {
					t.Errorf("after recovery chain=%d, expected chain %d", actual, ranking[0])
				}
				for range regularIdleTimeout / time.Second {
					m.scheduler.Sleep(time.Second)
					m.appendText(c, "camera", "after")
				}
				if connections := m.countConnections(); connections != 1 {
					t.Errorf("%d connections after the idle timeout, expected 1", connections)
				}
			})
		})
	}
}

func TestFirstReceiptWins(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		for rank, delay := range []time.Duration{150 * time.Millisecond, time.Second} {
			m.chains[ranking[rank]].intercept = interceptWrites(func() error { m.scheduler.Sleep(delay); return nil })
		}
		actual, latency := m.appendText(c, "camera", "frame")
		if actual != ranking[0] || latency > 160*time.Millisecond || len(m.chains[ranking[1]].writes) != 1 {
			t.Errorf("chain=%d latency=%v, expected chain %d after 150ms, with an attempt on the other", actual, latency, ranking[0])
		}
	})
}

func TestSaturationCausesFewDuplicates(t *testing.T) {
	runMock(t, 8, func(m *mockCluster, c *Client) {
		const appendCount = 200
		for _, chain := range m.chains {
			chain.intercept = interceptWrites(func() error {
				m.scheduler.Sleep(m.scheduler.DrawDuration(200*time.Millisecond, 600*time.Millisecond))
				return nil
			})
		}
		for range appendCount {
			m.appendText(c, "camera", "frame")
		}
		writeCount := 0
		for _, chain := range m.chains {
			writeCount += len(chain.writes)
		}
		if writeCount > appendCount+5 {
			t.Errorf("%d appends sent %d writes, expected at most 5 more", appendCount, writeCount)
		}
	})
}

func TestStallTimeoutOfFastChainIsShort(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		var first int
		for range 20 {
			first, _ = m.appendText(c, "camera", "before")
		}
		m.chains[first].servers[0].process.SetPaused(true)
		if _, latency := m.appendText(c, "camera", "frame"); latency > 30*time.Millisecond {
			t.Errorf("latency = %v, expected at most 30ms", latency)
		}
	})
}

func TestLatencyTailCausesFewDuplicates(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		const appendCount = 3000
		for _, chain := range m.chains {
			chain.intercept = interceptWrites(func() error {
				if len(chain.writes)%20 == 0 {
					m.scheduler.Sleep(45 * time.Millisecond)
				}
				return nil
			})
		}
		for range appendCount {
			m.appendText(c, "camera", "frame")
		}
		if actual := len(m.chains[0].writes) + len(m.chains[1].writes) - appendCount; actual > appendCount/350 {
			t.Errorf("%d appends sent %d extra writes, expected at most %d", appendCount, actual, appendCount/350)
		}
	})
}

func TestAllConcurrentAppendsLeaveStalledChain(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		first, _ := m.appendText(c, "camera", "before")
		m.chains[first].servers[0].process.SetPaused(true)
		platform.RunParallel(m.process, 200, 200, func(int) {
			if _, latency := m.appendText(c, "camera", "frame"); latency > 150*time.Millisecond {
				t.Errorf("latency = %v, expected at most 150ms", latency)
			}
		})
	})
}

func TestAppendPrefersThreeMembers(t *testing.T) {
	runMock(t, 3, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		expectChain := func(rank int) {
			var actual int
			for range 5 {
				m.scheduler.Sleep(time.Second)
				actual, _ = m.appendText(c, "camera", "frame")
			}
			if actual != ranking[rank] {
				t.Errorf("chain = %d, expected rank %d of %v", actual, rank, ranking)
			}
		}
		m.changeEpoch(ranking[0], 0, 1)
		expectChain(1)
		m.changeEpoch(ranking[1], 0, 1)
		expectChain(0)
		m.changeEpoch(ranking[1], 0, 1, 2)
		expectChain(1)
		m.changeEpoch(ranking[0], 0, 1, 2)
		expectChain(0)
	})
}

func TestFinalErrorReportsAmbiguity(t *testing.T) {
	testCases := []struct {
		name     string
		refusals []Code
		expected Code
	}{
		{"full", []Code{ErrNoSpace}, ErrNoSpace},
		{"full after overload", []Code{ErrOverloaded, ErrNoSpace}, ErrNoSpace},
		{"full after an unknown outcome", []Code{ErrUnavailable, ErrNoSpace}, ErrUnavailable},
		{"overloaded until the timeout", []Code{ErrOverloaded}, ErrOverloaded},
		{"overloaded after an unknown outcome", []Code{ErrWrongEpoch, ErrOverloaded}, ErrUnavailable},
		{"sealed until the timeout", []Code{ErrWrongEpoch}, ErrUnavailable},
		{"outside the scope", []Code{ErrPermissionDenied}, ErrPermissionDenied},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			for _, chainCount := range []int{1, 3} {
				runMock(t, chainCount, func(m *mockCluster, c *Client) {
					attemptCount := 0
					for _, chain := range m.chains {
						chain.intercept = interceptWrites(func() error {
							attemptCount++
							return protocol.Errorf(testCase.refusals[min(attemptCount, len(testCase.refusals))-1], "injected")
						})
					}
					_, err := c.Append(t.Context(), "camera", []byte("frame"))
					expectCode(t, err, testCase.expected)
					if attemptCount > 120*chainCount {
						t.Errorf("%d attempts in 10s on %d chains, expected backoff", attemptCount, chainCount)
					}
				})
			}
		})
	}
}

// cancelingRuntime ends a wait with its context, as the operating system's runtime does. The scheduler examines a context only before a wait.
type cancelingRuntime struct {
	platform.Runtime
	// selectingSignals are in a wait that a context can end.
	selectingSignals signalSet
}

type cancelingSignal struct {
	platform.Signal
	runtime *cancelingRuntime
}

func (r *cancelingRuntime) NewSignal() platform.Signal {
	return cancelingSignal{r.Runtime.NewSignal(), r}
}

func (s cancelingSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	if ctx.Done() != nil {
		s.runtime.selectingSignals.add(s.Signal)
		defer s.runtime.selectingSignals.remove(s.Signal)
	}
	return s.Signal.Wait(ctx, timeout)
}

func TestCancellationIsReported(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, _ *Client) {
		runtime := &cancelingRuntime{Runtime: m.process}
		c, err := New(platform.Inject(Config{Endpoints: listAddresses(listServers(m.clusterMap))}, runtime, m.sockets))
		m.requireSuccess(err)
		m.chains[0].servers[0].process.SetPaused(true)
		ctx, cancel := context.WithCancel(t.Context())
		m.scheduler.After(time.Second, func() {
			cancel()
			runtime.selectingSignals.notify()
		})
		_, err = c.Append(ctx, "camera", []byte("frame"))
		expectCode(t, err, ErrUnavailable)
		if !errors.Is(err, context.Canceled) || m.scheduler.Now() > 1200*time.Millisecond {
			t.Errorf("error = %v after %v, expected context.Canceled after 1s", err, m.scheduler.Now())
		}
	})
}

func TestDamagedResponsesAreRetried(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		responseCount := 0
		m.chains[0].alterResponse = func(body []byte) {
			responseCount++
			if responseCount%2 == 1 {
				body[len(body)-2] ^= 1
			}
		}
		receipt, err := c.Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		actual, err := c.Read(t.Context(), receipt.File, receipt.Offset, receipt.Length)
		if err != nil || string(actual) != "frame" || receipt.Checksum != ComputeChecksum(actual) || len(m.chains[0].entries) != 1 {
			t.Errorf("read %q, %v with receipt %+v and %d records; expected the blob once", actual, err, receipt, len(m.chains[0].entries))
		}
	})
}

func TestAcknowledgedStaysBelowOutstandingWrites(t *testing.T) {
	var s sequencer
	var write record.Record
	for range 4 {
		s.assign(&write)
	}
	for _, step := range []struct{ finished, expected uint64 }{{2, 0}, {4, 0}, {1, 2}, {3, 4}} {
		s.finish(step.finished)
		s.assign(&write)
		if write.Acknowledged != step.expected {
			t.Errorf("after sequence %d returned, acknowledged = %d, expected %d", step.finished, write.Acknowledged, step.expected)
		}
	}
}

func TestAppendsLeaveCongestedChains(t *testing.T) {
	for _, test := range []struct{ congestedCount, expectedRank, expectedRunLength int }{{0, 0, 60}, {1, 1, 10}, {2, 2, 10}} {
		runMock(t, 3, func(m *mockCluster, c *Client) {
			ranking := m.rankChains()
			// The latency rises gradually, as a queue does, so no append stalls. A client
			// leaves at a random time, and stays away for at least 5 s.
			const maxStepCount = 80
			for step, runLength := 0, 0; runLength < test.expectedRunLength; step++ {
				for _, id := range ranking[:test.congestedCount] {
					m.chains[id].intercept = func(protocol.Type) error {
						platform.Sleep(m.chains[id].servers[0].process, time.Duration(step)*4*time.Millisecond)
						return nil
					}
				}
				actual, _ := m.appendText(c, "camera", "frame")
				runLength++
				if actual != ranking[test.expectedRank] {
					runLength = 0
				}
				if step == maxStepCount {
					t.Errorf("%+v: append %d went to chain %d of ranking %v", test, step, actual, ranking)
					return
				}
			}
		})
	}
}

func TestOverlappingCallsDoNotKeepASilentConnectionOpen(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.chains[0].intercept = func(protocol.Type) error {
			m.scheduler.Sleep(time.Minute)
			return nil
		}
		startCall := func() pooledCall {
			return c.pool.start(m.chains[0].servers[0].host.Address, protocol.TypeTopology, []byte("{}"), nil, c.runtime.NewSignal())
		}
		overlapping := startCall()
		for range 7 {
			call := startCall()
			m.scheduler.Sleep(time.Second)
			_, _ = c.pool.finish(call, regularIdleTimeout)
		}
		if !overlapping.IsDone() {
			t.Error("the connection is open after 7s without a response, expected it closed")
		}
	})
}
