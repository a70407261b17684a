//go:build long

package rules

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// markOffsetField is the position of the mark in its record.
const markOffsetField = 24

// crashAfterMarkedWrite is crashAfterWriteReceipt for a log with marks, in which no batch follows that of the write.
func (s *script) crashAfterMarkedWrite() recordedWrite {
	s.Helper()
	w := s.crashAfterWriteReceipt()
	for _, m := range s.machines {
		position := w.positions[m]
		expectEqual(s, "size of the segment", int64(len(m.disks.Content(position.path))), position.offset+int64(w.recordStart))
	}
	return w
}

// removeBatch leaves the log of m as it was before the batch of b.
func (b unrecordedBlob) removeBatch(m *machine) {
	m.disks.Truncate(b.positions[m].path, b.positions[m].offset+int64(b.findBatchStart(m)))
}

func (m *machine) removeMarks() {
	for _, path := range m.listMarkFiles() {
		m.disks.Delete(path)
	}
}

// damageMarkRecords calls damage for each of the 16 records in the mark files of m.
func (m *machine) damageMarkRecords(damage func(path string, recordOffset, recordIndex int64)) {
	for _, path := range m.listMarkFiles() {
		for index := range int64(mark.SlotCount * mark.SlotBytes / sectorBytes) {
			damage(path, index*sectorBytes, index)
		}
	}
}

// markDamages leave the middle member's mark, or more.
var markDamages = map[string]func(m *machine){
	"every mark is intact":  nil,
	"only one mark is left": func(*machine) {},
	"each record of it has other damage": func(m *machine) {
		m.damageMarkRecords(func(path string, recordOffset, index int64) {
			m.disks.FlipBit(path, recordOffset+2*index)
			m.disks.FlipBit(path, recordOffset+2*index+1)
		})
	},
	"each record of it has the same flipped bit": func(m *machine) {
		m.damageMarkRecords(func(path string, recordOffset, _ int64) { m.disks.FlipBit(path, recordOffset+markOffsetField+2) })
	},
	"one sector of each slot is left": func(m *machine) {
		m.damageMarkRecords(func(path string, recordOffset, index int64) {
			if index%8 != 5 {
				m.disks.Overwrite(path, recordOffset, make([]byte, sectorBytes))
			}
		})
	},
}

// runPerMarkDamage runs steps on a stopped chain, whose last write has a receipt and has lost a sector on every member.
func runPerMarkDamage(t *testing.T, steps func(s *script, w recordedWrite)) {
	for name, damageMarks := range markDamages {
		t.Run(name, func(t *testing.T) {
			runScriptWithMarks(t, func(s *script) {
				w := s.crashAfterMarkedWrite()
				if damageMarks != nil {
					s.a.removeMarks()
					s.c.removeMarks()
					damageMarks(s.b)
				}
				steps(s, w)
			})
		})
	}
}

func TestR11MarkedWriteWithALostSectorIsNotUnwritten(t *testing.T) {
	t.Parallel()
	runPerMarkDamage(t, func(s *script, w recordedWrite) {
		s.startMembers(s.machines...)
		for range 2 {
			s.sendRead(w.locateBlock(1)).expectError(protocol.DataLost)
			s.sendRead(w.locateBlock(0)).expectData(w.payload[:record.BlockBytes])
			s.sendWrite(s.newWrite(record.KindWrite, w.receipt.File, w.receipt.Offset, "other bytes")).expectError(protocol.Written)
			s.appendBlob("later")
			s.restartAll()
		}
	})
}

// expectUnidentifiedLoss checks that the range of w is lost and takes no other bytes, also after a restart.
func (s *script) expectUnidentifiedLoss(w recordedWrite) {
	s.Helper()
	for range 2 {
		s.waitForFinalSeals()
		s.sendRead(w.locateBlock(1)).expectError(protocol.DataLost)
		s.sendWrite(s.newWrite(record.KindWrite, w.receipt.File, w.receipt.Offset, "other bytes")).expectError(protocol.DataLost)
		s.appendBlob("later")
		s.restartAll()
	}
}

func TestR11MarkedWriteWithALostHeaderIsNotUnwritten(t *testing.T) {
	t.Parallel()
	runPerMarkDamage(t, func(s *script, w recordedWrite) {
		for _, m := range s.machines {
			w.replaceSector(m, w.findBatchStart(m), make([]byte, sectorBytes))
		}
		s.startMembers(s.machines...)
		s.expectUnidentifiedLoss(w)
	})
}

func TestR11MarkedWriteThatIsTruncatedEverywhereIsNotUnwritten(t *testing.T) {
	t.Parallel()
	runPerMarkDamage(t, func(s *script, w recordedWrite) {
		for _, m := range s.machines {
			w.removeBatch(m)
		}
		s.startMembers(s.machines...)
		expectEqual(s, "bytes that verify cannot repair", s.a.verifyReplica().UnrepairedBytes, uint64(len(w.payload)+batch.Alignment))
		s.expectUnidentifiedLoss(w)
	})
}

