package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// visitCopies calls visit for each file that may hold a part of r, whether or not the
// catalog names it. Success proves that this server has no other such file.
func (s *Store) visitCopies(log cluster.EpochID, r rangeset.Range, visit func(segment.Segment) error) error {
	segments, err := s.listCandidateSegments(log, r)
	if err != nil {
		return err
	}
	for _, g := range segments {
		if err := visit(g); err != nil {
			return fmt.Errorf("read range %v from %s: %w", r, g.Path(), err)
		}
	}
	// A concurrent restore can move the only copy to a file that was not listed.
	current, err := s.listCandidateSegments(log, r)
	if err == nil && !slices.Equal(current, segments) {
		return fmt.Errorf("the segments of log %v changed", log)
	}
	return err
}

// ReadCopies returns the concatenated, unverified bytes of r from every file that has
// all of r. Success proves that no other copy is here.
func (s *Store) ReadCopies(requester diskqueue.Requester, log cluster.EpochID, r rangeset.Range) (copies []byte, err error) {
	data := make([]byte, r.Length())
	err = s.visitCopies(log, r, func(g segment.Segment) error {
		if g.Start > r.Start {
			return nil
		}
		_, err := disk.ConfirmAbsence(g.Disk, func() (any, error) {
			return nil, s.files.ReadLog(requester, g, data, r.Start)
		})
		if err == nil {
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

var errNotProven = errors.New("a batch is intact or unreadable")

// IsDamageProven reads r again from every file, and reports whether that gave no error
// and no intact batch. A Damaged range may be intact if it was marked after a read error.
func (s *Store) IsDamageProven(log cluster.EpochID, r rangeset.Range) bool {
	err := s.visitCopies(log, r, func(g segment.Segment) error {
		view := segment.Slice{Range: rangeset.Range{Start: max(g.Start, r.Start), End: r.End}, Segment: g, IsReadable: true}
		scanner := segment.NewScanner(view)
		defer scanner.Close()
		for found := range scanner.ScanRange(view.Range) {
			if found.IsIntact {
				return errNotProven
			}
		}
		if scanner.HasUnreadBytes {
			return errNotProven
		}
		return nil
	})
	return err == nil
}
