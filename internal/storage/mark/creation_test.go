package mark

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// settleDuration suffices for the monitor to notice any change of a disk, and for the next creation.
const settleDuration = 15 * time.Second

// unmountDisk returns a function that mounts d again, without its mark files.
func unmountDisk(fileSystem *memoryfilesystem.FileSystem, d *disk.Disk) (mount func()) {
	fileSystem.Delete(d.Path + "/" + Directory)
	snapshot := fileSystem.Snapshot(d.Path)
	fileSystem.Delete(d.Path)
	_ = d.InspectMount() // It reports the unmount.
	return func() { fileSystem.RestoreDevice(d.Path, snapshot) }
}

// expectBound cuts the power, and checks that both disks then have only intact files, with the highest mark expected.
func expectBound(t *testing.T, fileSystem *memoryfilesystem.FileSystem, stop func(), expected uint64) {
	t.Helper()
	stop()
	fileSystem.Crash(nil)
	set, _, stop := openSet(t, fileSystem)
	defer stop()
	if actual, diskIDs := set.Describe(testLog); actual != expected || len(slices.Compact(diskIDs)) != 2 {
		t.Errorf("mark = %d on %q, expected %d on 2 disks", actual, diskIDs, expected)
	}
}

func TestDiskThatIsUnmountedAtTheStartGetsAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memoryfilesystem.New()
		set, disks, stop := openSet(t, fileSystem)
		mount := unmountDisk(fileSystem, disks[1])
		set.CreateFiles(testLog)
		testutil.RequireNoError(t, set.Write(testLog, SlotBytes, disks[0]))
		time.Sleep(settleDuration)
		mount()
		time.Sleep(settleDuration)
		expectBound(t, fileSystem, stop, SlotBytes)
	})
}

func TestDiskThatIsFullAtTheStartGetsAFile(t *testing.T) {
	for name, isSpaceFreed := range map[string]bool{"space is freed": true, "stays at its margin": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memoryfilesystem.New()
				set, disks, stop := openSet(t, fileSystem)
				setAvailableBytes := func(availableBytes uint64) {
					fileSystem.SetCapacity("/1", fileSystem.UsedBytes("/1")+availableBytes)
					disks[1].RefreshSpace()
				}
				disks[1].ReleaseMainReserve()
				if isSpaceFreed {
					setAvailableBytes(0)
				} else {
					setAvailableBytes(set.config.Disks.MarginBytes())
				}
				set.CreateFiles(testLog)
				time.Sleep(settleDuration)
				if isSpaceFreed {
					setAvailableBytes(1 << 20)
					time.Sleep(settleDuration)
				}
				expectBound(t, fileSystem, stop, 0)
			})
		})
	}
}

// Remove fails too, so each failed creation leaves its file.
func TestFailedCreationIsRepeatedAndLeavesNoFile(t *testing.T) {
	for _, failing := range []memoryfilesystem.Operation{
		memoryfilesystem.OperationCreate, memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync, memoryfilesystem.OperationSyncDirectory,
	} {
		t.Run(string(failing), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memoryfilesystem.New()
				var isFailing atomic.Bool
				fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
					if isFailing.Load() && strings.HasPrefix(path, "/1/"+Directory) && (operation == failing || operation == memoryfilesystem.OperationRemove) {
						return syscall.EIO
					}
					return nil
				}
				set, _, stop := openSet(t, fileSystem)
				isFailing.Store(true)
				set.CreateFiles(testLog)
				for _, isFailingNext := range []bool{false, true} {
					time.Sleep(settleDuration + creationInterval/4)
					if paths := fileSystem.ListFiles("/1/" + Directory); len(paths) > 1 {
						t.Errorf("files = %q, expected at most one", paths)
					}
					isFailing.Store(isFailingNext)
				}
				isFailing.Store(false)
				expectBound(t, fileSystem, stop, 0)
			})
		})
	}
}

// A file with synced slots stays until the final seal. The result of an abandoned sync is unknown, so that file is replaced.
func TestCreationEndsAfterAFailedDirectorySyncOrAHang(t *testing.T) {
	const hangDuration = 20 * time.Second
	for _, failing := range []memoryfilesystem.Operation{memoryfilesystem.OperationSyncDirectory, memoryfilesystem.OperationSync} {
		t.Run(string(failing), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem, expectedIsKept := memoryfilesystem.New(), failing == memoryfilesystem.OperationSyncDirectory
				var isFailing atomic.Bool
				fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
					if operation != failing || !strings.HasPrefix(path, "/1/"+Directory) || !isFailing.Swap(false) {
						return nil
					}
					if failing == memoryfilesystem.OperationSync {
						time.Sleep(hangDuration)
					}
					return syscall.EIO
				}
				set, _, stop := openSet(t, fileSystem)
				isFailing.Store(true)
				set.CreateFiles(testLog)
				time.Sleep(creationInterval / 2)
				first := fileSystem.ListFiles("/1/" + Directory)
				time.Sleep(hangDuration + settleDuration)
				expectBound(t, fileSystem, stop, 0)
				if last := fileSystem.ListFiles("/1/" + Directory); len(first) != 1 || len(last) != 1 || (first[0] == last[0]) != expectedIsKept {
					t.Errorf("files = %q and then %q, expected one each and is_kept=%t", first, last, expectedIsKept)
				}
			})
		})
	}
}

// The disk with the only copy of the highest mark returns without it. With a syncDelay, it does so while that mark
// is being synced, and the creation waits for the disk's lock.
func TestLateFileHasTheHighestMark(t *testing.T) {
	for _, syncDelay := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memoryfilesystem.New()
			var isDelayed atomic.Bool
			fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
				if operation == memoryfilesystem.OperationSync && strings.HasPrefix(path, "/1/"+Directory) && isDelayed.Swap(false) {
					time.Sleep(syncDelay)
				}
				return nil
			}
			set, disks, stop := openSet(t, fileSystem)
			set.CreateFiles(testLog)
			testutil.RequireNoError(t, set.Write(testLog, SlotBytes, disks[1]))
			isDelayed.Store(true)
			result := make(chan error)
			go func() { result <- set.Write(testLog, 2*SlotBytes, disks[1]) }()
			time.Sleep(3 * creationInterval / 2)
			unmountDisk(fileSystem, disks[1])()
			testutil.RequireNoError(t, <-result)
			time.Sleep(settleDuration)
			expectBound(t, fileSystem, stop, 2*SlotBytes)
		})
	}
}

// A restarted process does not know the marks that were in a lost file.
func TestDiskGetsNoFileAfterAFinalSealOrARestart(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memoryfilesystem.New()
			set, disks, stop := openSet(t, fileSystem)
			set.CreateFiles(testLog)
			testutil.RequireNoError(t, set.Write(testLog, SlotBytes, disks[1]))
			synctest.Wait()
			if isRestarted {
				stop()
				set, disks, stop = openSet(t, fileSystem)
			}
			defer stop()
			mount := unmountDisk(fileSystem, disks[1])
			set.RemoveFinal(func(cluster.EpochID) bool { return !isRestarted })
			mount()
			time.Sleep(settleDuration)
			if paths := fileSystem.ListFiles("/1/" + Directory); len(paths) > 0 {
				t.Errorf("is_restarted=%t: files = %q, expected none", isRestarted, paths)
			}
		})
	}
}
