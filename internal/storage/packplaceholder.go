package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// If the file of a pack is gone on every server, the catalogs still know its names and keys. An empty
// placeholder makes it a pack whose blocks are all lost, and whose rows become substitutes.

// CreatePlaceholders gives a placeholder to each pack of log in salvaged of which no server has any byte.
func (s *Store) CreatePlaceholders(log cluster.EpochID, salvaged rangeset.Set) error {
	var extents []*extent
	s.withMutex(func() {
		for _, r := range salvaged {
			extents = append(extents, s.logs[log].listExtentsIn(r)...)
		}
	})
	for _, e := range extents {
		if salvaged.Contains(e.Range) && s.selectPlaceholderDisk(e) != nil {
			if err := s.createPlaceholder(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) createPlaceholder(e *extent) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return errExtentsChanged
	}
	defer s.unlockExtent(e)
	selected := s.selectPlaceholderDisk(e)
	if selected == nil {
		return errExtentsChanged
	}
	placeholder := segment.NewPack(s.runtime, selected, view.Segment.PackID(), view.Segment.Generation()+1)
	if err := writeSegmentFile(diskqueue.Repair, placeholder, func(filesystem.File) error { return nil }); err != nil {
		return err
	}
	s.switchSegment(view, placeholder, rangeset.Set{view.Range}, nil)
	return nil
}

// selectPlaceholderDisk returns nil unless e is a pack whose rows are complete, whose file is gone, and of which neither
// the latest restore nor another file has any byte. Such bytes would be readable only after a rebuild of the catalog.
func (s *Store) selectPlaceholderDisk(e *extent) (selected *disk.Disk) {
	var view extentView
	s.withMutex(func() {
		attempt := e.latestAttempt
		if e.isPack && !e.isPartial && e.isIndexLost() && attempt != nil && attempt.Disk == nil && attempt.damaged.Contains(e.Range) {
			view, selected = s.newView(e), s.selectPackDisk(0)
		}
	})
	if selected == nil {
		return nil
	}
	// After an error the rows are kept, and the next call decides.
	files, _ := s.listCandidateSegments(view.Segment.Log, view.Range)
	if slices.ContainsFunc(files, func(file segment.Segment) bool { return !file.IsPack() || file.PackID().Overlaps(view.Range) }) {
		return nil
	}
	return selected
}

// isIndexLost reports whether only the catalog has anything of the index of e. It needs the mutex.
func (e *extent) isIndexLost() bool {
	return e.builder == nil && (e.needsRestoredIndex || e.segment.Disk.IsLost())
}
