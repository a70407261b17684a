package extent

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/rangelock"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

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

// logTable holds the extents of one log. Its methods need Table.mutex.
type logTable struct {
	LogState
	// extents are sorted and disjoint, and Indexed is their union.
	extents []*Extent
	// packed is the union of the extents that are packs.
	packed rangeset.Set
	// isDamageStale is true if Damaged must be computed again.
	isDamageStale bool
	// regressionCount is shared by all logs.
	regressionCount *atomic.Uint64
	// writeLock is held for a range while extents are added or grow in it.
	writeLock rangelock.Lock
}

// CompareLogs orders logs by epoch.
func CompareLogs(a, b cluster.EpochID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Checksum, b.Checksum))
}

// noteRegression accompanies every change that may shrink Indexed or grow Damaged.
func (l *logTable) noteRegression() {
	l.isDamageStale = true
	l.regressionCount.Add(1)
}

// listExtentsFrom returns the extents that end after offset. l may be nil.
func (l *logTable) listExtentsFrom(offset uint64) []*Extent {
	if l == nil {
		return nil
	}
	return l.extents[sort.Search(len(l.extents), func(position int) bool { return l.extents[position].End > offset }):]
}

// listExtentsIn returns the extents that overlap r. l may be nil.
func (l *logTable) listExtentsIn(r rangeset.Range) []*Extent {
	extents := l.listExtentsFrom(r.Start)
	return extents[:len(extents)-countStartingFrom(extents, r.End)]
}

func countStartingFrom(extents []*Extent, offset uint64) int {
	position, _ := slices.BinarySearchFunc(extents, offset, func(e *Extent, offset uint64) int { return cmp.Compare(e.Start, offset) })
	return len(extents) - position
}

// findExtent returns the extent that contains offset, or nil.
func (l *logTable) findExtent(offset uint64) *Extent {
	if extents := l.listExtentsFrom(offset); len(extents) > 0 && extents[0].Start <= offset {
		return extents[0]
	}
	return nil
}

// updatePartial follows the insertion of e, or a change of e.rows or e.rowDigest.
func (l *logTable) updatePartial(e *Extent) {
	l.removePartial(e)
	if e.isPartial() {
		l.PartialPacks = append(l.PartialPacks, PartialPack{e.Range, e.rowDigest})
		slices.SortFunc(l.PartialPacks, func(a, b PartialPack) int { return cmp.Compare(a.Start, b.Start) })
		l.noteRegression()
	}
}

// removePartial leaves l with a slice that no result of State shares.
func (l *logTable) removePartial(e *Extent) {
	l.PartialPacks = slices.DeleteFunc(slices.Clone(l.PartialPacks), func(partial PartialPack) bool { return partial.Range == e.Range })
}

// addCoverage follows the insertion or the growth of e.
func (l *logTable) addCoverage(e *Extent, watermark uint64) {
	l.Indexed = l.Indexed.Add(e.Range)
	l.RecordedWatermark = max(l.RecordedWatermark, watermark)
	l.isDamageStale = l.isDamageStale || len(e.listDamage()) > 0
}

func (l *logTable) removeExtent(e *Extent) {
	l.extents = slices.DeleteFunc(l.extents, func(other *Extent) bool { return other == e })
	l.removeCoverage(e)
}

// removeCoverage follows the removal of e from extents.
func (l *logTable) removeCoverage(e *Extent) {
	l.Indexed = l.Indexed.Subtract(rangeset.Set{e.Range})
	l.packed = l.packed.Subtract(rangeset.Set{e.Range})
	l.removePartial(e)
	l.noteRegression()
}

// refreshDamage computes Damaged if it is stale.
func (l *logTable) refreshDamage() {
	if !l.isDamageStale {
		return
	}
	var damaged rangeset.Set
	for _, e := range l.extents {
		for _, r := range e.listDamage() {
			if last := len(damaged) - 1; last >= 0 && damaged[last].End == r.Start {
				damaged[last].End = r.End
			} else {
				damaged = append(damaged, r)
			}
		}
	}
	l.Damaged = damaged
	l.isDamageStale = false
}
