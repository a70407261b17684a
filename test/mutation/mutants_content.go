package main

// Mutants of the comparison and the restoration of repeated writes.
var _ = registerMutants([]mutant{
	{"R4", "Equal checksums count as equal bytes", nameScript("TestR4RetryWithCollidingBytesIsRefused"), []edit{
		{"server/lookup/compare.go", "lost == nil && !bytes.Equal(stored, offered)", "false && !bytes.Equal(stored, offered)"},
	}},
	{"R4", "A redirect acknowledges bytes that nobody compared", nameScript("TestR4OnlyTheChainOfABlobAcknowledgesItsKey"), []edit{
		{"server/head/head.go", "case entry.Kind == record.KindRedirect &&", "case false &&"},
	}},
	{"R4", "A forward gets the receipt of a blob", nameScript("TestR4ForwardAndBlobOfAKeyExcludeEachOther"), []edit{
		{"server/head/conflicts.go", "case w.IsForward:", "case false:"},
	}},
	{"R4", "The client adopts a bound blob without a comparison", testID{"client", "TestBoundKeyIsComparedWithItsBlob"}, []edit{
		{"../client/keyed.go", "newBlobComparison(bound, k.request.payload)", "newBlobComparison(bound, nil)"},
	}},
	{"R4", "A checksum authenticates a lost block", nameScript("TestR4CollidingBytesDoNotReplaceALostBlock"), []edit{
		{"server/lookup/compare.go", "case isAuthentic ||", "case true ||"},
	}},
	{"R4", "A lost block that nothing attests gets a receipt", nameScript("TestR4RepeatedKeyFailsIfEqualityIsUnprovable"), []edit{
		{"server/lookup/compare.go", "return hasLostBlock, unproven", "_ = unproven; return hasLostBlock, nil"},
	}},
	{"R4", "A lost block gets a receipt without being restored", nameScript("TestR4RepeatedKeyRestoresALostBlock"), []edit{
		{"server/head/compare.go", "if !hasLostBlock {", "if hasLostBlock {\nreturn 0, nil\n}\nif !hasLostBlock {"},
	}},
	{"R4", "A lost record blocks the other keys of its batch", nameScript("TestR4BlobsOfOneBatchAreRestoredOneAtATime"), []edit{
		{"server/head/compare.go", "errors.Is(err, protocol.DataLost) && len(payload) > 0", "false"},
	}},
	{"R4", "A repeated put does not check that the blobs are readable", restoreTest, []edit{
		{"server/head/compare.go", "return blob, 0, h.Finder.CheckPayload(origin, blob)", "return blob, 0, nil"},
	}},
	{"R4", "A repeated put vouches for bytes with another digest", restoreTest, []edit{
		{"../client/recheck.go", "case difference != nil || !isEqual:", "case difference != nil:"},
	}},
	{"access", "Any writer can vouch for a lost block", appendRestoreTest, []edit{
		{"server/compare.go", "if compare.IsDigestVerified {", "if false {"},
	}},
	{"access", "An append token can guess a short blob", testID{"test/security", "TestAppendTokenCannotGuessAShortBlob"}, []edit{
		{"server/head/compare.go", "case !mayRead &&", "case false && !mayRead &&"},
	}},
})

var (
	restoreTest       = testID{"test/datapath", "TestRepeatedPutRestoresALostObject"}
	appendRestoreTest = testID{"test/security", "TestAppendTokenRestoresOnlyWhatTheServersCanProve"}
)
