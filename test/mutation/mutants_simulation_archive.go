package main

var (
	archiveSeeds    = testID{"internal/testing/simulation", "TestArchiveSeedsUntilAViolation"}
	backgroundSeeds = testID{"internal/testing/simulation", "TestSeedsWithBackgroundFaults"}
)

// Mutants that check the simulation's invariants of packs and archive disks.
var _ = registerMutants([]mutant{
	{"R17", "The simulation notices a pack that is not synced", archiveSeeds, []edit{
		{"storage/packfile/writer.go", "err = d.TrackWrite(w.Class, 0, w.file.Sync)", "err = nil"},
	}},
	{"R17", "The simulation notices a pack whose name is not synced", archiveSeeds, []edit{
		{"storage/packfile/writer.go", "return d.FileSystem.SyncDirectory(w.Target.Directory())", "return nil"},
	}},
	{"R17", "The simulation notices a pack that is not read back", archiveSeeds, []edit{
		{"storage/packfile/writer.go", "err = w.ReadBack(temporaryPath)", "err = nil"},
	}},
	{"R17", "The simulation notices a pack of uncommitted batches", archiveSeeds, []edit{
		{"server/repair/committed.go", "Bytes: r.findWatermark(view)", "Bytes: 1 << 40"},
	}},
	{"R17", "The simulation notices packs that differ between members", archiveSeeds, []edit{
		{"storage/archive/pack.go", "return builder.IsFull(a.PackBytes)", "return builder.IsFull(a.PackBytes) || a.Runtime.Uint64()%64 == 0"},
	}},
	{"R18", "The simulation notices a live log that waits for an archive disk", backgroundSeeds, []edit{
		{"storage/disk/selection.go", "return !d.IsArchive && accept(d)", "return accept(d)"},
	}},
})

// Mutants that restore bugs which the simulation found.
var _ = registerMutants([]mutant{
	{"R4", "A head stores a retry whose lookup a stalled disk has refused", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/conflicts.go", "diskqueue.IsRefusal(err)", "diskqueue.IsRefusal(nil)"},
	}},
	{"R14", "A read reports a block as lost that its copies can be merged into", nameScript("TestP1ReadMergesABlockThatIsDamagedInEveryPack"), []edit{
		{"server/lookup/payload.go", "merged != nil {", "merged != nil && false {"},
	}},
	{"R17", "The archiver waits for an index that no repair can rebuild", testID{"internal/storage", "TestSegmentWithoutItsIndexAndItsUncommittedEndIsArchived"}, []edit{
		{"storage/restore/salvage.go", "if position < 0 {", "if position < 0 || true {"},
	}},
	{"R2", "A patch succeeds although its pack was not replaced", testID{"internal/storage", "TestPatchOfADestroyedPackFails"}, []edit{
		{"storage/restore/patch.go", "view.IsPack && len(remaining) > 0", "view.IsPack && len(remaining) < 0"},
	}},
	{"R17", "A server with a damaged pack offers no batch of a shorter file", nameScript("TestFetchFromADestroyedPackReturnsTheBatchOfAShorterLeftover"), []edit{
		{"storage/restore/unused.go", "view.IsPack && len(damage) > 0", "false"},
	}},
	{"R17", "A restore ignores the other files of a peer that has the damaged pack", testID{"internal/server/repair", "TestRestoreMergesADamagedLeftoverOfAPeerThatAnswers"}, []edit{
		{"server/repair/fill.go", "err == nil || isRefusal", "isRefusal"},
	}},
})
