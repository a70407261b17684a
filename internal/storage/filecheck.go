package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// The catalog names the files of all disks, so it cannot show that one of them was restored from a backup
// or copied incompletely. Each file is therefore opened once after a start, and after its disk has returned.

type diskCheck struct {
	disk    *disk.Disk
	pending []*extent.Extent
	// hasScanned belongs to the task.
	hasScanned bool
}

// startFileCheck calls extent.Table.CheckFiles for the extents on d. It does so in the background, so that it does not delay the start.
func (s *Store) startFileCheck(d *disk.Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ensureDiskCheck(d).pending = s.extents.ListUnchecked(d)
}

// ensureDiskCheck returns the check of d. The caller holds the mutex until it has added its extents.
func (s *Store) ensureDiskCheck(d *disk.Disk) *diskCheck {
	if position := slices.IndexFunc(s.diskChecks, func(check *diskCheck) bool { return check.disk == d }); position >= 0 {
		return s.diskChecks[position]
	}
	check := &diskCheck{disk: d}
	s.diskChecks = append(s.diskChecks, check)
	s.tasks.Start(func() {
		for e := s.takePendingExtent(check); e != nil; e = s.takePendingExtent(check) {
			s.tasks.RetryUntilStopped("checking a file failed", func() error { return s.checkExtentFiles(check, e) })
		}
		if handle := s.catalog.AcquireReady(); handle != nil {
			_ = handle.Sync() // It records the assumed stamps.
			handle.Release()
		}
	})
	return check
}

// takePendingExtent ends check if it returns nil.
func (s *Store) takePendingExtent(check *diskCheck) *extent.Extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(check.pending) == 0 {
		s.diskChecks = slices.DeleteFunc(s.diskChecks, func(other *diskCheck) bool { return other == check })
		return nil
	}
	next := check.pending[0]
	check.pending = check.pending[1:]
	return next
}

func (s *Store) checkExtentFiles(check *diskCheck, e *extent.Extent) error {
	return s.extents.CheckFiles(e, check.disk, func(file segment.Segment) {
		if !check.hasScanned {
			check.hasScanned = true
			s.logger.Info("scanning the files of a disk that have a new or no stamp", "disk", check.disk.ID, "first_path", file.Path())
		}
	})
}

// ListUnreliable returns the ranges that do not count as a copy, even where they are held: those without
// an index, and those on a disk that is reported as failed or missing. isChecked is false while
// the catalog is incomplete, or names files that this process has not opened yet. It does no I/O.
func (s *Store) ListUnreliable() (unreliable map[cluster.EpochID]rangeset.Set, isChecked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var unchecked []*disk.Disk
	for _, check := range s.diskChecks {
		unchecked = append(unchecked, check.disk)
	}
	return s.extents.ListUnreliable(unchecked)
}
