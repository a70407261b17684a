//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP5RequiredChangeWaitsWhileTheRegistryRefusesWrites(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		first := s.appendBlob("first")
		s.registry.isFull = true
		member.filterFrame = func(protocol.Type, string, []byte) bool { return false }
		s.sleep(8 * time.Second)
		member.filterFrame = nil
		s.sleep(observationDuration)
		s.sendRead(first).expectData("first")
		s.sendRead(s.appendBlob("at the quota")).expectData("at the quota")
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
	})
}

func TestP5EpochChangesWhileRegistryWritesExceedTheCommitTimeout(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const expectedLimit = 15 * time.Second
		first := s.appendBlob("first")
		s.registry.appendResponseDelay = 3 * time.Second
		member.kill()
		s.sleep(expectedLimit)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 2)
		s.sendRead(first).expectData("first")
		s.sendRead(s.appendBlob("second")).expectData("second")
	})
}

func TestR12SealBecomesFinalWhileRegistryWritesAreSlow(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const expectedLimit = 15 * time.Second
		s.appendBlob("first")
		s.killAll()
		s.startMembers(s.listOthers(member)...)
		s.expectPendingMembers(1, member.name)
		s.registry.appendResponseDelay = 3 * time.Second
		member.start()
		s.sleep(expectedLimit)
		s.expectPendingMembers(1)
		s.sendWrite(s.newKeyedAppend("key", "second")).expectReceipt()
	})
}

func TestR12SealBecomesFinalWhileRegistryReadsAreSlow(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const expectedLimit = 30 * time.Second
		s.appendBlob("first")
		s.killAll()
		s.startMembers(s.listOthers(member)...)
		s.expectPendingMembers(1, member.name)
		s.registry.readDelay, s.registry.appendResponseDelay = 3*time.Second, 3*time.Second
		member.start()
		s.sleep(expectedLimit)
		s.expectPendingMembers(1)
		s.sendWrite(s.newKeyedAppend("key", "second")).expectReceipt()
	})
}

func TestP5MemberIsRemovedWhileRegistryReadsAreSlow(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const expectedLimit = 15 * time.Second
		s.appendBlob("first")
		s.registry.readDelay = 3 * time.Second
		member.kill()
		s.sleep(expectedLimit)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 2)
		s.sendRead(s.appendBlob("second")).expectData("second")
	})
}

func TestP5OptionalChangeWaitsWhileRegistryWritesExceedTheCommitTimeout(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const expectedLimit = 15 * time.Second
		first := s.appendBlob("first")
		member.kill()
		s.sleep(expectedLimit)
		servingEpoch := s.readLatestProjection().Epoch
		s.registry.appendResponseDelay = 3 * time.Second
		member.start()
		s.sleep(expectedLimit)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, servingEpoch)
		s.sendRead(first).expectData("first")
		s.sendRead(s.appendBlob("second")).expectData("second")
		s.registry.appendResponseDelay = 0
		s.sleep(expectedLimit)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
	})
}
