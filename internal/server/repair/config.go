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

// DefaultMemoryBytes is Config.MemoryBytes of a server with enough memory.
const DefaultMemoryBytes = 320 << 20

// Config holds the dependencies of a Repairer.
type Config struct {
	// Name is the server's.
	Name     string
	Runtime  *platform.TaskGroup
	Logger   *slog.Logger
	Topology Topology
	Epochs   Epochs
	// ListFallbackSources, unless nil, returns the sources that are no servers of the chain. Background repair and Verify
	// ask them for what the peers have not supplied. No seal, receipt or proof of a loss uses them. It does not block.
	ListFallbackSources func() []Source
	// ReportStatus returns the server's status, which has the latency of the appends while it is the head.
	ReportStatus func() protocol.ServerStatus
	// MemoryBytes bounds the buffers of concurrent jobs, apart from one for a pack and one for batches.
	MemoryBytes int

	// These are the parts of the server's store.
	Inventory   Inventory
	Reader      LogReader
	Writer      LogWriter
	Restorer    Restorer
	Salvager    Salvager
	LossRecords LossRecords
	Scrubber    DiskScrubber
}

// Inventory tells what the store has, without I/O.
type Inventory interface {
	RegressionCount() uint64
	State(log cluster.EpochID) storage.LogState
	Health() storage.Health
	ListUnreliable() (unreliable map[cluster.EpochID]rangeset.Set, isChecked bool)
	ListDamagedCopies(log cluster.EpochID) (copies rangeset.Set, version uint64)
	FindExtentEnd(log cluster.EpochID, offset uint64) uint64
	FindPack(log cluster.EpochID, offset uint64) (id pack.ID, isFound bool)
	ListPacks(log cluster.EpochID, ranges rangeset.Set) protocol.PackListResponse
	ListSegments(log cluster.EpochID, ranges rangeset.Set) []protocol.FileLocation
	ListSupplementedBatches(log cluster.EpochID, ranges rangeset.Set) rangeset.Set
	IsDiskFast(id string) bool
	DescribeDiskAt(log cluster.EpochID, offset uint64) diskqueue.Status
	SegmentBytes() uint64
	ComputeRepairAllowance() uint64
}

// LogReader verifies the logs and reads them for other servers.
type LogReader interface {
	ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool)
	Verify(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (next uint64, err error)
	ReadAt(requester diskqueue.Requester, log cluster.EpochID, position uint64, destination []byte) error
	ReadRaw(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (*buffer.Buffer, error)
	SubstituteUnusedBatches(class diskqueue.Class, log cluster.EpochID, start uint64, data []byte)
	ReadCopies(requester diskqueue.Requester, log cluster.EpochID, r rangeset.Range) (copies []byte, err error)
	ReadFragment(log cluster.EpochID, part protocol.Fragment) (*buffer.Buffer, error)
	ReadPack(requester diskqueue.Requester, id pack.ID, blocks rangeset.Range) (*buffer.Buffer, error)
	HasSupplementedBatch(log cluster.EpochID, batchRange rangeset.Range) bool
	HasArchivedRecord(log cluster.EpochID, batchRange, payload rangeset.Range) bool
}

// LogWriter adds missing batches.
type LogWriter interface {
	WriteInBackground(batches []*batch.Batch) error
	WriteForReceipt(batches []*batch.Batch) error
	WriteIntoMargin(batches []*batch.Batch) error
	CloseSegmentsIn(log cluster.EpochID, ranges rangeset.Set)
}

// Restorer replaces damaged bytes and receives packs.
type Restorer interface {
	Restore(class diskqueue.Class, log cluster.EpochID, damaged rangeset.Range, fetch storage.Fetch) error
	Patch(log cluster.EpochID, batchRange rangeset.Range, position uint64, data []byte) error
	AdoptCorrupt(log cluster.EpochID, r rangeset.Range) error
	CheckPack(id pack.ID) (obstacles rangeset.Set, isAcceptable bool)
	ReceivePack(id pack.ID, fetch storage.FetchPack) error
}

// Salvager stores what is left of the ranges that were declared lost.
type Salvager interface {
	SalvageGap(log cluster.EpochID, gap rangeset.Range, fetch storage.Fetch, fetchRecords storage.FetchRecords) error
	DiscardUnrestorableIndexes(log cluster.EpochID, committed storage.CommittedLength)
	CreatePlaceholders(log cluster.EpochID, salvaged rangeset.Set) error
	UnpackDamaged(id pack.ID, lost rangeset.Set, fetch storage.Fetch, fetchRecords storage.FetchRecords) error
	ReceivePackBesideSegments(id pack.ID, fetch storage.FetchPack) error
	ListUnrepairedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID
	ListDamagedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID
	SubstituteLostRows(id pack.ID, fetch storage.FetchPack) error
	RepairPack(id pack.ID, fetch storage.FetchPack) error
	AddPackRows(id pack.ID, rows []byte, isComplete bool) error
	ComputeRowDigest(id pack.ID) error
}

// LossRecords stores what a server must remember about lost ranges.
type LossRecords interface {
	ListRetainedLogs() []cluster.EpochID
	UpdateRetainedNames(log cluster.EpochID, added []protocol.RetainedName) error
	LoadSalvageCheckpoint() (number uint64, checkpoint []byte)
	SaveSalvageCheckpoint(number uint64, checkpoint []byte) error
}

// DiskScrubber verifies one disk at a time.
type DiskScrubber interface {
	ListDiskIDs() []string
	Scrub(request storage.ScrubRequest) (storage.ScrubResult, error)
	LoadScrubState(diskID string) storage.ScrubState
	SaveScrubState(diskID string, state storage.ScrubState) error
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
