// Package node holds what the components of one storage server share: its
// identity, its dependencies, the cluster map, its peers and its counters.
package node

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// RegistryTimeout bounds one registry request.
const RegistryTimeout = 1500 * time.Millisecond

// Node is safe for concurrent use. The exported fields are set before use and never change.
type Node struct {
	ClusterID string
	Name      string
	// Incarnation is drawn at random for each process (R9).
	Incarnation uint64
	Runtime     platform.Runtime
	Network     platform.Network
	Registry    registry.Registry
	Store       *storage.Store
	Logger      *slog.Logger
	Counters    Counters

	topology atomic.Pointer[Topology]
	// mutex serializes the changes of topology.
	mutex sync.Mutex
}

// Topology is an immutable snapshot of the cluster map as it concerns this server.
type Topology struct {
	// Map is nil until one is known.
	Map *cluster.Map
	// Chain is nil until the map assigns this server. It stays set if the server
	// later leaves the map.
	Chain *cluster.Chain
	// Peers are the chain's other servers that were not declared lost.
	Peers []*Peer
}

// FindPeer returns the peer called name, or nil.
func (t *Topology) FindPeer(name string) *Peer {
	for _, peer := range t.Peers {
		if peer.Name == name {
			return peer
		}
	}
	return nil
}

// MapVersion returns the map's version, or 0.
func (t *Topology) MapVersion() uint64 {
	if t.Map == nil {
		return 0
	}
	return t.Map.Version
}

var emptyTopology Topology

// Topology returns the current snapshot.
func (n *Node) Topology() *Topology {
	if topology := n.topology.Load(); topology != nil {
		return topology
	}
	return &emptyTopology
}

// InstallMap makes a committed map current and stores it, unless it is not newer.
func (n *Node) InstallMap(next *cluster.Map) error {
	if next.ClusterID != n.ClusterID {
		return fmt.Errorf("cluster map belongs to cluster %q, expected %q", next.ClusterID, n.ClusterID)
	}
	topology := n.replaceTopology(next)
	if topology == nil {
		return nil
	}
	// Storing waits for the disks, which must not delay the caller.
	n.Runtime.Go(func() {
		err := n.Store.PutClusterMap(next.Version, next.Encode())
		if chain := next.FindChain(n.Name); chain != nil {
			err = errors.Join(err, n.Store.DeclareDisksLost(chain.FindServer(n.Name).LostDisks))
		}
		if err != nil {
			n.Logger.Warn("storing the cluster map failed", "version", next.Version, "error", err)
		}
	})
	return nil
}

func (n *Node) replaceTopology(next *cluster.Map) *Topology {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.Topology()
	if next.Version <= previous.MapVersion() || previous.Map != nil && len(next.Chains) < len(previous.Map.Chains) {
		return nil
	}
	topology := &Topology{Map: next, Chain: next.FindChain(n.Name)}
	if previous.Chain != nil {
		topology.Chain = &next.Chains[previous.Chain.ID]
	}
	if topology.Chain != nil {
		for _, server := range topology.Chain.UsableServers() {
			if peer := previous.FindPeer(server.Name); peer != nil && peer.Address == server.Address {
				topology.Peers = append(topology.Peers, peer)
			} else if server.Name != n.Name {
				topology.Peers = append(topology.Peers, n.newPeer(server))
			}
		}
	}
	n.topology.Store(topology)
	return topology
}

// RefreshMap installs the registry's latest map, or restores this server's to a
// registry that was rolled back. It fails if the registry is not initialized (R16).
func (n *Node) RefreshMap() error {
	known := n.Topology()
	version, err := n.Registry.LatestNumber(registry.MapStream, RegistryTimeout)
	switch {
	case err != nil:
		return fmt.Errorf("read the cluster map version: %w", err)
	case version == 0:
		return fmt.Errorf("the registry has no cluster map for cluster %q", n.ClusterID)
	case version == known.MapVersion():
		return nil
	case version < known.MapVersion():
		isStored, err := n.Registry.Append(registry.MapStream, registry.Entry{Number: known.Map.Version, Value: known.Map.Encode()}, RegistryTimeout)
		if isStored {
			n.Logger.Warn("restored a cluster map that the registry had lost", "version", known.Map.Version)
		}
		return err
	}
	entries, err := n.Registry.Read(registry.MapStream, version, 1, RegistryTimeout)
	if err != nil || len(entries) == 0 {
		return errors.Join(fmt.Errorf("cluster map version %d is unreadable", version), err)
	}
	next, err := cluster.DecodeMap(entries[0].Value)
	if err != nil {
		return err
	}
	return n.InstallMap(next)
}

// CommitMap makes next the successor of the registry's latest map, and reports
// whether it won against concurrent changes.
func (n *Node) CommitMap(next *cluster.Map) (bool, error) {
	isCommitted, err := n.Registry.Append(registry.MapStream, registry.Entry{Number: next.Version, Value: next.Encode()}, RegistryTimeout)
	if err != nil || !isCommitted {
		return false, err
	}
	return true, n.InstallMap(next)
}
