package client

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestAppendLeavesAChainWithoutAnEpoch(t *testing.T) {
	runMock(t, 3, func(m *mockCluster, c *Client) {
		ranking := m.rankChains()
		m.chains[ranking[0]].projection = nil
		for range 5 {
			if chain, latency := m.appendText(c, "camera", "frame"); chain != ranking[1] || latency > 50*time.Millisecond {
				t.Errorf("receipt from chain %d after %v, expected chain %d within 50ms", chain, latency, ranking[1])
			}
			m.scheduler.Sleep(200 * time.Millisecond)
		}
	})
}

func TestAppendFindsTheOnlyChainThatStarts(t *testing.T) {
	for _, isListening := range []bool{true, false} {
		for rank := range 3 {
			runMock(t, 3, func(m *mockCluster, c *Client) {
				_, err := c.startOperation(t.Context()).waitForMap(0)
				m.requireSuccess(err)
				c.topology.chains = map[uint32]*chainView{}
				for _, chain := range m.chains {
					chain.projection = nil
					for _, server := range chain.servers {
						if !isListening {
							server.kill()
						}
					}
				}
				expected := m.rankChains()[rank]
				m.process.Go(func() {
					m.scheduler.Sleep(3 * time.Second)
					m.changeEpoch(expected, 0, 1, 2)
					for _, server := range m.chains[expected].servers {
						if !isListening {
							server.start()
						}
					}
				})
				if chain, latency := m.appendText(c, "camera", "frame"); chain != expected || latency > 5*time.Second {
					t.Errorf("is_listening=%t: receipt from chain %d after %v, expected chain %d within 5s", isListening, chain, latency, expected)
				}
			})
		}
	}
}

// A linear search would take minutes here, and constant work takes a fraction of a second.
func TestWatchingTakesConstantTimePerCall(t *testing.T) {
	const watcherCount, timeout = 300_000, 20 * time.Second
	p := &poller{isRunning: true}
	signals := make([]platform.Signal, watcherCount)
	start := time.Now()
	for index := range signals {
		signals[index] = platform.System{}.NewSignal()
		p.watch(signals[index])
		p.watch(signals[index])
		if index%2 == 1 {
			p.unwatch(signals[index-1])
		}
		if time.Since(start) > timeout {
			t.Fatalf("%d of %d calls watched within %v", index, watcherCount, timeout)
		}
	}
	if actual := len(p.watchers.signals); actual != watcherCount/2 {
		t.Fatalf("%d watchers, expected %d", actual, watcherCount/2)
	}
	p.notifyWatchers()
	for index := 1; index < watcherCount; index += 2 {
		if !signals[index].Wait(t.Context(), timeout) {
			t.Fatalf("signal %d was not notified", index)
		}
	}
}

func TestReadFromAnAddedChainOutlastsAPause(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "first")
		m.addChain()
		m.chains[0].isFull = true
		receipt, err := m.newClient().Append(t.Context(), "camera", []byte("frame"))
		m.requireSuccess(err)
		resumeTime := m.scheduler.Now() + 2*time.Second
		m.chains[0].intercept = func(protocol.Type) error {
			m.scheduler.Sleep(max(resumeTime-m.scheduler.Now(), 0))
			return nil
		}
		if actual, err := c.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != "frame" {
			t.Errorf("ReadReceipt = %q, %v; expected \"frame\"", actual, err)
		}
	})
}

func TestQueuedLargeAppendsTimeOutWhileNoServerRuns(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "first")
		m.network.WindowBytes = 4 << 20
		for _, server := range m.chains[0].servers {
			server.process.SetPaused(true)
		}
		const appendCount = 40
		blob, failureCount := make([]byte, 1<<20), 0
		for range appendCount {
			m.process.Go(func() {
				if _, err := c.Append(t.Context(), "camera", blob); errors.Is(err, ErrUnavailable) {
					failureCount++
				}
			})
		}
		m.scheduler.Sleep(c.timeout * 3 / 2)
		if failureCount != appendCount {
			t.Errorf("%d appends were unavailable after %v, expected %d", failureCount, c.timeout*3/2, appendCount)
		}
	})
}

func TestSilentConnectionIsClosedAlthoughUnsentCallsAreCanceled(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "first")
		head := m.chains[0].servers[0]
		m.network.Block(m.clientHost, head.host)
		// This frame fills the socket buffer, so later ones stay in the client.
		blocking := c.pool.start(head.server.Address, protocol.TypeWrite, nil, buffer.Get(4<<20), m.process.NewSignal())
		const callTimeout = 500 * time.Millisecond
		for range disconnectTimeout/callTimeout + 2 {
			call := c.pool.start(head.server.Address, protocol.TypeWrite, nil, nil, m.process.NewSignal())
			m.scheduler.Sleep(callTimeout)
			call.Cancel()
			_, _ = c.pool.finish(call, regularIdleTimeout)
		}
		if !blocking.IsDone() {
			t.Errorf("the connection is open after %v of silence, expected it to be closed", disconnectTimeout+2*callTimeout)
		}
	})
}
