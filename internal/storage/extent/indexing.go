package extent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// maxIndexingCount bounds the RAM and the cores that indexing uses. A task that
	// waited for indexingTimeout proceeds, since the others may be on a hung disk.
	maxIndexingCount = 2
	indexingTimeout  = 5 * time.Second
	// An extent ends once its index has maxIndexRecords, or takes maxIndexBytes of RAM. With little
	// memory that is as low as minIndexBytes, on which the size of a pack's rows relies. See journal/index-memory.md.
	maxIndexRecords = 128 << 10
	maxIndexBytes   = 64 << 20
	minIndexBytes   = 16 << 20
	// Above backlogIndexCount full indexes in RAM, or minBacklogBytes with little memory, each write waits for up to backlogDelay.
	backlogIndexCount      = 6
	minBacklogBytes        = 2 * minIndexBytes
	backlogDelay           = 50 * time.Millisecond
	backgroundBacklogDelay = time.Second
	// A segment has a catalog row for each writer's last request, unless that was acknowledged. One with
	// manyWritersCount writers waits acknowledgmentDelay for the acknowledgments in later segments. See journal/catalog-cost.md.
	manyWritersCount    = 1024
	acknowledgmentDelay = 250 * time.Millisecond
	// The latest maxAcknowledgingCount indexes in RAM cover that delay at 4 GB/s.
	maxAcknowledgingCount = 4
)

func (t *Table) computeMaxIndexSize() index.Size {
	return index.Size{RecordCount: maxIndexRecords, MemoryBytes: t.config.Limits.ScaleServerBytes(maxIndexBytes, minIndexBytes)}
}

// IsIndexFull reports whether e, which is from NewScanned, takes no more batches.
func (t *Table) IsIndexFull(e *Extent) bool { return e.builder.Size().Reaches(t.computeMaxIndexSize()) }

// WaitForIndexing slows a caller that adds records faster than they are indexed.
func (t *Table) WaitForIndexing() { t.waitForBacklog(1, backlogDelay) }

// WaitForIndexingInBackground slows repair and recovery before their records slow the live log.
func (t *Table) WaitForIndexingInBackground() { t.waitForBacklog(2, backgroundBacklogDelay) }

func (t *Table) waitForBacklog(limitDivisor int, timeout time.Duration) {
	limit := index.Size{
		RecordCount: backlogIndexCount * maxIndexRecords / limitDivisor,
		MemoryBytes: t.config.Limits.ScaleServerBytes(backlogIndexCount*maxIndexBytes, minBacklogBytes) / limitDivisor,
	}
	t.mutex.WaitUntil(timeout, func() bool {
		var backlog index.Size
		for _, builder := range t.builders {
			backlog = backlog.Add(builder.Size())
		}
		return !backlog.Reaches(limit) || t.indexingCount+t.startingCount == 0
	})
}

// scheduleMaintenance brings the index file and the catalog rows of a closed extent
// up to date in the background. Closing an open one calls it again. It needs the mutex.
func (t *Table) scheduleMaintenance(e *Extent) {
	if e.access == accessOpen {
		return
	}
	hasTask := e.maintenance != maintenanceIdle
	e.maintenance = maintenanceDue
	if hasTask {
		return
	}
	builder := e.builder
	t.startingCount++
	t.config.Tasks.Start(func() {
		if builder != nil && builder.CountWriters() >= manyWritersCount {
			t.config.Tasks.Sleep(acknowledgmentDelay)
		}
		t.mutex.Update(func() { t.startingCount-- })
		for t.takeMaintenanceRequest(e) {
			t.config.Tasks.RetryUntilStopped("indexing failed", func() error { return t.maintainExtent(e) })
		}
	})
}

func (t *Table) takeMaintenanceRequest(e *Extent) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if e.maintenance == maintenanceDue && !t.config.Tasks.IsStopped() {
		e.maintenance = maintenanceRunning
		return true
	}
	e.maintenance = maintenanceIdle
	return false
}

