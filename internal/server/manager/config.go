package manager

import (
	"log/slog"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config holds the dependencies of a Manager.
type Config struct {
	ClusterID, Name string
	// Incarnation identifies this process.
	Incarnation uint64

	Runtime  *platform.TaskGroup
	Network  platform.Network
	Logger   *slog.Logger
	Registry Registry
	Store    Store
	Topology Topology
	Epochs   Epochs
	Repairer Repairer
	// Handovers decides when the chain gives its slots away.
	Handovers Handovers
	// ListWaiverChanges is waiver.Tracker.ListChanges.
	ListWaiverChanges func(history *cluster.History) []cluster.Waiver
	// LogWrites has the timing of the replicas' batches, and MarkWrites that of their marks.
	LogWrites, MarkWrites *stats.DiskTimer
	// LastAcceptTime returns when the server last accepted a connection.
	LastAcceptTime func() time.Time
	// ReportDelayedCommit is called at each tick while a commit waits for this server's transfer. It must not block.
	ReportDelayedCommit func()
}

// Registry commits a proposed epoch.
type Registry interface {
	Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error)
}

// Store provides what heartbeats and seal reports say about the disks.
type Store interface {
	Health() storage.Health
	UnarchivedBytes() *uint64
	SegmentBytes() uint64
	FindFault(health *storage.Health, isSpaceLow bool) string
	HasSlowLogDisk() bool
	Probe() error
	StartProbes()
	State(log cluster.EpochID) storage.LogState
	DescribeMarks(log cluster.EpochID) (highest uint64, intactDiskIDs []string)
	VerifyFrom(log cluster.EpochID, start uint64) (held rangeset.Set, err error)
	ListFragments(log cluster.EpochID, bounds rangeset.Range, excluded rangeset.Set) ([]protocol.Fragment, error)
	ListInvalidRanges() []protocol.LogRange
	IsDamageProven(log cluster.EpochID, r rangeset.Range) bool
}

// Topology provides the server's chain and peers, and changes the cluster map.
type Topology interface {
	Snapshot() *topology.Snapshot
	FindRemote(server cluster.Server) *topology.Peer
	RefreshMap() error
	RunWithExtendedTimeout(action func() error) error
	CommitMap(next *cluster.Map) (bool, error)
}

// Epochs is the server's position in the history. See epoch.Tracker.
type Epochs interface {
	EpochObserver
	EpochFencer
	EpochAdopter
}

// EpochObserver is the part of Epochs that heartbeats and seal reports read.
type EpochObserver interface {
	View() *epoch.View
	FindReplica(log cluster.EpochID) *replication.Replica
	SealedAt() time.Time
	HaltCause() error
	IsAdoptionFailing() bool
	Subscribe() platform.Signal
	Unsubscribe(signal platform.Signal)
}

// EpochFencer is the part of Epochs that stops the server from serving.
type EpochFencer interface {
	SealThrough(epoch uint64)
	Halt(cause error)
	ClearConflict(lastEpoch uint64)
}

// EpochAdopter is the part of Epochs that reads and adopts committed projections.
type EpochAdopter interface {
	Adopt(projections []*cluster.Projection) error
	ReplaceBranch(replacement *cluster.Projection) error
	RequestCatchUp()
	CatchUpFromPeer(peer *topology.Peer) error
	SynchronizeWithRegistry() error
	ReadLatestProjection(chain uint32) (*cluster.Projection, error)
}

// Handovers is the part of handover.Coordinator that epoch changes use.
type Handovers interface {
	Advance(view *epoch.View, own *protocol.Heartbeat) handover.Progress
	PlanGrants(base *epoch.View) []cluster.Grant
}

// Repairer copies the log ranges that a seal includes. See repair.Repairer.
type Repairer interface {
	FindDeficit(view *epoch.View) *repair.Deficit
	MeasureDeficit(view *epoch.View) *repair.Deficit
	Fill(target protocol.LogRange) error
	FillServer(name string, target protocol.LogRange) error
	CheckSource(peer *topology.Peer) error
	MergeFragments(request repair.MergeRequest) (repair.MergeResult, error)
	AdoptCorrupt(name string, target protocol.LogRange) error
}
