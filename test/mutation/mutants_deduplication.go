package main

// Mutants of retries and idempotency keys.
var _ = registerMutants([]mutant{
	{"R4", "A retry is not looked up", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"server/head/head.go", "w.IsRetry || w.hasKey()", "w.hasKey()"},
	}},
	{"R4", "An idempotency key is not looked up", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"server/head/head.go", "w.IsRetry || w.hasKey()", "w.IsRetry"},
	}},
	{"R4", "A retry of a `Write` is `written`", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"server/head/conflicts.go", "chunks[0].Request == w.Record.Request", "false && chunks[0].Request == w.Record.Request"},
	}},
	{"R4", "A retry of an object is `written`", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"server/head/conflicts.go", "object.Request == w.Record.Request", "false && object.Request == w.Record.Request"},
	}},
	{"R4", "An ID is accepted with other bytes", nameScript("TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix"), []edit{
		{"server/head/conflicts.go", " || original.Checksum != w.Checksum", ""},
		{"server/head/conflicts.go", "h.confirmStored(w.Request, w.view, original, payload, false)", "h.confirmHeld(w.view, original, payload)"},
	}},
	{"R4", "An ID is not scoped to its prefix", nameScript("TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix"), []edit{
		{"server/lookup/search.go", "entryPrefix == prefix", "true || entryPrefix == prefix"},
		{"server/lookup/search.go", "Name: name, Request:", "Name: name[:0], Request:"},
	}},
	{"R4", "A key is stored without proof of absence", nameScript("TestR4IncompleteHeadDoesNotStoreAKeyAgain"), []edit{
		{"server/head/conflicts.go", "w.hasKey() || w.IsPinned", "w.IsPinned"},
	}},
	{"R4", "A pinned retry is stored without proof of absence", nameScript("TestR4KeyedAndPinnedAppendsWaitForAFinalSeal"), []edit{
		{"server/head/conflicts.go", "w.hasKey() || w.IsPinned", "w.hasKey()"},
	}},
	{"R4", "A delayed retry is stored after its pinned append has left a full chain", nameScript("TestR4FullChainFencesAPinnedRetry"), []edit{
		{"server/head/head.go", "!h.attempts.recordRetry(w, isFull)", "!isFull"},
	}},
	{"R4", "Records of other prefixes fill the page of a key", nameScript("TestR4RecordsOfOtherPrefixesDoNotHideAKey"), []edit{
		{"server/lookup/search.go", "Name: name, Request:", "Name: name[:0], Request:"},
	}},
	{"R8", "A full page of other records proves absence", testID{"internal/server/lookup", "TestFullPageOfOtherRecordsProvesNoAbsence"}, []edit{
		{"server/lookup/finder.go", "len(response.Entries) >= search.Limit", "len(response.Entries) > search.Limit"},
	}},
	{"R15", "A payload that imitates a batch is logged", testID{"internal/server/replication/batcher", "TestNoPayloadBlockIsABatchOfItsPosition"}, []edit{
		{"server/replication/batcher/builder.go", "safeOffset != b.offset", "false"},
	}},
	{"R4", "A retry under another prefix refuses a first attempt", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/attempts.go", "maphash.String(h.seed, w.Name)", "0"},
	}},
	{"R4", "An acknowledgment from another scope refuses a retry", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/attempts.go", "range w.Scopes", "range w.Scopes[:0]"},
	}},
	{"R4", "A listing reveals the writer ID of other prefixes", testID{"client", "TestWriterIDDiffersBetweenPrefixes"}, []edit{
		{"../client/client.go", "s.deriveWriter(write)", "s.writer"},
	}},
	{"R4", "An acknowledgment under another prefix is logged", nameScript("TestR4OnlyAnAcknowledgmentUnderItsOwnPrefixDropsARequest"), []edit{
		{"server/routes.go", "write.Acknowledged > 0 &&", "false &&"},
	}},
	{"R4", "A lost payload blocks the redirects of its batch", nameScript("TestR4LostPayloadDoesNotBlockTheRecordsWithoutOneInItsBatch"), []edit{
		{"server/head/compare.go", "NeedsOnlyIndex: !original.Kind.HasPayload()", "NeedsOnlyIndex: false"},
	}},
	{"R4", "Lost metadata blocks a redirect that the index files have", nameScript("TestR4RecordsWithoutAPayloadAreRepeatedFromTheIndexFiles"), []edit{
		{"server/repair/fill.go", "&& r.hasIndexedRecords(request.LogRange)", "&& false"},
	}},
	{"R4", "A corrupt index file counts as a copy of a redirect", nameScript("TestR4CorruptIndexFileIsNoCopyOfARedirect"), []edit{
		{"server/repair/fill.go", " && r.hasIndexedRecords(request.LogRange)", ""},
	}},
	{"P5", "An append gets no_space from a stale cluster map", testID{"client", "TestNoSpaceNeedsTheCurrentMap"}, []edit{
		{"../client/ranking.go", "o.sampleMap()", "m, true, error(nil)"},
	}},
	{"P2", "A short range across a stripe is delivered without a check", testID{"client", "TestReadToWritesNothingOfAShortRangeWithAHoleAfterAStripe"}, []edit{
		{"../client/read.go", "stream.selectPieceLength(whole.offset)", "stream.pieceBytes"},
	}},
	{"R4", "A retry does not wait for its first attempt", nameScript("TestR4ConcurrentAttemptsStoreOneRecord"), []edit{
		{"server/head/attempts.go", "if attempt.id == id {", "if false {"},
	}},
	{"R4", "A retry waits for only one of its first attempts", testID{"internal/server/head", "TestRetryWaitsForEachOfItsFirstAttemptsAndNoOther"}, []edit{
		{"server/head/attempts.go", "released != nil; released = bucket.watchAttempt(runtime, id)", "released != nil; released = nil"},
	}},
	{"R4", "A query of an outcome takes no claim", testID{"internal/server/head", "TestOutcomeQueriesWaitForEveryKindOfAttempt"}, []edit{
		{"server/head/compare.go", "h.acquireClaim(w, claimKey{prefix: request.Name, request: request.Request}, rangeset.Range{End: 1})", "error(nil)"},
	}},
	{"R4", "A retry is refused for good after a seal has failed its first attempt", testID{"internal/server/head", "TestHandleDecidesEachWrite"}, []edit{
		{"server/head/conflicts.go", "w.view.Replica.IsSealed()", "false"},
	}},
	{"R4", "A first attempt is stored after its retry", nameScript("TestR4ConcurrentAttemptsStoreOneRecord"), []edit{
		{"server/head/attempts.go", "bucket.hasRetry && h.isRetried(id)", "false"},
	}},
	{"R4", "A retry is stored after the index forgot its ID", nameScript("TestR4RetryAfterItsAcknowledgmentIsNotStored"), []edit{
		{"server/head/conflicts.go", "original == nil && h.acknowledgments", "false && h.acknowledgments"},
	}},
	{"R4", "A forwarded key is stored once the chain has space", nameScript("TestR4ChainDecidesOncePerHopWhetherItStoresAKey"), []edit{
		{"server/head/conflicts.go", "original != nil || err != nil || w.NamesFile()", "original != nil || err != nil || !w.IsForward"},
	}},
	{"R4", "A forward applies to every hop", nameScript("TestR4ChainDecidesOncePerHopWhetherItStoresAKey"), []edit{
		{"format/record/record.go", "codec.AppendVarint(key[:], hop)", "key[:]"},
	}},
	{"R4", "A stored key is forwarded", nameScript("TestR4ForwardAndBlobOfAKeyExcludeEachOther"), []edit{
		{"server/head/conflicts.go", "original != nil || err != nil || w.NamesFile()", "original != nil && !w.IsForward || err != nil || w.NamesFile()"},
	}},
	{"R4", "A forward does not claim its key", nameScript("TestR4ForwardAndBlobOfAKeyExcludeEachOther"), []edit{
		{"server/head/conflicts.go", "key: w.Key}", "key: w.queued.Record.Key}"},
	}},
	{"R4", "A duplicate is answered without a confirmation", nameScript("TestR4StaleHeadDoesNotAnswerFromItsIndex"), []edit{
		{"server/head/conflicts.go", "h.Epochs.Confirm(w.view)", "error(nil)"},
	}},
	{"R4", "A duplicate is answered without filling the members", nameScript("TestR4RetryIsAnsweredOnlyOnceEveryMemberHoldsTheOriginal"), []edit{
		{"server/head/compare.go", "missingCount, err = h.fillOriginal(view, original, payload); err != nil", "err := error(nil); err != nil"},
	}},
	{"R4", "A member's index counts as its copy of the original", nameScript("TestR4RetryAcrossEpochsCountsOnlyCopiesThatAreReadBack"), []edit{
		{"server/repair/fill.go", "!unverified.IsEmpty()", "false && !unverified.IsEmpty()"},
	}},
})
