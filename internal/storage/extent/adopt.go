package extent

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// NewRecoveredPack returns an extent for Table.Adopt. Scanning the packs would make a
// catalog rebuild read the whole archive, so its stamp is assumed.
func NewRecoveredPack(file segment.Segment, damaged rangeset.Set, summary *index.Summary) Summarized {
	e := NewPack(file, damaged, summary)
	e.stampState = stampAssumed
	return e
}

// NewRecoveredSegment returns an extent for Table.Adopt, which the next file check scans.
func NewRecoveredSegment(file segment.Segment, summary *index.Summary) Summarized {
	return Summarized{&Extent{Range: summary.Range, segment: file}, summary}
}

// PrepareAdoption inserts the rows of e, none of whose range is Indexed, and reports whether Adopt should follow.
// The caller has locked its log. If the insertion fails for another reason than a shortage, so does handle.
func (t *Table) PrepareAdoption(handle *catalog.Handle, e Summarized) bool {
	err := t.insertRows(handle, e.Extent, e.Summary)
	if filesystem.IsNoSpace(err) && handle.IsLoaded || filesystem.IsResourceShortage(err) {
		// Another catalog would fail in the same way. The scan that follows indexes e in RAM.
		return false
	}
	if err != nil {
		handle.Fail(err)
	}
	return true
}

// Adopt adds e after PrepareAdoption. It does no I/O. It refuses if handle has failed
// and mayBeRebuilding is true, because a rebuild that has started would miss e.
func (t *Table) Adopt(handle *catalog.Handle, e Summarized, mayBeRebuilding bool) (isAdopted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if handle.IsFailed() && mayBeRebuilding {
		return false
	}
	t.insertExtent(e.Extent, e.Summary.Watermark)
	return true
}

// InsertScanned adds extents from NewScanned, and indexes them in the background. The caller has locked log.
// watermark is the highest one that the scan has seen, and ambiguous is added to LogState.Ambiguous.
func (t *Table) InsertScanned(log cluster.EpochID, extents []*Extent, watermark uint64, ambiguous rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.logs[log]
	table.RecordedWatermark = max(table.RecordedWatermark, watermark)
	if len(ambiguous) > 0 {
		table.Ambiguous = table.Ambiguous.Union(ambiguous)
	}
	for _, e := range extents {
		t.insertExtent(e, watermark)
		t.builders = append(slices.Clip(t.builders), e.builder)
		t.scheduleMaintenance(e)
	}
}

// ResolveAmbiguity removes the batch at offset from LogState.Ambiguous. The caller has locked log.
func (t *Table) ResolveAmbiguity(log cluster.EpochID, offset uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.logs[log]
	table.Ambiguous = table.Ambiguous.Subtract(rangeset.Set{{Start: offset, End: offset + batch.Alignment}})
}

// ListClosed returns the closed extents of log on disks. From then on, ListLogs includes log.
func (t *Table) ListClosed(log cluster.EpochID, disks []*disk.Disk) (closed []View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, e := range t.ensureTable(log).extents {
		if e.access != accessOpen && slices.Contains(disks, e.segment.Disk) {
			closed = append(closed, t.newView(e))
		}
	}
	return closed
}

// MayFillGap reports whether g is closed, and a part of it below the log offset end is not Indexed.
func (t *Table) MayFillGap(g segment.Segment, end uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.writer.IsOpen(g) && t.ensureTable(g.Log).Indexed.ContiguousEnd(g.Start) < end
}
