package storage_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestInterruptedUncheckedFormatLeavesNoIdentityWithoutItsMarker(t *testing.T) {
	const operationTime = time.Millisecond
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		simulated, disks := scheduler.New(0), memoryfilesystem.New()
		disks.Hook = func(memoryfilesystem.Operation, string) error {
			simulated.Sleep(operationTime)
			return nil
		}
		formatDisk := func(process *scheduler.Process) error {
			_, err := storage.Open(storage.Config{
				ClusterID: "cluster", ServerName: "server", Directories: []string{"/data"}, FormatEmpty: true, IsFormatUnchecked: true,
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
			paths := disks.ListFiles("/")
			if (isComplete || len(paths) > 0) && !slices.Contains(paths, "/data/"+storage.UncheckedMarkerName) {
				t.Errorf("files after %d operations = %q, expected none or the marker among them", operationCount, paths)
			}
			simulated.Stop(formatDisk(control))
		})
		testutil.RequireNoError(t, simulated.Run())
	}
}
