package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// countingNetwork counts connection attempts, each of which would cost a TLS handshake.
type countingNetwork struct {
	platform.Network
	dialCount int
}

func (n *countingNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	n.dialCount++
	return n.Network.Dial(address, timeout)
}

func TestBacklogDoesNotMultiplyRetriesWhileEveryChainIsSealed(t *testing.T) {
	const outageDuration, appendCount = 14 * time.Second, 280
	runMock(t, 40, func(m *mockCluster, _ *Client) {
		sockets := &countingNetwork{Network: m.sockets}
		m.sockets = sockets
		c := m.newClient()
		c.timeout = DefaultTimeout
		m.appendText(c, "camera", "before")

		requestCounts := map[protocol.Type]int{}
		for _, chain := range m.chains {
			chain.intercept = func(requestType protocol.Type) error {
				requestCounts[requestType]++
				if requestType == protocol.TypeWrite {
					return &Error{Code: ErrWrongEpoch, Projection: chain.projection}
				}
				return nil
			}
		}
		recoveryTime := m.scheduler.Now() + outageDuration
		m.scheduler.After(outageDuration, func() {
			writeCount, pollCount := requestCounts[protocol.TypeWrite], requestCounts[protocol.TypeTopology]
			if writeCount > 500 || pollCount > 300 || sockets.dialCount > 45 {
				t.Errorf("writes=%d polls=%d dials=%d in %v, expected at most 500, 300 and 45", writeCount, pollCount, sockets.dialCount, outageDuration)
			}
			for id, chain := range m.chains {
				chain.intercept = nil
				m.changeEpoch(id, 0, 1, 2)
			}
		})
		platform.RunParallel(m.process, appendCount, appendCount, func(index int) {
			platform.Sleep(m.process, time.Duration(index)*outageDuration/appendCount)
			m.appendText(c, "camera", "frame")
		})
		if actual := m.scheduler.Now() - recoveryTime; actual > 1500*time.Millisecond {
			t.Errorf("the last append returned %v after the recovery, expected at most 1.5s", actual)
		}
	})
}

func TestAppendsResumeWithoutEpochChangeAndReadsContinue(t *testing.T) {
	const outageDuration = 9 * time.Second
	runMock(t, 1, func(m *mockCluster, c *Client) {
		c.timeout = DefaultTimeout
		receipt, err := c.Append(t.Context(), "camera", []byte("before"))
		m.requireSuccess(err)
		m.chains[0].intercept = interceptWrites(func() error { return &Error{Code: ErrWrongEpoch} })
		m.scheduler.After(outageDuration, func() { m.chains[0].intercept = nil })
		platform.RunParallel(m.process, 20, 20, func(index int) {
			if index > 0 {
				if _, latency := m.appendText(c, "camera", "frame"); latency > outageDuration+4*time.Second {
					t.Errorf("latency = %v, expected at most 4s more than the outage of %v", latency, outageDuration)
				}
				return
			}
			platform.Sleep(m.process, outageDuration/2)
			start := m.scheduler.Now()
			_, err := c.ReadReceipt(t.Context(), receipt)
			if latency := m.scheduler.Now() - start; err != nil || latency > 10*time.Millisecond {
				t.Errorf("read during the outage returned %v after %v, expected success within 10ms", err, latency)
			}
		})
	})
}
