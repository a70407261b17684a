//go:build long

package rules

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// runPerMemberWithTwoSeeds covers each role and each log format once.
func runPerMemberWithTwoSeeds(t *testing.T, steps func(s *script, member *machine)) {
	runPerRole(t, func(t *testing.T, steps func(*script)) { runScriptWithSeeds(t, 0, 2, steps) }, steps)
}

// leaveLogSpace lets each log disk of m take headroomBytes before it is full.
func (m *machine) leaveLogSpace(headroomBytes int64) {
	for _, directory := range diskDirectories {
		m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+uint64(2*reserveBytes+headroomBytes))
	}
}

func (m *machine) freeLogSpace() { m.leaveLogSpace(1 << 30) }

func (m *machine) failArchiveDisks() {
	m.injectDiskError = func(_ memoryfilesystem.Operation, path string) error {
		if strings.HasPrefix(path, dataDirectory+"/archive") {
			return syscall.EIO
		}
		return nil
	}
	m.kill()
	m.start()
	m.script.waitForMembers(m.script.machines...)
}

func TestP5FullMemberWithoutAWorkingArchiveDiskIsRemoved(t *testing.T) {
	t.Parallel()
	runPerMemberWithTwoSeeds(t, func(s *script, member *machine) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		member.failArchiveDisks()
		s.expectRecovery(s.machines...)

		member.leaveLogSpace(-reserveBytes)
		s.expectRecovery(s.listOthers(member)...)

		member.freeLogSpace()
		s.waitForMembers(s.machines...)
	})
}

func TestMembersWithTheSameStorageFaultStay(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.a.failArchiveDisks()
		s.b.failArchiveDisks()
		s.sleep(observationDuration)
		expected := s.readLatestProjection().Epoch
		s.a.leaveLogSpace(-reserveBytes)
		s.b.leaveLogSpace(-reserveBytes)
		s.sleep(observationDuration)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
		s.sendWrite(s.newAppend("blob")).expectError(protocol.NoSpace)
		// One server can notice its disks before the other.
		if actual := s.readLatestProjection().Epoch; actual > expected+3 {
			s.Fatalf("epoch = %d, expected at most %d", actual, expected+3)
		}
	})
}

func TestP5MemberWhoseLogDisksAnotherProgramFillsIsRemoved(t *testing.T) {
	t.Parallel()
	runPerMemberWithTwoSeeds(t, func(s *script, member *machine) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		member.leaveLogSpace(4096)
		s.expectRecovery(s.listOthers(member)...)
		expectEqual(s, "reason", s.readLatestProjection().Reason, member.name+" has log disks that are full of other files")

		member.freeLogSpace()
		s.waitForMembers(s.machines...)
	})
}

func TestP5MemberWithAHungReadOnItsOnlyLogDiskIsRemoved(t *testing.T) {
	t.Parallel()
	runPerMemberWithTwoSeeds(t, func(s *script, member *machine) {
		member.kill()
		member.configureStore = func(config *storage.Config) { config.Directories = diskDirectories[:1] }
		member.start()
		s.declareMissingDisksLost(member)
		s.waitUntilComplete(member)
		s.sleep(observationDuration)
		s.waitForFinalSeals()
		keyed := s.newKeyedAppend("key", "blob")
		expected := s.sendWrite(keyed).expectReceipt()
		s.sleep(settleDuration)

		unblock := member.blockLogReads(diskDirectories[0])
		s.sendWrite(keyed.asRetry())
		s.waitForMembers(s.listOthers(member)...)
		actual := s.sendWrite(keyed.asRetry()).expectReceipt()
		expectEqual(s, "location", fmt.Sprint(actual.File, actual.Offset), fmt.Sprint(expected.File, expected.Offset))
		s.sleep(time.Minute)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 2)

		unblock()
		s.waitForMembers(s.machines...)
	})
}

func TestDrainedServerReplacesAMemberWithAStorageFaultOnce(t *testing.T) {
	t.Parallel()
	runPerMemberWithTwoSeeds(t, func(s *script, member *machine) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		drained := s.listOthers(member)[1]
		s.changeMap(func(next *cluster.Map) { next.FindServer(drained.name).State = cluster.ServerDrained })
		s.waitForMembers(s.listOthers(drained)...)

		member.leaveLogSpace(4096)
		s.expectRecoveryWithReasons([]string{drained.name + " finished repair"}, s.listOthers(member)...)

		member.freeLogSpace()
		s.waitForMembers(s.listOthers(drained)...)
	})
}

// A server of v0.6 knows no storage fault, but admits none without a valid test write.
func TestServerThatStaysOutForAStorageFaultReportsNoValidProbe(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.c.leaveLogSpace(4096)
		s.waitForMembers(s.a, s.b)
		var heartbeatCount, validCount int
		s.c.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			if frameType == protocol.TypeHeartbeat {
				heartbeatCount++
				validCount += bytes.Count(body, []byte(`"is_probe_valid":true`))
			}
			return true
		}
		s.sleep(10 * time.Second)
		expectEqual(s, "c sends heartbeats", heartbeatCount > 0, true)
		expectEqual(s, "heartbeats with a valid probe", validCount, 0)
	})
}
