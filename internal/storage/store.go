package storage

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/archive"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/storage/metadata"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/reclaim"
	"github.com/rivenmoor/chainstore/internal/storage/restore"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	defaultSegmentBytes = 256 << 20
	defaultPackBytes    = 4 << 30
	defaultReserveBytes = 64 << 20
	defaultCacheBytes   = 32 << 20
)

var (
	// ErrNoSpace reports that no disk has space outside its reserve.
	ErrNoSpace = disk.ErrNoSpace
	// ErrNoValidCopy reports that a restore has kept all that it obtained, and that this was not everything.
	ErrNoValidCopy = restore.ErrNoValidCopy
	// ErrProjectionConflict reports that an epoch already has another projection.
	ErrProjectionConflict = metadata.ErrProjectionConflict
)

// The types of the parts that callers of a Store use.
type (
	LogState        = extent.LogState
	PartialPack     = extent.PartialPack
	CommittedLength = extent.CommittedLength
	Fetch           = restore.Fetch
	FetchRecords    = restore.FetchRecords
	FetchPack       = packfile.Fetch
)

// Config holds the identity and the dependencies of a Store.
type Config struct {
	ClusterID, ServerName string
	// Directories has one directory per log disk, and ArchiveDirectories one per archive disk.
	// Without the latter, the store creates no pack.
	Directories, ArchiveDirectories []string
	// FormatEmpty formats empty or absent directories, and declares the disks that
	// were at those paths lost.
	FormatEmpty bool

	Runtime     platform.Runtime
	FileSystem  filesystem.FileSystem
	Logger      *slog.Logger
	OpenCatalog catalog.Opener
	Chain       Chain

	// SegmentBytes is the size at which a segment is closed. Zero means 256 MiB.
	SegmentBytes uint64
	// PackBytes is the length of log per pack. Zero means 4 GiB.
	PackBytes uint64
	// ReserveBytes is the size of each disk's main reserve file, and scales the margins of
	// free space. Zero means 64 MiB.
	ReserveBytes uint64
	// CacheBytes bounds each of the two caches of index runs. Zero means 32 MiB, or less if the process has little memory.
	CacheBytes int
	// Limits scales the other uses of memory. Zero means those of the process.
	Limits resources.Limits
}

// extentMethods are the methods of extent.Table that callers of a Store use.
type extentMethods interface {
	State(cluster.EpochID) LogState
	RegressionCount() uint64
	CloseSegments(cluster.EpochID)
	ListRecords(cluster.EpochID, rangeset.Range) (entries []record.Entry, end uint64, isKnown bool)
	ListPackRows(protocol.PackRowRequest) (protocol.PackRowPage, error)
	AddPackRows(id pack.ID, rows []byte, isComplete bool) error
	ComputeRowDigest(pack.ID) error
}

// Store is safe for concurrent use.
type Store struct {
	// Files provides the methods for projections and the cluster map, and Service those for repair.
	*metadata.Files
	*restore.Service
	extentMethods

	config    Config
	runtime   platform.Runtime
	logger    *slog.Logger
	tasks     *task.Group
	disks     *disk.Set
	catalog   *catalog.Manager
	files     *segment.FileCache
	packs     *packfile.Accessor
	writer    *logwriter.Writer
	marks     *mark.Set
	extents   *extent.Table
	reclaimer *reclaim.Reclaimer
	archiver  *archive.Archiver

	runs           *runCache
	chunkRuns      *index.ChunkRunCache
	checksumErrors atomic.Uint64
	retained       retainedState
	// extentMutex is the mutex of extents and of the disks' owner.
	extentMutex sync.Mutex
	// finalLengths is not modified after Recover. isRecovered is set at its end, with extentMutex held.
	finalLengths map[cluster.EpochID]uint64
	isRecovered  atomic.Bool
	// adoptionCount passes of AdoptFiles have started under adoptionLock.
	adoptionLock  platform.Lock
	adoptionCount atomic.Uint64

	// mutex guards the fields below.
	mutex sync.Mutex
	// invalidRanges holds the stored bytes in which recovery found no intact batch.
	invalidRanges map[cluster.EpochID]rangeset.Set
	// diskChecks holds at most one per disk. Each has a task, which removes it when it is done.
	diskChecks []*diskCheck
}

// Open locks the directories and checks their identities. It reads no log.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.PackBytes = cmp.Or(config.PackBytes, defaultPackBytes)
	config.Limits = cmp.Or(config.Limits, resources.ReadLimits())
	config.CacheBytes = cmp.Or(config.CacheBytes, config.Limits.ScaleServerBytes(defaultCacheBytes, 0))
	config.Chain = config.Chain.withDefaults()
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		config: config, runtime: config.Runtime, logger: logger, tasks: task.NewGroup(config.Runtime, logger),
		files: segment.NewFileCache(), runs: newRunCache(config.CacheBytes), chunkRuns: index.NewChunkRunCache(config.CacheBytes),
		invalidRanges: map[cluster.EpochID]rangeset.Set{},
	}
	s.createParts()
	if err := s.disks.Open(); err != nil {
		return nil, err
	}
	return s, nil
}

