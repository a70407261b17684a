package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/rangeset"
)

// ReadCopies returns the concatenated, unverified bytes of r from every file that has
// all of r, whether or not the catalog names that file. It fails unless it has examined
// every disk without an error, so success proves that no other copy is here (R14).
func (s *Store) ReadCopies(log cluster.EpochID, r rangeset.Range) (copies []byte, err error) {
	segments, err := s.listNearbySegments(log, r)
	if err != nil {
		return nil, err
	}
	data := make([]byte, r.Length())
	for _, g := range segments {
		if g.start > r.Start {
			continue
		}
		if err := s.files.readAt(fileKey{segment: g}, data, r.Start-g.start); err == nil {
			copies = append(copies, data...)
		} else if !isAbsent(err) {
			return nil, fmt.Errorf("read range %v from %s: %w", r, g.path(), err)
		}
	}
	// A concurrent restore can move the only copy to a file that was not listed.
	if current, err := s.listNearbySegments(log, r); err != nil || !slices.Equal(current, segments) || !s.Health().HasAllDisks {
		return nil, errors.Join(fmt.Errorf("a disk is missing or failed, or the segments of log %v changed", log), err)
	}
	return copies, nil
}

// IsDamageProven reads r again, and reports whether that gave no error and no intact
// batch. A Damaged range may be intact if it was marked after a read error.
// Files that the catalog does not name count too, since Restore reads them.
func (s *Store) IsDamageProven(log cluster.EpochID, r rangeset.Range) bool {
	segments, err := s.listNearbySegments(log, r)
	if err != nil {
		return false
	}
	var views []extentView
	for _, g := range segments {
		views = append(views, extentView{Range: rangeset.Range{Start: g.start, End: r.End}, segment: g, isReadable: true})
	}
	s.withMutex(func() {
		for _, e := range s.logs[log].listExtentsFrom(r.Start) {
			if e.Start < r.End && !e.segment.disk.IsLost {
				views = append(views, e.view())
			}
		}
	})
	return !slices.ContainsFunc(views, func(view extentView) bool {
		scanner := s.newScanner(view)
		defer scanner.close()
		for found := range scanner.scanRange(view.Intersect(r)) {
			if found.isIntact {
				return true
			}
		}
		return scanner.hasUnreadBytes
	})
}
