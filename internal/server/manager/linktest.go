package manager

import (
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// linkTestBytes exceed a jumbo frame, and stay within the size limit of a heartbeat request.
const linkTestBytes = 16 << 10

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
