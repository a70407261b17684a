package main

var _ = registerMutants([]mutant{
	{"R4", "Cat orders a blob by an abandoned copy", testID{"internal/ordering", "TestAdvance"}, []edit{
		{"ordering/record.go", "cmp.Compare(a.UnixNanos, b.UnixNanos), CompareLocations", "CompareLocations"},
	}},
	{"R4", "Cat does not wait for an older blob of another writer", testID{"internal/ordering", "TestAdvance"}, []edit{
		{"ordering/merger.go", "r.UnixNanos > limitUnixNanos", "false && r.UnixNanos > limitUnixNanos"},
	}},
	{"R1", "A source that is open for writing is stored", testID{"internal/transfer", "TestStableReaderRefusesFileWithWriter"}, []edit{
		{"transfer/source.go", "if state == writersPresent {", "if false {"},
	}},
	{"R1", "A writer that closed a large source is ignored", testID{"internal/transfer", "TestStableReaderDetectsLaterWriter"}, []edit{
		{"transfer/source.go", "case r.watch.hasSeenWriter():", "case false:"},
	}},
	{"R1", "The second read of a source is ignored", testID{"internal/transfer", "TestStableReaderWithoutLease"}, []edit{
		{"transfer/source.go", "secondHash.Sum64() != r.hash.Sum64()", "false"},
	}},
})
