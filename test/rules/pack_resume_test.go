//go:build long

package rules

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestP1TransferKeepsTheLastCopyOfABlockInAnUnreadableUnusedPack(t *testing.T) {
	t.Parallel()
	// With damagesUnusedPack, the transfer must also write a valid block to that file.
	for _, damagesUnusedPack := range []bool{false, true} {
		t.Run(fmt.Sprint("damages_unused_pack=", damagesUnusedPack), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				epoch := s.readLatestProjection().Epoch
				s.appendNumbered(1, 5)
				s.archiveEverything()
				s.c.kill()
				for _, leftover := range s.c.listLogFiles(epoch, ".log") {
					s.c.disks.Delete(leftover)
				}
				// The disk of the cataloged file is lost. Another disk has an unused file of the same pack.
				catalogedPath, _ := s.c.findPayload(formatMarker(2))
				lostDirectory, _, _ := strings.Cut(catalogedPath, "/logs/")
				otherDirectory := archiveDirectories[(slices.Index(archiveDirectories, lostDirectory)+1)%len(archiveDirectories)]
				unusedPath := otherDirectory + strings.TrimPrefix(catalogedPath, lostDirectory)
				s.c.disks.Restore(unusedPath, s.c.disks.Snapshot(catalogedPath))
				s.c.disks.Delete(lostDirectory)
				if damagesUnusedPack {
					s.c.corruptPayload(formatMarker(4))
				}
				s.a.corruptPayload(formatMarker(2))
				s.b.corruptPayload(formatMarker(2))
				isWritten := false
				s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
					isWritten = isWritten || path == unusedPath && operation == memoryfilesystem.OperationWrite
					if path == unusedPath && operation == memoryfilesystem.OperationRead {
						return syscall.EIO
					}
					return nil
				}
				s.c.startWithFormat()
				s.waitUntil("c has written to the unused pack", func() bool { return isWritten })
				s.sleep(5 * time.Second)
				s.c.injectDiskError = nil
				expectEqual(s, "c has payload 2", s.c.holdsPayload(formatMarker(2)), true)
				expectEqual(s, "c has payload 4", s.c.holdsPayload(formatMarker(4)), true)
				s.expectRestoredPacks(5)
			})
		})
	}
}
