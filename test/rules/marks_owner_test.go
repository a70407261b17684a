//go:build long

package rules

// This file specifies when a final seal ignores the mark of a member that is gone.

import (
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storeMarkOfLoneHead stops the chain after a one-member epoch of a has stored its mark.
func (s *script) storeMarkOfLoneHead() {
	s.Helper()
	s.killAll()
	s.startMembers(s.a)
	expectEqual(s, "the provisional seal has a mark", s.readHistory().ProvisionalSeals()[0].Mark > 0, true)
	s.a.kill()
}

// headLosses end the provisional seal of a stopped chain without the head's log.
var headLosses = map[string]func(s *script){
	"reinstalled last": func(s *script) {
		s.startMembers(s.b, s.c)
		s.a.startEmptied()
	},
	"reinstalled while another member is away": func(s *script) {
		s.startMembers(s.b, s.c)
		s.c.kill()
		s.a.startEmptied()
	},
	"reinstalled and away again": func(s *script) {
		s.a.startEmptied()
		s.b.start()
		s.waitForMembers(s.a, s.b)
		s.a.kill()
		s.c.start()
	},
	"declared lost": func(s *script) {
		s.startMembers(s.b, s.c)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("a").State = cluster.ServerLost })
	},
}

func TestR11MarkOfAMemberThatIsGoneIsIgnored(t *testing.T) {
	t.Parallel()
	for name, loseHead := range headLosses {
		for _, isFirstBatch := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runScriptWithMarks(t, func(s *script) {
					var first protocol.Receipt
					if !isFirstBatch {
						first = s.appendBlob("first")
					}
					s.appendToHeadOnly(first, "without a receipt")
					s.storeMarkOfLoneHead()
					loseHead(s)
					s.waitForFinalSeals()
					s.sleep(observationDuration)
					s.expectAbsence("absent", false)
					s.sendWrite(s.newKeyedAppend("key", "later")).expectReceipt()
					if !isFirstBatch {
						s.sendRead(first).expectData("first")
					}
				})
			})
		}
	}
}

func TestR11MemberWhoseDisksWereUnwritableAtTheStartIsABound(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.killAll()
		s.b.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationCreate && isMarkPath(path) {
				return syscall.EIO
			}
			return nil
		}
		s.startMembers(s.a, s.b, s.c)
		epoch := s.readLatestProjection().Epoch
		expectEqual(s, "mark file count of b", len(s.b.listMarkFiles()), 0)
		s.b.injectDiskError = nil
		s.sleep(observationDuration)
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
		s.appendToHeadOnly(protocol.Receipt{}, "without a receipt")
		s.storeMarkOfLoneHead()
		headLosses["reinstalled last"](s)
		s.waitForFinalSeals()
		s.sleep(observationDuration)
		s.expectAbsence("absent", false)
		s.sendWrite(s.newKeyedAppend("key", "later")).expectReceipt()
	})
}

func TestR11MarkOnTheSurvivingDiskOfAnEmptiedMemberIsIgnored(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob("first")
		// The mark moves to a new file, until that is on the disk without the segment.
		segmentPath, _ := s.a.findPayload("first")
		s.a.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationWrite && isMarkPath(path) && path[:len(diskDirectories[0])] == segmentPath[:len(diskDirectories[0])] {
				return syscall.EIO
			}
			return nil
		}
		s.appendToHeadOnly(protocol.Receipt{}, "without a receipt")
		s.killAll()
		s.a.injectDiskError = nil
		s.a.unmountDisk("without a receipt")
		expectEqual(s, "the mark of a is the highest", s.a.readMark() > s.b.readMark(), true)
		s.startMembers(s.b, s.c)
		s.a.start()
		s.declareMissingDisksLost(s.a)
		s.waitForFinalSeals()
		s.sleep(observationDuration)
		s.expectAbsence("absent", false)
	})
}

// crashWithOldDisks is crashAfterMarkedWrite that gives each of machines the disks that it had before the write.
func (s *script) crashWithOldDisks(machines ...*machine) recordedWrite {
	s.Helper()
	s.appendBlob("first")
	var snapshots []memoryfilesystem.Snapshot
	for _, m := range machines {
		snapshots = append(snapshots, m.disks.Snapshot(dataDirectory))
	}
	w := s.crashAfterMarkedWrite()
	for _, m := range s.machines {
		w.removeBatch(m)
	}
	for index, m := range machines {
		m.disks.RestoreDevice(dataDirectory, snapshots[index])
	}
	return w
}

// b has an old disk, and so an intact mark below the receipt. c has lost the batch too.
func TestR11MarkOfAMemberThatIsGoneStaysWithoutTwoBounds(t *testing.T) {
	t.Parallel()
	damages := map[string]func(m *machine){
		"intact mark": func(*machine) {},
		"no mark":     (*machine).removeMarks,
		"no mark on the disk of the segment": func(m *machine) {
			m.disks.Delete(m.listUsedMarkFiles()[0])
		},
		"zeroed newest slot": func(m *machine) {
			path, highest := m.listUsedMarkFiles()[0], m.readMark()
			content := m.disks.Content(path)
			for start := 0; start < len(content); start += mark.SlotBytes {
				if offset, _ := mark.DecodeFile(content[start:start+mark.SlotBytes], m.script.readLatestProjection().ID()); offset == highest {
					m.disks.Overwrite(path, int64(start), make([]byte, mark.SlotBytes))
				}
			}
		},
	}
	for damageName, damageMark := range damages {
		for lossName, loseHead := range headLosses {
			t.Run(damageName+"/"+lossName, func(t *testing.T) {
				runScriptWithMarks(t, func(s *script) {
					w := s.crashWithOldDisks(s.b)
					damageMark(s.c)
					s.startMembers(s.a)
					s.a.kill()
					loseHead(s)
					s.waitForFinalSeals()
					expectEqual(s, "the seal covers the receipt", s.readHistory().FindSeal(1).Bytes >= uint64(w.positions[s.a].offset)+uint64(len(w.payload)), true)
				})
			})
		}
	}
}

func TestR11MarkOfAMemberWithItsDisksStays(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		w := s.crashWithOldDisks(s.b, s.c)
		s.startMembers(s.machines...)
		s.expectUnidentifiedLoss(w)
	})
}

// A new file with the mark 0 would bound the log, although the member has lost its mark.
func TestR12RestartedMemberCreatesNoMarkFileOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob("first")
		s.killAll()
		s.b.removeMarks()
		s.startMembers(s.a, s.b)
		s.b.verifyReplica()
		report := s.sealServer(s.b).Logs[0]
		expectEqual(s, "disks with an intact mark on b", len(report.IntactMarkDiskIDs), 0)
		expectEqual(s, "disks with an intact mark on a", len(s.sealServer(s.a).Logs[0].IntactMarkDiskIDs), len(diskDirectories))
	})
}