func TestR11BatchesBeyondALostMarkedOneAreCopied(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, holder *machine) {
		blobs := s.crashAfterReceipts(testutil.GenerateBytes(1, record.BlockBytes), testutil.GenerateBytes(2, record.BlockBytes))
		for _, m := range s.listOthers(holder) {
			blobs[0].removeBatch(m)
		}
		holder.disks.Overwrite(blobs[0].positions[holder].path, blobs[0].positions[holder].offset+int64(blobs[0].findBatchStart(holder)), make([]byte, record.BlockBytes))
		isCopied := false
		s.registry.beforeAppend = func(registry.Entry) {
			isCopied = !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.holdsPayload(blobs[1].payload) })
		}
		s.startMembers(s.machines...)
		expectEqual(s, "every member held the later batch at the compare-and-swap", isCopied, true)
		s.sendRead(blobs[0].receipt).expectError(protocol.DataLost)
		s.expectRepaired(blobs[1])
	})
}

// markOnHeadOnly leaves an uncommitted batch and its mark on a.
func (s *script) markOnHeadOnly() unrecordedBlob {
	s.Helper()
	const payload = "on the head only"
	next := s.appendToHeadOnly(s.appendBlob("first"), payload)
	expectEqual(s, "the mark of a is the highest", s.a.readMark() > s.b.readMark(), true)
	path, offset := s.a.findPayload(payload)
	return unrecordedBlob{payload, next, map[*machine]filePosition{s.a: {path, offset}}}
}

func TestR11PowerLossAloneLosesNoMarkedRange(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		blob := s.markOnHeadOnly()
		s.restartAll()
		s.expectRepaired(blob)
	})
}

func TestR11BatchWithoutAMarkThatIsTornEverywhereEndsTheLog(t *testing.T) {
	t.Parallel()
	for name, tearCopy := range copyTears {
		t.Run(name, func(t *testing.T) {
			runScriptWithMarks(t, func(s *script) {
				payload := string(testutil.GenerateBytes(0, 3*record.BlockBytes))
				blob := unrecordedBlob{payload, locateNext(s.appendBlob("first"), payload), map[*machine]filePosition{}}
				for _, m := range s.machines {
					m.isMarkBlocked = true
				}
				s.sendWrite(s.newAppend(payload)).expectPending()
				s.killAll()
				for index, m := range s.machines {
					path, offset := m.findPayload(payload)
					blob.positions[m] = filePosition{path, offset}
					tearCopy(blob, m, index)
					m.isMarkBlocked = false
				}
				s.expectEndOfLogBefore(blob)
			})
		})
	}
}

func TestR11WitnessOverridesAMark(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		blob := s.markOnHeadOnly()
		s.suspendEpochChanges()
		s.a.kill()
		blob.removeBatch(s.a)
		s.a.start()
		s.sleep(settleDuration)
		var reports []protocol.SealResponse
		for _, m := range s.machines {
			reports = append(reports, s.sealServer(m))
		}
		expectEqual(s, "a reports its mark", reports[0].Logs[0].Mark > reports[1].Logs[0].Mark, true)
		s.startEpoch(s.configureSuccessor(), s.machines...)
		s.sendRead(blob.receipt).expectError(protocol.Unwritten)
	})
}

func TestR13MarkExposesNoByteOfALoneSurvivor(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		blob := s.markOnHeadOnly()
		s.killAll()
		s.startMembers(s.a)
		s.sendRead(blob.receipt).expectError(protocol.Unavailable)
		s.b.start()
		s.waitForMembers(s.a, s.b)
		s.sendRead(blob.receipt).expectData(blob.payload)
		expectEqual(s, "b holds the batch", s.b.holdsPayload(blob.payload), true)
	})
}

func TestR13RestartedLoneSurvivorServesAllButTheNewestReceipts(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, survivor *machine) {
		idle := s.appendBlob("before an idle period")
		s.killAll()
		s.startMembers(survivor)
		s.sendRead(idle).expectData("before an idle period")

		s.restartAll()
		newest := s.sendWrite(s.newAppend("newest")).expectReceipt()
		s.killAll()
		s.startMembers(survivor)
		s.sendRead(newest).expectError(protocol.Unavailable)
		peer := s.listOthers(survivor)[0]
		peer.start()
		s.waitForMembers(survivor, peer)
		s.sendRead(newest).expectData("newest")
	})
}

func TestR11ProvisionalSealDoesNotExtendToAMark(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		blob := s.crashAfterReceipt()
		blob.removeBatch(s.a)
		blob.removeBatch(s.b)
		s.startMembers(s.a, s.b)
		expectEqual(s, "the seal ends before the batch", int64(s.readHistory().FindSeal(1).Bytes) < blob.positions[s.a].offset, true)
		s.sendRead(blob.receipt).expectError(protocol.Unavailable)
		s.c.start()
		s.waitForFinalSeals()
		s.waitForMembers(s.machines...)
		s.expectRepaired(blob)
	})
}

