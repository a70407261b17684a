package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	// maxIndexingCount bounds the RAM and the cores that indexing uses. A task that
	// waited for indexingTimeout proceeds, since the others may be on a hung disk.
	maxIndexingCount = 2
	indexingTimeout  = 5 * time.Second
	// Above maxBacklogRecords in RAM, each write waits for up to backlogDelay.
	maxBacklogRecords = 6 * maxSegmentRecords
	backlogDelay      = 50 * time.Millisecond
)

// waitForIndexing slows a caller that adds records faster than they are indexed.
func (s *Store) waitForIndexing() {
	s.waitUntil(backlogDelay, func() bool {
		var recordCount int
		for _, builder := range s.builders {
			recordCount += builder.RecordCount()
		}
		return recordCount <= maxBacklogRecords || s.indexingCount == 0
	})
}

// scheduleMaintenance brings the index file and the catalog rows of a closed extent
// up to date in the background. It needs the mutex.
func (s *Store) scheduleMaintenance(e *extent) {
	if e.isDirty = true; e.hasTask || e.isOpen {
		return
	}
	e.hasTask = true
	s.startTask(func() {
		for s.takeMaintenanceRequest(e) {
			s.retryUntilClosed("indexing failed", func() error { return s.maintainExtent(e) })
		}
	})
}

func (s *Store) takeMaintenanceRequest(e *extent) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.hasTask, e.isDirty = e.isDirty && !s.isClosed, false
	return e.hasTask
}

func (s *Store) maintainExtent(e *extent) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return nil
	}
	defer s.unlockExtent(e)
	var isIndexSuspect, isUsable bool
	s.withMutex(func() {
		s.changed.WaitUntil(s.runtime, &s.mutex, indexingTimeout, func() bool { return s.indexingCount < maxIndexingCount })
		s.indexingCount++
		isIndexSuspect, isUsable = e.isIndexSuspect, e.segment.disk.isUsable()
	})
	defer s.update(func() { s.indexingCount-- })

	var encoded []byte
	switch {
	case !isUsable && view.hasBuilder:
		return fmt.Errorf("disk %s of %s is not usable", view.segment.disk.ID, view.segment.path())
	case view.hasBuilder:
		encoded = e.builder.Encode()
	case isIndexSuspect && isUsable:
		encoded = s.rebuildIndexIfDamaged(view)
	}
	if encoded != nil {
		if err := s.writeIndex(view.segment, view.Range, encoded); err != nil {
			return err
		}
	}
	s.withMutex(func() { e.isIndexSuspect = e.isIndexSuspect && !isIndexSuspect })
	return s.publishExtent(e, encoded)
}

func (s *Store) writeIndex(g segment, r rangeset.Range, encoded []byte) error {
	defer s.files.invalidate(fileKey{g, r})
	return s.writeFile(g.disk, g.indexPath(r), encoded)
}

// readIndex returns the verified index file of an extent.
func (s *Store) readIndex(view extentView) (encoded []byte, summary *index.Summary, err error) {
	if !view.isReadable {
		return nil, nil, view.newUnreadableError()
	}
	if encoded, err = s.readFile(view.segment.indexPath(view.Range)); err == nil {
		summary, err = index.DecodeSummary(encoded, view.segment.log, view.Range)
	}
	if err != nil {
		return nil, nil, err
	}
	return encoded, summary, nil
}

// rebuildIndexIfDamaged returns a new index file. It returns nil if the present one is
// valid, or if the log is damaged too, in which case Restore writes the index.
func (s *Store) rebuildIndexIfDamaged(view extentView) []byte {
	_, _, err := s.readIndex(view)
	if err == nil {
		// A cached descriptor may belong to a file that was replaced.
		s.files.invalidate(fileKey{view.segment, view.Range})
		return nil
	}
	if filesystem.IsResourceShortage(err) {
		return nil // The next read that fails repeats the check.
	}
	var isKnownDamaged bool
	s.withMutex(func() { isKnownDamaged = view.extent.needsRestoredIndex && len(view.extent.damaged) > 0 })
	if isKnownDamaged {
		return nil
	}
	s.checksumErrors.Add(1)
	s.logger.Warn("rebuilding a damaged index", "path", view.segment.indexPath(view.Range), "error", err)
	builder, scanner := index.NewBuilder(view.segment.log, view.Start), s.newScanner(view)
	defer scanner.close()
	for found := range scanner.scanRange(view.Range) {
		if !found.isIntact {
			s.markDamaged(view, found.Range)
		}
		if found.batch == nil {
			s.withMutex(func() { view.extent.needsRestoredIndex = true })
			return nil
		}
		builder.Add(found.batch)
	}
	return builder.Encode()
}

// suspectIndex has the index file of an extent checked, and rebuilt if it is damaged.
func (s *Store) suspectIndex(view extentView) {
	s.withMutex(func() {
		if e := view.extent; !e.isIndexSuspect && e.segment.disk.isUsable() {
			e.isIndexSuspect = true
			s.scheduleMaintenance(e)
		}
	})
}

// publishExtent durably inserts the row of e, which is locked, and the rows of its
// index file if that is given, and then frees its index in RAM.
func (s *Store) publishExtent(e *extent, encodedIndex []byte) error {
	var summary *index.Summary
	handle, err := s.acquireCatalog()
	if err != nil {
		return err
	}
	defer s.releaseCatalog(handle)
	var isCataloged bool
	s.withMutex(func() { isCataloged = e.builder == nil && e.catalogGeneration == handle.generation })
	if encodedIndex == nil && !isCataloged {
		// The rebuild that is in progress inserts the row together with the index (R8).
		return nil
	}
	if !isCataloged {
		if summary, err = index.DecodeSummary(encodedIndex, e.segment.log, e.Range); err != nil {
			return err
		}
	}
	if err := s.insertExtentRows(handle, e, summary); err != nil {
		return err
	}
	s.update(func() {
		if handle.isFailed {
			err = errCatalogNotReady
			return
		}
		s.builders = slices.DeleteFunc(slices.Clone(s.builders), func(builder *index.Builder) bool { return builder == e.builder })
		e.builder = nil
	})
	if err != nil {
		return err
	}
	return s.syncCatalog(handle)
}
