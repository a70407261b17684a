package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// VisitCopies calls visit for each file that may hold a part of r, whether or not the
// catalog names it. Success proves that this server has no other such file.
func (s *Service) VisitCopies(log cluster.EpochID, r rangeset.Range, visit func(segment.Segment) error) error {
	segments, err := s.ListCandidateSegments(log, r)
	if err != nil {
		return err
	}
	for _, g := range segments {
		if err := visit(g); err != nil {
			return fmt.Errorf("read range %v from %s: %w", r, g.Path(), err)
		}
	}
	for index, g := range segments {
		// The segments of a disk are adjacent.
		if (index == 0 || g.Disk != segments[index-1].Disk) && !g.Disk.WaitForEarlierWrites() {
			return fmt.Errorf("a write to disk %s has not returned, and its failure would falsify the reads of range %v", g.Disk.ID, r)
		}
	}
	// A concurrent restore can move the only copy to a file that was not listed, and a concurrent write error can falsify the reads.
	current, err := s.ListCandidateSegments(log, r)
	if err == nil && !slices.Equal(current, segments) {
		return fmt.Errorf("the segments of log %v changed", log)
	}
	return err
}

// ReadCopies returns the concatenated, unverified bytes of r from every file that has
// all of r. A segment that ends inside r is padded with zeros, as a restore would pad it. Success proves that no other copy is here.
func (s *Service) ReadCopies(requester diskqueue.Requester, log cluster.EpochID, r rangeset.Range) (copies []byte, err error) {
	data := make([]byte, r.Length())
	err = s.VisitCopies(log, r, func(g segment.Segment) error {
		if g.Start > r.Start {
			return nil
		}
		_, err := disk.ConfirmAbsence(g.Disk, func() (any, error) {
			return nil, s.config.Packs.ReadLog(requester, g, data, r.Start)
		})
		if err == nil || disk.IsAbsent(err) && s.readTruncatedCopy(requester, g, data, r.Start) {
			copies = append(copies, data...)
		} else if !disk.IsAbsent(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return copies, nil
}

// readTruncatedCopy reports whether the segment g ends inside data, which it then fills from offset and pads with zeros.
func (s *Service) readTruncatedCopy(requester diskqueue.Requester, g segment.Segment, data []byte, offset uint64) bool {
	if g.IsPack() {
		return false
	}
	end, err := g.FindEnd()
	if err != nil || end <= offset || end-offset >= uint64(len(data)) {
		return false
	}
	clear(data)
	return s.config.Packs.ReadLog(requester, g, data[:end-offset], offset) == nil
}

var errIntact = errors.New("a batch is intact")

// IsDamageProven reads r again from every file, and reports whether that gave no error
// and no intact batch. A Damaged range may be intact if it was marked after a read error.
func (s *Service) IsDamageProven(log cluster.EpochID, r rangeset.Range) bool {
	return s.VisitCopies(log, r, func(g segment.Segment) error {
		return s.scanCopy(g, r, func(found segment.Span) error {
			if found.IsIntact {
				return errIntact
			}
			return nil
		})
	}) == nil
}

// CheckReadable reads r again from every file. It fails if a disk or a byte cannot be read, since that may be intact.
// It also fails if a Damaged batch in the segment at r.Start is intact.
func (s *Service) CheckReadable(log cluster.EpochID, r rangeset.Range) error {
	view, _ := s.config.Extents.Find(log, r.Start) // Without an extent the view is empty.
	var intact rangeset.Range
	err := s.VisitCopies(log, r, func(g segment.Segment) error {
		// r may span many files, so each scan stops at the end of its own.
		end, err := g.FindEnd()
		if err != nil {
			return err
		}
		stored := rangeset.Range{Start: r.Start, End: min(r.End, end-end%batch.Alignment+batch.Alignment)}
		return s.scanCopy(g, stored, func(found segment.Span) error {
			if found.IsIntact && g == view.Segment && !view.IsPack && view.Contains(found.Range) && s.isDamaged(view, found.Range) {
				intact = found.Range
			}
			return nil
		})
	})
	if err != nil || intact.IsEmpty() {
		return err
	}
	return s.checkDamageCleared(view, intact)
}

// scanCopy calls visit for each span of g that starts in r. It fails if bytes could not be read.
func (s *Service) scanCopy(g segment.Segment, r rangeset.Range, visit func(segment.Span) error) error {
	r.Start = max(g.Start, r.Start)
	scanner := segment.NewScanner(segment.Slice{Range: r, Segment: g, IsReadable: true, Boundaries: s.config.Extents})
	defer scanner.Close()
	for found := range scanner.ScanRange(r) {
		if err := visit(found); err != nil {
			return err
		}
	}
	if scanner.HasUnreadBytes {
		return scanner.Err
	}
	return nil
}
