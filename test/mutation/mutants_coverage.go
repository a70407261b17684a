package main

var _ = registerMutants([]mutant{
	{"R8", "Cached coverage outlives a regression of the store", testID{"internal/server/epoch", "TestCoverageCacheListsEveryUnsettledEpoch"}, []edit{
		{"server/epoch/coverage.go", "known.regressionCount != regressionCount || ", ""},
	}},
	{"R8", "A provisionally sealed log counts as settled", testID{"internal/server/epoch", "TestCoverageCacheListsEveryUnsettledEpoch"}, []edit{
		{"server/epoch/coverage.go", "history.IsFinal(log) && ", "number < history.Length() && "},
	}},
})
