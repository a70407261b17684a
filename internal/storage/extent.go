package storage

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/content"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// extent is an indexed log range and the segment that stores it. Range grows while
// the extent is open. Once it is closed, segment and builder change only under
// lockExtent, whose holder may read them without the mutex.
type extent struct {
	rangeset.Range
	segment segment.Segment
	// damaged ranges start at batch boundaries.
	damaged rangeset.Set
	// builder is the index until the catalog has it.
	builder *index.Builder
	// latestAttempt is the file of a restore that has not replaced segment, or nil. A change needs lockExtent too.
	latestAttempt *restoreAttempt
	// stamp is that of the file when the range was written or last scanned, or zero. A change needs lockExtent too.
	stamp stampDigest
	// catalogGeneration identifies the latest catalog that has the rows of the index.
	catalogGeneration uint32
	stampState        stampState
	fileEnd           fileEnd
	// needsRestoredIndex is set if damage in the log prevents a rebuild of the index, or a pack is gone. See setIndexLost.
	needsRestoredIndex bool
	// isIndexSuspect is set when a read of the index file or of the pack fails, until that was examined.
	isIndexSuspect bool
	// isMisplaced is true while e is in archiver.misplacedPacks.
	isMisplaced bool
	// isDirty requests a pass of the maintenance task, which exists while hasTask is set.
	isDirty, hasTask bool
	// isPack is true if segment is a pack, Range is all of it and the rows are those of its summary. It never
	// changes. A pack of which only the summary is damaged, or only a part is needed, is indexed like a segment.
	isPack   bool
	isOpen   bool
	isLocked bool
	// isPartial is index.Summary.IsPartial for the rows in the catalog. hasCurrentRows is false if the file may yield more by now.
	isPartial, hasCurrentRows bool
	// rowDigest is PartialPack.Digest.
	rowDigest *cluster.RowDigest
	// unrepairableBlocks holds the ranges of a pack's file that the latest RepairPack left invalid. It is
	// emptied when another block is found to be invalid. It only decides when the next repair is due.
	unrepairableBlocks rangeset.Set
	// restoreNumber is Store.restoreCount after the latest replacement of segment, or 0.
	restoreNumber uint64
	// packFileBytes is the size that the header of a pack states, or 0 before the scrubber has read that.
	packFileBytes uint64
}

// fileEnd is what this process has itself written or measured of the bytes that follow an extent in its file.
type fileEnd uint8

const (
	fileEndUnknown fileEnd = iota
	// endsWithExtent means that there are none.
	endsWithExtent
	// endsWithOldContent means that they are the rest of a spare file, because no write has failed.
	endsWithOldContent
	// endsWithFailedWrite means that the file was new, so they are at most the batches of a write that failed.
	endsWithFailedWrite
)

// listDamage returns the ranges of e that are not held.
func (e *extent) listDamage() rangeset.Set {
	if !e.segment.Disk.IsUsable() {
		return rangeset.Set{e.Range}
	}
	return e.damaged
}

// hasIncompleteAttempt reports whether e is a pack whose latest restore lacked some batches.
func (e *extent) hasIncompleteAttempt() bool {
	return e.isPack && e.latestAttempt != nil && len(e.latestAttempt.damaged) > 0
}

// LogState describes what a store has of one log. It holds Indexed minus Damaged.
type LogState struct {
	// Indexed ranges are covered by Lookup. Below a final length, only a catalog rebuild can shrink them.
	Indexed rangeset.Set
	// Damaged is the subset of Indexed that needs Restore.
	Damaged rangeset.Set
	// PartialPacks are in log order. They are Indexed, but had records which Lookup does not find, so they prove no absence.
	PartialPacks []PartialPack
	// RetainedNames were in a catalog, but no index has them.
	RetainedNames *index.RetainedNames
	// Ambiguous holds the batches that a scan did not adopt, because they may be payload bytes of an earlier
	// batch with an invalid header. Only the part that is not Indexed has a meaning. A gap that starts in it awaits AdoptCorrupt.
	Ambiguous rangeset.Set
	// RecordedWatermark is the highest commit watermark seen in a batch header, or the end of a pack if that is higher.
	RecordedWatermark uint64
}

// PartialPack is a pack whose catalog rows omit some of its records.
type PartialPack struct {
	rangeset.Range
	// Digest covers the rows in the catalog. It is nil from each change of them until ComputeRowDigest.
	Digest *cluster.RowDigest
}

// ListIdentified returns the ranges of which Lookup finds every record.
func (s LogState) ListIdentified() rangeset.Set {
	identified := s.Indexed
	for _, partial := range s.PartialPacks {
		identified = identified.Subtract(rangeset.Set{partial.Range})
	}
	return identified
}

