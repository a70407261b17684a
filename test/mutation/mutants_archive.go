package main

var _ = registerMutants([]mutant{
	{"R17", "A pack is not synced", testID{"internal/storage", "TestSealedLogIsArchivedAndSurvivesPowerLoss"}, []edit{
		{"storage/packfile/writer.go", "err = d.TrackWrite(w.Class, 0, w.file.Sync)", "err = nil"},
	}},
	{"R17", "A pack's name is not synced", testID{"internal/storage", "TestSealedLogIsArchivedAndSurvivesPowerLoss"}, []edit{
		{"storage/packfile/writer.go", "return d.FileSystem.SyncDirectory(w.Target.Directory())", "return nil"},
	}},
	{"R17", "A pack is not read back", testID{"internal/storage", "TestPackThatReadsBackWrongIsNotRecorded"}, []edit{
		{"storage/packfile/writer.go", "err = w.ReadBack(temporaryPath)", "err = nil"},
	}},
	{"R17", "A pack takes a payload that was not verified", testID{"internal/storage/pack", "TestEncodeRejectsADamagedPayload"}, []edit{
		{"storage/pack/encoder.go", "checksum.Compute(block.Destination) != block.expected", "checksum.Compute(block.Destination) != block.expected && false"},
	}},
	{"R17", "Segments are deleted before the catalog is synced", testID{"internal/storage", "TestSegmentsStayUntilTheCatalogIsSynced"}, []edit{
		{"storage/extent/replace.go", "return handle.Sync()", "return nil"},
	}},
	{"R17", "A file that another extent uses is deleted with its packed part", testID{"internal/storage", "TestReclassifiedDiskGetsThePacksOfAnyOtherServer"}, []edit{
		{"storage/reclaim/remove.go", "g.Start >= replaced.Start && ", ""},
		{"storage/reclaim/remove.go", "end <= replaced.End {", "true {"},
	}},
	{"R17", "An installation deletes its own pack", testID{"internal/storage", "TestInstallationKeepsAPackThatARebuildIndexedLikeASegment"}, []edit{
		{"storage/reclaim/remove.go", "if old.Segment != installed {", "if true {"},
	}},
	{"R17", "Reclamation trusts a pack that it has not read", testID{"internal/storage", "TestSegmentOutlivesAPackThatWasDamagedBeforeItsReclamation"}, []edit{
		{"storage/reclaim/unused.go", "if damaged, err := c.Extents.VerifyPack(view, packfile.SelectWholeFile); err != nil || len(damaged) > 0 {", "if _ = packfile.SelectWholeFile; false {"},
	}},
	{"R17", "Reclamation deletes a pack that is being written", testID{"internal/storage", "TestReclamationKeepsAPackThatIsBeingWritten"}, []edit{
		{"storage/reclaim/unused.go", "return !c.isClaimed(unused.Segment)", "return true"},
	}},
	{"R17", "A pack whose installation is repeated is not read back again", testID{"internal/storage", "TestPackIsReadBackAgainBeforeALaterInstallation"}, []edit{
		{"storage/archive/pack.go", "a.newPackWriter(job).ReadBack(job.target.Path())", "nil"},
	}},
	{"R4", "A record of a pack counts as held although its payload is damaged", testID{"internal/storage", "TestRecordOfAPackIsCheckedOnTheDevice"}, []edit{
		{"storage/pack/repair.go", ".Add(LocateBlocks(candidate.payloadPositions()))", ""},
	}},
	{"R4", "A write in a batch is refused as unlogged", testID{"test/rules", "TestR4OnlyAWriteInNoBatchIsRefusedAsUnlogged"}, []edit{
		{"server/replication/batcher/batcher.go", "failWrites(abandoned, ErrSealed)", "failWrites(abandoned, ErrUnlogged)"},
	}},
	{"R4", "A member confirms an archived record without reading it", testID{"test/rules", "TestR4RepeatedKeyRepairsADamagedRecordOfAPack"}, []edit{
		{"storage/packread.go", "return refusal == nil && isValid", "return refusal == nil || isValid"},
	}},
	{"R17", "A pack takes uncommitted batches", testID{"internal/storage", "TestPackHoldsOnlyCommittedBatches"}, []edit{
		{"storage/archive/pack.go", "range log.listCommitted().Subtract(taken)", "range log.ranges.Subtract(taken)"},
	}},
	{"R17", "A pack that the catalog does not name is no copy", testID{"internal/storage", "TestPackThatTheCatalogDoesNotNameCountsAsACopy"}, []edit{
		{"storage/restore/unused.go", "!isValid || !indexed.IsEmpty()", "!isValid || g.IsPack() || !indexed.IsEmpty()"},
	}},
	{"R17", "The first pack precedes the identity's new version", testID{"internal/storage", "TestIdentityHasVersion2BeforeTheFirstPack"}, []edit{
		{"storage/packfile/writer.go", "err := w.accessor.Disks.EnablePacks(d); err != nil", "err := error(nil); err != nil"},
	}},
	{"R1", "A read of a pack ignores the visible length", testID{"internal/storage", "TestArchivedReadStopsAtTheVisibleLength"}, []edit{
		{"storage/index/packed.go", "run.PackEnd == 0 || run.LastBatchEnd > length", "run.PackEnd == 0"},
	}},
	{"R8", "A read of a pack ignores invalid blocks", testID{"internal/storage", "TestDamagedOrLostPackIsRestoredFromLogRanges"}, []edit{
		{"storage/pack/reader.go", "if len(invalid) > 0 {", "if false {"},
	}},
	{"R18", "An epoch change waits for an archive disk", testID{"internal/storage", "TestHungArchiveDiskDelaysNeitherArchivingNorAnEpochChange"}, []edit{
		{"storage/metadata/metadata.go", "case d.IsArchive:", "case false:"},
	}},
})
