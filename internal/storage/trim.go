package storage

import (
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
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
	var cataloged []extentView
	findLastExtent := func(end uint64) {
		cataloged = nil
		s.withMutex(func() {
			for _, e := range s.logs[g.Log].listExtentsIn(rangeset.Range{Start: g.Start, End: end}) {
				if e.segment == g && e.builder == nil {
					cataloged = append(cataloged, s.newView(e))
				}
				if e.segment == g {
					last = e
					state = extent{Range: e.Range, isTrimmed: e.isTrimmed, isWholeFile: e.isWholeFile, hasWholeFileRow: e.hasWholeFileRow}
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
	if err == nil && len(cataloged) > 0 && fileEnd > state.End {
		fileEnd, err = s.trimOlderVersion(cataloged, state.isWholeFile || state.hasWholeFileRow, fileEnd)
	}
	if err == nil && len(cataloged) > 0 && fileEnd > state.End && state.isWholeFile {
		var isShared bool
		if isShared, err = hasLaterBatch(cataloged[len(cataloged)-1], fileEnd); isShared {
			// The row may keep the flag: the next process repeats this scan, and insertExtent corrects it for a second extent.
			state.isWholeFile = false
			s.withMutex(func() { last.isWholeFile = last.isWholeFile && last.segment != g })
		}
	}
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

// hasLaterBatch reports whether a batch with valid metadata lies between the extent of view and fileEnd,
// as after the restore of a truncated segment from a backup.
func hasLaterBatch(view extentView, fileEnd uint64) (bool, error) {
	rest := view.Slice
	rest.Range = rangeset.Range{Start: view.End, End: fileEnd - fileEnd%batch.Alignment}
	scanner := segment.NewScanner(rest)
	defer scanner.Close()
	for found := range scanner.ScanRange(rest.Range) {
		if found.Batch != nil {
			return true, nil
		}
	}
	if !rest.IsReadable || disk.IsInconclusive(scanner.Err) {
		return false, scanner.Err
	}
	return false, nil
}

// A segment is trimmed before it is cataloged. If it is untrimmed afterwards, either a power loss has reverted the
// truncation, or the file is an older version, as from a backup, with old content in place of the later batches.

// mayBeOlderVersion reports whether the segment of the cataloged extent view, which ends at fileEnd, is untrimmed.
func mayBeOlderVersion(view extentView, isWholeFile bool, fileEnd uint64) (bool, error) {
	if fileEnd <= view.End || view.Segment.IsPack() {
		return false, nil
	}
	if isWholeFile {
		return true, nil
	}
	return view.Segment.HasFooter(fileEnd-view.Segment.Start, view.End)
}

// markInvalidBatches scans the extent of view, and marks what is invalid as Damaged. All of it
// that follows invalidStart was read and is invalid. Unlike verifyBatches, it does not lock the log.
func (s *Store) markInvalidBatches(view extentView) (invalidStart uint64, err error) {
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	var intact rangeset.Set
	invalidStart = view.Start
	for found := range scanner.ScanRange(view.Range) {
		if found.IsIntact {
			intact = intact.Add(found.Range)
			invalidStart = found.End
		}
	}
	if !view.IsReadable || disk.IsInconclusive(scanner.Err) {
		return view.End, scanner.Err
	}
	s.markRangesDamaged(view, intact.Gaps(view.Range))
	if scanner.HasUnreadBytes {
		return view.End, nil
	}
	return invalidStart, nil
}

// trimOlderVersion verifies the cataloged extents of one segment, which ends at fileEnd, if that is untrimmed. If it
// lacks their last batches, it is trimmed to a size below their end: the next process then finds the damage even
// if the catalog has not recorded it. It returns the new end of the file.
func (s *Store) trimOlderVersion(cataloged []extentView, isWholeFile bool, fileEnd uint64) (uint64, error) {
	last := cataloged[len(cataloged)-1]
	isSuspect, err := mayBeOlderVersion(last, isWholeFile, fileEnd)
	if !isSuspect {
		return fileEnd, err
	}
	var invalidStart uint64
	for _, view := range cataloged {
		if invalidStart, err = s.markInvalidBatches(view); err != nil {
			return fileEnd, err
		}
	}
	if invalidStart == last.End {
		return fileEnd, nil
	}
	if err := last.Segment.Trim(fileEnd-last.Segment.Start, invalidStart); err != nil {
		return fileEnd, err
	}
	return last.Segment.FindEnd()
}

// trimBeforeOverwrite precedes a repair in place of the locked extent of view. A concurrent
// trimOlderVersion could otherwise truncate the repaired batches, which it does only while the file has a footer.
func (s *Store) trimBeforeOverwrite(view extentView) error {
	if view.hasBuilder {
		return nil
	}
	fileEnd, err := view.Segment.FindEnd()
	if err != nil {
		return err
	}
	hasFooter, err := mayBeOlderVersion(view, false, fileEnd)
	if !hasFooter {
		return err
	}
	return s.trimSegment(view.Segment)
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
