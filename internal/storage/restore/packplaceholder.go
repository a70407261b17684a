package restore

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// If the file of a pack is gone on every server, the catalogs still know its names and keys. An empty
// placeholder makes it a pack whose blocks are all lost, and whose rows become substitutes.

// CreatePlaceholders gives a placeholder to each pack of log in salvaged of which no server has any byte.
func (s *Service) CreatePlaceholders(log cluster.EpochID, salvaged rangeset.Set) error {
	var extents []*extent.Extent
	for view := range s.config.Extents.Iterate(log, salvaged...) {
		if salvaged.Contains(view.Range) {
			extents = append(extents, view.Extent)
		}
	}
	for _, e := range extents {
		if s.selectPlaceholderDisk(e) != nil {
			if err := s.createPlaceholder(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Service) createPlaceholder(e *extent.Extent) error {
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return extent.ErrChanged
	}
	defer s.config.Extents.Unlock(e)
	selected := s.selectPlaceholderDisk(e)
	if selected == nil {
		return extent.ErrChanged
	}
	placeholder := segment.NewPack(s.config.Runtime, selected, view.Segment.PackID(), view.Segment.Generation()+1)
	if err := writeSegmentFile(diskqueue.Repair, placeholder, func(filesystem.File) error { return nil }); err != nil {
		return err
	}
	s.config.Extents.SwitchFile(view, placeholder, rangeset.Set{view.Range}, nil)
	return nil
}

// selectPlaceholderDisk returns nil unless e is a pack whose rows are complete, whose file is gone, and of which neither
// the latest restore nor another file has any byte. Such bytes would be readable only after a rebuild of the catalog.
func (s *Service) selectPlaceholderDisk(e *extent.Extent) *disk.Disk {
	view := s.config.Extents.View(e)
	attempt := view.LatestAttempt
	if !view.IsPack || view.IsPartial || !view.IsIndexLost() || attempt == nil || attempt.Disk != nil || !attempt.Damaged.Contains(view.Range) {
		return nil
	}
	selected := s.selectPackDisk(0)
	if selected == nil {
		return nil
	}
	// After an error the rows are kept, and the next call decides.
	files, _ := s.ListCandidateSegments(view.Segment.Log, view.Range)
	if slices.ContainsFunc(files, func(file segment.Segment) bool { return !file.IsPack() || file.PackID().Overlaps(view.Range) }) {
		return nil
	}
	return selected
}
