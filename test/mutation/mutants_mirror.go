package main

var (
	mirrorSeedsTest    = testID{"internal/testing/simulation", "TestMirrorWithFrequentFaults"}
	mirrorUploadTest   = testID{"internal/mirror/agent", "TestChunksFollowTheirMetadataAndASealThatGrows"}
	mirrorDeletionTest = testID{"internal/mirror/agent", "TestChunkNeedsACoveringPackThatThisProcessHasRead"}
	mirrorCoverageTest = testID{"internal/server/mirrorlag", "TestIsMirrored"}
	mirrorReplaceTest  = testID{"internal/mirror/repository", "TestReadFileSurvivesTheReplacementOfAChunk"}
	mirrorReadBackTest = testID{"internal/mirror/repository", "TestWriteComparesWhatItReadsBack"}
	mirrorFetchTest    = testID{"internal/server", "TestMirrorAgentMayFetchOnlyRawBytesInTheBackground"}
	mirrorRollbackTest = testID{"internal/mirror/agent", "TestPollDetectsARollback"}
	mirrorMapTest      = testID{"internal/mirror/agent", "TestPollDetectsARollbackOfTheMap"}
	mirrorOmissionTest = testID{"internal/mirror/agent", "TestCoverageNamesTheLostRangesThatTheMirrorLacks"}
	mirrorLossWaitTest = testID{"test/rules", "TestWaitAndVerifyFailWhileTheMirrorMayLackReadableBlobs"}
)

