//go:build long

package rules

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP5MemberWithoutALogDiskIsRemoved(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		first := s.appendBlob("first")
		_, logDiskIDs := protocol.ListDiskIDs(member.getStatus().Disks)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer(member.name).LostDisks = logDiskIDs })
		expected := s.waitForMembers(s.listOthers(member)...).Epoch
		expectEqual(s, "the server is full", member.getStatus().IsFull, false)
		expectEqual(s, "alarm count", len(member.getStatus().Alarms), 1)
		precedingText, _, advisesFormat := strings.Cut(strings.Join(member.getStatus().Alarms, ""), "--format-only")
		expectEqual(s, "the alarm advises a remount before a format", advisesFormat && strings.Contains(precedingText, "remount"), true)
		s.appendBlob("second")
		s.sendRead(first).expectData("first")
		s.expectPendingMembers(1)
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, expected)
	})
}

func TestR12MemberWithoutAnyDiskIsNeitherHeardNorVerified(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("lost payload")
		diskIDs, _ := protocol.ListDiskIDs(s.a.getStatus().Disks)
		s.killAll()
		s.a.start()
		s.waitForMembers(s.a)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer(s.a.name).LostDisks = diskIDs })
		s.waitUntil("a has no disk", func() bool { return len(s.a.getStatus().Disks) == 0 })
		expectEqual(s, "the report has all disks", s.sealServer(s.a).HasAllDisks, false)
		s.sendJSON(s.a, protocol.TypeVerify, protocol.VerifyRequest{}).expectError(protocol.Unavailable)
	})
}

func failLogDiskWrites(operation memoryfilesystem.Operation, path string) error {
	isWrite := operation == memoryfilesystem.OperationCreate || operation == memoryfilesystem.OperationWrite
	if isWrite && slices.ContainsFunc(diskDirectories, func(directory string) bool { return strings.HasPrefix(path, directory) }) {
		return syscall.EROFS
	}
	return nil
}

func TestP5ServerWithUnwritableLogDisksIsNotAdmitted(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		first, others := s.appendBlob("first"), s.listOthers(member)
		member.injectDiskError = failLogDiskWrites
		s.sendWrite(s.newAppend("second"))
		expected := s.waitForMembers(others...).Epoch + 1
		s.sleep(observationDuration)

		others[0].kill()
		s.sleep(observationDuration)
		expectEqual(s, "epoch", s.waitForMembers(others[1]).Epoch, expected)
		s.sendRead(first).expectData("first")
		others[0].start()
		s.expectRecovery(others...)

		member.injectDiskError = nil
		s.waitForMembers(s.machines...)
	})
}
