package topology

import (
	"context"
	"sync/atomic"
	"time"

	"net"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// copyConnectionCount lets that many cores at each end encrypt background repair.
const copyConnectionCount = 4

// Peer is another server of the same chain.
type Peer struct {
	Name, Address string
	// Control carries heartbeats, confirmations and seals, which never wait behind
	// data. Reads carries lookups and blocks for clients, and Bulk the copies that a seal or a receipt waits for.
	Control, Reads, Bulk *transport.Client
	// copyClients take turns to carry background repair. Each connects on its first use.
	copyClients []*transport.Client
	copyCount   atomic.Uint64

	lastHeartbeat      atomic.Pointer[protocol.Heartbeat]
	isSilent, isClosed atomic.Bool
}

func newPeer(runtime *platform.TaskGroup, network platform.Network, server cluster.Server) *Peer {
	peer := &Peer{Name: server.Name, Address: server.Address}
	newClient := func() *transport.Client {
		return transport.NewClient(runtime, peerNetwork{network, runtime, peer}, server.Address, "")
	}
	peer.Control, peer.Reads, peer.Bulk = newClient(), newClient(), newClient()
	for range copyConnectionCount {
		peer.copyClients = append(peer.copyClients, newClient())
	}
	return peer
}

// peerNetwork keeps a late call from reconnecting to a closed peer, or after the server has stopped.
type peerNetwork struct {
	platform.Network
	runtime *platform.TaskGroup
	peer    *Peer
}

func (n peerNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	if n.peer.isClosed.Load() || n.runtime.IsStopped() {
		return nil, net.ErrClosed
	}
	return n.Network.Dial(address, timeout)
}

// Close fails the calls in flight and all later ones.
func (p *Peer) Close() {
	p.isClosed.Store(true)
	p.Control.Disconnect()
	p.Disconnect()
}

// RecordHeartbeat stores the peer's answer, or nil if it did not answer.
func (p *Peer) RecordHeartbeat(heartbeat *protocol.Heartbeat) {
	p.isSilent.Store(heartbeat == nil)
	if heartbeat != nil {
		p.lastHeartbeat.Store(heartbeat)
	}
}

// SetRoundTrip extends the timeouts of later calls to the peer by roundTrip.
func (p *Peer) SetRoundTrip(roundTrip time.Duration) {
	for _, client := range append([]*transport.Client{p.Control, p.Reads, p.Bulk}, p.copyClients...) {
		client.SetRoundTrip(roundTrip)
	}
}

var emptyHeartbeat protocol.Heartbeat

// LastHeartbeat returns the peer's last answer, or an empty one.
func (p *Peer) LastHeartbeat() *protocol.Heartbeat {
	if heartbeat := p.lastHeartbeat.Load(); heartbeat != nil {
		return heartbeat
	}
	return &emptyHeartbeat
}

// IsSilent reports whether the last heartbeat had no response.
func (p *Peer) IsSilent() bool { return p.isSilent.Load() }

// SelectFetchClient returns the connection that carries request.
func (p *Peer) SelectFetchClient(request protocol.FetchRequest) *transport.Client {
	if request.Mode == protocol.FetchBlocks || request.Mode == protocol.FetchCopies {
		return p.Reads
	}
	if request.Mode == protocol.FetchRaw && !request.IsUrgent {
		return p.SelectCopyClient()
	}
	return p.Bulk
}

// SelectCopyClient returns the connection for the next request of background repair.
func (p *Peer) SelectCopyClient() *transport.Client {
	return p.copyClients[p.copyCount.Add(1)%uint64(len(p.copyClients))]
}

// Fetch returns log bytes, which the caller verifies and releases.
func (p *Peer) Fetch(request protocol.FetchRequest, timeout time.Duration) (*buffer.Buffer, error) {
	return p.SelectFetchClient(request).Call(context.Background(), protocol.TypeFetch, transport.EncodeJSON(request), nil, timeout)
}

// Disconnect closes the data connections, failing their calls.
func (p *Peer) Disconnect() {
	p.Reads.Disconnect()
	p.Bulk.Disconnect()
	for _, client := range p.copyClients {
		client.Disconnect()
	}
}
