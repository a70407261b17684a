package main

var _ = registerMutants([]mutant{
	{"P5", "One read error replaces the catalog", testID{"internal/storage", "TestOnlyALastingReadErrorReplacesTheCatalog"}, []edit{
		{"storage/catalog/manager.go", "failureCount == readAttemptCount", "failureCount == 1"},
	}},
	{"P5", "A lack of descriptors counts as a failed write of the disk", testID{"internal/storage", "TestLackOfDescriptorsFailsNoDiskAndMarksNoDamage"}, []edit{
		{"storage/disk/monitor.go", "case filesystem.IsResourceShortage(err):", ""},
	}},
	{"P5", "An exhausted disk takes writes again without a test", testID{"test/rules", "TestDisksThatStayFullCauseFewEpochChanges"}, []edit{
		{"storage/disk/exhaustion.go", "= filesystem.IsNoSpace(err)", "= filesystem.IsNoSpace(err) && false"},
	}},
})
