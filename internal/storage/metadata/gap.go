package metadata

import (
	"slices"
	"strconv"
)

// observeNames raises highestListed to the last epoch that a file in names is named after.
func (f *Files) observeNames(names []string) {
	f.listedMutex.Lock()
	defer f.listedMutex.Unlock()
	for _, name := range names {
		if bundle, isBundle := parseBundleName(name); isBundle {
			f.highestListed = max(f.highestListed, bundle.last)
		} else if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			f.highestListed = max(f.highestListed, number)
		}
	}
}

// HighestListedEpoch returns the last epoch that had a file, valid or not, when a disk was
// recovered, and that was not discarded since. It does not block.
func (f *Files) HighestListedEpoch() uint64 {
	f.listedMutex.Lock()
	defer f.listedMutex.Unlock()
	return f.highestListed
}

// LoadProjectionFile returns a valid bundle that includes the epoch number, or else its entry, or
// neither. It reads the disks only if LoadProjections may have stopped before that epoch.
func (f *Files) LoadProjectionFile(number uint64) (bundle, entry []byte) {
	if number > f.HighestListedEpoch() {
		return nil, nil
	}
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	disks, names := f.listProjectionFiles()
	for _, candidate := range slices.Backward(parseBundleNames(names)) {
		if candidate.first > number || candidate.last < number {
			continue
		}
		if bundle, _, _ = readCopies(disks, candidate.formatPath(), candidate.last, nil); bundle != nil {
			return bundle, nil
		}
	}
	entry, _, _ = readCopies(disks, formatProjectionPath(number), number, nil)
	return nil, entry
}
