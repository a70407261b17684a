// Package storage keeps one server's logs, indexes and projections on its disks.
// docs/disk-format.md specifies the files and the order in which they are written.
//
// A segment is an append-only file of consecutive batches. An extent is a contiguous
// range of one segment, normally all of it, and is the unit of indexing and repair.
// Its index is in RAM until it is closed, and then in an index file and the catalog.
// Both depend only on the log's bytes, so replacing a segment changes only the
// extent's own catalog row.
package storage

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	defaultSegmentBytes = 256 << 20
	defaultReserveBytes = 64 << 20
	defaultCacheBytes   = 32 << 20
	// attemptCount is how often an operation is tried before its error counts as lasting.
	attemptCount = 3
)

var (
	// ErrNoSpace reports that no disk has space outside its reserve.
	ErrNoSpace = errors.New("no space on any disk")
	// ErrProjectionConflict reports that an epoch already has another projection.
	ErrProjectionConflict = errors.New("another projection is stored for this epoch")

	errClosed = errors.New("store is closed")
)

// Config holds the identity and the dependencies of a Store.
type Config struct {
	ClusterID, ServerName string
	// Directories has one directory per disk.
	Directories []string
	// FormatEmpty formats empty or absent directories, and declares the disks that
	// were at those paths lost (R15).
	FormatEmpty bool
	// IsFormatUnchecked creates the file UncheckedMarkerName in a directory before it is formatted.
	IsFormatUnchecked bool

	Runtime    platform.Runtime
	FileSystem filesystem.FileSystem
	Logger     *slog.Logger
	// OpenCatalog opens or creates the catalog in directory. The catalog calls
	// onFailure, from any task, when it finds a fault in the background.
	OpenCatalog func(directory string, onFailure func(error)) (Catalog, error)

	// SegmentBytes is the size at which a segment is closed. Zero means 256 MiB.
	SegmentBytes uint64
	// ReserveBytes is the size of each disk's main reserve file, and scales the margins of
	// free space. Zero means 64 MiB.
	ReserveBytes uint64
	// CacheBytes bounds the cache of index runs. Zero means 32 MiB.
	CacheBytes int
}

// Store is safe for concurrent use.
type Store struct {
	config     Config
	runtime    platform.Runtime
	fileSystem filesystem.FileSystem
	logger     *slog.Logger

	files          *fileCache
	runs           *runCache
	checksumErrors atomic.Uint64
	// metadataLock serializes access to projections and cluster maps, and
	// identityLock to identity files.
	metadataLock, identityLock platform.Lock
	// finalLengths and isRecovered are not modified after Recover.
	finalLengths map[cluster.EpochID]uint64
	isRecovered  bool

	// mutex guards the fields below, and the mutable fields of disks, logs and extents.
	mutex sync.Mutex
	// changed announces the end of a task, of an extent's lock and of an extent's
	// indexing, and changes of the catalog.
	changed platform.Condition
	disks   []*disk
	logs    map[cluster.EpochID]*logTable
	// removedExtentCount is reported as Health.RemovedExtentCount.
	removedExtentCount uint64
	// nextProjection is the first epoch that was neither loaded nor stored, or 0 before LoadProjections.
	nextProjection uint64
	// writers holds the open segments, least recently written first.
	writers []*segmentWriter
	// builders holds the indexes that the catalog lacks. It is copied on write.
	builders        []*index.Builder
	catalog         *catalogHandle
	catalogLocation catalogLocation
	catalogCount    uint32
	// indexingCount extents are being encoded and inserted into the catalog.
	indexingCount int
	taskCount     int
	isClosed      bool
}

// Open locks the directories and checks their identities. It reads no log.
func Open(config Config) (*Store, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.ReserveBytes = cmp.Or(config.ReserveBytes, defaultReserveBytes)
	s := &Store{
		config: config, runtime: config.Runtime, fileSystem: config.FileSystem, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		files: newFileCache(config.FileSystem), runs: newRunCache(cmp.Or(config.CacheBytes, defaultCacheBytes)),
		logs: map[cluster.EpochID]*logTable{},
	}
	if err := s.openDisks(); err != nil {
		return nil, errors.Join(err, s.unlockDisks())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		if d.isPresent() {
			s.startTask(func() { s.monitorDisk(d) })
		}
	}
	return s, nil
}

// Close stops the background tasks and releases the directories. It writes nothing
// that recovery needs. No other call may be in progress.
func (s *Store) Close() (err error) {
	s.update(func() {
		s.isClosed = true
		for len(s.writers) > 0 {
			s.closeWriter(s.writers[0])
		}
		for _, d := range s.disks {
			d.wakeup.Notify()
		}
	})
	s.waitUntil(platform.NoTimeout, func() bool { return s.taskCount == 0 })
	if s.catalog != nil {
		err = s.catalog.Close()
		s.catalog = nil
	}
	s.files.closeAll()
	return errors.Join(err, s.unlockDisks())
}

// startTask runs task in the background, unless the store is closed. It needs the mutex.
func (s *Store) startTask(task func()) {
	if s.isClosed {
		return
	}
	s.taskCount++
	s.runtime.Go(func() {
		task()
		s.update(func() { s.taskCount-- })
	})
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

// retryUntilClosed repeats action with a backoff until it succeeds.
func (s *Store) retryUntilClosed(message string, action func() error) {
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
		err := action()
		if err == nil || s.waitUntil(delay, func() bool { return s.isClosed }) {
			return
		}
		if delay < time.Second {
			s.logger.Warn(message, "error", err)
		}
	}
}

// retryTransient repeats an idempotent operation after an error that may not last.
func retryTransient[Result any](operation func() (Result, error)) (result Result, err error) {
	for range attemptCount {
		if result, err = operation(); err == nil || isAbsent(err) {
			break
		}
	}
	return result, err
}

func isAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

func (s *Store) readFile(path string) ([]byte, error) {
	return retryTransient(func() ([]byte, error) { return filesystem.ReadFile(s.fileSystem, path) })
}

// listDurably lists directory and syncs it, because a killed process may have left
// entries that are not durable.
func (s *Store) listDurably(directory string) ([]string, error) {
	return retryTransient(func() ([]string, error) {
		if err := s.fileSystem.SyncDirectory(directory); err != nil {
			return nil, err
		}
		return s.fileSystem.List(directory)
	})
}

// makeDurableDirectory creates the path of elements below root.
func (s *Store) makeDurableDirectory(root string, elements ...string) error {
	if err := s.fileSystem.MakeDirectory(filepath.Join(root, filepath.Join(elements...))); err != nil {
		return err
	}
	for _, element := range elements {
		if err := s.fileSystem.SyncDirectory(root); err != nil {
			return err
		}
		root = filepath.Join(root, element)
	}
	return nil
}
