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
		if writer := s.overwriters[g]; writer != nil && !writer.isClosing {
			s.closeWriter(writer)
		}
		return s.overwriters[g] == nil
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

func (s *Store) trimClosedSegment(g segment.Segment) error {
	var last *extent
	var state extent
	findLastExtent := func(end uint64) {
		s.withMutex(func() {
			for _, e := range s.logs[g.Log].listExtentsIn(rangeset.Range{Start: g.Start, End: end}) {
				if e.segment == g {
					last = e
					state = extent{Range: e.Range, isTrimmed: e.isTrimmed, isWholeFile: e.isWholeFile}
				}
			}
		})
	}
	// The file's size must not bound this search: g may be a new segment that grows while it is measured.
	if findLastExtent(g.Start + 1); !state.isTrimmed {
		findLastExtent(math.MaxUint64)
	}
	if state.isTrimmed {
		return nil
	}
	fileEnd, err := g.FindEnd()
	switch syncedEnd := max(g.Start, state.End); {
	case err != nil || fileEnd <= syncedEnd:
	case state.isWholeFile:
		err = g.Truncate(syncedEnd)
	default:
		err = g.Trim(fileEnd-g.Start, syncedEnd)
	}
	if err == nil && state.isWholeFile && fileEnd >= state.End {
		s.withMutex(func() { last.isTrimmed = true })
	}
	return err
}

// trimUnlessOpen is trimSegment for a caller that makes no use of an open segment.
func (s *Store) trimUnlessOpen(g segment.Segment) error {
	var isOpen bool
	s.withMutex(func() { isOpen = s.overwriters[g] != nil })
	if isOpen {
		return nil
	}
	return s.trimSegment(g)
}

// trimOverwriters ends the open segments on d that have unwritten space.
func (s *Store) trimOverwriters(d *disk.Disk) {
	var segments []segment.Segment
	// A file of zeros that was deleted keeps its space until its task wakes.
	s.update(func() {
		for _, writer := range s.writers {
			if writer.spare.Disk == d {
				segments = append(segments, writer.extent.segment)
			}
		}
	})
	for _, g := range segments {
		_ = s.trimSegment(g) // Indexing repeats it.
	}
}
