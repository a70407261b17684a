package main

var _ = registerMutants([]mutant{
	{"P3", "A lookup misses the queued batches", testID{"internal/storage/index", "TestSearchFindsABatchAsSoonAsItIsQueued"}, []edit{
		{"storage/index/builder.go", "(unlock func()) {\n\tb.IndexQueued()\n", "(unlock func()) {\n"},
	}},
	{"P1", "An index file omits the queued batches", testID{"internal/storage/index", "TestQueuedBatchesAreEncodedAndCounted"}, []edit{
		{"storage/index/file.go", "\tb.IndexQueued()\n", ""},
	}},
	{"P2", "Two writes of one log range run concurrently", testID{"internal/storage", "TestWriteWaitsForAnOverlappingOrAdjacentWrite"}, []edit{
		{"base/rangelock/rangelock.go", "return other.Start <= r.End && r.Start <= other.End", "return other == &r"},
	}},
	{"R5", "An abandoned write uses a buffer that was released", testID{"internal/base/filesystem", "TestAbandonedWriteKeepsItsBytes"}, []edit{
		{"base/filesystem/detached.go", "\tif !isClaimed.Swap(true) {\n\t\trelease()", "\tif true {\n\t\trelease()"},
	}},
	{"R1", "A detached write is not synced", testID{"internal/base/filesystem", "TestDetachedWriteAndSyncIsOneCallWithoutACopy"}, []edit{
		{"base/filesystem/durable.go", "return WriteAndSync(file, stable, offset)", "return file.WriteBuffers(stable, offset)"},
	}},
	{"P2", "A later segment hides a request that it has not acknowledged", testID{"internal/storage", "TestCatalogOmitsOnlyTheRequestsThatALaterSegmentAcknowledges"}, []edit{
		{"storage/index/acknowledge.go", "max(writer.acknowledged, sequences[position])", "sequences[position] + 1<<40"},
	}},
	{"R18", "A deferred sync of the catalog never happens", testID{"internal/storage", "TestSegmentsThatCloseTogetherShareASyncOfTheCatalog"}, []edit{
		{"storage/catalog/handle.go", "h.isSyncDue = true, wasLimited", "h.isSyncDue = true, false"},
	}},
	{"P2", "A table's filter excludes the idempotency keys that it has", testID{"internal/storage/catalog/pebblecatalog", "TestKeysAreFoundInTablesWithAndWithoutFilters"}, []edit{
		{"storage/catalog/pebblecatalog/keyfilter.go", "w.bloom.AddKey(prefix)", "w.bloom.AddKey(prefix[1:])"},
	}},
	{"P2", "An omitted filter excludes every idempotency key", testID{"internal/storage/catalog/pebblecatalog", "TestFilterOfTooManyKeysExcludesNone"}, []edit{
		{"storage/catalog/pebblecatalog/keyfilter.go", " || len(filter) == len(omittedFilter)", ""},
	}},
	{"R15", "An allocated spare file has no footer", testID{"internal/storage", "TestAllocatedZerosAreOverwrittenAndTrimmed"}, []edit{
		{"storage/segment/spare.go", "file.WriteBuffers([][]byte{trailer.Bytes}, capacityBytes)", "error(nil)"},
	}},
})
