package main

var _ = registerMutants([]mutant{
	{"R4", "Cat orders a blob by an abandoned copy", testID{"internal/client/ordering", "TestAdvance"}, []edit{
		{"client/ordering/record.go", "cmp.Compare(a.UnixNanos, b.UnixNanos), CompareLocations", "CompareLocations"},
	}},
	{"R4", "Cat does not wait for an older blob of another writer", testID{"internal/client/ordering", "TestAdvance"}, []edit{
		{"client/ordering/merger.go", "r.UnixNanos > limitUnixNanos", "false && r.UnixNanos > limitUnixNanos"},
	}},
	{"R1", "A source that is open for writing is stored", testID{"internal/ops/transfer", "TestStableReaderRefusesFileWithWriter"}, []edit{
		{"ops/transfer/source.go", "if state == WritersPresent {", "if false {"},
	}},
	{"R1", "A writer that closed a large source is ignored", testID{"internal/ops/transfer", "TestStableReaderDetectsLaterWriter"}, []edit{
		{"ops/transfer/source.go", "case r.watch.hasSeenWriter():", "case false:"},
	}},
	{"R1", "The second read of a source is ignored", testID{"internal/ops/transfer", "TestStableReaderWithoutLease"}, []edit{
		{"ops/transfer/source.go", "secondHash.Sum64() != r.hash.Sum64()", "false"},
	}},
})