func (t *Table) maintainExtent(e *Extent) error {
	view, isCurrent := t.Lock(e)
	if !isCurrent {
		return nil
	}
	defer t.Unlock(e)
	var isIndexSuspect, isUsable bool
	var latestBuilders []*index.Builder
	t.mutex.WithLock(func() {
		t.mutex.WaitLocked(indexingTimeout, func() bool { return t.indexingCount < maxIndexingCount })
		t.indexingCount++
		isIndexSuspect = e.isIndexSuspect && !e.isPack
		isUsable = e.segment.Disk.IsUsable()
		latestBuilders = t.builders[max(0, len(t.builders)-maxAcknowledgingCount):]
	})
	defer t.mutex.Update(func() { t.indexingCount-- })

	var encoded []byte
	switch {
	case !isUsable && view.Builder != nil:
		return fmt.Errorf("disk %s of %s is not usable", view.Segment.Disk.ID, view.Segment.Path())
	case view.Builder != nil:
		// A bad sector after the extent must not keep it from counting as a copy. Each use of the file's size trims again.
		if err := t.Trim(view.Segment); err != nil && !errors.Is(err, segment.ErrUnreadableEnd) {
			return err
		}
		if e.builder.CountWriters() >= manyWritersCount {
			e.builder.CopyAcknowledgments(latestBuilders)
		}
		encoded = e.builder.Encode()
	case isIndexSuspect && isUsable:
		var err error
		if encoded, err = t.rebuildIndexIfDamaged(view); err != nil {
			return err
		}
	}
	if encoded != nil {
		if err := t.WriteIndex(view.Segment, view.Range, encoded); err != nil {
			return err
		}
	}
	var isDamaged bool
	t.mutex.WithLock(func() {
		e.isIndexSuspect = e.isIndexSuspect && !isIndexSuspect
		t.setIndexLost(e, e.needsRestoredIndex && encoded == nil)
		isDamaged = len(e.damaged) > 0
	})
	// Recovery adopts an index file that the catalog lacks, so the rows of a new segment can wait for a later sync.
	switch {
	case view.Builder == nil || isDamaged:
		return t.Publish(e, encoded)
	case view.Segment.Disk.IsBusyLogDisk():
		return t.insertIntoCatalog(e, encoded, skipSync) // The next pack has one.
	default:
		return t.insertIntoCatalog(e, encoded, (*catalog.Handle).SyncSoon)
	}
}

// WriteIndex durably stores encoded as the index file of the range r of g.
func (t *Table) WriteIndex(g segment.Segment, r rangeset.Range, encoded []byte) error {
	defer t.config.Files.Invalidate(segment.FileKey{Segment: g, Index: r})
	if g.Disk.IsBusyLogDisk() {
		if err := g.Disk.WriteFileInTurns(g.IndexPath(r), encoded); !filesystem.IsNoSpace(err) {
			return err
		}
	}
	return g.Disk.WriteFile(g.IndexPath(r), encoded)
}

// RemoveIndex deletes the index file of a replaced extent. One that stays is left to reclamation.
func (t *Table) RemoveIndex(replaced segment.Slice) {
	key := segment.FileKey{Segment: replaced.Segment, Index: replaced.Range}
	if d := key.Segment.Disk; d.IsReadable() {
		_ = d.FileSystem.Remove(key.Path())
	}
	t.config.Files.Invalidate(key)
}

// rebuildIndexIfDamaged returns a new index file. It returns nil if the present one is
// valid, or if the log is damaged too, in which case Restore writes the index. It fails only if a read was inconclusive.
func (t *Table) rebuildIndexIfDamaged(view View) ([]byte, error) {
	_, _, err := ReadIndex(view.Slice)
	if err == nil {
		// A cached descriptor may belong to a file that was replaced.
		t.config.Files.Invalidate(segment.FileKey{Segment: view.Segment, Index: view.Range})
		t.mutex.WithLock(func() { t.setIndexLost(view.Extent, false) })
		return nil, nil
	}
	if disk.IsInconclusive(err) {
		return nil, err
	}
	var isKnownDamaged bool
	t.mutex.WithLock(func() { isKnownDamaged = view.Extent.needsRestoredIndex && len(view.Extent.damaged) > 0 })
	if isKnownDamaged {
		return nil, nil
	}
	builder := index.NewBuilder(view.Segment.Log, view.Start)
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	if disk.IsInconclusive(scanner.Err) {
		return nil, scanner.Err
	}
	t.ReportIndexDamage("rebuilding a damaged index", view.Segment.IndexPath(view.Range), err)
	for found := range scanner.ScanRange(view.Range) {
		if disk.IsInconclusive(scanner.Err) {
			return nil, scanner.Err
		}
		if !found.IsIntact {
			t.MarkDamaged(view, found.Range)
		}
		if found.Batch == nil {
			t.MarkIndexLost(view)
			return nil, nil
		}
		builder.Add(found.Batch)
	}
	return builder.Encode(), nil
}

