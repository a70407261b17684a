//go:build long

package rules

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR10NobodyIsSealedWhileTheRegistryIsUnreachable(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		reconnect := s.isolate(s.c)
		s.sleep(observationDuration)
		for _, m := range s.machines {
			expectEqual(s, "is_serving of "+m.name, m.getStatus().IsServing, true)
		}
		reconnect()
		s.suspendEpochChanges()
		s.appendBlob("still epoch 1")
	})
}

func TestR10SealHoldsForAnEpochThatIsAdoptedLater(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		next := s.commitProjection(s.configureSuccessor())
		s.sealServer(s.a)
		s.sendJSON(s.a, protocol.TypeAdopt, next).expectReply()
		expectEqual(s, "is_serving", s.a.getStatus().IsServing, false)
		s.sendWrite(s.newAppend("sealed")).expectError(protocol.WrongEpoch)
	})
}

func TestR10EpochIsNotReplacedUntilAMemberIsFenced(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		expected := s.waitForMembers(s.a, s.b).ID()
		s.isolate(s.c)
		s.c.isRegistryUnreachable = false
		s.c.start()
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().ID(), expected)

		s.a.kill()
		s.b.kill()
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("a").State = cluster.ServerLost })
		s.waitForMembers(s.c)
	})
}

func TestR10SealedMemberProposesIfNoEpochFollows(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.sealServer(member)
		expectEqual(s, "epoch", s.waitForMembers(s.a, s.b, s.c).Epoch, 2)
	})
}

func TestR10ServerThatDoesNotAnswerTheSealIsOmitted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.a.isRegistryUnreachable = false
		s.a.dropFrames(protocol.TypeSeal, s.c)
		s.sealServer(s.a)
		s.waitForMembers(s.a, s.b)
	})
}

// appendToHeadOnly leaves an uncommitted record on a, and returns its range.
func (s *script) appendToHeadOnly(previous protocol.Receipt, payload string) protocol.Receipt {
	s.Helper()
	defer s.a.dropFrames(protocol.TypeBatch)()
	s.sendWrite(s.newAppend(payload)).expectPending()
	return locateNext(previous, payload)
}

func TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		extension := s.appendToHeadOnly(s.appendBlob("first"), "extension")
		isCopied := false
		s.registry.beforeAppend = func(registry.Entry) { isCopied = s.b.holdsPayload("extension") }
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "b held the extension at the compare-and-swap", isCopied, true)
		s.sendRead(extension).expectData("extension")
	})
}

func TestR11ServerThatDoesNotStoreTheExtensionIsOmitted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendToHeadOnly(s.appendBlob("first"), "extension")
		s.suspendEpochChanges()
		s.a.isRegistryUnreachable = false
		s.a.dropFrames(protocol.TypeFill, s.c)
		s.sealServer(s.a)
		expectEqual(s, "epoch without c", s.waitForMembers(s.a, s.b).Epoch, 2)
	})
}

func TestR11ProposerThatLosesTheCompareAndSwapAdoptsTheWinner(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var winner *cluster.Projection
		s.registry.beforeAppend = func(entry registry.Entry) {
			proposed, err := cluster.DecodeProjection(entry.Value)
			s.requireNoError(err)
			proposed.Reason = "a concurrent proposal"
			winner = s.commitProjection(proposed.Configuration)
		}
		s.c.kill()
		actual := s.waitForMembers(s.a, s.b)
		expectEqual(s, "latest epoch", actual.ID(), winner.ID())
	})
}

func TestR11ProjectionIsStoredBeforeItIsUsed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.a.injectDiskError = func(_ memoryfilesystem.Operation, path string) error {
			if strings.Contains(path, "/projections") {
				return syscall.EIO
			}
			return nil
		}
		s.sendJSON(s.a, protocol.TypeAdopt, s.commitProjection(s.configureSuccessor())).expectError(protocol.Unavailable)
		expectEqual(s, "epoch of a", s.a.getStatus().Projection.Epoch, 1)
	})
}

