//go:build long

package rules

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// leaveOnlyMargin fills the disks of machines, apart from the space that ordinary writes leave.
func (s *script) leaveOnlyMargin(machines ...*machine) {
	for _, m := range machines {
		for _, directory := range diskDirectories {
			m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+reserveBytes/2)
		}
	}
	s.sleep(3 * time.Second) // The servers measure their free space.
}

func TestVerifyLeavesTheMarginOfAFullDisk(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		resumeRepair := s.runWithoutC(func() { s.appendBlob("missed") })
		s.leaveOnlyMargin(s.c)
		resumeRepair()
		s.sendJSON(s.c, protocol.TypeVerify, protocol.VerifyRequest{}).expectError(protocol.Unavailable)
		expectEqual(s, "c holds the blob", s.c.holdsPayload("missed"), false)
	})
}

func TestR11FullMembersTakeTheExtensionOfASeal(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.leaveOnlyMargin(s.b, s.c)
		manifest := s.newWrite(record.KindObject, "name", 0, "only on the head")
		s.sendWrite(manifest).expectError(protocol.WrongEpoch)

		s.sleep(observationDuration)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
		s.expectPendingMembers(1)
		s.sendWrite(s.newAppend("second")).expectError(protocol.NoSpace)
	})
}

func TestR4ForwardedKeyLeavesAnExhaustedChain(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.appendBlob("first")
		for _, directory := range diskDirectories {
			member.disks.SetCapacity(directory, member.disks.UsedBytes(directory)+reserveBytes*3/8)
		}
		s.sleep(3 * time.Second)
		keyed := s.newKeyedAppend("key", "blob")
		s.sendWrite(keyed.asForward(7)).expectRefusalForSpace()
		keyed.Hop = 1
		s.sendWrite(keyed).expectRefusalForSpace()
		s.sendWrite(keyed.asForward(7)).expectNextChain(7)
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)

		for _, directory := range diskDirectories {
			member.disks.SetCapacity(directory, 0)
		}
		s.sleep(observationDuration)
		s.appendBlob("after space has returned")
		s.sendWrite(keyed).expectNextChain(7)
	})
}

func TestR4FullChainFencesAPinnedRetry(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		stored, absent := s.newAppend("stored").asPinned(), s.newAppend("absent").asPinned()
		expected := s.sendWrite(stored).expectReceipt()
		s.leaveOnlyMargin(s.c)
		expectEqual(s, "receipt of the retry", s.sendWrite(stored.asRetry()).expectReceipt(), expected)
		expectEqual(s, "the first attempt is fenced", s.sendWrite(absent).expectError(protocol.NoSpace).IsFenced, false)
		expectEqual(s, "the retry is fenced", s.sendWrite(absent.asRetry()).expectError(protocol.NoSpace).IsFenced, true)
		plain := s.newAppend("plain").asRetry()
		expectEqual(s, "a plain retry is fenced", s.sendWrite(plain).expectError(protocol.NoSpace).IsFenced, false)

		for _, directory := range diskDirectories {
			s.c.disks.SetCapacity(directory, 0)
		}
		s.sleep(observationDuration)
		s.sendWrite(s.newAppend("after space has returned").asPinned().asRetry()).expectReceipt()
		s.sendWrite(absent).expectError(protocol.Unavailable)
		expectEqual(s, "a delayed retry is fenced", s.sendWrite(absent.asRetry()).expectError(protocol.NoSpace).IsFenced, true)
	})
}

// expectRefusalForSpace expects NoSpace without a forward.
func (c *call) expectRefusalForSpace() {
	c.script.Helper()
	expectEqual(c.script, "next chain", c.expectError(protocol.NoSpace).NextChain, nil)
}

// fillDisks takes all free space of m, as another program does whenever the server frees some.
func (m *machine) fillDisks() {
	for _, directory := range diskDirectories {
		m.disks.SetCapacity(directory, m.disks.UsedBytes(directory))
	}
}

// exceedQuota makes every write of m fail, although its disks show free space.
func (m *machine) exceedQuota() {
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationCreate && strings.HasSuffix(path, "space-test") || operation == memoryfilesystem.OperationWrite && isLogPath(path) {
			return syscall.EDQUOT
		}
		return nil
	}
}

func TestDisksThatStayFullCauseFewEpochChanges(t *testing.T) {
	t.Parallel()
	const maxEpochChangeCount = 3
	for name, fill := range map[string]func(*machine){"another program": (*machine).fillDisks, "quota": (*machine).exceedQuota} {
		for fullCount := 1; fullCount <= 3; fullCount++ {
			t.Run(fmt.Sprintf("%s/full_count=%d", name, fullCount), func(t *testing.T) {
				runScript(t, func(s *script) {
					for number := range 150 {
						for _, m := range s.machines[:fullCount] {
							fill(m)
						}
						s.sendWrite(s.newWrite(record.KindObject, fmt.Sprint("name-", number), 0, "manifest"))
						if number%15 == 0 {
							forward := s.newKeyedAppend(fmt.Sprint("key-", number), "blob").asForward(7)
							forward.Hop = 1
							s.sendWrite(forward)
						}
						s.sleep(time.Second)
					}
					if changeCount := s.readLatestProjection().Epoch - 1; changeCount > maxEpochChangeCount {
						s.Fatalf("epoch change count = %d, expected at most %d", changeCount, maxEpochChangeCount)
					}

					for _, m := range s.machines {
						m.injectDiskError = nil
						for _, directory := range diskDirectories {
							m.disks.SetCapacity(directory, 0)
						}
					}
					s.sleep(15 * time.Second)
					s.waitForMembers(s.machines...)
					s.appendBlob("after space has returned")
				})
			})
		}
	}
}

func TestP4RemovedFullHeadAnswersWrongEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		stale := s.readLatestProjection().ID()
		s.leaveOnlyMargin(s.a)
		s.sendWrite(s.newAppend("refused")).expectError(protocol.NoSpace)
		s.sendJSON(s.a, protocol.TypeSpace, stale).expectError(protocol.NoSpace)
		s.isolate(s.a)
		s.waitForMembers(s.b, s.c)

		refusal := s.sendWriteTo(s.a, stale, s.newAppend("plain")).expectError(protocol.WrongEpoch)
		expectEqual(s, "the refusal is unlogged", refusal.IsUnlogged, true)
		s.sendWriteTo(s.a, stale, s.newKeyedAppend("key", "keyed")).expectError(protocol.WrongEpoch)
		s.sendJSON(s.a, protocol.TypeSpace, stale).expectError(protocol.WrongEpoch)
	})
}
