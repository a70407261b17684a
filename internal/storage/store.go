// Package storage keeps one server's logs, indexes and projections on its disks.
// docs/disk-format.md specifies the files and the order in which they are written.
//
// A segment is an append-only file of consecutive batches. An extent is a contiguous
// range of one segment, normally all of it, and is the unit of indexing and repair.
// Its index is in RAM until it is closed, and then in an index file and the catalog.
// Both depend only on the log's bytes, so replacing a segment changes only the
// extent's own catalog row. On a server with archive disks, the archiver later replaces the
// extents of each committed window by one extent that is a pack, and is its own index.
//
// An operator can replace files, so nothing that an earlier process recorded about one is taken on trust: see stamp.go and remove.go.
//
// This package owns the extents: it indexes, recovers and restores them, and reads
// them through content.Reader. The packages logwriter, disk, metadata and catalog own the other state.
//
// # Lock order
//
// A task acquires these in the order given, after retainedState.lock. The first four may be held during I/O, and so may
// an entry of Store.trimming, which follows the second.
//
//  1. The lock of an extent (lockExtent), or that of metadata.Files.
//  2. logTable.writeLock.
//  3. The lock of the identity files, or of one disk's probe file.
//  4. The lock of one disk's reserve files.
//  5. Store.mutex.
//  6. The mutex of catalog.Manager, or of logwriter.Writer.
//  7. The mutex of disk.Set.
//  8. The mutex of task.Group, of a cache or of an index.Builder.
//
// A disk becomes usable, unusable, unread or read only with Store.mutex held, so its holder
// sees the disks and the extents agree. The catalog can fail at any time, but its rebuild
// lists the extents under Store.mutex afterwards. It therefore includes every change that was
// made in the same critical section as a check that the catalog had not failed.
package storage

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/storage/metadata"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

const (
	defaultSegmentBytes = 256 << 20
	defaultPackBytes    = 4 << 30
	defaultReserveBytes = 64 << 20
	defaultCacheBytes   = 32 << 20
)

var (
	// ErrNoSpace reports that no disk has space outside its reserve.
	ErrNoSpace = logwriter.ErrNoSpace
	// ErrProjectionConflict reports that an epoch already has another projection.
	ErrProjectionConflict = metadata.ErrProjectionConflict

	errClosed = logwriter.ErrClosed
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

	// SegmentBytes is the size at which a segment is closed. Zero means 256 MiB.
	SegmentBytes uint64
	// PackBytes is the length of log per pack. Zero means 4 GiB.
	PackBytes uint64
	// ReserveBytes is the size of each disk's main reserve file, and scales the margins of
	// free space. Zero means 64 MiB.
	ReserveBytes uint64
	// CacheBytes bounds the cache of index runs. Zero means 32 MiB, or less if the process has little memory.
	CacheBytes int
}

// Store is safe for concurrent use.
type Store struct {
	// Files provides the methods for projections and the cluster map.
	*metadata.Files

	config  Config
	runtime platform.Runtime
	logger  *slog.Logger
	tasks   *task.Group
	disks   *disk.Set
	catalog *catalog.Manager
	writer  *logwriter.Writer
	marks   *mark.Set

	files                         *segment.FileCache
	runs                          *runCache
	checksumErrors, archivedBytes atomic.Uint64
	// archiver is nil until StartArchiver, and without archive disks.
	archiver atomic.Pointer[archiver]
	// committedSource is the argument of StartArchiver.
	committedSource atomic.Pointer[func(cluster.EpochID) CommittedLength]
	// listWaived is the argument of SetWaiverSource, or nil.
	listWaived func(epochNumber uint64) rangeset.Set
	// mayHaveImitations is the argument of SetImitationSource, or nil.
	mayHaveImitations func(cluster.EpochID) bool
	// latestDamagedPack is nil, or the pack whose runs were searched last.
	latestDamagedPack atomic.Pointer[damagedPack]
	retained          retainedState
	// hasPacks is set by the first extent that is a pack.
	hasPacks atomic.Bool
	// finalLengths and isRecovered are not modified after Recover.
	finalLengths map[cluster.EpochID]uint64
	isRecovered  bool

	// mutex guards the fields below, and the mutable fields of logs and extents.
	mutex sync.Mutex
	// changed announces that an extent was closed, unlocked or indexed.
	changed platform.Condition
	logs    map[cluster.EpochID]*logTable
	// invalidRanges holds the stored bytes in which recovery found no intact batch.
	invalidRanges map[cluster.EpochID]rangeset.Set
	// regressionCount may be read without the mutex.
	regressionCount atomic.Uint64
	// removedExtentCount is reported as Health.RemovedExtentCount.
	removedExtentCount uint64
	// restoreCount counts the replacements of files by restores and by the archiver.
	restoreCount uint64
	// replacingCount calls of replaceExtents may have changed the catalog but not yet the extents.
	replacingCount int
	// pendingReclamations holds the directories with files that reclamation should examine again soon.
	pendingReclamations []logDirectory
	// incomingPacks are being received from peers.
	incomingPacks []*incomingPack
	// receivedPacks has at least the complete files of those whose range is not Indexed yet.
	receivedPacks []segment.Segment
	// recheckTimes has the extents in which clearIntactBatches has recently found no intact batch.
	recheckTimes map[*extent]time.Time
	// trimming has the segments that a task trims.
	trimming  map[segment.Segment]bool
	fileCheck fileCheckState
	// builders holds the indexes that the catalog lacks. It is copied on write.
	builders []*index.Builder
	// indexingCount extents are being encoded and inserted into the catalog.
	indexingCount int
}