// Mutants of the off-site mirror.
var _ = registerMutants([]mutant{
	{"R20", "A chunk has batches beyond the committed length", mirrorUploadTest, []edit{
		{"mirror/agent/chunks.go", "End: min(missing.End, missing.Start+layout.MaxChunkBytes)}", "End: missing.End + 1<<20}"},
	}},
	{"R20", "A chunk has a damaged batch", testID{"internal/mirror/agent", "TestFetchBatchesKeepsTheValidPrefix"}, []edit{
		{"mirror/agent/chunks.go", "decodeErr = next.VerifyPayloads(); decodeErr != nil", "decodeErr = nil; decodeErr != nil"},
	}},
	{"R20", "A log with a provisional seal counts as finished", mirrorUploadTest, []edit{
		{"mirror/agent/chain.go", "ready.history.IsFinal(log.id), described", "log.id.Number < ready.history.Length(), described"},
	}},
	{"R20", "A reader returns bytes beyond a final seal", testID{"internal/mirror/repository", "TestReadFileIgnoresBytesBeyondAFinalSeal"}, []edit{
		{"mirror/repository/fileread.go", "p.Location.Batch.End > finalLength && !f.ReadsBeyondSeal", "false"},
	}},
	{"R20", "A final seal below the mirror's length is uploaded", mirrorRollbackTest, []edit{
		{"mirror/lineage/lineage.go", "!seal.IsFinal || seal.Bytes >= mirroredEnd", "true"},
	}},
	{"R20", "Another projection of a mirrored epoch is uploaded", mirrorRollbackTest, []edit{
		{"mirror/lineage/lineage.go", "mirrored != id {", "false {"},
	}},
	{"R20", "A cluster may lack a mirrored epoch", mirrorRollbackTest, []edit{
		{"mirror/agent/poll.go", "answer.IsConfirmed && epoch.Number < known.Epoch.Number", "false"},
	}},
	{"R20", "A stale server shows a rollback", mirrorRollbackTest, []edit{
		{"mirror/agent/rollback.go", "isConfirmed && isFirst", "isFirst"},
	}},
	{"R20", "A wait returns behind a provisional seal", mirrorCoverageTest, []edit{
		{"server/mirrorlag/tracker.go", "return seal.Epoch < target.Epoch.Number", "return false"},
	}},
	{"R20", "A wait accepts the report of another history", mirrorCoverageTest, []edit{
		{"server/mirrorlag/tracker.go", " || !now.History.Contains(coverage.Epoch)", ""},
	}},
	{"R34", "A wait accepts a report with a later epoch of another history", mirrorCoverageTest, []edit{
		{"server/mirrorlag/tracker.go", "!now.History.Contains(coverage.Epoch)", "now.History.Contradicts(coverage.Epoch)"},
	}},
	{"R34", "An agent that cannot check the history keeps its coverage", mirrorRollbackTest, []edit{
		{"mirror/agent/report.go", " && c.isContained", ""},
	}},
	{"R34", "A map may lack a mirrored chain", mirrorMapTest, []edit{
		{"mirror/lineage/lineage.go", "len(current.Chains) < len(mirrored.Chains)", "false"},
	}},
	{"R34", "A seal is uploaded without a listing of its log", testID{"internal/mirror/agent", "TestSealIsComparedWithWhatOtherAgentsHaveMirrored"}, []edit{
		{"mirror/agent/rollback.go", "history.FindID(seal.Epoch); seal.IsFinal()", "history.FindID(seal.Epoch); false"},
	}},
	{"R20", "A wait ends without a report", mirrorSeedsTest, []edit{
		{"../client/mirror.go", "if request.response.IsTargetMirrored {", "if request.response.IsConfirmed {"},
	}},
	{"R20", "A report hides a lost range that the mirror lacks", mirrorOmissionTest, []edit{
		{"mirror/agent/chain.go", ", Omission: c.describeOmission()}", "}"},
	}},
	{"R20", "A lost range that the mirror holds is salvaged too", mirrorOmissionTest, []edit{
		{"mirror/agent/salvage.go", "unsettled.Intersect(log.covered.Union(log.salvaged))", "unsettled.Intersect(log.salvaged)"},
	}},
	{"R20", "A wait succeeds although the mirror lacks a lost range", mirrorLossWaitTest, []edit{
		{"../client/mirror.go", "omission.TotalBytes > 0 {", "false {"},
	}},
	{"R21", "A repeated upload reuses its key", mirrorSeedsTest, []edit{
		{"mirror/agent/agent.go", "key.Attempt = s.Runtime.Uint64()", "key.Attempt = 1"},
	}},
	{"R22", "An object counts without a read", mirrorSeedsTest, []edit{
		{"mirror/repository/repository.go", "\treturn r.compareContent(ctx, key, content)", "\treturn nil"},
	}},
	{"R22", "A pack's record precedes its read", mirrorReadBackTest, []edit{
		{"mirror/repository/repository.go", "err = r.copyContent(ctx, key, returned); err == nil && *returned != *uploaded", "returned == uploaded"},
	}},
	{"R22", "A read of an object's prefix counts", mirrorReadBackTest, []edit{
		{"mirror/repository/repository.go", "len(comparison.expected) > 0", "false"},
	}},
	{"R22", "A new pack is read but not compared", mirrorReadBackTest, []edit{
		{"mirror/repository/repository.go", "*returned != *uploaded", "false"},
	}},
	{"R22", "A pack is read but not compared", mirrorReadBackTest, []edit{
		{"mirror/repository/repository.go", "hex.EncodeToString(digest.Sum(nil)) != record.SHA256 || ", ""},
	}},
	{"R22", "A listed chunk counts although it is damaged", mirrorSeedsTest, []edit{
		{"mirror/agent/load.go", "addChunk(damaged.key, rangeset.Range{})", "addChunk(damaged.key, damaged.key.Range)"},
	}},
	{"R22", "A pack counts without its record", testID{"internal/mirror/agent", "TestPackCountsOnlyWithItsRecord"}, []edit{
		{"mirror/agent/load.go", `case record.kind == "":`, "case record.kind == \"\":\n\t\t\tvisit(storedPack{entry, layout.KindVerified})"},
	}},
	{"R22", "A truncated pack counts", testID{"internal/mirror/agent", "TestPackCountsOnlyWithItsRecord"}, []edit{
		{"mirror/agent/load.go", "record.encryptedBytes != uint64(entry.SizeBytes)", "false"},
	}},
	{"R22", "A report about another store counts", mirrorCoverageTest, []edit{
		{"wire/protocol/mirror.go", " && r.EnableID == mirror.EnableID", ""},
	}},
	{"R23", "A chunk is deleted for a pack that another process has read", mirrorDeletionTest, []edit{
		{"mirror/agent/packs.go", "err = s.verifyPack(ctx, storedPack{entry, layout.KindVerified})", "err = nil"},
	}},
	{"R23", "A chunk is deleted for a pack that has only its start", mirrorDeletionTest, []edit{
		{"mirror/agent/packs.go", "if log.readBack.Contains(key.Range) {", "if slices.ContainsFunc(log.readBack, key.Range.Overlaps) {"},
		{"mirror/agent/packs.go", "isCovered = log.readBack.Contains(key.Range)", "isCovered = true"},
	}},
	{"R23", "A reader lists packs before chunks", mirrorReplaceTest, []edit{
		{"mirror/repository/fileread.go", "layout.KindChunk, layout.KindPack}", "layout.KindPack, layout.KindChunk}"},
	}},
	{"R23", "A reader gives up after a missing object", mirrorReplaceTest, []edit{
		{"mirror/repository/fileread.go", "case len(f.failures) > failureCount:", "case len(f.failures) > failureCount && false:"},
	}},
	{"R24", "A log precedes its projection", mirrorUploadTest, []edit{
		{"mirror/agent/metadata.go", "s.storeProjections(c, released)", "error(nil)"},
		{"mirror/agent/metadata.go", "c.storedEpoch >= released.history.Length()", "true"},
	}},
	{"R24", "A log precedes the map", mirrorUploadTest, []edit{
		{"mirror/agent/metadata.go", "s.storeMap(released.mapVersion)", "s.storeMap(0)"},
	}},
	{"R24", "A map precedes the projection of its handover", testID{"internal/mirror/agent", "TestMapFollowsTheHandoverOfAnotherAgentsChain"}, []edit{
		{"mirror/agent/metadata.go", "range m.Handovers {", "range m.Handovers[:0] {"},
	}},
	{"R26", "A slow listing is discarded with its request", testID{"test/rules", "TestWaiverOutlastsASlowListing"}, []edit{
		{"mirror/logreader/reader.go", "len(suspected) > 0 && cached.duration > retryDuration", "false"},
	}},
	{"R25", "An append waits for the mirror", mirrorSeedsTest, []edit{
		{"server/routes.go", "\ts.head.Handle(write)", "\tif m := s.measureMirror(); m != nil && m.Lag != nil && m.Lag.Seconds > 2 {\n\t\treturn protocol.Errorf(protocol.NoSpace, \"\")\n\t}\n\ts.head.Handle(write)"},
	}},
	{"R25", "An agent may change a server", mirrorFetchTest, []edit{
		{"server/mirror.go", "fetch.Mode == protocol.FetchRaw && ", ""},
	}},
	{"R25", "An agent's read passes the others", mirrorFetchTest, []edit{
		{"server/mirror.go", " && !fetch.IsUrgent", ""},
	}},
})
