package topology

import (
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// Snapshot is an immutable snapshot of the cluster map as it concerns this server.
type Snapshot struct {
	// Map is nil until one is known.
	Map *cluster.Map
	// Chain is nil until the map assigns this server. It stays set if the server
	// later leaves the map.
	Chain *cluster.Chain
	// Peers are the chain's other servers that were not declared lost.
	Peers []*Peer
}

// FindPeer returns the peer called name, or nil.
func (s *Snapshot) FindPeer(name string) *Peer {
	for _, peer := range s.Peers {
		if peer.Name == name {
			return peer
		}
	}
	return nil
}

// MapVersion returns the map's version, or 0.
func (s *Snapshot) MapVersion() uint64 {
	if s.Map == nil {
		return 0
	}
	return s.Map.Version
}

// ListAnsweringPeers returns the peers that are not silent.
func (s *Snapshot) ListAnsweringPeers() []*Peer {
	var peers []*Peer
	for _, peer := range s.Peers {
		if !peer.IsSilent() {
			peers = append(peers, peer)
		}
	}
	return peers
}
