package storage

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Catalog is an ordered key-value store that is safe for concurrent use. It must
// report corruption as an error. A crash may lose the latest insertions that were
// not synced, but only whole ones.
type Catalog interface {
	// Insert sets the rows atomically and does not retain them.
	Insert(rows iter.Seq2[[]byte, []byte]) error
	// NewIterator returns a view that has at least the completed insertions.
	NewIterator() (index.Iterator, error)
	Sync() error
	Close() error
}

const (
	catalogNamePrefix = "catalog-"
	// A rebuild takes hours on a full server, so a read of the catalog must fail
	// catalogReadAttemptCount times, catalogReadRetryDelay apart, to start one.
	catalogReadAttemptCount = 5
	catalogReadRetryDelay   = 250 * time.Millisecond
)

var errCatalogNotReady = errors.New("catalog is being rebuilt")

// catalogHandle is an open catalog. A failed one is never used again.
type catalogHandle struct {
	Catalog
	disk       *disk
	directory  string
	generation uint32
	userCount  int
	// isComplete is true once it has every extent that is not indexed in RAM.
	isComplete bool
	isFailed   bool
	// isLoaded is true if an earlier process filled it.
	isLoaded bool
	// isSuspect is true while a failed read is repeated.
	isSuspect bool
}

func (h *catalogHandle) isUsable() bool { return h != nil && h.isComplete && !h.isFailed }

func (s *Store) acquireCatalog() (*catalogHandle, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.catalog == nil || s.catalog.isFailed {
		return nil, errCatalogNotReady
	}
	s.catalog.userCount++
	return s.catalog, nil
}

func (s *Store) releaseCatalog(handle *catalogHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if handle.userCount--; handle.isFailed {
		s.changed.Broadcast()
	}
}

// repeatCatalogRead calls read until it succeeds or its error counts as lasting. An
// attempt that lacked descriptors or memory does not count.
func (s *Store) repeatCatalogRead(read func() error) error {
	for failureCount := 0; ; {
		err := read()
		if !filesystem.IsResourceShortage(err) {
			failureCount++
		}
		if err == nil || failureCount == catalogReadAttemptCount {
			return err
		}
		s.logger.Warn("reading the catalog failed", "error", err)
		if s.waitUntil(catalogReadRetryDelay, func() bool { return s.isClosed }) {
			return err
		}
	}
}

// suspectCatalog repeats a failed read in the background, and fails the catalog if the error lasts.
func (s *Store) suspectCatalog(handle *catalogHandle, read func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if handle.isSuspect {
		return
	}
	handle.isSuspect = true
	handle.userCount++
	s.startTask(func() {
		defer s.releaseCatalog(handle)
		_ = s.checkCatalogError(handle, s.repeatCatalogRead(read)) // The failed lookup has returned it.
		s.withMutex(func() { handle.isSuspect = false })
	})
}

// checkCatalogError returns err, which fails the catalog unless the process lacks resources or
// the disk is full. The catalog then gets the main reserve's space, and after that moves to
// another disk if one has space.
func (s *Store) checkCatalogError(handle *catalogHandle, err error) error {
	if err == nil || filesystem.IsResourceShortage(err) {
		return err
	}
	s.withMutex(func() {
		canMove := slices.ContainsFunc(s.disks, func(d *disk) bool { return d != handle.disk && d.isUsable() && !s.isFull(d) })
		if filesystem.IsNoSpace(err) && (handle.disk.hasMainReserve || !canMove) {
			s.startTask(func() { s.releaseMainReserve(handle.disk) })
		} else {
			s.failCatalog(handle, err)
		}
	})
	return fmt.Errorf("catalog %s: %w", handle.directory, err)
}

// failCatalog starts a rebuild, unless handle is still being filled: then the task
// that fills it notices. It needs the mutex.
func (s *Store) failCatalog(handle *catalogHandle, cause error) {
	if handle.isUsable() {
		s.logger.Error("rebuilding the catalog", "path", handle.directory, "error", cause)
		s.startTask(func() { s.retryUntilClosed("catalog rebuild failed", s.rebuildCatalog) })
	}
	handle.isFailed = true
}

// insertExtentRows inserts the row of e atomically with those of summary, which is nil
// if the catalog has them.
func (s *Store) insertExtentRows(handle *catalogHandle, e *extent, summary *index.Summary) error {
	var key, value []byte
	var watermark uint64
	if summary != nil {
		watermark = summary.Watermark
	}
	var isFailed bool
	s.withMutex(func() {
		isFailed = handle.isFailed
		key, value = encodeExtentRow(e, max(watermark, s.logs[e.segment.log].RecordedWatermark))
	})
	if isFailed {
		return errCatalogNotReady
	}
	err := handle.Insert(func(yield func(key, value []byte) bool) {
		if yield(key, value) && summary != nil {
			summary.Rows()(yield)
		}
	})
	if err == nil {
		s.withMutex(func() { e.catalogGeneration = handle.generation })
	}
	return s.checkCatalogError(handle, err)
}

func (s *Store) syncCatalog(handle *catalogHandle) error {
	return s.checkCatalogError(handle, handle.Sync())
}

