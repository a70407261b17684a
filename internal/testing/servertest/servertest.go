// Package servertest builds the inputs of a server's components for their tests. Its
// connections are in memory, so they work inside a synctest bubble.
package servertest

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// ClusterID is the cluster of every map and projection.
const ClusterID = "cluster"

// Incarnation is that of every member.
const Incarnation = 1

// Logger discards its records.
var Logger = slog.New(slog.DiscardHandler)

// RunCase runs a subtest in virtual time.
func RunCase(t *testing.T, name string, run func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { synctest.Test(t, run) })
}

// ExpectError fails the test unless actual matches expected, which may be nil.
func ExpectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("error = %v, expected %v", actual, expected)
	}
}

// NewMap returns a map with one chain of the servers a, b and c.
func NewMap() *cluster.Map {
	return cluster.NewMap(ClusterID, [][]cluster.Server{{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}})
}

// NewSnapshot returns the topology of a server of NewMap that has peers.
func NewSnapshot(peers ...*topology.Peer) *topology.Snapshot {
	clusterMap := NewMap()
	return &topology.Snapshot{Map: clusterMap, Chain: &clusterMap.Chains[0], Peers: peers}
}

// NewProjection returns a successor of parent, which may be nil, that owns every slot.
func NewProjection(parent *cluster.Projection, seals []cluster.Seal, memberNames ...string) *cluster.Projection {
	configuration := cluster.Configuration{
		ClusterID: ClusterID, Epoch: parent.ID().Number + 1, Parent: parent.ID(), Seals: seals, MapVersion: 1, Slots: cluster.SlotRange{End: cluster.SlotCount},
	}
	for _, name := range memberNames {
		configuration.Members = append(configuration.Members, cluster.Member{Name: name, Incarnation: Incarnation, Address: name + ":1"})
	}
	return cluster.NewProjection(configuration)
}

// NewHistory returns the history of projections.
func NewHistory(t *testing.T, projections ...*cluster.Projection) *cluster.History {
	t.Helper()
	history, err := new(cluster.History).Extend(projections)
	testutil.RequireNoError(t, err)
	return history
}

// NewTaskGroup returns a group that is stopped and awaited when the test ends.
func NewTaskGroup(t *testing.T) *platform.TaskGroup {
	group := platform.NewTaskGroup(platform.System{})
	t.Cleanup(func() {
		group.Stop()
		group.Wait()
	})
	return group
}

// StartReplica returns the replica of the member called name. It reaches no successor, so it commits nothing.
func StartReplica(t *testing.T, projection *cluster.Projection, name string) *replication.Replica {
	replica := replication.Start(replication.Config{
		Projection: projection, Index: projection.FindMember(name), Runtime: NewTaskGroup(t), Network: RefusingNetwork{}, Logger: Logger,
		WriteBatches: func([]*batch.Batch) error { return nil }, OnDisconnect: func() {},
	})
	t.Cleanup(replica.Seal)
	return replica
}
