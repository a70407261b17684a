package manager

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// linkTestBytes exceed a jumbo frame, and stay within the size limit of a heartbeat request.
	linkTestBytes = 16 << 10
	// bandwidthTestConcurrency heartbeats of that size are in flight. They bound what a failed test leaves in a slow link's queue.
	bandwidthTestConcurrency = 8
)

// ListFailedLinks returns the members that keep failing this member's link tests.
func (m *Manager) ListFailedLinks() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.monitor.ListFailedLinks()
}

// testLink sends heartbeat with padding to peer over a new connection, and gives the monitor the result.
// The test also fails while peer does not supply a seal's extension.
func (m *Manager) testLink(peer *topology.Peer, heartbeat protocol.Heartbeat, timeout time.Duration) {
	heartbeat.Padding = strings.Repeat(" ", linkTestBytes)
	client := transport.NewClient(m.Runtime, m.Network, peer.Address, "")
	err := client.CallJSON(m.Runtime.Context(), protocol.TypeHeartbeat, heartbeat, nil, timeout)
	client.Disconnect()
	if err == nil {
		err = m.Repairer.CheckSource(peer)
	}
	if err != nil {
		m.Logger.Debug("link test failed", "peer", peer.Name, "error", err)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.Tick(m.Runtime.Now())
	m.monitor.FinishLinkTest(peer.Name, err == nil)
	m.tickSignal.Notify()
}

// testBandwidth sends copies of heartbeat with padding over a new connection, and tells the monitor if test passes.
func (m *Manager) testBandwidth(test *membership.BandwidthTest, heartbeat protocol.Heartbeat) {
	peer := m.Topology.Snapshot().FindPeer(test.Peer)
	if peer == nil {
		return
	}
	client := transport.NewClient(m.Runtime, m.Network, peer.Address, "")
	defer client.Disconnect()
	if client.Connect(membership.AnswerTimeout) != nil {
		return
	}
	heartbeat.Padding = strings.Repeat(" ", linkTestBytes)
	request, start := transport.EncodeJSON(heartbeat), m.Runtime.Now()
	var hasFailed atomic.Bool
	platform.RunParallel(m.Runtime, test.SizeBytes/linkTestBytes+1, bandwidthTestConcurrency, func(int) {
		if hasFailed.Load() {
			return
		}
		response, err := client.Call(m.Runtime.Context(), protocol.TypeHeartbeat, request, nil, test.Timeout)
		response.Release()
		if elapsed := m.Runtime.Now().Sub(start); err != nil || elapsed < 0 || elapsed > test.Timeout {
			hasFailed.Store(true)
		}
	})
	m.Logger.Debug("bandwidth tested", "peer", peer.Name, "size_bytes", test.SizeBytes, "timeout", test.Timeout, "has_failed", hasFailed.Load())
	if hasFailed.Load() {
		return
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.RecordFastLink(test)
	m.tickSignal.Notify()
}