// openCatalog makes the catalog called name on d the current one.
func (s *Store) openCatalog(d *disk, name string) (_ *catalogHandle, err error) {
	handle := &catalogHandle{disk: d, directory: filepath.Join(d.Path, name)}
	handle.Catalog, err = s.config.OpenCatalog(handle.directory, func(err error) { _ = s.checkCatalogError(handle, err) })
	if filesystem.IsNoSpace(err) {
		s.releaseMainReserve(d)
	}
	if err != nil {
		return nil, fmt.Errorf("open catalog %s: %w", handle.directory, err)
	}
	s.withMutex(func() {
		s.catalogCount++
		handle.generation, s.catalog = s.catalogCount, handle
	})
	return handle, nil
}

// createCatalog deletes every catalog and opens an empty one.
func (s *Store) createCatalog() (*catalogHandle, error) {
	var selected *disk
	var previous *catalogHandle
	s.withMutex(func() {
		if previous, s.catalog = s.catalog, nil; previous != nil {
			previous.isFailed = true
			s.startTask(func() { s.discardCatalog(previous) })
		}
		selected = s.selectDisk(func(d *disk) bool { return previous == nil || d != previous.disk && !s.isFull(d) })
		if selected == nil {
			selected = s.selectDisk(func(*disk) bool { return true })
		}
	})
	if selected == nil {
		return nil, errNoDisk
	}
	for _, d := range s.listUsableDisks() {
		s.removeCatalogs(d, previous)
	}
	name := fmt.Sprintf("%s%016x", catalogNamePrefix, s.runtime.Uint64())
	s.withMutex(func() { s.catalogLocation = catalogLocation{selected.ID, name} })
	if err := s.saveIdentities(); err != nil {
		return nil, err
	}
	return s.openCatalog(selected, name)
}

// removeCatalogs deletes the catalogs on d, except that of kept, which may be nil.
func (s *Store) removeCatalogs(d *disk, kept *catalogHandle) {
	names, _ := s.fileSystem.List(d.Path) // A catalog that stays is never opened.
	for _, name := range names {
		if path := filepath.Join(d.Path, name); strings.HasPrefix(name, catalogNamePrefix) && (kept == nil || path != kept.directory) {
			_ = s.fileSystem.Remove(path)
		}
	}
}

// discardCatalog closes and deletes a failed catalog after its last use.
func (s *Store) discardCatalog(handle *catalogHandle) {
	s.waitUntil(platform.NoTimeout, func() bool { return handle.userCount == 0 })
	if err := errors.Join(handle.Close(), s.fileSystem.Remove(handle.directory)); err != nil {
		s.logger.Warn("discarding a catalog failed", "path", handle.directory, "error", err)
	}
}

// completeCatalog lets lookups use a catalog that has been filled.
func (s *Store) completeCatalog(handle *catalogHandle) (err error) {
	s.update(func() {
		if handle.isComplete = !handle.isFailed && handle.disk.isUsable(); !handle.isComplete {
			err = fmt.Errorf("catalog %s failed while it was filled", handle.directory)
		}
	})
	return err
}

// rebuildCatalog fills a new catalog from the index files while the store runs.
func (s *Store) rebuildCatalog() error {
	handle, err := s.createCatalog()
	if err != nil {
		return err
	}
	var extents []*extent
	s.withMutex(func() {
		for _, log := range slices.SortedFunc(maps.Keys(s.logs), compareLogs) {
			for _, e := range s.logs[log].extents {
				if e.builder == nil {
					extents = append(extents, e)
				}
			}
		}
	})
	for _, e := range extents {
		if s.waitUntil(0, func() bool { return s.isClosed }) {
			return errClosed
		}
		err := s.recatalogExtent(handle, e)
		// Starting over would discard the work so far.
		for filesystem.IsResourceShortage(err) && !s.waitUntil(catalogReadRetryDelay, func() bool { return s.isClosed }) {
			err = s.recatalogExtent(handle, e)
		}
		if err != nil {
			return err
		}
	}
	// Another file may have a range that recatalogExtent dropped.
	s.recoverAllDisks(handle)
	if err := s.syncCatalog(handle); err != nil && !filesystem.IsNoSpace(err) {
		return err
	}
	return s.completeCatalog(handle)
}

func compareLogs(a, b cluster.EpochID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Checksum, b.Checksum))
}

// recatalogExtent inserts e into a new catalog. Without a valid index file, e is
// replaced by what a scan of its segment finds, so Indexed may shrink.
func (s *Store) recatalogExtent(handle *catalogHandle, e *extent) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return nil
	}
	defer s.unlockExtent(e)
	// A restore may have inserted e. Its rows cannot be deleted, so its range must stay.
	var isCataloged bool
	if s.withMutex(func() { isCataloged = e.catalogGeneration == handle.generation }); isCataloged {
		return nil
	}
	_, summary, err := s.readIndex(view)
	if err == nil {
		return s.insertExtentRows(handle, e, summary)
	}
	if filesystem.IsResourceShortage(err) {
		return err
	}
	table := s.lockLog(view.segment.log)
	defer table.writeLock.Release()
	s.withMutex(func() {
		table.removeExtent(e)
		s.removedExtentCount++
	})
	s.adoptBatches([]extentView{view}, view.End)
	return nil
}
