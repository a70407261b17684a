// Package topology tracks the cluster map as it concerns one server: its chain, and
// the connections to the chain's other servers.
package topology

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

const (
	// RegistryTimeout bounds one registry request.
	RegistryTimeout = 1500 * time.Millisecond
	// ExtendedRegistryTimeout covers three slow syncs of the registry. A read waits for those too:
	// for one of etcd's log, and for the two with which etcd commits an earlier write to its database.
	ExtendedRegistryTimeout = 3 * RegistryTimeout
)

// storeRetryInterval counts towards P5, because a seal can wait until a disk's loss is stored.
const storeRetryInterval = 3 * time.Second

// Store is the durable copy of the cluster map.
type Store interface {
	PutClusterMap(version uint64, encoded []byte) error
	DeclareDisksLost(ids []string) error
	// LoadRevocationList returns nil if it has no valid copy.
	LoadRevocationList(name string) []byte
	PutRevocationList(name string, encoded []byte) error
}

// Config holds the dependencies of a Tracker.
type Config struct {
	ClusterID, Name string
	Runtime         *platform.TaskGroup
	Network         platform.Network
	Logger          *slog.Logger
	Registry        registry.Registry
	Store           Store
}

// Tracker holds the latest known cluster map. It is safe for concurrent use.
type Tracker struct {
	Config
	snapshot atomic.Pointer[Snapshot]
	// isStoreScheduled is true while a task of retryStoringMap sleeps.
	isStoreScheduled atomic.Bool
	// failedRefreshCount counts the latest calls of RefreshMap that have got no version from the registry.
	failedRefreshCount atomic.Int64
	// isTimeoutExtended is true during a call of RunWithExtendedTimeout.
	isTimeoutExtended atomic.Bool

	// mutex serializes the changes of snapshot.
	mutex sync.Mutex
	// openPeers includes the peers that have left the map and are not closed yet.
	openPeers []*Peer
	// remotes holds the results of FindRemote by address.
	remotes map[string]*Peer
	// lastComparison is when the content of the map was last compared with the registry's.
	lastComparison time.Time
}

// NewTracker returns a tracker without a map.
func NewTracker(config Config) *Tracker {
	t := &Tracker{Config: config, remotes: map[string]*Peer{}, lastComparison: config.Runtime.Now()}
	t.snapshot.Store(&Snapshot{})
	return t
}

// Snapshot returns the current topology.
func (t *Tracker) Snapshot() *Snapshot { return t.snapshot.Load() }

// SelectRegistryTimeout returns the timeout for a request that brings the map or the history up to date.
func (t *Tracker) SelectRegistryTimeout() time.Duration {
	if t.isTimeoutExtended.Load() {
		return ExtendedRegistryTimeout
	}
	return RegistryTimeout
}

// RunWithExtendedTimeout makes SelectRegistryTimeout return ExtendedRegistryTimeout until action returns. Calls must not overlap.
func (t *Tracker) RunWithExtendedTimeout(action func() error) error {
	t.isTimeoutExtended.Store(true)
	defer t.isTimeoutExtended.Store(false)
	return action()
}

// Close closes every peer.
func (t *Tracker) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.openPeers {
		peer.Close()
	}
}

// InstallMap makes a committed map current and stores it, unless it is not newer. It
// first obtains the map's revocation lists, so no request is checked against a part of them.
// A map that lacks a revocation or chain of the current one is never installed: the registry gets a merged one.
func (t *Tracker) InstallMap(next *cluster.Map) error {
	err := t.installMap(next, t.listAllSources()...)
	if errors.Is(err, errMergeRequired) {
		return t.RefreshMap()
	}
	return err
}

// InstallStoredMap is InstallMap at start-up. It uses no network, and leaves the server
// without a map if a list is damaged, as damage to the map itself does.
func (t *Tracker) InstallStoredMap(stored *cluster.Map) error {
	err := t.installMap(stored, t.loadRevocationList)
	if errors.Is(err, errListUnavailable) {
		t.Logger.Warn("the stored cluster map is incomplete", "error", err)
		return nil
	}
	return err
}

func (t *Tracker) installMap(next *cluster.Map, sources ...listSource) error {
	if next.ClusterID != t.ClusterID {
		return fmt.Errorf("cluster map belongs to cluster %q, expected %q", next.ClusterID, t.ClusterID)
	}
	next, unstored, err := t.attachRevocationLists(next, sources)
	if err != nil {
		return err
	}
	isNewer, err := t.replaceSnapshot(next)
	if !isNewer {
		return err
	}
	// Storing waits for the disks, which must not delay the caller.
	t.Runtime.Go(func() {
		if err := t.storeMap(next, unstored); err != nil {
			t.Logger.Warn("storing the cluster map failed", "version", next.Version, "error", err)
			t.retryStoringMap()
		}
	})
	return nil
}

