package storage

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

// trimSegment must precede any use of the size of g, or of its bytes outside an extent: if g
// overwrote a spare file, those are old content until then. It closes such a segment if it is open.
func (s *Store) trimSegment(g segment.Segment) error {
	if g.IsPack() {
		return nil
	}
	isClosed := s.waitUntil(overwriterTimeout, func() bool {
		if s.writer.IsOverwriting(g) {
			s.writer.CloseSegments(func(open segment.Segment) bool { return open == g })
		}
		return !s.writer.IsOverwriting(g)
	})
	if !isClosed {
		return fmt.Errorf("a write to %s has not returned for %v", g.Path(), overwriterTimeout)
	}
	s.waitUntil(platform.NoTimeout, func() bool {
		wasTrimming := s.trimming[g]
		s.trimming[g] = true
		return !wasTrimming
	})
	defer s.update(func() { delete(s.trimming, g) })
	_, err := disk.RetryTransient(func() (any, error) { return nil, s.trimClosedSegment(g) })
	if err != nil && !disk.IsAbsent(err) {
		return fmt.Errorf("trim %s: %w", g.Path(), err)
	}
	return nil
}

// trimClosedSegment truncates g only on the evidence of its writer, or of its footer.
func (s *Store) trimClosedSegment(g segment.Segment) error {
	var last extentView
	var knownEnd fileEnd
	findLastExtent := func(end uint64) {
		s.withMutex(func() {
			for _, e := range s.logs[g.Log].listExtentsIn(rangeset.Range{Start: g.Start, End: end}) {
				if e.segment == g {
					last, knownEnd = s.newView(e), e.fileEnd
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
		s.recordFileEnd(last, syncedEnd)
		return nil
	}
	if last.extent != nil && !last.hasBuilder {
		// A segment is trimmed before it is cataloged. So a power loss has reverted that, or the file is
		// an older version, which has old content inside its extents. Its new length will prove nothing.
		s.withMutex(func() {
			if last.extent.stampState == stampAssumed {
				last.extent.stampState = stampRecorded
			}
		})
		// A lasting read error inside an extent must not keep the rest of the file from being examined.
		if err := g.Trim(end-g.Start, g.Start); !isDamage(err) {
			return err
		}
	}
	return g.Trim(end-g.Start, syncedEnd)
}

// recordFileEnd notes that the file of view, a closed extent, ends at the log offset end.
func (s *Store) recordFileEnd(view extentView, end uint64) {
	s.withMutex(func() {
		switch e := view.extent; {
		case e.segment != view.Segment:
		case end == e.End:
			e.fileEnd = endsWithExtent
		case e.fileEnd == endsWithExtent:
			e.fileEnd = fileEndUnknown
		}
	})
}

// trimUnlessOpen is trimSegment for a caller that makes no use of an open segment.
func (s *Store) trimUnlessOpen(g segment.Segment) error {
	if s.writer.IsOverwriting(g) {
		return nil
	}
	return s.trimSegment(g)
}

// trimOverwriters ends the open segments on d that have unwritten space.
func (s *Store) trimOverwriters(d *disk.Disk) {
	s.writer.WakePrewriting()
	for _, g := range s.writer.ListOverwriters() {
		if g.Disk == d {
			_ = s.trimSegment(g) // Indexing repeats it.
		}
	}
}