// ReportIndexDamage counts and logs the index at path, whose read failed with cause, if that shows damage.
func (t *Table) ReportIndexDamage(message, path string, cause error) {
	if disk.IsDamage(cause) {
		t.config.ChecksumErrors.Add(1)
		t.config.Logger.Warn(message, "path", path, "error", cause)
	}
}

// SuspectIndex has the index file of an extent checked, and rebuilt if it is damaged.
func (t *Table) SuspectIndex(view View) {
	t.mutex.WithLock(func() {
		if e := view.Extent; !e.isIndexSuspect && e.segment.Disk.IsUsable() {
			e.isIndexSuspect = true
			t.scheduleMaintenance(e)
		}
	})
}

// MarkIndexLost records that lookups in the extent of view fail until it is restored.
func (t *Table) MarkIndexLost(view View) {
	t.mutex.WithLock(func() {
		if view.Extent.segment == view.Segment {
			t.setIndexLost(view.Extent, true)
		}
	})
}

// setIndexLost needs the mutex.
func (t *Table) setIndexLost(e *Extent, isLost bool) {
	if isLost && !slices.Contains(t.unindexed, e) {
		t.unindexed = append(t.unindexed, e)
	}
	e.needsRestoredIndex = isLost
}

// listUnindexed returns the extents with needsRestoredIndex. It needs the mutex.
func (t *Table) listUnindexed() []*Extent {
	t.unindexed = slices.DeleteFunc(t.unindexed, func(e *Extent) bool {
		return !e.needsRestoredIndex || !t.contains(e)
	})
	return t.unindexed
}

// Publish durably inserts the row of e, which is locked, and the rows of its
// index file if that is given, and then frees its index in RAM.
func (t *Table) Publish(e *Extent, encodedIndex []byte) error {
	return t.insertIntoCatalog(e, encodedIndex, (*catalog.Handle).Sync)
}

func skipSync(*catalog.Handle) error { return nil }

func (t *Table) insertIntoCatalog(e *Extent, encodedIndex []byte, syncCatalog func(*catalog.Handle) error) error {
	var summary *index.Summary
	handle, err := t.config.Catalog.Acquire()
	if err != nil {
		return err
	}
	defer handle.Release()
	var isCataloged, mayHaveMoreRows bool
	t.mutex.WithLock(func() {
		isCataloged = e.builder == nil && e.catalogGeneration == handle.Generation
		mayHaveMoreRows = e.rows == rowsOutdated && !e.needsRestoredIndex && e.segment.Disk.IsUsable()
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
		if summary, err = packfile.ReadSummary(diskqueue.Repair, e.segment); packfile.IgnoreCorruption(err) != nil {
			return err
		}
	}
	if err := t.insertRows(handle, e, summary); err != nil {
		return err
	}
	t.mutex.Update(func() {
		if handle.IsFailed() {
			err = catalog.ErrNotReady
			return
		}
		t.builders = slices.DeleteFunc(slices.Clone(t.builders), func(builder *index.Builder) bool { return builder == e.builder })
		e.builder = nil
	})
	if err != nil {
		return err
	}
	return syncCatalog(handle)
}

// BeginLookup returns the indexes in RAM, the catalog and a value for HasReplacedExtents. An index leaves RAM only
// after the catalog has it, so a search of both can find a record twice but cannot miss one.
// The caller releases handle, which is nil unless the catalog is ready.
func (t *Table) BeginLookup() (builders []*index.Builder, handle *catalog.Handle, restoreCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.builders, t.config.Catalog.AcquireReady(), t.restoreCount
}

// ListBuilders returns the indexes in RAM. The caller must not modify the slice.
func (t *Table) ListBuilders() []*index.Builder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.builders
}