// logTable holds the extents of one log.
type logTable struct {
	LogState
	// extents are sorted and disjoint, and Indexed is their union.
	extents []*extent
	// packed is the union of the extents that are packs.
	packed rangeset.Set
	// isDamageStale is true if Damaged must be computed again.
	isDamageStale bool
	// regressionCount is shared by all tables of the store.
	regressionCount *atomic.Uint64
	// writeLock is held while extents are added or grow.
	writeLock platform.Lock
}

// ensureTable needs the mutex, like every method of logTable.
func (s *Store) ensureTable(log cluster.EpochID) *logTable {
	if s.logs[log] == nil {
		s.logs[log] = &logTable{regressionCount: &s.regressionCount}
	}
	return s.logs[log]
}

// noteRegression accompanies every change that may shrink Indexed or grow Damaged.
func (t *logTable) noteRegression() {
	t.isDamageStale = true
	t.regressionCount.Add(1)
}

// RegressionCount increases whenever a range that was held or Indexed may have stopped being so.
// While it stays the same, a log that State showed to be complete still is.
func (s *Store) RegressionCount() uint64 { return s.regressionCount.Load() }

// lockLog returns the table of log with its writeLock held.
func (s *Store) lockLog(log cluster.EpochID) (table *logTable) {
	s.withMutex(func() { table = s.ensureTable(log) })
	table.writeLock.Acquire(s.runtime)
	return table
}

// listExtentsFrom returns the extents that end after offset. t may be nil.
func (t *logTable) listExtentsFrom(offset uint64) []*extent {
	if t == nil {
		return nil
	}
	return t.extents[sort.Search(len(t.extents), func(position int) bool { return t.extents[position].End > offset }):]
}

// findExtent returns the extent that contains offset, or nil.
func (t *logTable) findExtent(offset uint64) *extent {
	if extents := t.listExtentsFrom(offset); len(extents) > 0 && extents[0].Start <= offset {
		return extents[0]
	}
	return nil
}

// insertExtent needs the mutex.
func (s *Store) insertExtent(e *extent, watermark uint64) {
	t := s.ensureTable(e.segment.Log)
	if e.segment.IsPack() {
		// Only committed batches are packed. Damage to a pack can mark its intact ones too, so a seal must not depend on them.
		watermark = max(watermark, e.End)
	}
	if e.isPack {
		t.packed = t.packed.Add(e.Range)
		s.hasPacks.Store(true)
		t.updatePartial(e)
	}
	t.extents = slices.Insert(t.extents, len(t.extents)-len(t.listExtentsFrom(e.Start)), e)
	t.addCoverage(e, watermark)
	s.notifyArchiver(e)
}

// updatePartial follows the insertion of e, or a change of e.isPartial or e.rowDigest.
func (t *logTable) updatePartial(e *extent) {
	t.removePartial(e)
	if e.isPartial {
		t.PartialPacks = append(t.PartialPacks, PartialPack{e.Range, e.rowDigest})
		slices.SortFunc(t.PartialPacks, func(a, b PartialPack) int { return cmp.Compare(a.Start, b.Start) })
		t.noteRegression()
	}
}

// removePartial leaves t with a slice that no result of State shares.
func (t *logTable) removePartial(e *extent) {
	t.PartialPacks = slices.DeleteFunc(slices.Clone(t.PartialPacks), func(partial PartialPack) bool { return partial.Range == e.Range })
}

// addCoverage follows the insertion or the growth of e.
func (t *logTable) addCoverage(e *extent, watermark uint64) {
	t.Indexed = t.Indexed.Add(e.Range)
	t.RecordedWatermark = max(t.RecordedWatermark, watermark)
	t.isDamageStale = t.isDamageStale || len(e.listDamage()) > 0
}

func (t *logTable) removeExtent(e *extent) {
	t.extents = slices.DeleteFunc(t.extents, func(other *extent) bool { return other == e })
	t.removeCoverage(e)
}

// removeCoverage follows the removal of e from extents.
func (t *logTable) removeCoverage(e *extent) {
	t.Indexed = t.Indexed.Subtract(rangeset.Set{e.Range})
	t.packed = t.packed.Subtract(rangeset.Set{e.Range})
	t.removePartial(e)
	t.noteRegression()
}

