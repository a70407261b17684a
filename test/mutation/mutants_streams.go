package main

var _ = registerMutants([]mutant{
	{"R4", "Cat orders a blob by an abandoned copy", testID{"internal/client/ordering", "TestAdvance"}, []edit{
		{"client/ordering/record.go", "cmp.Compare(a.UnixNanos, b.UnixNanos), CompareLocations", "CompareLocations"},
	}},
	{"R4", "Cat does not wait for an older blob of another writer", testID{"internal/client/ordering", "TestAdvance"}, []edit{
		{"client/ordering/merger.go", "r.SortUnixNanos > limitUnixNanos", "false && r.SortUnixNanos > limitUnixNanos"},
	}},
	{"R4", "Cat ends before its deferred blobs", testID{"client", "TestCatReturnsAnAcknowledgedBlobWhileOlderOnesAppear"}, []edit{
		{"../client/catreader.go", "!r.merger.HasDeferred()", "true"},
	}},
	{"R4", "Cat ends with a gap", testID{"client", "TestCatHasNoGapWhileSequentialWritersAppend"}, []edit{
		{"client/ordering/merger.go", "max(earliestPending, m.deferredUnixNanos)", "max(earliestPending, math.MaxInt64)"},
	}},
	{"R4", "Cat reports the time that it sorts by", testID{"client", "TestCatKeepsTimesAfterAClockError"}, []edit{
		{"client/ordering/merger.go", "m.rememberBlob(&r)", "m.rememberBlob(&r); r.UnixNanos = r.SortUnixNanos"},
	}},
	{"R4", "Cat takes equal checksums of a key for equal bytes", testID{"client", "TestCatComparesTheBytesOfAKeyThatWasStoredTwice"}, []edit{
		{"../client/keycopies.go", "!bytes.Equal(first.Bytes, second.Bytes)", "false && !bytes.Equal(first.Bytes, second.Bytes)"},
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