func TestR12ProvisionalSealKeepsTheHighestMark(t *testing.T) {
	t.Parallel()
	for name, listFirstMembers := range map[string]func(s *script) []*machine{
		"of a heard member":  func(s *script) []*machine { return []*machine{s.a, s.b} },
		"of a lone survivor": func(s *script) []*machine { return []*machine{s.a} },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithMarks(t, func(s *script) {
				w := s.crashAfterMarkedWrite()
				for _, m := range s.machines {
					w.removeBatch(m)
				}
				s.b.removeMarks()
				s.c.removeMarks()
				s.startMembers(listFirstMembers(s)...)
				s.killAll()
				s.a.removeMarks()
				s.startMembers(s.machines...)
				s.expectUnidentifiedLoss(w)
			})
		})
	}
}

func TestR12MarksStayUntilTheirSealIsFinal(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob("first")
		for range 2 {
			s.killAll()
			s.startMembers(s.a, s.b)
			s.sleep(observationDuration)
			expectEqual(s, "mark files during a provisional seal", len(s.a.listUsedMarkFiles()), 1)
		}
		s.c.start()
		s.waitForFinalSeals()
		s.waitForMembers(s.machines...)
		for _, m := range s.machines {
			for _, path := range m.listMarkFiles() {
				log, _ := mark.ParseFileName(filepath.Base(path))
				expectEqual(s, "log of "+path+" on "+m.name, log, s.readLatestProjection().ID())
			}
		}
	})
}

func TestR12MarkOfAnotherLogIsIgnored(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob(string(testutil.GenerateBytes(0, record.BlockBytes)))
		earlier := s.a.disks.Content(s.a.listUsedMarkFiles()[0])
		s.restartAll()
		next := locateNext(s.appendBlob("second epoch"), "absent")
		s.killAll()
		s.a.disks.Overwrite(s.a.listUsedMarkFiles()[0], 0, earlier)
		s.startMembers(s.machines...)
		s.sendRead(next).expectError(protocol.Unwritten)
	})
}

func TestR12MemberThatCannotReadItsMarkIsNotHeard(t *testing.T) {
	t.Parallel()
	for name, injectError := range map[string]func(m *machine){
		"read": func(m *machine) { m.failMarks(memoryfilesystem.OperationRead, -1) },
		"listing": func(m *machine) {
			m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
				if operation == memoryfilesystem.OperationList && path[len(diskDirectories[0]):] == "/"+mark.Directory {
					return syscall.EIO
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithMarks(t, func(s *script) {
				w := s.crashAfterMarkedWrite()
				for _, m := range s.machines {
					w.removeBatch(m)
				}
				s.a.removeMarks()
				s.b.removeMarks()
				injectError(s.c)
				s.startMembers(s.machines...)
				s.sleep(observationDuration)
				s.expectPendingMembers(1, "c")
				s.sendRead(w.receipt).expectError(protocol.Unavailable)
				s.c.injectDiskError = nil
				s.expectUnidentifiedLoss(w)
			})
		})
	}
}

func TestR12UnreadableMarkOfAFinalSealLeavesItsDiskComplete(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob("first")
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.c.failMarks(memoryfilesystem.OperationRead, -1)
		s.c.start()
		s.waitForMembers(s.machines...)
		s.sleep(observationDuration)
		expectEqual(s, "has_all_disks", s.sealServer(s.c).HasAllDisks, true)
	})
}

func TestR12VerifyFindsARestoredMark(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		w := s.crashAfterMarkedWrite()
		path := s.a.listUsedMarkFiles()[0]
		backup := s.a.disks.Snapshot(path)
		for _, m := range s.machines {
			w.removeBatch(m)
			m.removeMarks()
		}
		s.startMembers(s.a, s.b)
		s.a.disks.Restore(path, backup)
		s.a.verifyReplica()
		s.c.start()
		s.expectUnidentifiedLoss(w)
	})
}

func TestR16EpochWithAMarkIsNeverDiscarded(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(s *script){
		"on a disk": func(s *script) {
			s.suspendEpochChanges()
			s.a.start()
			s.sleep(settleDuration)
		},
		"in a provisional seal": func(s *script) {
			s.startMembers(s.a)
			s.a.kill()
			s.a.removeMarks()
			s.startMembers(s.a)
		},
		"that a final seal has replaced": func(s *script) { s.startMembers(s.machines...) },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithMarks(t, func(s *script) {
				fork := s.configureSuccessor()
				fork.Reason = "fork"
				s.reorderMembers(s.a, s.b, s.c)
				s.sendWrite(s.newAppend("second epoch")).expectReceipt()
				s.killAll()
				restart(s)
				expected := s.readLatestProjection().ID()
				s.suspendEpochChanges()
				request := protocol.FreezeRequest{ClusterID: clusterID, MapFormat: cluster.LatestFormat, Replacement: cluster.NewProjection(fork)}
				s.sendJSON(s.a, protocol.TypeFreeze, request).expectError(protocol.Unavailable)
				expectEqual(s, "epoch of a", s.a.getStatus().Projection.ID(), expected)
			})
		})
	}
}
