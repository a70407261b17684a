package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// maxIndexingCount bounds the RAM and the cores that indexing uses. A task that
	// waited for indexingTimeout proceeds, since the others may be on a hung disk.
	maxIndexingCount = 2
	indexingTimeout  = 5 * time.Second
	// Above maxBacklogRecords in RAM, each write waits for up to backlogDelay.
	maxBacklogRecords = 6 * logwriter.MaxSegmentRecords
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
	e.isDirty = true
	if e.hasTask || e.isOpen {
		return
	}
	e.hasTask = true
	s.tasks.Start(func() {
		for s.takeMaintenanceRequest(e) {
			s.tasks.RetryUntilStopped("indexing failed", func() error { return s.maintainExtent(e) })
		}
	})
}

func (s *Store) takeMaintenanceRequest(e *extent) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.hasTask = e.isDirty && !s.tasks.IsStopped()
	e.isDirty = false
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
		isIndexSuspect = e.isIndexSuspect && !e.isPack
		isUsable = e.segment.Disk.IsUsable()
	})
	defer s.update(func() { s.indexingCount-- })

	var encoded []byte
	switch {
	case !isUsable && view.hasBuilder:
		return fmt.Errorf("disk %s of %s is not usable", view.Segment.Disk.ID, view.Segment.Path())
	case view.hasBuilder:
		if err := s.trimSegment(view.Segment); err != nil {
			return err
		}
		encoded = e.builder.Encode()
	case isIndexSuspect && isUsable:
		var err error
		if encoded, err = s.rebuildIndexIfDamaged(view); err != nil {
			return err
		}
	}
	if encoded != nil {
		if err := s.writeIndex(view.Segment, view.Range, encoded); err != nil {
			return err
		}
	}
	var isDamaged bool
	s.withMutex(func() {
		e.isIndexSuspect = e.isIndexSuspect && !isIndexSuspect
		s.setIndexLost(e, e.needsRestoredIndex && encoded == nil)
		isDamaged = len(e.damaged) > 0
	})
	// Recovery adopts an index file that the catalog lacks, so the rows of a new segment can wait for the sync of the next pack.
	isSyncDeferred := view.hasBuilder && !isDamaged && view.Segment.Disk.IsBusyLogDisk()
	return s.insertIntoCatalog(e, encoded, !isSyncDeferred)
}

func (s *Store) writeIndex(g segment.Segment, r rangeset.Range, encoded []byte) error {
	defer s.files.Invalidate(segment.FileKey{Segment: g, Index: r})
	if g.Disk.IsBusyLogDisk() {
		if err := g.Disk.WriteFileInTurns(g.IndexPath(r), encoded); !filesystem.IsNoSpace(err) {
			return err
		}
	}
	return g.Disk.WriteFile(g.IndexPath(r), encoded)
}

// readIndex returns the verified index file of an extent.
func readIndex(view segment.Slice) (encoded []byte, summary *index.Summary, err error) {
	if !view.IsReadable {
		return nil, nil, view.NewUnreadableError()
	}
	if encoded, err = view.Segment.Disk.ReadFileAs(view.Requester.Class, view.Segment.IndexPath(view.Range)); err == nil {
		summary, err = index.DecodeSummary(encoded, view.Segment.Log, view.Range)
	}
	if err != nil {
		return nil, nil, err
	}
	return encoded, summary, nil
}

// rebuildIndexIfDamaged returns a new index file. It returns nil if the present one is
// valid, or if the log is damaged too, in which case Restore writes the index. It fails only if a read was inconclusive.
func (s *Store) rebuildIndexIfDamaged(view extentView) ([]byte, error) {
	_, _, err := readIndex(view.Slice)
	if err == nil {
		// A cached descriptor may belong to a file that was replaced.
		s.files.Invalidate(segment.FileKey{Segment: view.Segment, Index: view.Range})
		s.withMutex(func() { s.setIndexLost(view.extent, false) })
		return nil, nil
	}
	if disk.IsInconclusive(err) {
		return nil, err
	}
	var isKnownDamaged bool
	s.withMutex(func() { isKnownDamaged = view.extent.needsRestoredIndex && len(view.extent.damaged) > 0 })
	if isKnownDamaged {
		return nil, nil
	}
	builder := index.NewBuilder(view.Segment.Log, view.Start)
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	if disk.IsInconclusive(scanner.Err) {
		return nil, scanner.Err
	}
	s.reportIndexDamage("rebuilding a damaged index", view.Segment.IndexPath(view.Range), err)
	for found := range scanner.ScanRange(view.Range) {
		if disk.IsInconclusive(scanner.Err) {
			return nil, scanner.Err
		}
		if !found.IsIntact {
			s.markDamaged(view, found.Range)
		}
		if found.Batch == nil {
			s.markIndexLost(view)
			return nil, nil
		}
		builder.Add(found.Batch)
	}
	return builder.Encode(), nil
}

// reportIndexDamage counts and logs the index at path, whose read failed with cause, if that shows damage.
func (s *Store) reportIndexDamage(message, path string, cause error) {
	if isDamage(cause) {
		s.checksumErrors.Add(1)
		s.logger.Warn(message, "path", path, "error", cause)
	}
}

// suspectIndex has the index file of an extent checked, and rebuilt if it is damaged.
func (s *Store) suspectIndex(view extentView) {
	s.withMutex(func() {
		if e := view.extent; !e.isIndexSuspect && e.segment.Disk.IsUsable() {
			e.isIndexSuspect = true
			s.scheduleMaintenance(e)
		}
	})
}

// publishExtent durably inserts the row of e, which is locked, and the rows of its
// index file if that is given, and then frees its index in RAM.
func (s *Store) publishExtent(e *extent, encodedIndex []byte) error {
	return s.insertIntoCatalog(e, encodedIndex, true)
}

func (s *Store) insertIntoCatalog(e *extent, encodedIndex []byte, needsSync bool) error {
	var summary *index.Summary
	handle, err := s.catalog.Acquire()
	if err != nil {
		return err
	}
	defer handle.Release()
	var isCataloged, mayHaveMoreRows bool
	s.withMutex(func() {
		isCataloged = e.builder == nil && e.catalogGeneration == handle.Generation
		mayHaveMoreRows = e.isPartial && !e.hasCurrentRows && !e.needsRestoredIndex && e.segment.Disk.IsUsable()
	})
	if encodedIndex == nil && !isCataloged {
		// The rebuild that is in progress inserts the row together with the index.
		return nil
	}
	if !isCataloged {
		if summary, err = index.DecodeSummary(encodedIndex, e.segment.Log, e.Range); err != nil {
			return err
		}
	}
	if mayHaveMoreRows {
		if summary, err = readPackSummary(diskqueue.Repair, e.segment); ignoreCorruption(err) != nil {
			return err
		}
	}
	if err := s.insertExtentRows(handle, e, summary); err != nil {
		return err
	}
	s.update(func() {
		if handle.IsFailed() {
			err = catalog.ErrNotReady
			return
		}
		s.builders = slices.DeleteFunc(slices.Clone(s.builders), func(builder *index.Builder) bool { return builder == e.builder })
		e.builder = nil
	})
	if err != nil || !needsSync {
		return err
	}
	return handle.Sync()
}
