//go:build long

package rules

import (
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestR5RecordIsAcknowledgedFromANewFileAfterOneSyncError(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		first := s.appendBlob("first")
		expectedEpoch := s.readLatestProjection().Epoch
		failedPath, _ := member.findPayload("first")
		hasFailed := false
		member.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationSync || path != failedPath || hasFailed {
				return nil
			}
			hasFailed = true
			return syscall.EIO
		}
		second := s.appendBlob("second")
		expectEqual(s, "a sync failed", hasFailed, true)
		expectEqual(s, "copies", second.Copies, 3)
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, expectedEpoch)
		path, _ := member.findPayload("second")
		expectEqual(s, "the record is synced in another file", path != "" && path != failedPath, true)

		s.killAll()
		for _, m := range s.machines {
			m.disks.Crash(nil)
			expectEqual(s, m.name+" holds both records", m.holdsPayload("first") && m.holdsPayload("second"), true)
			m.start()
		}
		s.waitForMembers(s.a, s.b, s.c)
		s.sendRead(first).expectData("first")
		s.sendRead(second).expectData("second")
	})
}
