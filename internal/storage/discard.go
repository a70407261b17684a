package storage

import (
	"fmt"
	"path/filepath"
	"slices"
)

// DiscardProjections durably deletes the entries of epoch fromNumber and all later
// ones. It deletes no log. After a failure or a crash, some of the entries remain.
func (s *Store) DiscardProjections(fromNumber uint64) error {
	s.metadataLock.Acquire(s.runtime)
	defer s.metadataLock.Release()
	if !s.Health().HasAllDisks {
		return fmt.Errorf("discard projections from epoch %d: a disk is missing or has failed", fromNumber)
	}
	for _, d := range s.listUsableDisks() {
		if err := s.discardProjectionFiles(d, fromNumber); err != nil {
			return fmt.Errorf("discard projections from epoch %d on disk %s: %w", fromNumber, d.ID, err)
		}
	}
	s.withMutex(func() { s.nextProjection = min(s.nextProjection, fromNumber) })
	return nil
}

// discardProjectionFiles deletes the highest epoch first, so that no entry outlives its parent.
func (s *Store) discardProjectionFiles(d *disk, fromNumber uint64) error {
	directory := filepath.Join(d.Path, projectionsDirectory)
	names, err := s.listDurably(directory)
	if isAbsent(err) {
		return nil
	}
	if err != nil {
		return err
	}
	// The names have a fixed width, so their order is that of the epochs.
	firstName := filepath.Base(formatProjectionPath(fromNumber))
	for _, name := range slices.Backward(names) {
		if name < firstName {
			break
		}
		if err := s.fileSystem.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
		if err := s.fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
