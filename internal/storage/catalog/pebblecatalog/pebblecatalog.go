// Package pebblecatalog implements catalog.Catalog with Pebble. It has no write-ahead
// log: what a crash loses is inserted again from the index files.
//
// No disk error ends the process or blocks a call. On a full disk the catalog stays
// readable, also after a restart, and takes insertions again when space returns.
package pebblecatalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	cacheBytes    = 64 << 20
	minCacheBytes = 4 << 20
	memTableBytes = 8 << 20
	// maxUnflushedBytes replaces Pebble's write stall, which no error ends.
	maxUnflushedBytes = 2 * memTableBytes
	// maxRowOverheadBytes covers the kind and the two lengths of a row in a batch.
	maxRowOverheadBytes = 1 + 2*binary.MaxVarintLen32
	// A flush has rows of every active file, so its compaction rewrites all of the next level. See journal/catalog-cost.md.
	maxBaseLevelBytes = 4 << 20
	// maxOpenFiles and the store's file cache fit in the descriptors that a server reserves.
	maxOpenFiles = 320
	// indexBlockBytes gives most tables a single index block, which one seek loads.
	indexBlockBytes = 256 << 10
	// formatVersion is pinned, because Pebble upgrades a catalog irreversibly to the version that it is given.
	formatVersion = pebble.FormatValueSeparation
	warmingDelay  = 100 * time.Millisecond
	// A fault is lasting after lastingErrorCount background errors, each within
	// backgroundErrorLifetime of the previous one.
	lastingErrorCount       = 10
	backgroundErrorLifetime = 10 * time.Minute
)

type database struct {
	fileSystem *backoffFS
	directory  string
	onFailure  func(error)
	// exists keeps Pebble from creating an empty database when it is opened again, as in a bare mount point.
	exists bool
	// failures passes a background error to a flush, which would wait forever.
	failures chan error

	// backgroundErrorMutex guards the fields below.
	backgroundErrorMutex sync.Mutex
	backgroundErrorCount int
	backgroundErrorAt    time.Time

	// writeMutex serializes Insert, Sync and Close, and guards the fields below.
	writeMutex     sync.Mutex
	unflushedBytes int
	// flushed is closed by the flush in progress, which covers flushingBytes. It may be nil.
	flushed       <-chan struct{}
	flushingBytes int

	// instanceMutex is shared by open iterators. Both mutexes are held to change the fields below.
	instanceMutex sync.RWMutex
	// db is nil if it could not be opened again. filter is nil unless db is writable.
	db     *pebble.DB
	filter *errorFilter
}

// Open opens or creates the catalog in directory.
func Open(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
	if err := makePrivateDirectory(directory); err != nil {
		return nil, err
	}
	return openOn(queuedFS{vfs.Default, queue}, directory, onFailure)
}

// makePrivateDirectory hides the names in the catalog from other users. Pebble's own
// modes follow the umask, so an existing directory may be open to them.
func makePrivateDirectory(directory string) error {
	const mode = 0o700
	if err := os.MkdirAll(directory, mode); err != nil {
		return err
	}
	return os.Chmod(directory, mode)
}

func openOn(fileSystem vfs.FS, directory string, onFailure func(error)) (catalog.Catalog, error) {
	c := &database{fileSystem: &backoffFS{FS: fileSystem}, directory: directory, onFailure: onFailure, failures: make(chan error, 1)}
	var err error
	if c.exists, err = checkManifest(fileSystem, directory); err != nil {
		return nil, err
	}
	err = c.ensureWritable()
	if c.db == nil {
		return nil, err
	}
	c.exists = true
	go c.warmCache(listTables(c.db))
	return c, nil
}

// ensureWritable opens db for writing. That needs space for a new manifest, so on a
// full disk it fails and leaves db read-only.
func (c *database) ensureWritable() error {
	if c.filter != nil {
		return c.filter.checkStopped()
	}
	c.instanceMutex.Lock()
	defer c.instanceMutex.Unlock()
	if err := c.closeInstance(); err != nil {
		return err
	}
	filter := &errorFilter{FS: c.fileSystem, onFailure: c.reportFailure}
	err := c.openInstance(filter)
	filter.isOpen.Store(true)
	if err = errors.Join(filter.checkStopped(), err); err == nil {
		c.filter = filter
		return nil
	}
	_ = c.closeInstance() // err has the cause.
	if filesystem.IsNoSpace(err) {
		err = errors.Join(err, c.openInstance(nil))
	}
	return err
}

// openInstance opens db for writing through filter, or read-only if that is nil.
func (c *database) openInstance(filter *errorFilter) (err error) {
	var fileSystem vfs.FS = c.fileSystem
	if filter != nil {
		fileSystem = filter
	}
	options := &pebble.Options{
		FS: fileSystem, ReadOnly: filter == nil, ErrorIfNotExists: c.exists, DisableWAL: true, FormatMajorVersion: formatVersion,
		Logger: quietLogger{filter, c.directory}, DisableTableStats: true,
		CacheSize: int64(resources.ReadLimits().ScaleServerBytes(cacheBytes, minCacheBytes)), MemTableSize: memTableBytes, MaxOpenFiles: maxOpenFiles,
		MemTableStopWritesThreshold: math.MaxInt16, L0StopWritesThreshold: math.MaxInt32,
		// Reads seek once in each level-0 sublevel.
		L0CompactionThreshold: 2, LBaseMaxBytes: maxBaseLevelBytes,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(information pebble.DataCorruptionInfo) { c.onFailure(information.Details) },
			CompactionEnd: func(information pebble.CompactionInfo) {
				// Iterators see the new tables only after this callback has returned.
				time.AfterFunc(warmingDelay, func() { c.warmCache(information.Output.Tables) })
			},
			BackgroundError: c.handleBackgroundError,
		},
	}
	options.Levels[0].IndexBlockSize = indexBlockBytes // The other levels inherit it.
	enableKeyFilters(options)
	enableExtentFilters(options)
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("pebble panicked: %v", recovered)
		}
	}()
	c.db, err = pebble.Open(c.directory, options)
	return err
}

