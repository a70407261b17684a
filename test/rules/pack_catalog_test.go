//go:build long

package rules

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestReadOnlyLogDisksFailNoArchiveDisk(t *testing.T) {
	t.Parallel()
	checkUncatalogedPack(t, func(operation memoryfilesystem.Operation, path string) bool {
		isChange := operation == memoryfilesystem.OperationCreate || operation == memoryfilesystem.OperationWrite
		return isChange && !strings.Contains(path, "/archive")
	}, len(diskDirectories), 0)
}

// Without a failed disk, `declare-lost range` would abandon the range of the pack.
func TestR17UncatalogedPackKeepsOneDiskFailed(t *testing.T) {
	t.Parallel()
	checkUncatalogedPack(t, func(_ memoryfilesystem.Operation, path string) bool { return strings.Contains(path, "/catalog-") }, 0, 1)
}

// checkUncatalogedPack counts the failed disks of c once it has received a pack while the operations that match isRefused fail.
func checkUncatalogedPack(t *testing.T, isRefused func(memoryfilesystem.Operation, string) bool, expectedLogDiskCount, expectedArchiveDiskCount int) {
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 3)
		s.archiveEverything()
		snapshot := s.c.disks.Snapshot(dataDirectory)
		s.appendNumbered(4, 4)
		s.archiveEverything()
		s.c.kill()
		s.c.disks.RestoreDevice(dataDirectory, snapshot)
		// Once c has all of the pack, its peers supply nothing more.
		var isReceived, isWritable bool
		s.c.filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
			return !isReceived || frameType != protocol.TypeFetch && frameType != protocol.TypeFetchPack
		}
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			isReceived = isReceived || operation == memoryfilesystem.OperationRename && strings.Contains(path, ".pack")
			if !isWritable && isRefused(operation, path) {
				return syscall.EROFS
			}
			return nil
		}
		s.c.start()
		s.waitUntil("c has received the pack", func() bool { return isReceived })
		s.sleep(10 * time.Second)
		failedCounts := map[bool]int{}
		for _, disk := range s.c.getStatus().Disks {
			if disk.State == protocol.DiskFailed {
				failedCounts[disk.IsArchive]++
			}
		}
		expectEqual(s, "failed log disks", failedCounts[false], expectedLogDiskCount)
		expectEqual(s, "failed archive disks", failedCounts[true], expectedArchiveDiskCount)
		isWritable = true
		s.waitUntilComplete(s.c)
	})
}
