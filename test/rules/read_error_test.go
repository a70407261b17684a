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

func failSegmentReads(operation memoryfilesystem.Operation, path string) error {
	if operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".log") {
		return syscall.EIO
	}
	return nil
}

func TestR12MemberThatCannotReadItsLastBatchIsNotHeard(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		oldDisksOfA, oldDisksOfB := s.a.disks.Snapshot(dataDirectory), s.b.disks.Snapshot(dataDirectory)
		receipt := s.sendWrite(s.newAppend("acknowledged")).expectReceipt()
		s.killAll() // No batch records the watermark of the receipt yet.
		s.a.disks.RestoreDevice(dataDirectory, oldDisksOfA)
		s.b.disks.RestoreDevice(dataDirectory, oldDisksOfB)
		s.c.start()
		s.sleep(settleDuration)
		s.c.injectDiskError = failSegmentReads
		s.a.start()
		s.b.start()
		epoch := s.waitForMembers(s.a, s.b, s.c).Epoch
		s.sleep(observationDuration)
		s.sendRead(receipt).expectError(protocol.Unavailable)
		s.expectPendingMembers(1, "c")
		if actual := s.readLatestProjection().Epoch; actual > epoch+1 {
			s.Fatalf("epoch = %d while the read errors last, expected at most %d", actual, epoch+1)
		}

		s.c.injectDiskError = nil
		s.waitForFinalSeals()
		s.sendRead(receipt).expectData("acknowledged")
	})
}

func TestR12ReportThatBeganWithAnUnreadDiskDoesNotCount(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.sendWrite(s.newAppend("above the watermark")).expectReceipt()
		s.killAll()
		s.c.removeCommitRecords("above the watermark")
		s.suspendEpochChanges()
		segmentPath, _ := s.c.findPayload("above the watermark")
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSyncDirectory && strings.HasSuffix(path, "/logs") && !strings.HasPrefix(segmentPath, path) {
				return syscall.EIO
			}
			return nil
		}
		s.c.start()
		s.waitUntil("recovery has left a disk unread", func() bool { return len(s.c.getStatus().Alarms) > 0 })

		// The disk is read completely while the report verifies the batch on the other one.
		failRecovery := s.c.injectDiskError
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationRead || path != segmentPath {
				return failRecovery(operation, path)
			}
			s.c.injectDiskError = nil
			s.waitUntil("every disk was read", func() bool { return len(s.c.getStatus().Alarms) == 0 })
			return nil
		}
		expectEqual(s, "has_all_disks of the first report", s.sealServer(s.c).HasAllDisks, false)
		expectEqual(s, "has_all_disks of the second report", s.sealServer(s.c).HasAllDisks, true)
	})
}

func TestR12ReportThatOverlapsACatalogRebuildDoesNotCount(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first epoch")
		s.reorderMembers(s.a, s.b, s.c)
		s.sendWrite(s.newAppend("above the watermark")).expectReceipt()
		s.killAll()
		s.c.removeCommitRecords("above the watermark")
		s.suspendEpochChanges()
		s.c.start()
		s.sleep(settleDuration)
		for _, path := range s.c.disks.ListFiles(dataDirectory) {
			if strings.HasSuffix(path, ".idx") {
				s.c.disks.Delete(path)
			}
		}

		// The report repairs an index, which fails the catalog. The rebuild drops and rescans
		// the first epoch's extent, and ends while the report reads the last batch.
		segmentPath, _ := s.c.findPayload("above the watermark")
		hasCatalogFailed := false
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if !hasCatalogFailed && operation == memoryfilesystem.OperationSync && strings.Contains(path, "/catalog-") {
				hasCatalogFailed = true
				return syscall.EIO
			}
			if hasCatalogFailed && operation == memoryfilesystem.OperationRead && path == segmentPath {
				s.c.injectDiskError = nil
				s.sleep(100 * time.Millisecond)
			}
			return nil
		}
		expectEqual(s, "has_all_disks of the first report", s.sealServer(s.c).HasAllDisks, false)
		expectEqual(s, "has_all_disks of the second report", s.sealServer(s.c).HasAllDisks, true)
	})
}

func TestR14UnreadableLastCopyIsNotLost(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, holder *machine) {
		receipt := s.appendBlob("last copy")
		for _, m := range s.machines {
			if m != holder {
				m.corruptPayload("last copy")
			}
		}
		holder.injectDiskError = failSegmentReads
		s.sendRead(receipt).expectError(protocol.Unavailable)
		holder.injectDiskError = nil
		s.sendRead(receipt).expectData("last copy")
	})
}

func TestR14CopyThatMovesDuringTheSearchIsNotLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("last copy")
		path, offset := s.c.findPayload("last copy")
		s.c.corruptPayload("last copy")
		s.b.corruptPayload("last copy")
		s.a.injectDiskError = failSegmentReads
		// The tail has searched its own files when it asks its peers for theirs.
		s.c.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			if frameType == protocol.TypeFetch && strings.Contains(string(body), string(protocol.FetchCopies)) && s.a.injectDiskError != nil {
				s.c.disks.FlipBit(path, offset)
				s.a.corruptPayload("last copy")
				s.a.injectDiskError = nil
			}
			return true
		}
		s.sendRead(receipt).expectData("last copy")
	})
}
