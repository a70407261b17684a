package mark

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/task"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// openSet returns the loaded set of a server with two log disks, and a function that ends its process.
func openSet(t *testing.T, fileSystem *memoryfilesystem.FileSystem) (set *Set, disks []*disk.Disk, stop func()) {
	runtime, logger := platform.System{}, slog.New(slog.DiscardHandler)
	tasks := task.NewGroup(runtime, logger)
	ignoreDisk := func(*disk.Disk) {}
	diskSet := disk.NewSet(disk.Config{
		ClusterID: "cluster", ServerName: "server", Directories: []string{"/0", "/1"}, FormatEmpty: true, ReserveBytes: 64 << 10,
		Runtime: runtime, FileSystem: fileSystem, Logger: logger, Tasks: tasks, ChecksumErrors: new(atomic.Uint64),
		Owner: disk.Owner{Mutex: new(sync.Mutex), OnChange: ignoreDisk, OnUnread: ignoreDisk, BeforeReopen: ignoreDisk},
	})
	testutil.RequireNoError(t, diskSet.Open())
	set = NewSet(Config{Runtime: runtime, Logger: logger, Tasks: tasks, Disks: diskSet})
	set.Load(diskSet.ListUsable())
	return set, diskSet.ListUsable(), func() {
		tasks.Stop()
		diskSet.Stop()
		tasks.Wait()
		set.Close()
		testutil.RequireNoError(t, diskSet.Close())
	}
}

// A device may destroy the whole block that it is writing when the power fails.
func TestPowerLossDuringAWriteKeepsThePreviousMark(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, fileSystem := rand.New(rand.NewPCG(seed, 0)), memoryfilesystem.New()
			var isPowerLost atomic.Bool
			fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
				if !isPowerLost.Load() || !strings.Contains(path, Directory) || operation == memoryfilesystem.OperationWrite {
					return nil
				}
				return syscall.EIO
			}
			set, disks, stop := openSet(t, fileSystem)
			expected := uint64(0)
			for range 1 + random.IntN(6) {
				expected += SlotBytes
				testutil.RequireNoError(t, set.Write(testLog, expected, disks[random.IntN(len(disks))]))
			}
			isPowerLost.Store(true)
			if err := set.Write(testLog, expected+SlotBytes, disks[random.IntN(len(disks))]); err == nil {
				t.Fatalf("seed=%d: a write without a sync succeeded", seed)
			}
			for _, path := range fileSystem.ListFiles("/") {
				content := fileSystem.Content(path)
				for start := 0; strings.Contains(path, Directory) && start < len(content); start += SlotBytes {
					if offset, _ := DecodeFile(content[start:start+SlotBytes], testLog); offset > expected {
						fileSystem.Overwrite(path, int64(start), make([]byte, SlotBytes))
					}
				}
			}
			stop()
			fileSystem.Crash(nil)
			isPowerLost.Store(false)
			set, _, stop = openSet(t, fileSystem)
			defer stop()
			if actual := set.FindHighest(testLog); actual != expected {
				t.Errorf("seed=%d: mark = %d, expected %d", seed, actual, expected)
			}
		})
	}
}

func TestFullDiskTakesLaterMarksButNoFirstOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memoryfilesystem.New()
		set, disks, stop := openSet(t, fileSystem)
		defer stop()
		testutil.RequireNoError(t, set.Write(testLog, SlotBytes, disks[0]))
		for _, d := range disks {
			fileSystem.SetCapacity(d.Path, fileSystem.UsedBytes(d.Path))
		}
		testutil.RequireNoError(t, set.Write(testLog, 2*SlotBytes, disks[0]))
		nextLog := testLog
		nextLog.Number++
		if err := set.Write(nextLog, SlotBytes, disks[0]); err == nil || !set.config.Disks.Health().IsExhausted {
			t.Errorf("error = %v, expected that the disks are exhausted", err)
		}
	})
}

func TestDiskIsSlowOnlyIfEverySyncIs(t *testing.T) {
	for name, testCase := range map[string]struct {
		slowSyncCount int
		syncDuration  time.Duration
		expected      bool
	}{
		"idle SSD":  {0, 0, false},
		"busy SSD":  {maxTestSyncCount - 1, 20 * time.Millisecond, false},
		"hard disk": {maxTestSyncCount, 4 * time.Millisecond, true},
		"hung disk": {1, time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem, syncCount := memoryfilesystem.New(), 0
			fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
				if operation == memoryfilesystem.OperationSync && path == "/1/"+Directory+"/"+speedTestName && syncCount < testCase.slowSyncCount {
					syncCount++
					time.Sleep(testCase.syncDuration)
				}
				return nil
			}
			set, _, stop := openSet(t, fileSystem)
			defer stop()
			start := time.Now()
			set.TestDiskSpeed()
			if actual, elapsed := set.HasSlowDisk(), time.Since(start); actual != testCase.expected || elapsed > speedTestTimeout {
				t.Errorf("%s: is_slow=%t after %v, expected %t within %v", name, actual, elapsed, testCase.expected, speedTestTimeout)
			}
		})
	}
}

// The creation on one disk is delayed until before, during or after the first mark and the final seal.
func TestCreationOfFilesLowersNoMarkAndOutlastsNoFinalSeal(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		for _, writeDelay := range []time.Duration{0, time.Millisecond, time.Second} {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memoryfilesystem.New()
				fileSystem.Hook = func(operation memoryfilesystem.Operation, path string) error {
					if operation == memoryfilesystem.OperationCreate && strings.HasPrefix(path, "/1/"+Directory) {
						time.Sleep(100 * time.Millisecond)
					}
					return nil
				}
				set, disks, stop := openSet(t, fileSystem)
				set.CreateFiles(testLog)
				time.Sleep(writeDelay)
				expectedMark, expectedDiskCount, written := uint64(SlotBytes), len(disks), disks[1]
				if isFinal {
					expectedMark, expectedDiskCount, written = 0, 0, disks[0]
				}
				testutil.RequireNoError(t, set.Write(testLog, SlotBytes, written))
				set.RemoveFinal(func(cluster.EpochID) bool { return isFinal })
				time.Sleep(time.Second)
				stop()
				set, _, stop = openSet(t, fileSystem)
				defer stop()
				if actual, diskIDs := set.Describe(testLog); actual != expectedMark || len(diskIDs) != expectedDiskCount {
					t.Errorf("is_final=%t delay=%v: mark = %d on %q, expected %d on %d disks", isFinal, writeDelay, actual, diskIDs, expectedMark, expectedDiskCount)
				}
			})
		}
	}
}
