// Package metadata stores a server's projections and its cluster map, each on several disks.
package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

const (
	projectionsDirectory = "projections"
	clusterMapName       = "cluster-map"
	// targetCopyCount is the number of disks that hold each projection and the map.
	targetCopyCount = 3
	// readConcurrency is the number of small files that start-up reads at a time.
	readConcurrency = 16
	// furtherCopyTimeout bounds the wait for each group of copies once one exists. A disk that
	// hangs while it is idle counts as hung only after 10 s, which an epoch change must not wait for.
	furtherCopyTimeout = time.Second
)

// ErrProjectionConflict reports that an epoch already has another projection.
var ErrProjectionConflict = errors.New("another projection is stored for this epoch")

// Files is safe for concurrent use. Its lock precedes those of the disks.
type Files struct {
	runtime       platform.Runtime
	tasks         *task.Group
	disks         *disk.Set
	backlog       archiveBacklog
	pendingWrites pendingWrites
	// lateWrites counts, by disk ID, the writes that have outlasted their call. Such a log disk gets no other, which could overtake them.
	lateWrites pendingWrites
	// lock serializes access to the files, and changes of nextProjection.
	lock platform.Lock
	// nextProjection is the first epoch that was neither loaded nor stored, or 0 before LoadProjections.
	nextProjection atomic.Uint64
	// listedMutex guards highestListed, and precedes no other lock.
	listedMutex   sync.Mutex
	highestListed uint64
}

// NewFiles does no I/O.
func NewFiles(runtime platform.Runtime, tasks *task.Group, disks *disk.Set) *Files {
	return &Files{runtime: runtime, tasks: tasks, disks: disks, pendingWrites: pendingWrites{counts: map[string]int{}}, lateWrites: pendingWrites{counts: map[string]int{}}}
}

// writeCopies writes the file called name to disks until the holders, which have it
// already, and those number targetCopyCount. It fails if there is then no copy. It waits
// for an archive disk only if no other disk has a copy.
func (f *Files) writeCopies(holders []*disk.Disk, name string, data []byte) error {
	defer f.pendingWrites.add(name)()
	var logDisks, archiveDisks []*disk.Disk
	for _, d := range f.disks.ListUsable() {
		switch {
		case slices.Contains(holders, d):
		case d.IsArchive:
			archiveDisks = append(archiveDisks, d)
		case !f.lateWrites.contains(d.ID):
			logDisks = append(logDisks, d)
		}
	}
	copyCount, err := f.addCopies(len(holders), logDisks, name, data, furtherCopyTimeout)
	switch {
	case len(archiveDisks) == 0 || copyCount >= targetCopyCount:
	case copyCount == 0 && !f.backlog.waitUntilEmpty(f.runtime):
	case copyCount == 0:
		_, err = f.addCopies(0, archiveDisks, name, data, platform.NoTimeout)
	default:
		finish := f.pendingWrites.add(name)
		f.backlog.add(f.tasks, func() {
			defer finish()
			_, _ = f.addCopies(copyCount, archiveDisks, name, data, platform.NoTimeout) // The next start adds missing copies.
		})
	}
	return err
}

// addCopies writes to candidates in order until there are targetCopyCount copies, and returns their number.
func (f *Files) addCopies(copyCount int, candidates []*disk.Disk, name string, data []byte, timeout time.Duration) (int, error) {
	err := disk.ErrNoDisk
	for copyCount < targetCopyCount && len(candidates) > 0 {
		group := candidates[:min(targetCopyCount-copyCount, len(candidates))]
		writes := make([]diskWrite, len(group))
		results := f.disks.RunOnPromptDisks(group, func(d *disk.Disk) error {
			defer writes[slices.Index(group, d)].end()
			return d.WriteWithAllReserves(func() error {
				if err := d.MakeDirectory(filepath.Dir(name)); err != nil {
					return err
				}
				return filesystem.WriteFileAtomically(d.FileSystem, filepath.Join(d.Path, name), data)
			})
		}, timeout, copyCount > 0)
		for index, result := range results {
			writes[index].registerIfRunning(&f.lateWrites, group[index].ID)
			if result == nil {
				copyCount++
			}
		}
		candidates = candidates[len(results):]
		err = errors.Join(results...)
	}
	if copyCount > 0 {
		return copyCount, nil
	}
	return 0, err
}

// diskWrite is the write of one copy. It is safe for concurrent use.
type diskWrite struct {
	mutex      sync.Mutex
	hasEnded   bool
	unregister func()
}

// registerIfRunning counts w in writes under diskID until it ends.
func (w *diskWrite) registerIfRunning(writes *pendingWrites, diskID string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasEnded {
		w.unregister = writes.add(diskID)
	}
}

func (w *diskWrite) end() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasEnded = true
	if w.unregister != nil {
		w.unregister()
	}
}

func formatProjectionPath(number uint64) string {
	return filepath.Join(projectionsDirectory, fmt.Sprintf("%010d", number))
}

