package main

var waiverLookupTest = testID{"internal/server/lookup", "TestWaiverCoversOnlyTheUnknownNamesOfItsLoss"}

// Mutants of unidentified losses and their waivers.
var _ = registerMutants([]mutant{
	{"R8", "A waiver applies to byte ranges", nameScript("TestR8WaiverOfAGapDoesNotApplyToByteRanges"), []edit{
		{"server/lookup/search.go", "concernsBytes(s.Kind) && !s.AcceptsUnidentifiedLoss", "false"},
	}},
	{"R8", "A waived log has no write to an earlier reservation", nameScript("TestR8WaiverOfAGapDoesNotApplyToByteRanges"), []edit{
		{"server/lookup/gaps.go", "return err != nil || len(reservations) > 0", "return err != nil || len(reservations) < 0"},
	}},
	{"R8", "The lost end of a log is unwritten", waiverLookupTest, []edit{
		{"server/lookup/gaps.go", "if end.Epoch >= request.FromEpoch {", "if false {"},
	}},
	{"R8", "A peer of v0.5 proves a waived range unwritten", waiverLookupTest, []edit{
		{"server/lookup/finder.go", "addWaivedGaps(&response, unreported)", "addWaivedGaps(&response, unreported[:0])"},
	}},
	{"R8", "An object whose index is lost is absent", nameScript("TestObjectThatIsLostWithItsIndexIsNeverAbsent"), []edit{
		{"storage/index/objects.go", "entries = append(entries, newUnreadableEntry(&run, name))", "_ = name"},
	}},
	{"R8", "A peer's waiver overrules the row of a lost run", waiverLookupTest, []edit{
		{"server/lookup/finder.go", "isContradicted := len(losses) > 0", "isContradicted := len(losses) < 0"},
	}},
	{"R8", "A listing takes one server's lost index for everybody's", nameScript("TestServersAgreeOnAnObjectFromTheMomentOfAWaiver"), []edit{
		{"server/lookup/finder.go", "if !hasUnreadableEntry(result.Entries) {", "if true {"},
	}},
	{"R8", "A listing calls an object unreadable while a server is down", testID{"internal/server/lookup", "TestObjectIsListedAsUnreadableOnlyIfNoServerCanHaveItsIndex"}, []edit{
		{"server/lookup/unreadable.go", "len(responses) <= len(snapshot.Peers)", "len(responses) < 0"},
	}},
	{"R8", "The rows of a pack that is gone are discarded", nameScript("TestR8NamesOfAPackThatIsGoneEverywhereStayTaken"), []edit{
		{"storage/restore/packplaceholder.go", "if !view.IsPack || view.IsPartial", "if true || view.IsPartial"},
	}},
	{"R8", "A waiver applies although rows were lost later", nameScript("TestR8LaterLossCancelsTheWaiverOfAPartialPack"), []edit{
		{"server/waiver/knowledge.go", "\t\treturn KnowsFewer", "\t\treturn KnowsSame"},
	}},
	{"R8", "An ended waiver applies again", nameScript("TestR8WaiverEndsOnceItsRecordsAreRestored"), []edit{
		{"server/waiver/knowledge.go", "!waiver.IsEnded && ", ""},
	}},
	{"R8", "A restored record is returned while its waiver lasts", waiverLookupTest, []edit{
		{"server/lookup/finder.go", "err = f.checkWaiversEnded(history, entries)", "_ = f.checkWaiversEnded(history, entries)"},
	}},
	{"R8", "A restored record precedes a later write of its name", nameScript("TestR8NameThatWasWrittenAgainKeepsPrecedence"), []edit{
		{"server/waiver/knowledge.go", "ranges = ranges.Add(waiver.Range)", "_ = waiver"},
	}},
	{"R8", "A restored record needs no proof that it was not superseded", nameScript("TestR8RestoredServerDoesNotReturnASupersededObject"), []edit{
		{"server/lookup/superseded.go", "\t\treturn location\n", "\t\treturn nil\n"},
	}},
	{"R8", "An earlier owner compares with a superseded object", nameScript("TestR8EarlierOwnerDoesNotCompareWithASupersededRecord"), []edit{
		{"server/head/slots.go", "return h.checkPrecedence(view, query, &objects[0])", "return &objects[0], nil"},
	}},
	{"R8", "An earlier owner compares with a superseded key", nameScript("TestR8EarlierOwnerDoesNotCompareWithASupersededRecord"), []edit{
		{"server/head/slots.go", "return h.checkPrecedence(w.view, query, original)", "return original, nil"},
	}},
	{"R8", "Any server answers for the present owner of a slot", nameScript("TestR8EarlierOwnerDoesNotCompareWithASupersededRecord"), []edit{
		{"server/handover/superseded.go", " || !view.Replica.IsTail()", ""},
	}},
	{"R8", "A rebuild retains no names", nameScript("TestR8HoldsThroughLossesOfSegments"), []edit{
		{"storage/retained.go", "return keys != nil && !keys[string(key)]", "return keys != nil && false"},
	}},
	{"R8", "A waiver applies to a retained name", nameScript("TestR8NamesOfAPartialPackThatIsGoneStayTaken"), []edit{
		{"server/lookup/gaps.go", "missing.Subtract(state.RetainedNames.Locate(&request.Query))", "missing"},
	}},
	{"R8", "A rebuild retains no names of a pack", nameScript("TestR8NamesOfAPackWithLeftoverBatchesStayTaken"), []edit{
		{"storage/retained.go", "if err == nil && !summary.IsPartial {", "if view.IsPack || err == nil && !summary.IsPartial {"},
	}},
	{"R8", "A listing omits retained names", nameScript("TestR8NamesOfASegmentThatIsGoneWithItsIndexStayTaken"), []edit{
		{"storage/listing.go", "search.AddRetainedNames(state.RetainedNames, log, state.ListIdentified())", "_ = state"},
	}},
	{"R8", "A superseded entry hides an unreadable one", nameScript("TestR8ListingDoesNotDescribeASupersededRecordInsteadOfALostOne"), []edit{
		{"../client/list_precedence.go", "selected.Name)\n\tif err == nil {", "selected.Name)\n\tif err != nil {\nreturn entries[0], nil\n} else if err == nil {"},
	}},
	{"R8", "A listing describes the first of two records of a name", nameScript("TestR8ListingDescribesTheRecordThatAReadReturns"), []edit{
		{"../client/list_precedence.go", "len(entries) == 1 ||", "len(entries) >= 1 ||"},
	}},
	{"R8", "A catalog retains no names when it leaves an archive disk", testID{"internal/storage", "TestCatalogOnANewArchiveDiskRetainsItsNames"}, []edit{
		{"storage/recover.go", "if s.retainBeforeMove(handle) {", "if true {"},
	}},
	{"R8", "A catalog retains no names when it leaves a full disk", testID{"internal/storage", "TestCatalogOnAFullDiskRetainsItsNames"}, []edit{
		{"storage/catalog/manager.go", "m.config.Retain(intact)", "_ = intact"},
	}},
	{"R8", "Servers exchange no retained names", nameScript("TestR8NameThatOnlyOneCatalogKnowsStaysTaken"), []edit{
		{"server/repair/retained.go", "err = errors.Join(err, a.copyRetainedNamesFrom(peer))", "err = errors.Join(err)"},
	}},
	{"R8", "A listing omits a lost run without saying so", nameScript("TestR8IncompleteListingOmitsAPackThatWasDeclaredLost"), []edit{
		{"server/lookup/finder.go", "result.HasUnidentifiedLoss = true", ""},
	}},
	{"R8", "A listing omits a run that has readable blobs", nameScript("TestR8IncompleteListingOmitsNoReadableRun"), []edit{
		{"storage/packrecords.go", "return err == nil && isGone", "return err == nil"},
	}},
	{"R14", "Salvage asks a peer with segments for a pack", nameScript("TestRepairEndsBesideAPackThatKeepsItsDeclaredLoss"), []edit{
		{"server/repair/salvagepack.go", "return err == nil && !hasPack && ", "return false && err == nil && !hasPack && "},
	}},
	{"R8", "A waiver outlasts its retained names", nameScript("TestR8LossOfTheRetainedNamesCancelsTheirWaiver"), []edit{
		{"server/waiver/knowledge.go", "return compareDigests(state.RetainedNames.ComputeDigest(loss.Range), loss.RetainedDigest)", "return KnowsSame"},
	}},
	{"R8", "Servers exchange no rows", nameScript("TestR8ServersExchangeTheRowsOfAPartialPack"), []edit{
		{"server/repair/salvagepack.go", "err = errors.Join(err, a.copyRowsFrom(peer, id))", "continue"},
	}},
	{"R8", "A digest omits the rows that a repair adds", nameScript("TestR8RestoredRowsEndTheWaiverOfAPartialPack"), []edit{
		{"storage/extent/packrows.go", "t.setRowDigest(e, nil)", "_ = e"},
	}},
	{"R8", "A waiver needs no equal digests", testID{"internal/ops/admin", "TestWaiverNeedsEqualDigestsFromEveryServer"}, []edit{
		{"ops/admin/waiver.go", "!slices.Equal(losses, unwaived[0])", "len(losses) != len(unwaived[0])"},
	}},
	{"R8", "A bundle swallows the waivers", testID{"internal/format/cluster", "TestWaiversOutlastBundlesAndProposersThatOmitThem"}, []edit{
		{"format/cluster/history.go", " && !slices.Contains(recent[:epochCount], h.waiverStatement)", ""},
	}},
	{"R4", "Substitutes omit the rows of request IDs", nameScript("TestR8PinnedRetryFindsItsRowInASubstitute"), []edit{
		{"storage/index/packrows.go", "rows.Key()[0] < FirstUnusedTable; isValid", "rows.Key()[0] < byte(tableSequences); isValid"},
	}},
	{"R14", "The indexes of a damaged pack are cached", nameScript("TestIndexOfADamagedPackIsNotCached"), []edit{
		{"storage/read.go", "isCacheable := run.PackEnd == 0 ||", "isCacheable := true ||"},
	}},
	{"R14", "Verify copies no index in a lost block", nameScript("TestVerifyRepairsAnIndexInABlockThatIsLostEverywhere"), []edit{
		{"server/repair/verify.go", "(&packFetcher{Repairer: r, id: id, sources: r.listPeerSources()}).repairDeclaredPack()", "_ = id"},
	}},
	{"R14", "Usage omits a restored range", testID{"internal/server/accounting", "TestRestoredRangeIsCountedOrReportedAsUncounted"}, []edit{
		{"server/accounting/counter.go", "logs.LostRanges = c.listUnheldLosses(logs)", "_ = c.listUnheldLosses(logs)"},
	}},
})
