package metadata

import (
	"path/filepath"
)

// CopyState describes the stored copies of one file.
type CopyState struct{ HasValidCopy, HasDamagedCopy bool }

// Repair calls store unless the file is intact, and returns sizeBytes if a copy was damaged.
func (c CopyState) Repair(sizeBytes int, store func() error) (damagedBytes uint64, err error) {
	switch {
	case c.HasDamagedCopy:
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
	for _, d := range f.disks.ListUsable() {
		isValid, isDamaged := d.CheckMetadataFile(name)
		state.HasValidCopy = state.HasValidCopy || isValid
		state.HasDamagedCopy = state.HasDamagedCopy || isDamaged
	}
	return state
}
