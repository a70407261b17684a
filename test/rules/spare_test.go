//go:build long

package rules

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// addSpares lets spares replace a server that is away for observationDuration.
func (s *script) addSpares(spares ...*machine) {
	s.changeMap(func(next *cluster.Map) {
		next.SpareDelaySeconds = uint64(observationDuration.Seconds())
		for _, spare := range describeServers(spares...) {
			spare.State = cluster.ServerActive
			next.Spares = append(next.Spares, spare)
		}
	})
}

func TestFullSpareIsSkipped(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		full, empty := s.addMachine("d"), s.addMachine("e")
		s.sleep(settleDuration)
		s.leaveOnlyMargin(full)
		s.waitUntil("d is full", func() bool { return full.getStatus().IsFull })
		s.addSpares(full, empty)
		s.c.kill()
		s.sleep(observationDuration)
		s.waitForMembers(s.a, s.b, empty)
		s.appendBlob("stored")
	})
}

// runScriptPerSpareDiskKind expects that a spare is skipped after breakDisks has run for its log disks, or for its archive disks.
func runScriptPerSpareDiskKind(t *testing.T, breakDisks func(s *script, spare *machine, isArchive bool)) {
	t.Parallel()
	for name, isArchive := range map[string]bool{"log": false, "archive": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, func(s *script) {
				broken, healthy := s.addMachine("d"), s.addMachine("e")
				s.sleep(settleDuration)
				broken.restartWithArchiveDirectories(archiveDirectories[:1])
				s.addSpares(broken, healthy)
				s.waitUntil("d is a usable spare", func() bool { return broken.server != nil && new(broken.getStatus()).CheckUnused(s.readMap()) == nil })
				breakDisks(s, broken, isArchive)
				s.sleep(2 * observationDuration)
				s.c.kill()
				s.sleep(observationDuration)
				s.waitForMembers(s.a, s.b, healthy)
				expectEqual(s, "spare count", len(s.readMap().Spares), 1)
			})
		})
	}
}

func TestSpareWhoseDisksFailWhileIdleIsSkipped(t *testing.T) {
	runScriptPerSpareDiskKind(t, func(_ *script, spare *machine, isArchive bool) {
		spare.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSync && strings.HasPrefix(path, archiveDirectories[0]) == isArchive {
				return syscall.EIO
			}
			return nil
		}
	})
}

func TestSpareWhoseDisksWereDeclaredLostIsSkipped(t *testing.T) {
	runScriptPerSpareDiskKind(t, func(s *script, spare *machine, isArchive bool) {
		s.changeMap(func(next *cluster.Map) {
			server := next.FindServer(spare.name)
			for _, disk := range spare.getStatus().Disks {
				if disk.IsArchive == isArchive {
					server.LostDisks = append(server.LostDisks, disk.ID)
				}
			}
		})
	})
}

func TestRegistryOutageReplacesNoRunningServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addSpares(s.addMachine("d"))
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.suspendEpochChanges()
		s.c.start()
		s.sleep(3 * observationDuration)
		for _, m := range s.machines {
			m.isRegistryUnreachable = false
		}
		s.sleep(observationDuration)
		expectEqual(s, "spare count", len(s.readMap().Spares), 1)
		s.waitForMembers(s.a, s.b, s.c)
	})
}

func TestSpareWithoutTheRegistryJoinsItsChain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		spare := s.addMachine("d")
		s.addSpares(spare)
		s.waitUntil("d has a map", func() bool { return spare.getStatus().MapVersion > 0 })
		spare.isRegistryUnreachable = true
		s.c.kill()
		s.sleep(observationDuration)
		s.waitForMembers(s.a, s.b, spare)
	})
}

// limitFreeSpace leaves each disk of m its margin and headroomBytes.
func (m *machine) limitFreeSpace(headroomBytes uint64) {
	for _, directory := range diskDirectories {
		m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+reserveBytes+headroomBytes)
	}
	m.script.sleep(3 * time.Second) // The server measures its free space.
}

// limitAllDisks gives the disks a size, without which they report no used space.
func (s *script) limitAllDisks() {
	for _, m := range s.machines {
		for _, directory := range diskDirectories {
			m.disks.SetCapacity(directory, 1<<30)
		}
	}
}

func TestSpareThatCannotHoldTheChainIsSkipped(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.limitAllDisks()
		small, large := s.addMachine("d"), s.addMachine("e")
		s.appendBlob(strings.Repeat("x", 2<<20))
		small.limitFreeSpace(512 << 10)
		expectEqual(s, "d is full", small.getStatus().IsFull, false)
		s.addSpares(small, large)
		s.c.kill()
		s.sleep(observationDuration)
		s.waitForMembers(s.a, s.b, large)
	})
}

func TestSpaceThatARepairNeedsTakesNoAppend(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.limitAllDisks()
		s.c.configureStore = func(config *storage.Config) { config.SegmentBytes = 64 << 10 }
		s.runWithoutC(func() { s.appendBlob(strings.Repeat("x", 2<<20)) })
		s.c.limitFreeSpace(512 << 10)
		s.sendWrite(s.newAppend("refused")).expectError(protocol.NoSpace)
		s.c.limitFreeSpace(2 << 20)
		s.appendBlob("stored")
	})
}

func TestSpareThatHasJustJoinedListsItsLosses(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		spare := s.addMachine("d")
		s.addSpares(spare)
		s.waitUntil("d has a map", func() bool { return spare.getStatus().MapVersion > 0 })
		s.changeMap(func(next *cluster.Map) { s.requireNoError(next.ReplaceServer(s.c.name, next.Spares[0])) })
		s.sendJSON(spare, protocol.TypeLosses, protocol.LossRequest{}).expectReply()
	})
}
