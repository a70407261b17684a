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
