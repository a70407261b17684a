package main

// Mutants of the scans of logs in which a payload may be a valid batch.
var _ = registerMutants([]mutant{
	{"R15", "A scan adopts an ambiguous batch", testID{"test/rules", "TestImitationAfterAHeaderThatIsLostEverywhereStaysAGap"}, []edit{
		{"storage/recover.go", "isAmbiguous := filter.IsAmbiguous(found.Start)", "isAmbiguous := false"},
	}},
	{"R15", "A seal merges an ambiguous batch", testID{"test/rules", "TestFinalSealExtendsAcrossAmbiguousBatchesWithoutACommitRecord"}, []edit{
		{"server/repair/merge.go", "if filter.IsAmbiguous(offset) {", "if false {"},
	}},
	{"R15", "A merge takes an unproven start for a boundary", testID{"internal/server/repair", "TestMergeFromAnUnprovenStartStoresNoAmbiguousBatch"}, []edit{
		{"server/repair/merge.go", "filter.Advance(rangeset.Range{End: remaining.Start}, false, false)", ""},
	}},
	{"R12", "A final seal ends before an ambiguous batch", testID{"test/rules", "TestFinalSealExtendsAcrossAmbiguousBatchesWithoutACommitRecord"}, []edit{
		{"server/seal/seal.go", ".Union(ambiguous)", ""},
	}},
	{"R15", "An adoption starts at an imitation", testID{"test/rules", "TestSealThatStartsAtAnImitationDoesNotAdoptIt"}, []edit{
		{"storage/fragments.go", "r.Start = gaps[len(gaps)-1].Start", "_ = gaps"},
	}},
	{"R15", "A salvage stores an ambiguous batch", testID{"internal/storage", "TestSalvageResumesOnlyBeyondAmbiguousBatches"}, []edit{
		{"storage/restore/salvage.go", "next = r.skipAmbiguousSpans(found.Range)", ""},
	}},
	{"R15", "An imitation in an indexed batch counts as held", testID{"internal/storage", "TestDamageOfAnIndexedBatchCoversItsImitation"}, []edit{
		{"storage/segment/scanner.go", "end = c.FindBoundary(end)", ""},
	}},
	{"R15", "An imitation disproves the damage of its batch", testID{"internal/storage", "TestDamageOfAnIndexedBatchCoversItsImitation"}, []edit{
		{"storage/restore/copies.go", ", Boundaries: s.config.Extents", ""},
	}},
	{"R15", "A restore resumes at a peer's imitation", testID{"internal/storage", "TestDamageOfAnIndexedBatchCoversItsImitation"}, []edit{
		{"storage/restore/restorer.go", "local = r.extendToBoundary(local)", ""},
	}},
	{"R15", "A scan of a pack resumes at an imitation", testID{"internal/storage", "TestPackWithoutTheMetadataOfABatchListsNoImitation"}, []edit{
		{"storage/pack/boundary.go", "return batches[0].logRange().End, nil", "return offset, nil"},
	}},
	{"R15", "Ambiguous batches count as lost while a peer has their header", testID{"test/rules", "TestAmbiguousBatchesAreNotLostWhileTheirHeaderAwaitsItsCopy"}, []edit{
		{"server/lookup/ambiguous.go", "return slices.ContainsFunc(response.AwaitedHeaders, isIndexed)", "return false && slices.ContainsFunc(response.AwaitedHeaders, isIndexed)"},
	}},
})
