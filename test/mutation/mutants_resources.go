package main

var _ = registerMutants([]mutant{
	{"P5", "One read error replaces the catalog", testID{"internal/storage", "TestOnlyALastingReadErrorReplacesTheCatalog"}, []edit{
		{"storage/catalog.go", "failureCount == catalogReadAttemptCount", "failureCount == 1"},
	}},
	{"P5", "A lack of descriptors counts as a failed write of the disk", testID{"internal/storage", "TestLackOfDescriptorsFailsNoDiskAndMarksNoDamage"}, []edit{
		{"storage/disk.go", "case filesystem.IsResourceShortage(err):", ""},
	}},
	{"P5", "An exhausted disk takes writes again without a test", testID{"test/rules", "TestDisksThatStayFullCauseFewEpochChanges"}, []edit{
		{"storage/exhaustion.go", "= filesystem.IsNoSpace(err),", "= filesystem.IsNoSpace(err) && false,"},
	}},
})
