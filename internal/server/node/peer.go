package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Peer is another server of the same chain.
type Peer struct {
	Name, Address string
	// Control carries heartbeats, confirmations and seals, which never wait behind
	// data. Reads carries lookups and blocks for clients, and Bulk carries repair.
	Control, Reads, Bulk *transport.Client

	lastHeartbeat atomic.Pointer[protocol.Heartbeat]
	isSilent      atomic.Bool
}

func (n *Node) newPeer(server cluster.Server) *Peer {
	newClient := func() *transport.Client { return transport.NewClient(n.Runtime, n.Network, server.Address, "") }
	return &Peer{Name: server.Name, Address: server.Address, Control: newClient(), Reads: newClient(), Bulk: newClient()}
}

// RecordHeartbeat stores the peer's answer, or nil if it did not answer.
func (p *Peer) RecordHeartbeat(heartbeat *protocol.Heartbeat) {
	if p.isSilent.Store(heartbeat == nil); heartbeat != nil {
		p.lastHeartbeat.Store(heartbeat)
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

// Fetch returns log bytes, which the caller verifies and releases.
func (p *Peer) Fetch(request protocol.FetchRequest, timeout time.Duration) (*buffer.Buffer, error) {
	client := p.Bulk
	if request.Mode == protocol.FetchBlocks || request.Mode == protocol.FetchCopies {
		client = p.Reads
	}
	return client.Call(context.Background(), protocol.TypeFetch, transport.EncodeJSON(request), nil, timeout)
}

// Disconnect closes the data connections, failing their calls.
func (p *Peer) Disconnect() {
	p.Reads.Disconnect()
	p.Bulk.Disconnect()
}

// ListAnsweringPeers returns the peers that are not silent.
func (t *Topology) ListAnsweringPeers() []*Peer {
	var peers []*Peer
	for _, peer := range t.Peers {
		if !peer.IsSilent() {
			peers = append(peers, peer)
		}
	}
	return peers
}