func TestR11ProjectionWithAnotherParentIsRefused(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		next := s.configureSuccessor()
		next.Parent.Checksum++
		s.sendJSON(s.a, protocol.TypeAdopt, cluster.NewProjection(next)).expectError(protocol.Unavailable)
		expectEqual(s, "epoch of a", s.a.getStatus().Projection.Epoch, 1)
	})
}

func TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		known := s.appendBlob("known")
		oldDisksOfA, oldDisksOfB := s.a.disks.Snapshot(dataDirectory), s.b.disks.Snapshot(dataDirectory)
		hidden := s.appendBlob("hidden")
		s.killAll()
		s.a.disks.RestoreDevice(dataDirectory, oldDisksOfA)
		s.b.disks.RestoreDevice(dataDirectory, oldDisksOfB)
		s.a.start()
		s.b.start()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(1, "c")
		s.sendRead(known).expectData("known")
		s.sendRead(hidden).expectError(protocol.Unavailable)
		s.sendListing().expectError(protocol.Unavailable)
		s.sendRead(locateNext(s.appendBlob("later"), "absent")).expectError(protocol.Unwritten)

		s.c.start()
		s.waitForFinalSeals()
		s.sendRead(hidden).expectData("hidden")
		s.sendRead(locateNext(hidden, "absent")).expectError(protocol.Unwritten)
	})
}

func TestR12MemberWithRecordsBeyondAGapReportsAgain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		oldDisksOfB := s.b.disks.Snapshot(dataDirectory)
		// Two batches are in flight together, so neither records a watermark that covers the other.
		s.c.isSyncBlocked = true
		earlier, later := s.sendWrite(s.newAppend("earlier")).expectPending(), s.sendWrite(s.newAppend("later")).expectPending()
		s.c.isSyncBlocked = false
		earlierReceipt, laterReceipt := earlier.expectReceipt(), later.expectReceipt()
		s.killAll()
		s.a.removeCommitRecords("later")
		s.c.removeCommitRecords("later")
		s.a.corruptPayload("earlier")
		s.b.disks.RestoreDevice(dataDirectory, oldDisksOfB)
		s.c.corruptPayload("later")

		s.a.start()
		s.b.start()
		epoch := s.waitForMembers(s.a, s.b).Epoch
		s.sleep(observationDuration)
		expectEqual(s, "epoch while c is down", s.readLatestProjection().Epoch, epoch)
		s.a.kill()
		s.c.start()
		s.waitForMembers(s.b, s.c)
		s.sendRead(earlierReceipt).expectData("earlier")
		s.sendRead(laterReceipt).expectError(protocol.Unavailable)
		s.expectPendingMembers(1, "a", "c") // The damaged copy on c may complete the one on a.

		s.a.start()
		s.waitForFinalSeals()
		s.sendRead(laterReceipt).expectData("later")
	})
}

func TestR12MembersWithDifferentBatchesThatNeverReportTogether(t *testing.T) {
	t.Parallel()
	t.Run("flipped bit", func(t *testing.T) { checkMembersThatNeverReportTogether(t, (*machine).corruptPayload) })
	// A seal extends across a corrupt batch, but not across one of which nothing remains.
	t.Run("zeroed batch", func(t *testing.T) {
		checkMembersThatNeverReportTogether(t, func(m *machine, payload string) {
			path, offset := m.findPayload(payload)
			m.disks.Overwrite(path, offset-offset%batch.Alignment, make([]byte, batch.Alignment))
		})
	})
}

