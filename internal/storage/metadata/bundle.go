package metadata

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

const (
	bundleSuffix     = ".bundle"
	bundleNameFormat = "%010d-%010d" + bundleSuffix
)

// bundleName identifies a file with the projections of the epochs first to last.
type bundleName struct{ first, last uint64 }

func (n bundleName) formatPath() string {
	return filepath.Join(projectionsDirectory, fmt.Sprintf(bundleNameFormat, n.first, n.last))
}

func parseBundleName(name string) (bundle bundleName, isBundle bool) {
	if !strings.HasSuffix(name, bundleSuffix) {
		return bundleName{}, false
	}
	_, err := fmt.Sscanf(name, bundleNameFormat, &bundle.first, &bundle.last)
	return bundle, err == nil && bundle.first <= bundle.last
}

func parseBundleNames(names []string) (bundles []bundleName) {
	for _, name := range names {
		if bundle, isBundle := parseBundleName(name); isBundle {
			bundles = append(bundles, bundle)
		}
	}
	return bundles
}

// hasEntryIn reports whether the sorted names include the entry of an epoch from first to last.
func hasEntryIn(names []string, first, last uint64) bool {
	firstName := filepath.Base(formatProjectionPath(first))
	start, _ := slices.BinarySearch(names, firstName)
	index := slices.IndexFunc(names[start:], func(name string) bool { return len(name) == len(firstName) })
	return index >= 0 && names[start+index] <= filepath.Base(formatProjectionPath(last))
}

// loadBundles returns the valid bundles that cover epochs 1 to lastEpoch. names is the sorted listing of disks.
func (f *Files) loadBundles(disks []*disk.Disk, names []string) (bundles [][]byte, lastEpoch uint64) {
	candidates := parseBundleNames(names)
	if len(candidates) > 0 {
		_ = f.disks.EnableBundles() // The next start, or the next bundle, tries again.
	}
	contents := make([][]byte, len(candidates))
	platform.RunParallel(f.runtime, len(candidates), readConcurrency, func(index int) {
		contents[index] = f.loadCopies(disks, candidates[index].formatPath(), candidates[index].last)
	})
	for index, candidate := range candidates {
		if candidate.first != lastEpoch+1 || contents[index] == nil {
			continue
		}
		bundles = append(bundles, contents[index])
		lastEpoch = candidate.last
		if hasEntryIn(names, candidate.first, candidate.last) {
			f.startRemovingEntries(candidate)
		}
	}
	return bundles, lastEpoch
}

// PutProjectionBundle durably stores the projections of the epochs first to last as one file, which replaces
// their entries. newEntries are those of its last epochs that were neither loaded nor stored. It fails
// with ErrProjectionConflict if one of these epochs has a different entry.
func (f *Files) PutProjectionBundle(first, last uint64, encoded []byte, newEntries [][]byte) error {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	disks := f.listPromptDisks()
	firstNew := last + 1 - uint64(len(newEntries))
	for index, entry := range newEntries {
		number := firstNew + uint64(index)
		if _, _, err := readCopies(disks, formatProjectionPath(number), number, entry); err != nil {
			return err
		}
	}
	if err := f.disks.EnableBundles(); err != nil {
		return err
	}
	bundle := bundleName{first, last}
	if err := f.writeCopies(nil, bundle.formatPath(), disk.EncodeMetadata(last, encoded)); err != nil {
		return fmt.Errorf("store projections of epochs %d to %d: %w", first, last, err)
	}
	if next := f.nextProjection.Load(); first <= next && next <= last {
		f.nextProjection.Store(last + 1)
	}
	f.startRemovingEntries(bundle)
	return nil
}

// startRemovingEntries deletes the entries that bundle replaces, from each disk that has a durable copy of it. The
// backlog orders that after the copies to archive disks, and before a later DiscardProjections.
func (f *Files) startRemovingEntries(bundle bundleName) {
	f.backlog.add(f.tasks, func() {
		_, holders, _ := readCopies(f.disks.ListUsable(), bundle.formatPath(), bundle.last, nil)
		for _, d := range holders {
			names, err := d.ListDurably(filepath.Join(d.Path, projectionsDirectory))
			for number := bundle.first; err == nil && number <= bundle.last && !f.tasks.IsStopped(); number++ {
				if hasEntryIn(names, number, number) {
					err = d.FileSystem.Remove(filepath.Join(d.Path, formatProjectionPath(number))) // The next start tries again.
				}
			}
		}
	})
}