// createParts goes from the lowest part to the highest, so a part gets each callback to a higher one as a closure.
func (s *Store) createParts() {
	config := s.config
	s.disks = disk.NewSet(disk.Config{
		ClusterID: config.ClusterID, ServerName: config.ServerName, Directories: config.Directories, ArchiveDirectories: config.ArchiveDirectories,
		FormatEmpty: config.FormatEmpty, ReserveBytes: cmp.Or(config.ReserveBytes, defaultReserveBytes),
		SegmentBytes: config.SegmentBytes, Runtime: s.runtime, FileSystem: config.FileSystem, Logger: s.logger, Tasks: s.tasks, ChecksumErrors: &s.checksumErrors,
		Owner: disk.Owner{
			Mutex: &s.extentMutex, OnUnread: s.startRereading,
			OnChange:   func(d *disk.Disk) { s.extents.ApplyDiskChange(d) },
			OnUnmount:  func(d *disk.Disk) { s.extents.ApplyUnmount(d) },
			OnLowSpace: func(d *disk.Disk) { s.extents.TrimOverwriters(d) },
			// The current catalog was opened or created without a disk that is reopened.
			BeforeReopen: catalog.RemoveAll,
		},
	})
	s.Files = metadata.NewFiles(s.runtime, s.tasks, s.disks)
	s.marks = mark.NewSet(mark.Config{Runtime: s.runtime, Logger: s.logger, Tasks: s.tasks, Disks: s.disks})
	s.catalog = catalog.NewManager(catalog.Config{
		Runtime: s.runtime, Logger: s.logger, Tasks: s.tasks, Disks: s.disks, Open: config.OpenCatalog, Fill: s.fillCatalog,
		Retain: func(handle *catalog.Handle) { s.retainBeforeMove(handle) },
	})
	s.packs = &packfile.Accessor{Runtime: s.runtime, Tasks: s.tasks, Disks: s.disks, Files: s.files, ChecksumErrors: &s.checksumErrors}
	s.extents, s.writer = extent.NewTable(extent.Config{
		SegmentBytes: config.SegmentBytes, PackBytes: config.PackBytes, Runtime: s.runtime, Logger: s.logger, Tasks: s.tasks, Disks: s.disks,
		Catalog: s.catalog, Files: s.files, Packs: s.packs, ChecksumErrors: &s.checksumErrors, Mutex: &s.extentMutex, Limits: config.Limits,
		OnChange:          func(e *extent.Extent, file segment.Segment, isPack bool) { s.archiver.NoteChange(e, file, isPack) },
		FindMark:          s.FindMark,
		HasSlowLogDisk:    s.HasSlowLogDisk,
		FindRetainedNames: func(log cluster.EpochID) *index.RetainedNames { return s.getRetainedLogs()[log] },
		MayHaveImitations: config.Chain.MayHaveImitations,
	})
	s.extentMethods = s.extents
	s.reclaimer = reclaim.New(reclaim.Config{
		Logger: s.logger, Tasks: s.tasks, Disks: s.disks, Catalog: s.catalog, Files: s.files, Extents: s.extents, Writer: s.writer,
		FindCommitted: config.Chain.FindCommittedLength,
	})
	s.Service = restore.New(restore.Config{
		SegmentBytes: config.SegmentBytes, Runtime: s.runtime, Logger: s.logger, Disks: s.disks, Catalog: s.catalog, Files: s.files,
		Packs: s.packs, Extents: s.extents, Reclaimer: s.reclaimer, FindCommitted: config.Chain.FindCommittedLength, DiscardCatalog: s.discardCatalog,
		WaitForLogSpace:  func() { s.archiver.WaitForLogSpace() },
		CountArchiveJobs: func(d *disk.Disk) int { return s.archiver.CountJobs(d) },
	})
	s.archiver = archive.New(archive.Config{
		SegmentBytes: config.SegmentBytes, PackBytes: config.PackBytes, Runtime: s.runtime, Logger: s.logger, Tasks: s.tasks, Disks: s.disks,
		Catalog: s.catalog, Packs: s.packs, Extents: s.extents, Reclaimer: s.reclaimer, Restorer: s.Service, FindCommitted: config.Chain.FindCommittedLength,
	})
}

// Close stops the background tasks and releases the directories. It writes nothing
// that recovery needs. No other call may be in progress.
func (s *Store) Close() error {
	s.extents.Stop()
	err := s.catalog.Close()
	s.files.CloseAll()
	s.marks.Close()
	return errors.Join(err, s.disks.Close())
}

// withMutex calls action with the mutex held.
func (s *Store) withMutex(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// StartArchiver starts to pack what Config.Chain reports as committed, if the store has archive disks. It must be called once, after Recover.
func (s *Store) StartArchiver() { s.archiver.Start() }

// WakeArchiver follows a new seal, which makes the rest of its log ready for the archiver.
func (s *Store) WakeArchiver() { s.archiver.Wake() }
