package lookup

import (
	"log/slog"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config holds the dependencies of a Finder.
type Config struct {
	Runtime  platform.Runtime
	Logger   *slog.Logger
	Store    Store
	Topology Topology
	// Mirror may be nil.
	Mirror Mirror
}

// Store is the local index and the payloads.
type Store interface {
	Health() storage.Health
	RegressionCount() uint64
	State(log cluster.EpochID) storage.LogState
	Lookup(requester diskqueue.Requester, query protocol.Query, visibleLength func(cluster.EpochID) uint64) ([]record.Entry, error)
	ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool)
	ListLostRuns(log cluster.EpochID, r rangeset.Range) (records []protocol.LostRecord, isComplete bool, err error)
	ReadCached(name string, offset uint64, destination []byte, visibleLength func(cluster.EpochID) uint64) (isFilled bool)
	ReadArchived(requester diskqueue.Requester, name string, offset uint64, destination []byte, visibleLength func(cluster.EpochID) uint64) (count int, err error)
	FindArchivedEnd(name string, bounds rangeset.Range, visibleLength func(cluster.EpochID) uint64) uint64
	ReadPayloads(requester diskqueue.Requester, reads []storage.PayloadRead, complete func(index int, err error))
	ReadCopies(requester diskqueue.Requester, log cluster.EpochID, r rangeset.Range) (copies []byte, err error)
	CheckReadable(log cluster.EpochID, r rangeset.Range) error
	ReportDamage(log cluster.EpochID, batchRange rangeset.Range)
}

// Topology provides the server's chain and peers.
type Topology interface {
	Snapshot() *topology.Snapshot
}
