package extent

import (
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// overwriterTimeout bounds the wait for a write in progress, which may be on a hung disk.
const overwriterTimeout = time.Second

// Trim must precede any use of the size of g, or of its bytes outside an extent: if g
// overwrote a spare file, those are old content until then. It closes such a segment if it is open.
func (t *Table) Trim(g segment.Segment) error {
	if g.IsPack() {
		return nil
	}
	isClosed := t.mutex.WaitUntil(overwriterTimeout, func() bool {
		if t.writer.IsOverwriting(g) {
			t.writer.CloseSegments(func(open segment.Segment) bool { return open == g })
		}
		return !t.writer.IsOverwriting(g)
	})
	if !isClosed {
		return fmt.Errorf("a write to %s has not returned for %v", g.Path(), overwriterTimeout)
	}
	t.mutex.WaitUntil(platform.NoTimeout, func() bool {
		wasTrimming := t.trimming[g]
		t.trimming[g] = true
		return !wasTrimming
	})
	defer t.mutex.Update(func() { delete(t.trimming, g) })
	_, err := disk.RetryTransient(func() (any, error) { return nil, t.trimClosedSegment(g) })
	if err != nil && !disk.IsAbsent(err) {
		return fmt.Errorf("trim %s: %w", g.Path(), err)
	}
	return nil
}

// trimClosedSegment truncates g only on the evidence of its writer, or of its footer.
func (t *Table) trimClosedSegment(g segment.Segment) error {
	var last View
	var knownEnd fileEnd
	findLastExtent := func(end uint64) {
		t.mutex.WithLock(func() {
			for _, e := range t.logs[g.Log].listExtentsIn(rangeset.Range{Start: g.Start, End: end}) {
				if e.segment == g {
					last, knownEnd = t.newView(e), e.fileEnd
				}
			}
		})
	}
	// The file's size must not bound this search: g may be a new segment that grows while it is measured.
	if findLastExtent(g.Start + 1); knownEnd == fileEndUnknown {
		findLastExtent(math.MaxUint64)
	}
	if knownEnd == endsWithExtent || knownEnd == endsWithFailedWrite {
		return nil
	}
	end, err := g.FindEnd()
	syncedEnd := max(g.Start, last.End)
	if err != nil || end <= syncedEnd {
		return err
	}
	if knownEnd == endsWithOldContent {
		if err := g.Truncate(syncedEnd); err != nil {
			return err
		}
		t.RecordFileEnd(last, syncedEnd)
		return nil
	}
	mark := t.config.FindMark(g.Log)
	if last.Extent != nil && last.Builder == nil {
		// A segment is trimmed before it is cataloged. So a power loss has reverted that, or the file is
		// an older version, which has old content inside its extents. Its new length will prove nothing.
		t.mutex.WithLock(func() {
			if last.Extent.stampState == stampAssumed {
				last.Extent.stampState = stampRecorded
			}
		})
		// A lasting read error inside an extent must not keep the rest of the file from being examined.
		if err := g.Trim(end-g.Start, g.Start, mark, syncedEnd); !disk.IsDamage(err) {
			return err
		}
	}
	return g.Trim(end-g.Start, syncedEnd, mark, syncedEnd)
}

// RecordFileEnd notes that the file of view, a closed extent, ends at the log offset end.
func (t *Table) RecordFileEnd(view View, end uint64) {
	t.mutex.WithLock(func() {
		switch e := view.Extent; {
		case e.segment != view.Segment:
		case end == e.End:
			e.fileEnd = endsWithExtent
		case e.fileEnd == endsWithExtent:
			e.fileEnd = fileEndUnknown
		}
	})
}

// TrimUnlessOpen is Trim for a caller that makes no use of an open segment.
func (t *Table) TrimUnlessOpen(g segment.Segment) error {
	if t.writer.IsOverwriting(g) {
		return nil
	}
	return t.Trim(g)
}

// TrimOverwriters ends the open segments on d that have unwritten space.
func (t *Table) TrimOverwriters(d *disk.Disk) {
	t.writer.WakePrewriting()
	for _, g := range t.writer.ListOverwriters() {
		if g.Disk == d {
			_ = t.Trim(g) // Indexing repeats it.
		}
	}
}

// FindFileEnd returns the log offset at which g ends, if that is known without I/O, or else 0.
func (t *Table) FindFileEnd(g segment.Segment) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if e := t.logs[g.Log].findExtent(g.Start); e != nil && e.segment == g && e.fileEnd == endsWithExtent && e.access != accessOpen {
		return e.End
	}
	return 0
}
