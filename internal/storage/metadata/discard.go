package metadata

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// DiscardProjections durably deletes the entries of epoch fromNumber and all later
// ones, and every bundle that has one of them. It deletes no log. After a failure or a crash, some of the entries remain.
func (f *Files) DiscardProjections(fromNumber uint64) error {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	if !f.disks.Health().HasAllDisks {
		return fmt.Errorf("discard projections from epoch %d: a disk is missing or has failed", fromNumber)
	}
	if !f.backlog.waitUntilEmpty(f.runtime) {
		return fmt.Errorf("discard projections from epoch %d: copies are still being written to archive disks", fromNumber)
	}
	for _, d := range f.disks.ListUsable() {
		if f.lateWrites.contains(d.ID) {
			return fmt.Errorf("discard projections from epoch %d: a copy is still being written to disk %s", fromNumber, d.ID)
		}
		if err := discardProjectionFiles(d, fromNumber); err != nil {
			return fmt.Errorf("discard projections from epoch %d on disk %s: %w", fromNumber, d.ID, err)
		}
	}
	f.nextProjection.Store(min(f.nextProjection.Load(), fromNumber))
	f.listedMutex.Lock()
	defer f.listedMutex.Unlock()
	f.highestListed = min(f.highestListed, fromNumber-1)
	return nil
}

// discardProjectionFiles deletes the highest epoch first, so that no entry outlives its parent.
func discardProjectionFiles(d *disk.Disk, fromNumber uint64) error {
	directory := filepath.Join(d.Path, projectionsDirectory)
	names, err := d.ListDurably(directory)
	if disk.IsAbsent(err) {
		return nil
	}
	if err != nil {
		return err
	}
	// The names have a fixed width, so their order is that of the epochs.
	firstName := filepath.Base(formatProjectionPath(fromNumber))
	for _, name := range slices.Backward(names) {
		if bundle, isBundle := parseBundleName(name); name < firstName && (!isBundle || bundle.last < fromNumber) {
			continue
		}
		if err := d.FileSystem.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
		if err := d.FileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
