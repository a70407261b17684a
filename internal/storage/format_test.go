package storage_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestInterruptedFormatListsNoDiskWithoutAnIdentity(t *testing.T) {
	const operationTime = time.Millisecond
	directories := []string{"/first", "/second"}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		simulated, disks := scheduler.New(0), memoryfilesystem.New()
		disks.Hook = func(memoryfilesystem.Operation, string) error {
			simulated.Sleep(operationTime)
			return nil
		}
		formatDisk := func(process *scheduler.Process) error {
			_, err := storage.Open(storage.Config{
				ClusterID: "cluster", ServerName: "server", Directories: directories, FormatEmpty: true,
				ReserveBytes: 16 << 10, Runtime: process, FileSystem: disks, OpenCatalog: memorycatalog.NewOpener(process, disks),
			})
			return err
		}
		first, control := simulated.NewProcess("first"), simulated.NewProcess("control")
		first.Go(func() { isComplete = formatDisk(first) == nil })
		control.Go(func() {
			simulated.Sleep(time.Duration(operationCount) * operationTime)
			first.Kill()
			disks.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))
			found, err := disk.Inspect(disk.Config{
				ClusterID: "cluster", ServerName: "server", Directories: directories,
				Runtime: control, FileSystem: disks, Logger: slog.New(slog.DiscardHandler), ChecksumErrors: &atomic.Uint64{},
			})
			if err != nil || slices.ContainsFunc(found, func(d protocol.DiskStatus) bool { return d.ID != "" && d.State == protocol.DiskMissing }) {
				t.Errorf("disks after %d operations = %+v, %v; expected no missing disk with an ID", operationCount, found, err)
			}
			simulated.Stop(formatDisk(control))
		})
		testutil.RequireNoError(t, simulated.Run())
	}
}

// A deferred format must not replace a disk before the last-copy check, and must not forget that check.
func TestInterruptedDeferredFormatWritesOnlyMarkers(t *testing.T) {
	const operationTime = time.Millisecond
	directories := []string{"/mount/log", "/mount/archive"}
	expected := []string{"/mount/archive/" + disk.UncheckedMarkerName, "/mount/log/" + disk.UncheckedMarkerName}
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(8) {
			simulated, disks := scheduler.New(0), memoryfilesystem.New()
			disks.Hook = func(memoryfilesystem.Operation, string) error {
				simulated.Sleep(operationTime)
				return nil
			}
			markDirectories := func(process *scheduler.Process) error {
				return disk.MarkUnchecked(disk.Config{
					ClusterID: "cluster", ServerName: "server", Directories: directories[:1], ArchiveDirectories: directories[1:],
					Runtime: process, FileSystem: disks, Logger: slog.New(slog.DiscardHandler), ChecksumErrors: &atomic.Uint64{},
				})
			}
			random := rand.New(rand.NewPCG(uint64(operationCount), seed))
			cutPower := func(needsEveryMarker bool) {
				disks.Crash(random)
				paths := slices.Sorted(slices.Values(disks.ListFiles("/")))
				hasOtherFile := slices.ContainsFunc(paths, func(path string) bool { return !slices.Contains(expected, path) })
				if hasOtherFile || needsEveryMarker && !slices.Equal(paths, expected) {
					t.Errorf("files after %d operations = %q, expected %q or, after an interruption, a subset", operationCount, paths, expected)
				}
			}
			first, control := simulated.NewProcess("first"), simulated.NewProcess("control")
			first.Go(func() { isComplete = markDirectories(first) == nil })
			control.Go(func() {
				simulated.Sleep(time.Duration(operationCount) * operationTime)
				first.Kill()
				cutPower(isComplete)
				err := markDirectories(control)
				cutPower(true)
				simulated.Stop(err)
			})
			testutil.RequireNoError(t, simulated.Run())
		}
	}
}
