package extent

import (
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// View is a copy of an extent's state, for decisions and I/O without the mutex. The zero View stands for no extent.
// A method of Table that records what was read from a View ignores it if the extent has another file by then.
type View struct {
	segment.Slice
	Extent *Extent
	// Marked holds the ranges in which damage was found. See ListDamage.
	Marked rangeset.Set
	// Builder is the index until the catalog has it.
	Builder *index.Builder
	// LatestAttempt is that of a restore that has not replaced the file, or nil.
	LatestAttempt *Attempt
	// RestoreNumber increases when the file is rewritten.
	RestoreNumber uint64
	// IsPack and NeedsRestoredIndex are the fields of Extent. IsPartial is true for a PartialPack.
	IsPack, IsOpen, IsPartial, NeedsRestoredIndex bool
	// HasUnrepairableBlocks is true if a repair of the pack has examined all known damage, and left some.
	HasUnrepairableBlocks bool
}

// newView needs the mutex.
func (t *Table) newView(e *Extent) View {
	return View{
		Slice:  segment.Slice{Range: e.Range, Segment: e.segment, IsReadable: e.segment.Disk.IsReadable(), Boundaries: t},
		Extent: e, Marked: e.damaged, Builder: e.builder, LatestAttempt: e.latestAttempt, RestoreNumber: e.restoreNumber,
		IsPack: e.isPack, IsOpen: e.access == accessOpen, IsPartial: e.isPartial(), NeedsRestoredIndex: e.needsRestoredIndex,
		HasUnrepairableBlocks: len(e.listUnrepairableBlocks()) > 0,
	}
}

// ListDamage returns the ranges that are not held: the marked ones, or all if the disk is not usable.
func (v View) ListDamage() rangeset.Set { return listDamage(v.Slice, v.Marked) }

// HasIncompleteAttempt reports whether v is a pack whose latest restore lacked some batches.
func (v View) HasIncompleteAttempt() bool {
	return v.IsPack && v.LatestAttempt != nil && len(v.LatestAttempt.Damaged) > 0
}

// IsIndexLost reports whether only the catalog has anything of the index.
func (v View) IsIndexLost() bool {
	return v.Builder == nil && (v.NeedsRestoredIndex || v.Segment.Disk.IsLost())
}

// View returns the present state of e, which may have been removed.
func (t *Table) View(e *Extent) View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newView(e)
}

// Find returns the extent that contains offset, or the zero View and an error.
func (t *Table) Find(log cluster.EpochID, offset uint64) (View, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if e := t.logs[log].findExtent(offset); e != nil {
		return t.newView(e), nil
	}
	return View{}, fmt.Errorf("offset %d of log %v is not stored", offset, log)
}

// FindPack returns the extent that is the pack id, if there is one.
func (t *Table) FindPack(id pack.ID) (view View, isFound bool) {
	view, _ = t.Find(id.Log, id.Start)
	return view, view.IsPack && view.Range == id.Range
}

// FindNext returns the first extent that ends after offset and is on a selected disk, or the zero View. isSelected is called with the mutex held.
func (t *Table) FindNext(log cluster.EpochID, offset uint64, isSelected func(*disk.Disk) bool) View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, e := range t.logs[log].listExtentsFrom(offset) {
		if isSelected(e.segment.Disk) {
			return t.newView(e)
		}
	}
	return View{}
}

// Iterate yields the extents that overlap each of ranges, at one instant. It holds the mutex
// during the loop, whose body must not block or call t.
func (t *Table) Iterate(log cluster.EpochID, ranges ...rangeset.Range) iter.Seq[View] {
	return func(yield func(View) bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, r := range ranges {
			for _, e := range t.logs[log].listExtentsIn(r) {
				if !yield(t.newView(e)) {
					return
				}
			}
		}
	}
}
