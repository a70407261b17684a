package extent

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// MarkDamaged ignores a segment that was not read, or was replaced since view was taken.
func (t *Table) MarkDamaged(view View, r rangeset.Range) {
	t.MarkRangesDamaged(view, rangeset.Set{}.Add(r))
}

// MarkTruncated marks the damage of an extent whose file ends at the log offset storedEnd, below view.End.
// The intact batches of a segment stay held: a full server cannot rewrite them, and a range that is Damaged
// on every server can be declared lost. Unless the truncation is marked already, it scans the whole segment.
func (t *Table) MarkTruncated(view View, storedEnd uint64) {
	if view.Segment.IsPack() || storedEnd <= view.Start {
		t.MarkDamaged(view, view.Range)
		return
	}
	if view.Segment.Disk.IsUsable() && t.State(view.Segment.Log).Damaged.Contains(rangeset.Range{Start: storedEnd, End: view.End}) {
		return
	}
	if t.markInvalidBatches(view, storedEnd) != nil {
		t.MarkDamaged(view, view.Range)
	}
}

// MarkRangesDamaged is MarkDamaged for several ranges.
func (t *Table) MarkRangesDamaged(view View, ranges rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e := view.Extent
	ranges = ranges.Intersect(rangeset.Set{view.Range})
	isCurrent := e.segment == view.Segment && t.contains(e)
	if !isCurrent || !view.IsReadable || len(ranges.Subtract(e.damaged)) == 0 {
		return
	}
	t.config.Logger.Warn("log range is damaged", "log", e.segment.Log, "range", ranges[0], "damaged_bytes", ranges.Length(), "path", e.segment.Path())
	t.config.ChecksumErrors.Add(1)
	e.damaged = e.damaged.Union(ranges)
	t.logs[e.segment.Log].noteRegression()
	// The file may be truncated or deleted, so it takes no more batches.
	t.closeExtents(e)
	t.scheduleMaintenance(e)
}

// markInvalidBatches marks what is invalid or unreadable in the extent of view as Damaged. Its file ends at
// the log offset storedEnd. Unlike VerifyBatches, it does not lock the log. It fails if a read was inconclusive.
func (t *Table) markInvalidBatches(view View, storedEnd uint64) error {
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	var intact rangeset.Set
	for found := range scanner.ScanRange(rangeset.Range{Start: view.Start, End: min(storedEnd, view.End)}) {
		if t.config.Tasks.IsStopped() {
			return task.ErrStopped
		}
		if found.IsIntact {
			intact = intact.Add(found.Range)
		}
	}
	if !view.IsReadable || disk.IsInconclusive(scanner.Err) {
		return scanner.Err
	}
	t.MarkRangesDamaged(view, intact.Gaps(view.Range))
	return nil
}

// ClearDamage makes repaired held again in the file of e, which is locked. It returns what is still damaged.
func (t *Table) ClearDamage(e *Extent, repaired rangeset.Set) (remaining rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.restoreCount++
	e.restoreNumber = t.restoreCount
	e.damaged = e.damaged.Subtract(repaired)
	t.logs[e.segment.Log].noteRegression()
	t.scheduleMaintenance(e)
	return e.damaged
}

// VerifyBatches marks the invalid batches that start in r as Damaged, and returns the end of the last one.
// It fails only if the process lacks resources.
func (t *Table) VerifyBatches(view View, r rangeset.Range) (next uint64, err error) {
	return t.NewReader(view).Verify(r, func(damaged rangeset.Range) { t.MarkDamaged(view, damaged) })
}

// Verify is VerifyBatches that also checks and repairs the index if r starts with the extent.
func (t *Table) Verify(view View, r rangeset.Range) (next uint64, err error) {
	if r.Start == view.Start && view.IsReadable && view.Builder == nil && !view.IsPack {
		if _, _, err := ReadIndex(view.Slice); err != nil {
			t.mutex.WithLock(func() { view.Extent.isIndexSuspect = true })
			// The caller expects the index to be repaired and counted on return.
			if t.maintainExtent(view.Extent) != nil {
				t.mutex.WithLock(func() { t.scheduleMaintenance(view.Extent) })
			}
		}
	}
	if view.Segment.Disk.IsArchive && view.IsReadable && view.Requester.Class == diskqueue.Live {
		return t.verifyUnlessHung(view, r)
	}
	if view.IsReadable && view.Requester.Class == diskqueue.Live && !view.Segment.IsPack() {
		// The queue notices no hang of this class.
		view.Segment.Disk.Queue.WatchRead(func() { next, err = t.VerifyBatches(view, r) })
		return next, err
	}
	return t.VerifyBatches(view, r)
}

// verifyUnlessHung is VerifyBatches for a repeated write or an epoch change, which must not hang with an archive disk.
func (t *Table) verifyUnlessHung(view View, r rangeset.Range) (uint64, error) {
	view.Requester.Class = diskqueue.SmallRead
	var next uint64
	var err error
	if refusal := view.Segment.Disk.Queue.RunUnlessHung(func() { next, err = t.VerifyBatches(view, r) }); refusal != nil {
		return r.Start, refusal
	}
	return next, err
}
