package main

var (
	markSeeds       = testID{"internal/testing/simulation", "TestMarkSeeds"}
	damagedSlotTest = testID{"internal/storage/mark", "TestDamagedFileYieldsOnlyAMarkThatWasWritten"}
)

// Mutants of the persist mark.
var _ = registerMutants([]mutant{
	{"R1", "A member reports an offset before its mark", nameScript("TestR1NoAnswerPrecedesTheMarkOfEveryMember"), []edit{
		{"server/replication/commit/commit.go", "if !s.hasMarks {", "if true {"},
	}},
	{"R1", "A mark is not synced", nameScript("TestR11MarkedWriteThatIsTruncatedEverywhereIsNotUnwritten"), []edit{
		{"storage/mark/file.go", "filesystem.WriteAndSync(w.file, ", "w.file.WriteBuffers("},
	}},
	{"R1", "The name of a mark file is not synced", nameScript("TestR11MarkedWriteThatIsTruncatedEverywhereIsNotUnwritten"), []edit{
		{"storage/mark/file.go", "err := w.disk.FileSystem.SyncDirectory(filepath.Dir(w.formatPath()))", "var err error"},
	}},
	{"R1", "A mark covers batches that are not synced", nameScript("TestR1MarkFollowsTheSyncOfItsBatch"), []edit{
		{"server/replication/writer.go", "err := r.WriteMark(mark)", "err := r.WriteMark(r.state.Received())"},
	}},
	{"R1", "Two marks are in flight", nameScript("TestR1NextBatchIsSyncedDuringAMark"), []edit{
		{"server/replication/writer.go", "case !r.isMarking && ", "case "},
	}},
	{"R1", "The next batch waits for a mark", nameScript("TestR1NextBatchIsSyncedDuringAMark"), []edit{
		{"server/replication/writer.go", "return !r.isWriting && r.state", "return !r.isWriting && !r.isMarking && r.state"},
	}},
	{"R1", "The newest slot is overwritten", testID{"internal/storage/mark", "TestPowerLossDuringAWriteKeepsThePreviousMark"}, []edit{
		{"storage/mark/file.go", "w.nextIndex = (index + 1) % SlotCount", ""},
	}},
	{"R1", "The mark of the last disk counts, not the highest", nameScript("TestR1MarkIsOnTheDiskOfItsSegment"), []edit{
		{"storage/mark/set.go", "file.isIntact = max(marks.highest, offset)", "file.isIntact = offset"},
	}},
	{"R1", "A mark goes to any disk", nameScript("TestR1MarkIsOnTheDiskOfItsSegment"), []edit{
		{"storage/marks.go", "s.writer.FindLatestDisk(log)", "s.disks.ListUsable()[0]"},
	}},
	{"R1", "A receipt in a log with marks waits for a commit record", nameScript("TestR1ReceiptNeedsNoSecondBatchAndAnIdleChainLogsOne"), []edit{
		{"server/replication/commit/commit.go", "s.recorded = watermark\n", "\n"},
	}},
	{"R1", "Marks start beside a release that ignores them", nameScript("TestR1MarksStartOnceTheUpgradeIsFinished"), []edit{
		{"server/seal/seal.go", "mapFormat < cluster.MarkFormat || ", ""},
	}},
	{"R1", "The end of an upgrade starts no epoch", nameScript("TestR1MarksStartOnceTheUpgradeIsFinished"), []edit{
		{"server/membership/plan.go", "m.projection.MapFormat < cluster.MarkFormat &&", "false &&"},
	}},
	{"R1", "A hard log disk gets marks", nameScript("TestR1EpochWithASlowLogDiskHasCommitRecords"), []edit{
		{"server/seal/seal.go", "return report.HasSlowLogDisk", "return false"},
	}},
	{"R1", "The simulation notices a receipt without a mark", markSeeds, []edit{
		{"server/epoch/tracker.go", "t.Store.WriteMark(projection.ID(), offset)", "t.Store.WriteMark(projection.ID(), offset&^8191)"},
	}},

	{"R5", "A failed mark counts as durable", nameScript("TestR5MemberThatCannotWriteMarksAcknowledgesNothing"), []edit{
		{"server/replication/writer.go", "if err == nil {\n\t\t\tr.state.FinishMark", "if true {\n\t\t\tr.state.FinishMark"},
		{"server/epoch/tracker.go", "return view.MarkWrites.Measure(t.Runtime, func() error { return t.Store.WriteMark(projection.ID(), offset) })",
			"_ = t.Store.WriteMark(projection.ID(), offset)\n\t\t\treturn nil"},
	}},
	{"R5", "A mark file is written after an error", nameScript("TestR5MarkMovesToANewFileAfterAnError"), []edit{
		{"storage/mark/set.go", "if err != nil {\n\t\tw.closeFile()", "if false {\n\t\tw.closeFile()"},
	}},
	{"P5", "A hung mark is no hung disk", nameScript("TestP5MemberWhoseMarkHangsIsRemoved"), []edit{
		{"server/manager/heartbeat.go", ", measureLatency(view.MarkWrites.Activity()))", ")"},
	}},

	{"R11", "A final seal ignores the marks", nameScript("TestR11MarkedWriteWithALostSectorIsNotUnwritten"), []edit{
		{"server/seal/seal.go", ".Add(rangeset.Range{End: mark})", ".Add(rangeset.Range{End: 0 * mark})"},
	}},
	{"R11", "The simulation notices a final seal that ignores the marks", markSeeds, []edit{
		{"server/seal/seal.go", ".Add(rangeset.Range{End: mark})", ".Add(rangeset.Range{End: 0 * mark})"},
	}},
	{"R11", "What one server holds below a mark is not copied", nameScript("TestR11BatchesBeyondALostMarkedOneAreCopied"), []edit{
		{"server/seal/seal.go", ".Add(rangeset.Range{End: mark}).Subtract(held)", ".Subtract(held).Add(rangeset.Range{End: mark})"},
	}},
	{"R11", "A seal with a witness extends to a mark", nameScript("TestR11WitnessOverridesAMark"), []edit{
		{"server/seal/seal.go", "if hasWitness {", "if hasWitness && marks.findHighest() <= seal.Length {"},
	}},
	{"R11", "The records of a slot are not merged", damagedSlotTest, []edit{
		{"storage/mark/slot.go", "range append(copies, mergeCopies(copies))", "range copies"},
	}},
	{"R11", "A flipped bit in a mark is not corrected", nameScript("TestR11MarkedWriteThatIsTruncatedEverywhereIsNotUnwritten"), []edit{
		{"storage/mark/slot.go", "!checksum.CorrectFlippedBit(content, stored)", "true"},
	}},
	{"R11", "A damaged mark counts", damagedSlotTest, []edit{
		{"storage/mark/slot.go", "difference&(difference-1) == 0", "difference|1 != 0"},
	}},

	{"R11", "The mark of a member that is gone is never ignored", nameScript("TestR11MarkOfAMemberThatIsGoneIsIgnored"), []edit{
		{"server/seal/marks.go", "requiredBoundCount = 2", "requiredBoundCount = 3"},
	}},
	{"R11", "The simulation notices a loss that rests on the mark of a member that is gone", testID{"internal/testing/simulation", "TestSeedsWithALostLoneSurvivor"}, []edit{
		{"server/seal/marks.go", "requiredBoundCount = 2", "requiredBoundCount = 3"},
	}},
	{"R11", "A member creates no mark file before its first batch", nameScript("TestR11MarkOfAMemberThatIsGoneIsIgnored"), []edit{
		{"server/epoch/tracker.go", "t.Store.CreateMarkFiles(projection.ID())", ""},
	}},
	{"R11", "A disk that returns gets no mark file", testID{"internal/storage/mark", "TestLateFileHasTheHighestMark"}, []edit{
		{"storage/mark/creation.go", "for s.config.Tasks.Sleep(creationInterval) && ", "for false && "},
	}},
	{"R11", "A late mark file has the mark 0", testID{"internal/storage/mark", "TestLateFileHasTheHighestMark"}, []edit{
		{"storage/mark/creation.go", "s.writeFile(marks, w, highest)", "s.writeFile(marks, w, 0*highest)"},
	}},
	{"R11", "One lower mark bounds a log", nameScript("TestR11MarkOfAMemberThatIsGoneStaysWithoutTwoBounds"), []edit{
		{"server/seal/marks.go", "requiredBoundCount = 2", "requiredBoundCount = 1"},
	}},
	{"R11", "A mark file with one valid slot bounds a log", nameScript("TestR11MarkOfAMemberThatIsGoneStaysWithoutTwoBounds"), []edit{
		{"storage/mark/slot.go", "validSlotCount == SlotCount", "validSlotCount > 0"},
	}},
	{"R11", "A mark file on one of two log disks bounds a log", nameScript("TestR11MarkOfAMemberThatIsGoneStaysWithoutTwoBounds"), []edit{
		{"server/seal/marks.go", "return !slices.Contains(log.IntactMarkDiskIDs, diskID)", "return len(log.IntactMarkDiskIDs) == 0"},
	}},
	{"R11", "The mark of a member that has its disks is ignored", nameScript("TestR11MarkOfAMemberWithItsDisksStays"), []edit{
		{"server/seal/marks.go", "!isOwnerGone || ", "!isOwnerGone && false || "},
	}},

	{"R12", "The mark of another log counts", nameScript("TestR12MarkOfAnotherLogIsIgnored"), []edit{
		{"storage/mark/slot.go", "record.ReadLog(decoder) != log", "record.ReadLog(decoder).Number > log.Number"},
	}},
	{"R12", "A provisional seal drops its mark", nameScript("TestR12ProvisionalSealKeepsTheHighestMark"), []edit{
		{"server/seal/seal.go", "false, loadMarks(seal)", "false, reportedMarks{}"},
	}},
	{"R12", "Marks are deleted behind a provisional seal", nameScript("TestR12MarksStayUntilTheirSealIsFinal"), []edit{
		{"server/epoch/tracker.go", "t.Store.RemoveFinalMarks(history.IsFinal)", "t.Store.RemoveFinalMarks(func(log cluster.EpochID) bool { return log.Number < history.Length() })"},
	}},
	{"R12", "A member that cannot read its mark is heard", nameScript("TestR12MemberThatCannotReadItsMarkIsNotHeard"), []edit{
		{"storage/mark/set.go", "d.CheckRecoveryError(s.loadFile(id))", "_ = s.loadFile(id)"},
	}},
	{"R12", "A member that cannot list its marks is heard", nameScript("TestR12MemberThatCannotReadItsMarkIsNotHeard"), []edit{
		{"storage/mark/set.go", "d.CheckRecoveryError(err)", "_ = err"},
	}},

	{"R13", "A mark is a watermark", nameScript("TestR13MarkExposesNoByteOfALoneSurvivor"), []edit{
		{"server/seal/seal.go", "max(seal.Length, log.Watermark)", "max(seal.Length, log.Watermark, log.Mark)"},
	}},
	{"R13", "An idle chain with marks logs no watermark", nameScript("TestR13RestartedLoneSurvivorServesAllButTheNewestReceipts"), []edit{
		{"server/replication/batcher/builder.go", "delay > 0 && b.config.Projection.HasMarks()", "b.config.Projection.HasMarks()"},
		{"server/replication/batcher/builder.go", "builderStep{timeout: delay}", "builderStep{timeout: max(delay, time.Hour)}"},
	}},
	{"R15", "Trimming clears marked bytes that equal the old ones", testID{"internal/storage", "TestTrimmingKeepsCorruptBatches"}, []edit{
		{"storage/extent/trim.go", "mark := t.config.FindMark(g.Log)", "mark := uint64(0)"},
	}},

	{"R16", "An epoch with a mark on a disk is discarded", nameScript("TestR16EpochWithAMarkIsNeverDiscarded"), []edit{
		{"server/epoch/conflict.go", "return mark > 0 ||", "return mark > 1<<62 ||"},
	}},
	{"R16", "An epoch with a mark in its provisional seal is discarded", nameScript("TestR16EpochWithAMarkIsNeverDiscarded"), []edit{
		{"server/epoch/conflict.go", "seal.Mark > 0", "false"},
	}},
	{"R16", "An epoch whose marks were deleted is discarded", nameScript("TestR16EpochWithAMarkIsNeverDiscarded"), []edit{
		{"server/epoch/conflict.go", " || history.VisibleLength(projection.ID(), 0) > 0", ""},
	}},
})