// Open locks the directories and checks their identities. It reads no log.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.PackBytes = cmp.Or(config.PackBytes, defaultPackBytes)
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		config: config, runtime: config.Runtime, logger: logger, tasks: task.NewGroup(config.Runtime, logger),
		files: segment.NewFileCache(), runs: newRunCache(cmp.Or(config.CacheBytes, resources.ReadLimits().ScaleServerBytes(defaultCacheBytes, 0))),
		logs: map[cluster.EpochID]*logTable{}, invalidRanges: map[cluster.EpochID]rangeset.Set{}, trimming: map[segment.Segment]bool{},
		recheckTimes: map[*extent]time.Time{},
	}
	s.disks = disk.NewSet(disk.Config{
		ClusterID: config.ClusterID, ServerName: config.ServerName, Directories: config.Directories, ArchiveDirectories: config.ArchiveDirectories,
		FormatEmpty: config.FormatEmpty, ReserveBytes: cmp.Or(config.ReserveBytes, defaultReserveBytes),
		SegmentBytes: config.SegmentBytes, Runtime: s.runtime, FileSystem: config.FileSystem, Logger: logger, Tasks: s.tasks, ChecksumErrors: &s.checksumErrors,
		// The current catalog was opened or created without a disk that is reopened.
		Owner: disk.Owner{Mutex: &s.mutex, OnChange: s.applyDiskChange, OnUnread: s.startRereading, BeforeReopen: catalog.RemoveAll, OnLowSpace: s.trimOverwriters},
	})
	s.writer = logwriter.New(logwriter.Config{
		SegmentBytes: config.SegmentBytes, PackBytes: config.PackBytes, Runtime: s.runtime, Logger: logger, Tasks: s.tasks, Disks: s.disks,
		Owner: logwriter.Owner{Mutex: &s.mutex, LockLog: s.lockLogForAppend, OnGrowth: s.applyGrowth, OnClose: s.applyClose},
	})
	s.Files = metadata.NewFiles(s.runtime, s.tasks, s.disks)
	s.marks = mark.NewSet(mark.Config{Runtime: s.runtime, Logger: logger, Tasks: s.tasks, Disks: s.disks})
	s.catalog = catalog.NewManager(catalog.Config{
		Runtime: s.runtime, Logger: logger, Tasks: s.tasks, Disks: s.disks, Open: config.OpenCatalog, Fill: s.fillCatalog,
		Retain: func(handle *catalog.Handle) { s.retainBeforeMove(handle) },
	})
	if err := s.disks.Open(); err != nil {
		return nil, err
	}
	return s, nil
}

// Close stops the background tasks and releases the directories. It writes nothing
// that recovery needs. No other call may be in progress.
func (s *Store) Close() error {
	overwriters := s.writer.ListOverwriters()
	s.update(func() {
		s.tasks.Stop()
		s.disks.Stop()
		s.writer.CloseSegments(func(segment.Segment) bool { return true })
	})
	s.writer.WakePrewriting()
	s.tasks.Wait()
	for _, g := range overwriters {
		_ = s.trimSegment(g) // It only shortens the next recovery.
	}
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

// update is withMutex for a change that waitUntil can observe.
func (s *Store) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

// waitUntil evaluates predicate with the mutex held until it is true or timeout elapses.
func (s *Store) waitUntil(timeout time.Duration, predicate func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed.WaitUntil(s.runtime, &s.mutex, timeout, predicate)
}