// storeMap stores m, those of its revocation lists that are in unstored, and its losses of this server's disks.
func (t *Tracker) storeMap(m *cluster.Map, unstored []*cluster.RevocationList) error {
	err := errors.Join(t.storeRevocationLists(unstored), t.Store.PutClusterMap(m.Version, m.Encode()))
	if server := m.FindServer(t.Name); server != nil {
		err = errors.Join(err, t.Store.DeclareDisksLost(server.LostDisks))
	}
	return err
}

// retryStoringMap returns once the current map is stored, another task waits to store it, or Runtime stops.
func (t *Tracker) retryStoringMap() {
	for t.isStoreScheduled.CompareAndSwap(false, true) {
		t.Runtime.Sleep(storeRetryInterval)
		if t.Runtime.IsStopped() {
			return
		}
		t.isStoreScheduled.Store(false)
		if m := t.Snapshot().Map; t.storeMap(m, t.findUnstoredLists(m)) == nil {
			return
		}
	}
}

func (t *Tracker) replaceSnapshot(next *cluster.Map) (isNewer bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.Snapshot()
	switch {
	case next.Version <= previous.MapVersion():
		return false, nil
	case requiresMerge(next, previous.Map):
		return false, fmt.Errorf("cluster map version %d: %w", next.Version, errMergeRequired)
	case previous.Map != nil && len(next.Chains) < len(previous.Map.Chains):
		return false, nil
	}
	t.openPeers = slices.DeleteFunc(t.openPeers, func(peer *Peer) bool { return peer.isClosed.Load() })
	snapshot := &Snapshot{Map: next, Chain: next.FindChain(t.Name)}
	if previous.Chain != nil {
		snapshot.Chain = &next.Chains[previous.Chain.ID]
	}
	if snapshot.Chain != nil {
		for _, server := range snapshot.Chain.UsableServers() {
			if peer := previous.FindPeer(server.Name); peer != nil && peer.Address == server.Address {
				snapshot.Peers = append(snapshot.Peers, peer)
			} else if server.Name != t.Name {
				peer = newPeer(t.Runtime, t.Network, server)
				snapshot.Peers, t.openPeers = append(snapshot.Peers, peer), append(t.openPeers, peer)
			}
		}
	}
	t.snapshot.Store(snapshot)
	return true, nil
}

// RefreshMap installs the registry's latest map, or restores this server's to a
// registry that was rolled back. It fails if the registry is not initialized.
func (t *Tracker) RefreshMap() error {
	known := t.Snapshot()
	version, err := t.Registry.LatestNumber(registry.MapStream, t.SelectRegistryTimeout())
	if err != nil || version == 0 {
		t.failedRefreshCount.Add(1)
	} else {
		t.failedRefreshCount.Store(0)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read the cluster map version: %w", err)
	case version == 0:
		return fmt.Errorf("the registry has no cluster map for cluster %q", t.ClusterID)
	case version == known.MapVersion():
		t.startComparisonIfDue()
		return nil
	}
	committed, err := t.readMap(version)
	if err != nil {
		return err
	}
	if committed.Version < known.MapVersion() {
		return t.restoreMap(known.Map, committed)
	}
	err = t.installMap(committed, t.listAllSources()...)
	if errors.Is(err, errMergeRequired) {
		return t.commitMergedMap(committed, t.Snapshot().Map)
	}
	return err
}

// LacksRegistry reports whether this server cannot use the registry. A single failure may be an election.
func (t *Tracker) LacksRegistry() bool { return t.failedRefreshCount.Load() >= 2 }

// readMap returns the registry's first map from version on.
func (t *Tracker) readMap(version uint64) (*cluster.Map, error) {
	entries, err := t.Registry.Read(registry.MapStream, version, 1, t.SelectRegistryTimeout())
	if err != nil || len(entries) == 0 {
		return nil, errors.Join(fmt.Errorf("cluster map version %d is unreadable", version), err)
	}
	return cluster.DecodeMap(entries[0].Value)
}

// restoreMap stores known in a registry that was rolled back, and whose latest map is committed.
func (t *Tracker) restoreMap(known, committed *cluster.Map) error {
	if requiresMerge(known, committed) {
		return t.commitMergedMap(known, committed)
	}
	if err := t.restoreRevocationLists(known); err != nil {
		return err
	}
	isStored, err := t.appendMap(known)
	if isStored {
		t.Logger.Warn("restored a cluster map that the registry had lost", "version", known.Version)
	}
	return err
}

func (t *Tracker) appendMap(m *cluster.Map) (isStored bool, err error) {
	return t.Registry.Append(registry.MapStream, registry.Entry{Number: m.Version, Value: m.Encode()}, t.SelectRegistryTimeout())
}

// CommitMap makes next the successor of the registry's latest map, and reports
// whether it won against concurrent changes.
func (t *Tracker) CommitMap(next *cluster.Map) (bool, error) {
	isCommitted, err := t.appendMap(next)
	if err != nil || !isCommitted {
		return false, err
	}
	return true, t.InstallMap(next)
}
