package epoch

import (
	"log/slog"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// Config holds the dependencies of a Tracker.
type Config struct {
	ClusterID, Name string
	// Incarnation identifies this process, which serves only in the epochs that name it.
	Incarnation uint64
	Sizes       replication.Sizes
	// BundleEpochCount is the number of old projections per file. Zero selects the default.
	BundleEpochCount int

	Runtime  *platform.TaskGroup
	Network  platform.Network
	Logger   *slog.Logger
	Registry registry.Registry
	Store    Store
	Topology Topology
	// LogWrites times the batches of every replica, and MarkWrites their marks.
	LogWrites, MarkWrites *stats.DiskTimer
	// IngestLimit is that of replication.Config.
	IngestLimit func() *uint64
}

// Store holds the projections and the logs.
type Store interface {
	LoadProjections() (bundles, entries [][]byte)
	LoadProjectionFile(number uint64) (bundle, entry []byte)
	PutProjectionBundle(first, last uint64, encoded []byte, newEntries [][]byte) error
	PutProjection(number uint64, encoded []byte) error
	DiscardProjections(fromNumber uint64) error
	State(log cluster.EpochID) storage.LogState
	Write(batches []*batch.Batch) error
	CreateMarkFiles(log cluster.EpochID)
	WriteMark(log cluster.EpochID, offset uint64) error
	FindMark(log cluster.EpochID) uint64
	RemoveFinalMarks(isFinal func(cluster.EpochID) bool)
	CloseSegments(log cluster.EpochID)
	WakeArchiver()
}

// Topology provides the server's chain and peers, and takes newer cluster maps.
type Topology interface {
	Snapshot() *topology.Snapshot
	RefreshMap() error
	SelectRegistryTimeout() time.Duration
	FetchMapFrom(servers []cluster.Server) error
	InstallMap(next *cluster.Map) error
}
