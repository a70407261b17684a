package metadata

import (
	"path/filepath"
	"sync"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// CopyState describes the stored copies of one file.
type CopyState struct{ HasValidCopy, HasDamagedCopy, HasMissingCopy bool }

// Repair calls store unless the file is intact, and returns sizeBytes if a copy was damaged or missing.
func (c CopyState) Repair(sizeBytes int, store func() error) (damagedBytes uint64, err error) {
	switch {
	case c.HasDamagedCopy || c.HasMissingCopy:
		return uint64(sizeBytes), store()
	case !c.HasValidCopy: // Its first write may still be in progress.
		return 0, store()
	}
	return 0, nil
}

// RepairIdentities rewrites the damaged identity files of the disks, and returns their size.
func (f *Files) RepairIdentities() (damagedBytes uint64, err error) {
	return f.disks.RepairIdentities()
}

// CheckProjection reads every copy of the entry of an epoch.
func (f *Files) CheckProjection(number uint64) CopyState {
	return f.checkCopies(formatProjectionPath(number))
}

// CheckProjectionBundle reads every copy of the bundle of the epochs first to last.
func (f *Files) CheckProjectionBundle(first, last uint64) CopyState {
	return f.checkCopies(bundleName{first, last}.formatPath())
}

// CheckClusterMap reads every copy of the map.
func (f *Files) CheckClusterMap() CopyState { return f.checkCopies(clusterMapName) }

// CheckRevocationList reads every copy of the list called name.
func (f *Files) CheckRevocationList(name string) CopyState {
	return f.checkCopies(filepath.Join(revocationsDirectory, name))
}

// checkCopies takes no lock, so that a slow disk delays no epoch change. Files are replaced atomically.
func (f *Files) checkCopies(name string) (state CopyState) {
	wasPending := f.pendingWrites.contains(name)
	disks := f.disks.ListUsable()
	presentCount, validCount := 0, 0
	var damaged []*disk.Disk
	for _, d := range disks {
		fileState := d.CheckMetadataFile(name)
		state.HasValidCopy = state.HasValidCopy || fileState == disk.MetadataValid
		state.HasDamagedCopy = state.HasDamagedCopy || fileState == disk.MetadataDamaged
		if fileState != disk.MetadataAbsent {
			presentCount++
		}
		switch fileState {
		case disk.MetadataValid:
			validCount++
		case disk.MetadataDamaged:
			damaged = append(damaged, d)
		default:
		}
	}
	// A rewrite reaches only targetCopyCount disks, so it may leave a surplus copy damaged. The next check repeats a failed removal.
	if validCount >= targetCopyCount && len(damaged) > 0 {
		f.disks.RunOnDisks(damaged, func(d *disk.Disk) error { return d.FileSystem.Remove(filepath.Join(d.Path, name)) })
	}
	state.HasMissingCopy = presentCount < min(targetCopyCount, len(disks)) && !wasPending && !f.pendingWrites.contains(name)
	return state
}

// pendingWrites counts, by name, the writes that have not ended. Its mutex precedes no other lock.
type pendingWrites struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (p *pendingWrites) add(name string) (finish func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts[name]++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.counts[name]--; p.counts[name] == 0 {
			delete(p.counts, name)
		}
	}
}

func (p *pendingWrites) contains(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts[name] > 0
}