// readCopies returns the content of the valid copies of a projection or a bundle, and the disks that
// hold them. number is its last epoch. The content must be expected unless that is nil.
func readCopies(disks []*disk.Disk, name string, number uint64, expected []byte) (encoded []byte, holders []*disk.Disk, err error) {
	for _, d := range disks {
		storedNumber, stored, err := d.ReadMetadataFile(filepath.Join(d.Path, name))
		if err != nil || storedNumber != number {
			continue
		}
		if expected != nil && !bytes.Equal(stored, expected) {
			return nil, nil, fmt.Errorf("epoch %d on disk %s: %w", number, d.ID, ErrProjectionConflict)
		}
		expected = stored
		holders = append(holders, d)
	}
	return expected, holders, nil
}

// loadCopies returns the result of readCopies, or nil, and rewrites the missing and damaged copies.
func (f *Files) loadCopies(disks []*disk.Disk, name string, number uint64) []byte {
	encoded, holders, _ := readCopies(disks, name, number, nil)
	if encoded != nil && len(holders) < min(targetCopyCount, len(f.disks.ListUsable())) {
		_ = f.writeCopies(holders, name, disk.EncodeMetadata(number, encoded)) // One copy exists.
	}
	return encoded
}

// listProjectionFiles returns the usable disks that have projections, and the sorted names of their files.
func (f *Files) listProjectionFiles() (disks []*disk.Disk, names []string) {
	for _, d := range f.disks.ListUsable() {
		if listed, _ := d.ListDurably(filepath.Join(d.Path, projectionsDirectory)); len(listed) > 0 {
			disks = append(disks, d)
			names = append(names, listed...)
		}
	}
	slices.Sort(names)
	return disks, slices.Compact(names)
}

// LoadProjections returns consecutive bundles from epoch 1 on, and the entries that follow them, up to
// the first epoch without a valid copy. It rewrites their missing and damaged copies.
func (f *Files) LoadProjections() (bundles, entries [][]byte) {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	disks, names := f.listProjectionFiles()
	f.observeNames(names)
	bundles, bundledLength := f.loadBundles(disks, names)
	entries = make([][]byte, len(names)+1)
	platform.RunParallel(f.runtime, len(names), readConcurrency, func(index int) {
		number := bundledLength + uint64(index+1)
		if hasEntryIn(names, number, number) {
			entries[index] = f.loadCopies(disks, formatProjectionPath(number), number)
		}
	})
	entries = entries[:slices.IndexFunc(entries, func(encoded []byte) bool { return encoded == nil })]
	f.nextProjection.Store(bundledLength + uint64(len(entries)) + 1)
	return bundles, entries
}

// CheckProjectionsLoaded fails if d may have an epoch that LoadProjections could not
// read and that was not stored since, because the server's history is then incomplete.
func (f *Files) CheckProjectionsLoaded(d *disk.Disk) error {
	number := f.nextProjection.Load()
	if number == 0 {
		return nil
	}
	names, err := disk.ConfirmListing(d, func() ([]string, error) { return d.FileSystem.List(filepath.Join(d.Path, projectionsDirectory)) })
	if err != nil && !disk.IsAbsent(err) {
		return err
	}
	f.observeNames(names)
	lastEpochs := map[string]uint64{formatProjectionPath(number): number}
	for _, bundle := range parseBundleNames(names) {
		if bundle.first <= number && number <= bundle.last {
			lastEpochs[bundle.formatPath()] = bundle.last
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lastEpochs)) {
		data, err := disk.ConfirmAbsence(d, func() ([]byte, error) { return d.ReadFile(filepath.Join(d.Path, name)) })
		if err != nil && !disk.IsAbsent(err) {
			return err
		}
		if storedNumber, _, err := disk.DecodeMetadata(data); err == nil && storedNumber == lastEpochs[name] {
			return fmt.Errorf("it has the projection of epoch %d, which this process has not loaded", number)
		}
	}
	return nil
}

// PutProjection durably stores the entry of an epoch. It fails with
// ErrProjectionConflict if the epoch has a different one.
func (f *Files) PutProjection(number uint64, encoded []byte) error {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	_, _, err := readCopies(f.listPromptDisks(), formatProjectionPath(number), number, encoded)
	if err != nil {
		return err
	}
	// An existing copy is written again: the call that left it may have failed to sync it.
	if err := f.writeCopies(nil, formatProjectionPath(number), disk.EncodeMetadata(number, encoded)); err != nil {
		return fmt.Errorf("store projection of epoch %d: %w", number, err)
	}
	f.nextProjection.CompareAndSwap(number, number+1)
	return nil
}

// LoadClusterMap returns the stored map with the highest version, or nil.
func (f *Files) LoadClusterMap() []byte {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	_, encoded := readClusterMap(f.disks.ListUsable())
	return encoded
}

func readClusterMap(disks []*disk.Disk) (version uint64, encoded []byte) {
	for _, d := range disks {
		if storedVersion, stored, err := d.ReadMetadataFile(filepath.Join(d.Path, clusterMapName)); err == nil && storedVersion >= version {
			version, encoded = storedVersion, stored
		}
	}
	return version, encoded
}

// PutClusterMap durably stores a map, unless a newer one is stored.
func (f *Files) PutClusterMap(version uint64, encoded []byte) error {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	if storedVersion, _ := readClusterMap(f.listPromptDisks()); storedVersion > version {
		return nil
	}
	if err := f.writeCopies(nil, clusterMapName, disk.EncodeMetadata(version, encoded)); err != nil {
		return fmt.Errorf("store cluster map version %d: %w", version, err)
	}
	return nil
}
