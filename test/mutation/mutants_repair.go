package main

// Mutants of repair and data loss.
var _ = registerMutants([]mutant{
	{"R14", "Only a member supplies log ranges", nameScript("TestR14ServerOutsideTheEpochSuppliesTheLastCopy"), []edit{
		{"server/repair/serve.go", "case fetch.Range.IsEmpty():", "case fetch.Range.IsEmpty() || !r.Epochs.View().IsServing():"},
	}},
	{"R25", "A seal copies from a fallback source", testID{"internal/server/repair", "TestFillForASealIgnoresFallbacks"}, []edit{
		{"server/repair/fill.go", "sources = r.listPeerSources()", "sources = append(r.listPeerSources(), r.listFallbackSources()...)"},
	}},
	{"R14", "A retiring server leaves before the others hold everything", nameScript("TestR14RetiringServerStaysUntilTheOthersHoldEverything"), []edit{
		{"wire/protocol/copies.go", " && *report.MissingBytes == 0", ""},
	}},
	{"R14", "A retiring server leaves without a replacement", nameScript("TestR14RetiringServerStaysWithoutItsReplacement"), []edit{
		{"server/membership/replacement.go", "len(staying) >= cluster.ReplicaCount", "len(staying) >= 2"},
	}},
	{"R14", "A server in an old epoch is a complete copy", testID{"internal/ops/admin", "TestPlansDescribeCopiesOrRefuse"}, []edit{
		{"wire/protocol/copies.go", "isConfirmed := false", "isConfirmed := true"},
	}},
	{"R14", "A status claims a confirmation that failed", nameScript("TestR14OnlyTheLatestEpochIsConfirmedInAStatus"), []edit{
		{"server/status.go", "isConfirmed.Store(err == nil)", "isConfirmed.Store(true)"},
	}},
	{"R14", "A retiring server leaves although a provisional seal lists it", nameScript("TestR14RetiringServerStaysWhileAProvisionalSealListsIt"), []edit{
		{"server/membership/replacement.go", "slices.Contains(seal.PendingMembers, name)", "false && slices.Contains(seal.PendingMembers, name)"},
	}},
	{"R14", "A block is `data_lost` without all answers", nameScript("TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"server/lookup/payload.go", " && len(peers) == len(snapshot.Peers)", ""},
	}},
	{"R14", "A block is `data_lost` although a disk is missing", nameScript("TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"server/lookup/payload.go", "isProven = isProven && err == nil", ""},
	}},
	{"R14", "A block is `data_lost` after a local read error", nameScript("TestR14UnreadableLastCopyIsNotLost"), []edit{
		{"server/lookup/payload.go", "isProven := err == nil && ", "isProven := (true || err == nil) && "},
	}},
	{"R14", "A block is `data_lost` after one search", nameScript("TestR14CopyThatMovesDuringTheSearchIsNotLost"), []edit{
		{"server/lookup/payload.go", "repeatAfterLoss(func() error { return f.searchCopies(requester, entry, start, block) })", "f.searchCopies(requester, entry, start, block)"},
	}},
	{"R14", "A log range is `data_lost` without all answers", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"server/lookup/gaps.go", "len(responses) == len(f.Topology.Snapshot().Peers)+1 && ", ""},
	}},
	{"R14", "A log range is `data_lost` although a disk is missing", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"server/lookup/gaps.go", "return !response.HasAllDisks })", "return false })"},
	}},
	{"R14", "Declaring a range lost also waives its proof", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"server/lookup/gaps.go", "waiver.ListAppliedRanges(history, number, state)", "f.Topology.Snapshot().Chain.ListLostRanges(number)"},
	}},
	{"R14", "Verify counts damage beyond the seal", nameScript("TestVerifyIgnoresDamageBeyondTheSeal"), []edit{
		{"storage/scrub.go", "End: min(next, request.Length)}", "End: next}"},
	}},
	{"R14", "Repair uses a connection to a machine that restarted", nameScript("TestRepairDoesNotUseConnectionsToAMachineThatRestarted"), []edit{
		{"server/manager/heartbeat.go", "its next call.\n\t\tpeer.Disconnect()", "its next call."},
	}},
	{"P5", "A fetch outlasts a restart that fails no heartbeat", nameScript("TestP5PackFetchEndsWhenItsSourceRestartsBetweenTwoHeartbeats"), []edit{
		{"server/manager/heartbeat.go", " || hasRestartedUnnoticed(peer, response)", ""},
	}},
	{"R17", "A lost header marks the intact batches of a scanned pack", nameScript("TestR17IntactBatchesOfAPackWithoutAHeaderStayHeld"), []edit{
		{"storage/extent/filecheck.go", "scanErr = t.markInvalidBatches(view, view.End)", "t.MarkDamaged(view, view.Range)"},
	}},
	{"R14", "A waiver covers a name that only a segment under a partial pack has", nameScript("TestR14WaiverNeverCoversANameThatASegmentUnderAPartialPackHad"), []edit{
		{"storage/supplement.go", "UpdateRetainedNames(supplement.Log, names)", "UpdateRetainedNames(supplement.Log, names[:0])"},
	}},
})
