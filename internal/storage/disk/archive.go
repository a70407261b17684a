package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// A disk's class follows from the configuration alone, so a restart can reclassify it. A log
// disk takes live writes, the catalog and the metadata. An archive disk takes packs, and
// segments that cannot stay on a log disk. Files of either kind are read wherever they are.

func (s *Set) isArchivePath(path string) bool {
	return slices.ContainsFunc(s.config.ArchiveDirectories, func(directory string) bool { return filepath.Clean(directory) == path })
}

// listDirectories returns the configured directories, those of log disks first.
func (s *Set) listDirectories() []string {
	return slices.Concat(s.config.Directories, s.config.ArchiveDirectories)
}

func (d *Disk) isUsableLogDisk() bool { return !d.IsArchive && d.isUsable() }

// IsBusyLogDisk reports whether d is a hard disk that takes the live log for the archiver.
// Appends need most of its time, and wait for each commit of its filesystem's journal.
func (d *Disk) IsBusyLogDisk() bool {
	queue := d.Queue.Status()
	return d.set.HasArchive() && !d.IsArchive && queue.IsSeekLimited && queue.HasLiveLog
}

// HasArchive reports whether any archive disk is configured.
func (s *Set) HasArchive() bool { return len(s.config.ArchiveDirectories) > 0 }

// ListArchive returns the usable archive disks that have sizeBytes of space before they are full.
func (s *Set) ListArchive(sizeBytes uint64) []*Disk {
	return s.listDisks(func(d *Disk) bool { return d.IsArchive && d.isUsable() && d.computeHeadroom() >= sizeBytes })
}

// MeasureArchiveHeadroom returns the largest size for which ListArchive returns a disk, or 0. It does no I/O.
func (s *Set) MeasureArchiveHeadroom() (headroomBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		if d.IsArchive && d.isUsable() {
			headroomBytes = max(headroomBytes, d.computeHeadroom())
		}
	}
	return headroomBytes
}

// SelectAmong draws one of the usable candidates as Select does, or returns nil.
func (s *Set) SelectAmong(candidates []*Disk) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drawDisk(func(d *Disk) bool { return slices.Contains(candidates, d) })
}

// computeHeadroom returns the bytes that d can take before it is full. It needs the mutex.
func (d *Disk) computeHeadroom() uint64 {
	return d.space.AvailableBytes - min(d.space.AvailableBytes, 2*d.set.config.ReserveBytes)
}

// MeasureLogSpace returns what the usable log disks can take before they are full, and their size. It does no I/O.
func (s *Set) MeasureLogSpace() (headroomBytes, totalBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.filterDisks((*Disk).isUsableLogDisk) {
		headroomBytes += d.computeHeadroom()
		totalBytes += d.space.TotalBytes
	}
	return headroomBytes, totalBytes
}

// EnablePacks raises the format version in the identity files of target and of every usable log disk,
// so that a release that would overlook packs refuses them. It must precede the first pack on target.
func (s *Set) EnablePacks(target *Disk) error { return s.raiseFormatVersion(target, packFormatVersion) }

// EnableRecycling is EnablePacks for a release that would take the old content of a segment for a torn write.
func (s *Set) EnableRecycling(target *Disk) error {
	return s.raiseFormatVersion(target, recyclingFormatVersion)
}

// EnableBundles raises the format version of every usable log disk, so that a release that would
// overlook a bundle of projections refuses them. It must precede the first bundle.
func (s *Set) EnableBundles() error { return s.raiseFormatVersion(nil, recyclingFormatVersion) }

func (s *Set) raiseFormatVersion(target *Disk, version uint32) error {
	var lagging *Disk
	findLagging := func() {
		s.formatVersion = max(s.formatVersion, version)
		lagging = nil
		for _, d := range s.disks {
			if d.identityVersion < version && (d == target || d.isUsableLogDisk()) {
				lagging = d
			}
		}
	}
	s.withMutex(findLagging)
	if lagging == nil {
		return nil
	}
	err := s.saveIdentities()
	s.withMutex(findLagging)
	if lagging != nil {
		return errors.Join(fmt.Errorf("the identity of disk %s at %q could not be raised to format version %d", lagging.ID, lagging.Path, version), err)
	}
	return nil
}
