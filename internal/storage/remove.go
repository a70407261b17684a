package storage

import (
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// removeSegment deletes the segment or pack of replaced, and reports whether it is gone. The caller has durably
// stored that range elsewhere, and holds the lock of the extent that has it now. No other function deletes a file that
// has had a synced batch. A file that measures more than the range, or cannot be measured, may have the last
// copy of other batches. It is left to reclamation, which verifies a copy of all of it.
//
// recycle may be nil. It gets a file that has exactly the range, and reports whether it has renamed it.
func (s *Store) removeSegment(replaced segment.Slice, recycle func(segment.Slice) bool) (isRemoved bool) {
	g := replaced.Segment
	// An open descriptor would keep the file's space.
	defer s.files.Invalidate(segment.FileKey{Segment: g})
	if g.Start >= replaced.Start && g.Disk.IsReadable() {
		if end, err := g.FindEnd(); err == nil && end <= replaced.End {
			isRemoved = recycle != nil && end == replaced.End && recycle(replaced) || g.Disk.FileSystem.Remove(g.Path()) == nil
		}
	}
	if isRemoved {
		s.writer.ForgetSegment(g)
	} else {
		s.withMutex(func() { s.requestReclamation(g.Disk, g.Log) })
	}
	return isRemoved
}

// retireSegments recycles or deletes the files on d of extents, which are durably in a verified pack that is locked.
func (s *Store) retireSegments(d *disk.Disk, extents []summarizedExtent) {
	recycler := s.writer.NewRecycler()
	for _, e := range extents {
		if e.segment.Disk == d {
			replaced := segment.Slice{Range: e.Range, Segment: e.segment}
			s.removeIndex(replaced)
			s.removeSegment(replaced, recycler.Rename)
		}
	}
	recycler.Start()
}

// removeIndex deletes the index file of a replaced extent. One that stays is left to reclamation.
func (s *Store) removeIndex(replaced segment.Slice) {
	key := segment.FileKey{Segment: replaced.Segment, Index: replaced.Range}
	if d := key.Segment.Disk; d.IsReadable() {
		_ = d.FileSystem.Remove(key.Path())
	}
	s.files.Invalidate(key)
}