// State does no I/O.
func (s *Store) State(log cluster.EpochID) LogState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.logs[log]
	if table == nil {
		return LogState{RetainedNames: s.getRetainedLogs()[log]}
	}
	if table.isDamageStale {
		var damaged rangeset.Set
		for _, e := range table.extents {
			for _, r := range e.listDamage() {
				if last := len(damaged) - 1; last >= 0 && damaged[last].End == r.Start {
					damaged[last].End = r.End
				} else {
					damaged = append(damaged, r)
				}
			}
		}
		table.Damaged = damaged
		table.isDamageStale = false
	}
	table.RetainedNames = s.getRetainedLogs()[log]
	return table.LogState
}

// extentView is a copy of an extent's state, for I/O without the mutex.
type extentView struct {
	segment.Slice
	extent                                   *extent
	hasBuilder, hasIncompleteAttempt, isPack bool
}

// newView needs the mutex.
func (s *Store) newView(e *extent) extentView {
	slice := segment.Slice{Range: e.Range, Segment: e.segment, IsReadable: e.segment.Disk.IsReadable(), Boundaries: extentBoundaries{s}}
	return extentView{slice, e, e.builder != nil, e.hasIncompleteAttempt(), e.isPack}
}

// newReader returns the reader for the file format of view's extent. It does no I/O.
func (s *Store) newReader(view extentView) content.Reader {
	reader := &segment.Reader{Slice: view.Slice, Files: s.files, AwaitWriter: func() (isOpen bool) {
		s.lockLog(view.Segment.Log).writeLock.Release()
		s.withMutex(func() { isOpen = view.extent.isOpen })
		return isOpen
	}}
	if view.Segment.IsPack() {
		return segment.PackReader{Reader: reader}
	}
	return reader
}

func (s *Store) viewExtent(log cluster.EpochID, offset uint64) (extentView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.logs[log].findExtent(offset); e != nil {
		return s.newView(e), nil
	}
	return extentView{}, fmt.Errorf("offset %d of log %v is not stored", offset, log)
}

// lockExtent waits until e is closed and no other task works on its files. It fails
// if a catalog rebuild or the archiver removed e.
func (s *Store) lockExtent(e *extent) (view extentView, isCurrent bool) {
	s.waitUntil(platform.NoTimeout, func() bool {
		if e.isLocked || e.isOpen {
			return false
		}
		view = s.newView(e)
		isCurrent = s.logs[e.segment.Log].findExtent(e.Start) == e
		e.isLocked = isCurrent
		return true
	})
	return view, isCurrent
}

// unlockExtent follows the indexing of e and every replacement of its file.
func (s *Store) unlockExtent(e *extent) {
	s.update(func() {
		e.isLocked = false
		s.notifyArchiver(e)
	})
}

// ReportDamage marks a batch as Damaged after a checksum mismatch or a read error.
func (s *Store) ReportDamage(log cluster.EpochID, batchRange rangeset.Range) {
	if view, err := s.viewExtent(log, batchRange.Start); err == nil {
		s.markDamaged(view, batchRange)
	}
}

// markDamaged ignores a segment that was not read, or was replaced since view was taken.
func (s *Store) markDamaged(view extentView, r rangeset.Range) {
	s.markRangesDamaged(view, rangeset.Set{}.Add(r))
}

// markTruncated marks the damage of an extent whose file ends at the log offset storedEnd, below view.End.
// The intact batches of a segment stay held: a full server cannot rewrite them, and a range that is Damaged
// on every server can be declared lost. Unless the truncation is marked already, it scans the whole segment.
func (s *Store) markTruncated(view extentView, storedEnd uint64) {
	if view.Segment.IsPack() || storedEnd <= view.Start {
		s.markDamaged(view, view.Range)
		return
	}
	if view.Segment.Disk.IsUsable() && s.State(view.Segment.Log).Damaged.Contains(rangeset.Range{Start: storedEnd, End: view.End}) {
		return
	}
	if s.markInvalidBatches(view, storedEnd) != nil {
		s.markDamaged(view, view.Range)
	}
}

func (s *Store) markRangesDamaged(view extentView, ranges rangeset.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := view.extent
	ranges = ranges.Intersect(rangeset.Set{view.Range})
	isCurrent := e.segment == view.Segment && s.logs[e.segment.Log].findExtent(e.Start) == e
	if !isCurrent || !view.IsReadable || len(ranges.Subtract(e.damaged)) == 0 {
		return
	}
	s.logger.Warn("log range is damaged", "log", e.segment.Log, "range", ranges[0], "damaged_bytes", ranges.Length(), "path", e.segment.Path())
	s.checksumErrors.Add(1)
	e.damaged = e.damaged.Union(ranges)
	s.logs[e.segment.Log].noteRegression()
	// The file may be truncated or deleted, so it takes no more batches.
	s.closeExtents(e)
	s.scheduleMaintenance(e)
}
