package main

// Mutants of the transfer of packs, of repair in place and of scrubbing.
var _ = registerMutants([]mutant{
	{"R2", "A received block is not verified", nameScript("TestPeersPackOfAnotherRangeIsNotAccepted"), []edit{
		{"storage/packfile/fetch.go", "invalid = id.FindInvalidBlocks(data.Bytes, blocks.Start);", "invalid = id.FindInvalidBlocks(data.Bytes[:pack.BlockBytes], blocks.Start);"},
	}},
	{"R2", "A received pack is not synced", nameScript("TestR2ReceivedPackIsNotHeldUnlessItIsSynced"), []edit{
		{"storage/packfile/writer.go", "err = d.TrackWrite(w.Class, 0, w.file.Sync)", "err = nil"},
	}},
	{"R2", "A resumed transfer trusts what it finds", nameScript("TestPackTransferResumesAfterARestart"), []edit{
		{"storage/packfile/receive.go", "return invalid[0].Start, nil", "return blocks.End, nil"},
	}},
	{"R2", "A block of a segment is held without a sync", nameScript("TestDamagedBlockOfASegmentCostsOneBatchAndOneWrite"), []edit{
		{"storage/restore/overwrite.go", "0, file.Sync)", "0, func() error { return nil })"},
	}},
	{"R2", "A block of a pack is held without a sync", nameScript("TestDamagedBlockOfAPackCostsThatBlock"), []edit{
		{"storage/restore/packoverwrite.go", "0, o.file.Sync)", "0, func() error { return nil })"},
	}},
	{"R14", "A block that no peer has counts as repaired", nameScript("TestPacksThatAreDamagedOnAllMembersAreMerged"), []edit{
		{"storage/restore/packoverwrite.go", "unavailable = unavailable.Union(missing)", "invalid = invalid.Subtract(missing)"},
	}},
	{"R14", "A merged batch is written over its last good parts", nameScript("TestMergedBatchIsNotWrittenOverItsLastGoodParts"), []edit{
		{"storage/restore/overwrite.go", "r.hasMerged || ", ""},
	}},
	{"R17", "Segments are deleted for a received pack that was not read back", nameScript("TestR17ReceivedPackNeverReplacesTheLastGoodCopy"), []edit{
		{"storage/restore/packreceive.go", "_, removed, err := s.replaceWithPack(file, damaged, mayOverlap)", "removed, err := []segment.Slice(nil), s.InstallPack(file)"},
	}},
	{"R18", "A transfer waits for a hung archive disk", nameScript("TestHungArchiveDiskDoesNotStopARebuild"), []edit{
		{"storage/restore/packreceive.go", "return s.config.Disks.RunTask(incoming.file.Disk, func() error {", "return func(run func() error) error { return run() }(func() error {"},
		// Either guard alone ends the wait.
		{"storage/disk/monitor.go", "if d.isStalled() && d.isHung {", "if false {"},
	}},
	{"R14", "The scrubber forgets its position", nameScript("TestScrubberResumesAfterARestart"), []edit{
		{"server/repair/scrub.go", "state := s.Scrubber.LoadScrubState(s.diskID)", "state := storage.ScrubState{}"},
	}},
	{"R18", "The scrubber keeps its rate on a busy hard log disk", nameScript("TestScrubberSlowsOnlyWhileAHardLogDiskTakesAppends"), []edit{
		{"server/repair/scrub.go", "if result.IsBusyLogDisk ||", "if false ||"},
	}},
})
