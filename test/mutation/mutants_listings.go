package main

var (
	catalogListingTest = testID{"internal/storage", "TestListingsNeedOnlyTheCatalog"}
	extentFilterTest   = testID{"internal/storage/catalog/pebblecatalog", "TestObjectIteratorHasTheSelectedRowsAndSkipsMostOthers"}
	supersededByTime   = nameScript("TestR8ListingByTimeDoesNotSelectASupersededRecord")
)

// Mutants of the listings from the catalog.
var _ = registerMutants([]mutant{
	{"R1", "A listing describes an invisible object", catalogListingTest, []edit{
		{"storage/index/objects.go", "if run.LastBatchEnd > s.VisibleLength(run.Log) {", "if false {"},
	}},
	{"R8", "A listing describes an object whose index is known to be lost", testID{"internal/storage", "TestListingReadsTheIndexOfABatchThatIsKnownToBeDamaged"}, []edit{
		{"storage/index/objects.go", "return !slices.ContainsFunc(doubtful, run.locateLastBlock().Overlaps)", "return slices.Equal(doubtful, doubtful)"},
	}},
	{"R8", "A listing by time skips an extent without descriptions", testID{"internal/storage", "TestListingByTimeCoversTheExtentsOfAnEarlierCatalog"}, []edit{
		{"storage/extent/times.go", "if e.isDescribed {", "if true {"},
	}},
	{"R8", "A listing by time keeps the times of replaced extents", catalogListingTest, []edit{
		{"storage/extent/describe.go", "t.objectTimes = nil", ""},
	}},
	{"R8", "A new pack has no descriptions", catalogListingTest, []edit{
		{"storage/extent/replace.go", "Describe(removedSummaries...)", "Describe(removedSummaries[:0]...)"},
	}},
	{"R8", "A listing by time shows deleted rows", extentFilterTest, []edit{
		{"storage/catalog/pebblecatalog/extentfilter.go", "if !isObject {", "if !isObject || key.Kind() == pebble.InternalKeyKindDelete {"},
	}},
	{"R8", "A server calls a page with a superseded record selective", supersededByTime, []edit{
		{"server/lookup/superseded.go", " || waiver.MayBeSuperseded(chain, history, &entries[index].Location)", " && chain != nil"},
	}},
	{"R8", "A client accepts a page that is not selective", supersededByTime, []edit{
		{"../client/list.go", "&& !response.IsSelective {", "&& false {"},
	}},
})
