package extent

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// replacementTimeout bounds the wait of a failed lookup for a replacement of extents to end.
const replacementTimeout = time.Second

// Summarized is an extent with its catalog rows.
type Summarized struct {
	*Extent
	Summary *index.Summary
}

// Replace substitutes added for removed, which are locked and are all the extents in its range, atomically in
// the catalog and then in RAM. After an error that may have happened, but is not durable.
func (t *Table) Replace(removed, added []Summarized) (err error) {
	handle := t.config.Catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	var removedSummaries []*index.Summary
	for _, e := range removed {
		removedSummaries = append(removedSummaries, e.Summary)
	}
	for _, e := range added {
		t.readDueStamp(e.Extent)
		e.Summary.Describe(removedSummaries...)
		e.takeDescriptions(e.Summary)
	}
	var table *logTable
	var addedKeys, addedValues [][]byte
	t.mutex.WithLock(func() {
		if slices.ContainsFunc(removed, func(e Summarized) bool { return e.builder != nil || e.catalogGeneration != handle.Generation }) {
			err = ErrChanged
			return
		}
		table = t.ensureTable(added[0].segment.Log)
		for _, e := range added {
			key, value := encodeExtentRow(e.Extent, max(e.Summary.Watermark, table.RecordedWatermark))
			stampKey, stampValue := encodeStampRow(e.Extent)
			addedKeys = append(addedKeys, key, stampKey)
			addedValues = append(addedValues, value, stampValue)
		}
		t.replacingCount++
	})
	if err != nil {
		return err
	}
	err = handle.Insert(func(yield func(key, value []byte) bool) {
		isRunning := true
		for _, e := range removed {
			isRunning = isRunning && yield(encodeExtentKey(e.Extent), nil) && yield(encodeStampKey(e.Extent), nil)
			e.Summary.Rows()(func(key, _ []byte) bool {
				isRunning = isRunning && yield(key, nil)
				return isRunning
			})
		}
		for position, key := range addedKeys {
			isRunning = isRunning && yield(key, addedValues[position])
		}
		for _, e := range added {
			e.Summary.CatalogRows()(func(key, value []byte) bool {
				isRunning = isRunning && yield(key, value)
				return isRunning
			})
		}
	})
	t.mutex.Update(func() {
		t.replacingCount--
		// A rebuild that has started has listed the removed extents, and would miss the added ones.
		if err == nil && handle.IsFailed() {
			err = catalog.ErrNotReady
		}
		if err == nil {
			t.spliceExtents(table, removed, added, handle.Generation)
		}
	})
	if err != nil {
		return err
	}
	return handle.Sync()
}

// spliceExtents needs the mutex.
func (t *Table) spliceExtents(table *logTable, removed, added []Summarized, catalogGeneration uint32) {
	t.restoreCount++
	first := len(table.extents) - len(table.listExtentsFrom(added[0].Start))
	table.extents = slices.Delete(table.extents, first, first+len(removed))
	for _, e := range removed {
		table.removeCoverage(e.Extent)
	}
	table.noteRegression()
	for _, e := range added {
		e.catalogGeneration = catalogGeneration
		e.restoreNumber = t.restoreCount
		t.insertExtent(e.Extent, e.Summary.Watermark)
	}
}

// HasReplacedExtents reports whether Table.restoreCount has passed restoreCount, once the replacements in
// progress have ended. The catalog and the extents do not change in the same instant, so a lookup can fail meanwhile.
func (t *Table) HasReplacedExtents(restoreCount uint64) (isReplaced bool) {
	t.mutex.WaitUntil(replacementTimeout, func() bool {
		isReplaced = t.restoreCount != restoreCount
		return isReplaced || t.replacingCount == 0
	})
	return isReplaced
}

// RestoreCount increases whenever the file of an extent is replaced or rewritten.
func (t *Table) RestoreCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.restoreCount
}

// ListRestoredAfter returns the extents of log whose file was replaced after Table.restoreCount was restoreCount.
func (t *Table) ListRestoredAfter(log cluster.EpochID, restoreCount uint64) (restored rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, e := range t.logs[log].listExtentsFrom(0) {
		if e.restoreNumber > restoreCount {
			restored = restored.Add(e.Range)
		}
	}
	return restored
}

// SwitchFile makes the locked extent of view use replacement, in which remaining is damaged. It
// reports whether the catalog has recorded that, and only then deletes the old index.
func (t *Table) SwitchFile(view View, replacement segment.Segment, remaining rangeset.Set, encodedIndex []byte) (isRecorded bool) {
	e := view.Extent
	old := view.Segment
	t.mutex.WithLock(func() {
		t.restoreCount++
		e.restoreNumber = t.restoreCount
		e.segment = replacement
		e.damaged = remaining
		e.outdateRows()
		e.unrepairableBlocks = nil
		t.setIndexLost(e, encodedIndex == nil && !e.isPack)
		t.logs[old.Log].noteRegression()
		e.stamp, e.stampState, e.fileEnd = 0, stampDue, endsWithExtent
		e.latestAttempt = nil
	})
	t.config.Logger.Info("restored a segment", "log", old.Log, "range", e.Range, "path", replacement.Path(), "damaged_bytes", remaining.Length())
	t.config.Files.Invalidate(segment.FileKey{Segment: old})
	t.config.Files.Invalidate(segment.FileKey{Segment: old, Index: e.Range})
	if err := t.Publish(e, encodedIndex); err != nil {
		// The old files stay, because the catalog on disk may still name them.
		t.mutex.WithLock(func() { t.scheduleMaintenance(e) })
		return false
	}
	t.RemoveIndex(view.Slice)
	return true
}

// SetAttempt records the latest restore of e, which is locked. attempt may be nil.
func (t *Table) SetAttempt(e *Extent, attempt *Attempt) {
	t.mutex.WithLock(func() { e.latestAttempt = attempt })
}
