package repair

import (
	"log/slog"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config holds the dependencies of a Repairer.
type Config struct {
	// Name is the server's.
	Name     string
	Runtime  *platform.TaskGroup
	Logger   *slog.Logger
	Store    Store
	Topology Topology
	Epochs   Epochs
}

// Store holds the logs.
type Store interface {
	LogReader
	LogWriter
	PackStore
	DiskScrubber
	ListRetainedLogs() []cluster.EpochID
	UpdateRetainedNames(log cluster.EpochID, added []protocol.RetainedName) error
	LoadSalvageCheckpoint() (number uint64, checkpoint []byte)
	SaveSalvageCheckpoint(number uint64, checkpoint []byte) error
}

// PackStore is the part of Store that serves and receives the files of packs.
type PackStore interface {
	ListPacks(log cluster.EpochID, ranges rangeset.Set) protocol.PackListResponse
	ReadPack(requester diskqueue.Requester, id pack.ID, blocks rangeset.Range) (*buffer.Buffer, error)
	FindPack(log cluster.EpochID, offset uint64) (id pack.ID, isFound bool)
	HasArchivedRecord(log cluster.EpochID, batchRange, payload rangeset.Range) bool
	CheckPack(id pack.ID) (obstacles rangeset.Set, isAcceptable bool)
	ReceivePack(id pack.ID, fetch storage.FetchPack) error
	ListUnrepairedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID
	ListDamagedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID
	SubstituteLostRows(id pack.ID, fetch storage.FetchPack) error
	CreatePlaceholders(log cluster.EpochID, salvaged rangeset.Set) error
	RepairPack(id pack.ID, fetch storage.FetchPack) error
	AddPackRows(id pack.ID, rows []byte, isComplete bool) error
	ComputeRowDigest(id pack.ID) error
	UnpackDamaged(id pack.ID, lost rangeset.Set, fetch storage.Fetch, fetchRecords storage.FetchRecords) error
}

// DiskScrubber is the part of Store that verifies one disk at a time.
type DiskScrubber interface {
	Health() storage.Health
	ListDiskIDs() []string
	Scrub(request storage.ScrubRequest) (storage.ScrubResult, error)
	LoadScrubState(diskID string) storage.ScrubState
	SaveScrubState(diskID string, state storage.ScrubState) error
}

// LogReader is the part of Store that verifies the logs and serves them to peers.
type LogReader interface {
	RegressionCount() uint64
	State(log cluster.EpochID) storage.LogState
	ListUnreliable() (unreliable map[cluster.EpochID]rangeset.Set, isChecked bool)
	ListDamagedCopies(log cluster.EpochID) (copies rangeset.Set, version uint64)
	ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool)
	Verify(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (next uint64, err error)
	ReadAt(requester diskqueue.Requester, log cluster.EpochID, position uint64, destination []byte) error
	ReadRaw(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (*buffer.Buffer, error)
	SubstituteUnusedBatches(class diskqueue.Class, log cluster.EpochID, start uint64, data []byte)
	ReadCopies(requester diskqueue.Requester, log cluster.EpochID, r rangeset.Range) (copies []byte, err error)
	ReadFragment(log cluster.EpochID, part protocol.Fragment) (*buffer.Buffer, error)
}

// LogWriter is the part of Store that adds missing ranges and replaces damaged ones.
type LogWriter interface {
	WriteInBackground(batches []*batch.Batch) error
	WriteForReceipt(batches []*batch.Batch) error
	WriteIntoMargin(batches []*batch.Batch) error
	HasSeekLimitedWriter(log cluster.EpochID) bool
	CloseSegments(log cluster.EpochID)
	Restore(class diskqueue.Class, log cluster.EpochID, damaged rangeset.Range, fetch storage.Fetch) error
	SalvageGap(log cluster.EpochID, gap rangeset.Range, fetch storage.Fetch, fetchRecords storage.FetchRecords) error
	DiscardUnrestorableIndexes(log cluster.EpochID, committed storage.CommittedLength)
	FindExtentEnd(log cluster.EpochID, offset uint64) uint64
	Patch(log cluster.EpochID, batchRange rangeset.Range, position uint64, data []byte) error
	AdoptCorrupt(log cluster.EpochID, r rangeset.Range) error
}

// Epochs provides the history, which decides what is visible. See epoch.Tracker.
type Epochs interface {
	View() *epoch.View
	Subscribe() platform.Signal
	Unsubscribe(signal platform.Signal)
}

// Topology provides the server's chain and peers.
type Topology interface {
	Snapshot() *topology.Snapshot
}
