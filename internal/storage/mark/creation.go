package mark

// This file gives each log disk a mark file. journal/mark-owners.md argues that a late one is no false bound.

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// creationInterval is the time between two checks for log disks that lack a file.
const creationInterval = time.Second

// CreateFiles keeps a file of log on each writable log disk until the final seal, so that a seal can tell a member that synced
// nothing there from one that lost its mark. Only the process that makes every Write of log may call it. It does not block.
func (s *Set) CreateFiles(log cluster.EpochID) {
	var marks *logMarks
	s.withMutex(func() { marks = s.ensureLog(log) })
	s.startCreation(marks)
	s.config.Tasks.Start(func() {
		for s.config.Tasks.Sleep(creationInterval) && s.startCreation(marks) {
		}
	})
}

// startCreation runs createMissingFile in one task per disk, because a disk may hang. It returns false once the seal is final.
func (s *Set) startCreation(marks *logMarks) (isNeeded bool) {
	disks := s.config.Disks.ListWritableLogDisks()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if marks.isRemoved || s.isFinal(marks.log) {
		return false
	}
	for _, d := range disks {
		if slices.Contains(marks.creatingDisks, d) {
			continue
		}
		marks.creatingDisks = append(marks.creatingDisks, d)
		s.config.Tasks.Start(func() {
			if err := s.createMissingFile(marks, d); err != nil {
				s.config.Logger.Warn("creating a mark file failed", "epoch", marks.log.Number, "disk", d.ID, "error", err)
			}
			s.withMutex(func() {
				marks.creatingDisks = slices.DeleteFunc(marks.creatingDisks, func(other *disk.Disk) bool { return other == d })
				s.startRemoval()
			})
		})
	}
	return true
}

// createMissingFile does no I/O if d has a durable file and no incomplete one.
func (s *Set) createMissingFile(marks *logMarks, d *disk.Disk) error {
	if err := s.removeIncompleteFiles(marks, d); err != nil {
		return err
	}
	w := s.lockWriter(marks, d)
	defer w.lock.Release()
	switch {
	case w.syncedNumber == 0:
		// d may have lost a file. With the lock of w held, highest includes every mark in that.
		var highest uint64
		s.withMutex(func() { highest = marks.highest })
		return s.writeFile(marks, w, highest)
	case !w.isDirectorySynced:
		// The file is closed, so no announced mark will depend on this sync.
		return d.TrackOverwrite(diskqueue.Live, 0, w.syncDirectory)
	}
	return nil
}

// removeIncompleteFiles deletes what failed creations have left on d, since one file that is not intact makes Describe return no disk.
func (s *Set) removeIncompleteFiles(marks *logMarks, d *disk.Disk) error {
	var incomplete []*markFile
	s.withMutex(func() {
		incomplete = slices.DeleteFunc(slices.Clone(marks.files), func(file *markFile) bool { return file.disk != d || !file.isIncomplete })
	})
	if len(incomplete) == 0 {
		return nil
	}
	// In an empty mount point, Remove would succeed without an effect.
	if err := d.MakeDirectory(Directory); err != nil {
		return err
	}
	for _, file := range incomplete {
		if err := d.FileSystem.Remove(file.formatPath()); err != nil {
			return err
		}
	}
	if err := d.FileSystem.SyncDirectory(filepath.Join(d.Path, Directory)); err != nil {
		return err
	}
	s.withMutex(func() {
		marks.files = slices.DeleteFunc(marks.files, func(file *markFile) bool { return slices.Contains(incomplete, file) })
	})
	return nil
}