func (c *database) closeInstance() (err error) {
	if c.db != nil {
		err = c.db.Close()
	}
	c.db = nil
	return err
}

// handleBackgroundError reports the error of a compaction only if it recurs. Pebble repeats
// the compaction. It calls this function under its mutex, so this must not block.
func (c *database) handleBackgroundError(err error) {
	if filesystem.IsNoSpace(err) {
		return // The filter reports and delays the writes to a full disk.
	}
	c.fileSystem.startBackoff()
	if filesystem.IsResourceShortage(err) {
		return
	}
	c.backgroundErrorMutex.Lock()
	defer c.backgroundErrorMutex.Unlock()
	if time.Since(c.backgroundErrorAt) > backgroundErrorLifetime {
		c.backgroundErrorCount = 0
	}
	c.backgroundErrorAt = time.Now()
	c.backgroundErrorCount++
	if c.backgroundErrorCount >= lastingErrorCount {
		c.reportFailure(err)
	}
}

func (c *database) reportFailure(err error) {
	c.onFailure(err)
	select {
	case c.failures <- err:
	default:
	}
}

// listTables returns the tables of db, upper levels first.
func listTables(db *pebble.DB) (tables []pebble.TableInfo) {
	levels, _ := db.SSTables() // It does no I/O without options.
	for _, table := range slices.Concat(levels...) {
		tables = append(tables, table.TableInfo)
	}
	return tables
}

// warmCache opens tables and loads their index blocks, so that a lookup reads only a data block.
func (c *database) warmCache(tables []pebble.TableInfo) {
	for _, table := range tables[:min(len(tables), maxOpenFiles/2)] {
		rows, err := c.NewIterator()
		if err != nil {
			return
		}
		rows.SeekGE(table.Smallest.UserKey)
		if rows.Close() != nil {
			return // The lookup that needs this table reports the error.
		}
	}
}

func (c *database) Insert(rows iter.Seq2[[]byte, []byte]) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.ensureWritable()
	if err == nil && c.unflushedBytes > maxUnflushedBytes {
		err = c.flush()
	}
	if err != nil {
		return err
	}
	// A batch that grows doubles its memory, and holds the old half while it copies.
	sizeBytes := batchrepr.HeaderLen
	for key, value := range rows {
		sizeBytes += maxRowOverheadBytes + len(key) + len(value)
	}
	insertion := c.db.NewBatchWithSize(sizeBytes)
	defer insertion.Close()
	for key, value := range rows {
		if value == nil {
			err = insertion.Delete(key, nil)
		} else {
			err = insertion.Set(key, value, nil)
		}
		if err != nil {
			return err
		}
	}
	c.unflushedBytes += insertion.Len()
	return insertion.Commit(pebble.NoSync)
}

// iterator keeps its instance open.
type iterator struct {
	*pebble.Iterator
	instanceMutex *sync.RWMutex
}

func (i iterator) Close() error {
	defer i.instanceMutex.RUnlock()
	return i.Iterator.Close()
}

func (c *database) NewIterator() (index.Iterator, error) {
	return c.newIterator(&pebble.IterOptions{UseL6Filters: true})
}

func (c *database) newIterator(options *pebble.IterOptions) (index.Iterator, error) {
	c.instanceMutex.RLock()
	err := errClosed
	if c.db != nil {
		var rows *pebble.Iterator
		if rows, err = c.db.NewIter(options); err == nil {
			return iterator{rows, &c.instanceMutex}, nil
		}
	}
	c.instanceMutex.RUnlock()
	return nil, err
}

func (c *database) Sync() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.flush()
}

// flush makes every insertion durable. After a failure it waits for the same flush
// again, because each new one allocates a memtable.
func (c *database) flush() (err error) {
	select {
	case <-c.failures: //nolint:errcheck // It precedes this call, and onFailure has received it.
	default:
	}
	for c.unflushedBytes > 0 {
		if c.flushed == nil {
			if c.flushed, err = c.db.AsyncFlush(); err != nil {
				return err
			}
			c.flushingBytes = c.unflushedBytes
		}
		select {
		case <-c.flushed:
		case err := <-c.failures:
			return err
		}
		if err := c.filter.checkStopped(); err != nil {
			return err
		}
		c.flushed = nil
		c.unflushedBytes -= c.flushingBytes
	}
	return nil
}

func (c *database) Close() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.instanceMutex.Lock()
	defer c.instanceMutex.Unlock()
	if c.filter != nil {
		c.filter.stop(errClosed) // Pebble waits for its flush, which may be waiting for space.
	}
	return c.closeInstance()
}

// quietLogger drops Pebble's messages. Its errors arrive through the event listener.
type quietLogger struct {
	// filter is nil for a read-only instance.
	filter    *errorFilter
	directory string
}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// Fatalf must not return. Behind the filter, Pebble calls it only for a violated invariant,
// which the next start would meet again unless it rebuilds the catalog.
func (l quietLogger) Fatalf(format string, arguments ...any) {
	if l.filter != nil && l.filter.isOpen.Load() {
		removeManifest(l.filter.FS, l.directory)
	}
	panic("catalog: " + fmt.Sprintf(format, arguments...))
}
