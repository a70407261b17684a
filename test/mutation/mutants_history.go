package main

var _ = registerMutants([]mutant{
	{"R16", "The epochs behind a damaged projection stay unloaded", nameScript("TestR16EpochsBehindADamagedProjectionAreReportedAndLoaded"), []edit{
		{"storage/metadata/gap.go", "number > f.HighestListedEpoch()", "true"},
	}},
	{"R16", "A rebuild omits an epoch that a server has a log of", testID{"test/admin", "TestRebuildRefusesToOmitAnEpochWithALog"}, []edit{
		{"ops/admin/rebuild.go", "b.highestStoredEpoch > restoredCount", "false && b.highestStoredEpoch > restoredCount"},
	}},
	{"R16", "An older release may open a directory with a bundle", testID{"internal/storage", "TestIdentityHasVersion3BeforeTheFirstBundle"}, []edit{
		{"storage/metadata/bundle.go", "err := f.disks.EnableBundles();", "err := error(nil);"},
	}},
	{"R16", "Only the registry replaces a damaged map", nameScript("TestR16DamagedMapIsFetchedWithoutTheRegistry"), []edit{
		{"server/epoch/catchup.go", "hasFailed && t.Topology.Snapshot().Map == nil", "false"},
	}},
	{"R16", "A bundle overwrites a conflicting projection", testID{"internal/storage", "TestBundleReplacesItsEntriesAndIsRepaired"}, []edit{
		{"storage/metadata/bundle.go", "formatProjectionPath(number), number, entry); err != nil", "formatProjectionPath(number), number, entry); false && err != nil"},
	}},
	{"R16", "A disk without the bundle loses its projections", testID{"internal/storage", "TestDiskWithoutTheBundleKeepsItsEntries"}, []edit{
		{"storage/metadata/bundle.go", "for _, d := range holders {", "for _, d := range append(holders, f.disks.ListUsable()...) {"},
	}},
	{"R16", "A bundle outlives a discarded epoch", testID{"internal/storage", "TestDiscardDeletesTheBundlesWithADiscardedEpoch"}, []edit{
		{"storage/metadata/discard.go", "bundle.last < fromNumber", "bundle.first < fromNumber"},
	}},
	{"R12", "A disk with an unloaded bundle counts as read", testID{"internal/storage", "TestDiskWithAnUnloadedBundleDoesNotCount"}, []edit{
		{"storage/metadata/metadata.go", "bundle.first <= number && number <= bundle.last", "bundle.first == number"},
	}},
	{"R8", "A bundle forgets a handover", testID{"internal/format/cluster", "TestBundlesChangeNoAnswerOfAHistory"}, []edit{
		{"format/cluster/history.go", "if hasGrants {", "if false && hasGrants {"},
	}},
})