func checkMembersThatNeverReportTogether(t *testing.T, damagePayload func(m *machine, payload string)) {
	payloads := []string{"only on a", "only on b", "only on c"}
	runScriptPerMember(t, func(s *script, firstAbsent *machine) {
		s.appendBlob("first")
		// The batches are in flight together, so none records a watermark that covers another.
		s.c.isSyncBlocked = true
		var calls []*call
		for _, payload := range payloads {
			calls = append(calls, s.sendWrite(s.newAppend(payload)).expectPending())
		}
		s.c.isSyncBlocked = false
		var receipts []protocol.Receipt
		for _, pending := range calls {
			receipts = append(receipts, pending.expectReceipt())
		}
		s.killAll()
		for index, m := range s.machines {
			m.removeCommitRecords(payloads[len(payloads)-1])
			damagePayload(m, payloads[(index+1)%len(payloads)])
			damagePayload(m, payloads[(index+2)%len(payloads)])
		}

		for round := range 2 * len(s.machines) {
			absentIndex := (slices.Index(s.machines, firstAbsent) + round) % len(s.machines)
			present := slices.Delete(slices.Clone(s.machines), absentIndex, absentIndex+1)
			for _, m := range present {
				m.start()
			}
			s.waitForMembers(present...)
			s.killAll()
		}
		expectEqual(s, "the first seal is final", s.readHistory().FindSeal(1).IsFinal, true)
		for _, m := range s.machines {
			m.start()
		}
		s.waitForMembers(s.machines...)
		for index, receipt := range receipts {
			s.sendRead(receipt).expectData(payloads[index])
		}
	})
}

func TestR12SurvivingProcessMakesTheSealFinal(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(1)

		s.b.kill()
		s.b.start()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(2)
	})
}

func TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		// Only c learns that the record is committed. Without marks, it shows it to no reader yet.
		committed := locateNext(s.appendBlob("first"), "committed")
		s.c.dropFrames(protocol.TypeWatermark)
		s.sendWrite(s.newAppend("committed")).expectPending()
		if s.hasMarks {
			s.sendRead(committed).expectData("committed")
		} else {
			s.sendRead(committed).expectError(protocol.Unavailable)
		}
		s.a.corruptPayload("committed")
		s.b.corruptPayload("committed")
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(1, "a", "b", "c") // The damaged copies on a and b may complete the one on c.
		s.sendRead(committed).expectError(protocol.Unavailable)

		s.c.filterFrame = nil
		s.c.start()
		s.waitForFinalSeals()
		s.sendRead(committed).expectData("committed")
	})
}

func TestR12MemberWithAMissingDiskIsNotHeard(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.killAll()
		s.c.unmountDisk("first")
		for _, m := range s.machines {
			m.start()
		}
		s.sleep(observationDuration)
		s.expectPendingMembers(1, "c")

		s.c.kill()
		s.c.startWithFormat() // Declares the disk lost.
		s.waitForFinalSeals()
	})
}

func TestR12SurvivorsWithDamageDoNotDelayTheSealOnceTheAbsentMemberIsLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.c.dropFrames(protocol.TypeWatermark)
		s.sendWrite(s.newAppend("committed")).expectPending()
		s.a.corruptPayload("committed")
		s.b.corruptPayload("committed")
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(1, "a", "b", "c")
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerLost })
		s.waitForFinalSeals()
		s.sendRead(first).expectData("first")
	})
}

func TestR12OnlyAnOperatorDeclaresAPendingMemberLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.killAll()
		s.a.start()
		s.b.start()
		s.sleep(observationDuration)
		s.expectPendingMembers(1, "c")
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerLost })
		s.waitForFinalSeals()
	})
}

func TestR13LoneSurvivorExposesOnlyCommittedRecords(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		committed := s.appendBlob("committed")
		uncommitted := s.appendToHeadOnly(committed, "single copy")
		s.b.kill()
		s.c.kill()
		s.waitForMembers(s.a)
		s.sendRead(committed).expectData("committed")
		s.sendRead(uncommitted).expectError(protocol.Unavailable)
	})
}

func TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		s.b.kill()
		s.c.kill()
		stale := s.waitForMembers(s.a).ID()
		s.expectPendingMembers(1, "a", "b", "c")
		s.isolate(s.a)
		s.b.start()
		s.c.start()
		s.waitForMembers(s.b, s.c)
		s.sendReadTo(s.a, stale, receipt).expectError(protocol.WrongEpoch)
		s.sendRead(receipt).expectData("first")
	})
}
