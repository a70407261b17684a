package main

var _ = registerMutants([]mutant{
	{"R17", "A segment that is longer than its replaced extent is deleted", testID{"internal/storage", "TestRestoreAfterAReadErrorKeepsALongerSegment"}, []edit{
		{"storage/reclaim/remove.go", "end <= replaced.End {", "true {"},
	}},
	{"R17", "A segment that cannot be measured is deleted", testID{"internal/storage", "TestReplacedSegments"}, []edit{
		{"storage/reclaim/remove.go", "err == nil && end <= replaced.End", "err != nil || end <= replaced.End"},
	}},
	{"R17", "A segment without a footer is truncated to its extent", testID{"internal/storage", "TestTrimmingKeepsRestoredBatchesAfterAWholeFileExtent"}, []edit{
		{"storage/extent/trim.go", "if knownEnd == endsWithOldContent {", "if last.Extent != nil {"},
	}},
	{"R15", "An older version of a segment keeps the old content inside its extent", testID{"internal/storage", "TestOlderVersionOfASegmentOffersNoOldContent"}, []edit{
		{"storage/extent/trim.go", "g.Trim(end-g.Start, g.Start, mark,", "g.Trim(end-g.Start, syncedEnd, mark,"},
	}},
	{"R17", "A trim truncates a concurrent repair", testID{"internal/storage", "TestTrimmingAnOlderVersionKeepsAConcurrentRepair"}, []edit{
		{"storage/restore/overwrite.go", "err := s.config.Extents.Trim(r.view.Segment); err != nil", "err := error(nil); err != nil"},
	}},
	{"R5", "A segment with a failed write is recycled", testID{"internal/storage", "TestSegmentWithAFailedWriteIsNotRecycled"}, []edit{
		{"storage/logwriter/spares.go", "hasFailed || !isSuitable", "hasFailed && false || !isSuitable"},
	}},
	{"R14", "A segment with another stamp is not scanned", testID{"internal/storage", "TestSegmentThatWasClosedDuringItsBackupIsDamaged"}, []edit{
		{"storage/extent/filecheck.go", " && e.stamp == stamp", ""},
	}},
	{"R14", "An index that a running store adopts stands for its batches", testID{"internal/storage", "TestSegmentThatARunningStoreAdoptsIsScanned"}, []edit{
		{"storage/recover.go", "isAdopted && isRecovered", "false"},
	}},
	{"R14", "A stamp omits the change time", testID{"internal/storage", "TestReplacedPackIsVerified"}, []edit{
		{"storage/extent/stamp.go", ", uint64(stamp.ChangeTimeNanoseconds)", ""},
	}},
	{"R14", "A pack with another stamp is not verified", testID{"internal/storage", "TestReplacedPackIsVerified"}, []edit{
		{"storage/extent/filecheck.go", "_, err = t.VerifyPack(view, packfile.SelectWholeFile)", "_ = packfile.SelectWholeFile"},
	}},
	{"R14", "A server counts as a copy during its scan", nameScript("TestR14ServerIsNotCompleteUntilItsCopiedFilesAreRead"), []edit{
		{"storage/extent/filecheck.go", "err = t.markInvalidBatches(view, end)", "_ = t.markInvalidBatches(view, end)"},
	}},
	{"R14", "An upgrade scans no segment", testID{"internal/storage", "TestUpgradeScansTheSegments"}, []edit{
		{"storage/extent/stamp.go", "t.mutex.WithLock(t.scheduleUpgradeScan)", ""},
	}},
	{"R14", "An upgrade trusts the length of a segment that it has trimmed", testID{"internal/storage", "TestUpgradeOfManySegmentsScansOnlyThoseOfAnotherLength"}, []edit{
		{"storage/extent/trim.go", "last.Extent.stampState = stampRecorded", ""},
	}},
	{"R18", "Each start scans every file", testID{"internal/storage", "TestOnlyACopyOfTheFilesIsScanned"}, []edit{
		{"storage/extent/rows.go", "t.readDueStamp(e)", "e.stampState = stampRecorded"},
	}},
	{"R12", "Recovery does not scan the rest of a cataloged segment", testID{"internal/storage", "TestRecoveryIndexesTheRestOfAnySegment"}, []edit{
		{"storage/recover.go", "return s.extents.MayFillGap(", "return len(files.Indexes) == 0 && s.extents.MayFillGap("},
	}},
	{"R17", "A verification adopts no file", nameScript("TestVerifyAdoptsAPackThatIsCopiedIntoARunningServer"), []edit{
		{"server/loss.go", "s.store.AdoptFiles(s.epochs.View().History.FinalLengths())", ""},
	}},
	{"R17", "A power loss brings back a pack that a segment has replaced", nameScript("TestPackIsCompletedFromSegmentsThatLackOneBatch"), []edit{
		{"storage/restore/packrestore.go", "_ = old.Disk.Bind(diskqueue.Repair).SyncDirectory(old.Directory())", ""},
	}},
	{"R14", "An index that is lost with an uncommitted batch is never regained", nameScript("TestIndexIsRegainedAfterTheLossOfAnUncommittedEnd"), []edit{
		{"server/repair/salvage.go", "r.Salvager.DiscardUnrestorableIndexes(log, r.FindCommittedLength(log))", ""},
	}},
	{"R18", "A failed compaction is repeated at once", testID{"internal/storage/catalog/pebblecatalog", "TestFailingCompactionIsRepeatedSlowly"}, []edit{
		{"storage/catalog/pebblecatalog/pebblecatalog.go", "c.fileSystem.startBackoff()", ""},
	}},
	{"R18", "A failed compaction waits under Pebble's mutex", testID{"internal/storage/catalog/pebblecatalog", "TestBackgroundErrorDoesNotWait"}, []edit{
		{"storage/catalog/pebblecatalog/pebblecatalog.go", "c.fileSystem.startBackoff()", "time.Sleep(retryDelay)"},
	}},
})
