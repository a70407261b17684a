package storage

import (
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
	s.withMutex(func() {
		if isRemoved {
			delete(s.spares.failedSegments, g)
		} else {
			s.requestReclamation(g.Disk, g.Log)
		}
	})
	return isRemoved
}

// removeIndex deletes the index file of a replaced extent. One that stays is left to reclamation.
func (s *Store) removeIndex(replaced segment.Slice) {
	key := segment.FileKey{Segment: replaced.Segment, Index: replaced.Range}
	if d := key.Segment.Disk; d.IsReadable() {
		_ = d.FileSystem.Remove(key.Path())
	}
	s.files.Invalidate(key)
}
