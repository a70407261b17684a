package main

var (
	mirrorRepairTest    = testID{"test/rules", "TestR26MirrorRepairsABlockThatEveryServerLost"}
	mirrorReportTest    = testID{"test/rules", "TestR26LostIndexAndLostLogNeedTheMirrorsReport"}
	mirrorSalvageTest   = testID{"test/rules", "TestIntactBlocksOfALostBatchReachTheMirrorAndARestore"}
	gapAnswersTest      = testID{"test/rules", "TestR27AnswersInAGap"}
	gapWithoutLogTest   = testID{"test/rules", "TestR27GapOfAnEpochWithoutALogBlocksAbsence"}
	gapHandoverTest     = testID{"test/rules", "TestR27LogEndsBeforeAnObjectOfAnUnmirroredHandover"}
	returningAgentTest  = testID{"test/rules", "TestR27PackOfAReturningAgentSuppliesTheRestoredLog"}
	restoreDecisionTest = testID{"test/rules", "TestR28RestoreNeedsSilentServersAndTheDeclaration"}
)

// Mutants of repair and restore from the off-site mirror.
var _ = registerMutants([]mutant{
	{"R27", "sync trusts its record of a run after a restore", testID{"test/admin", "TestSyncServicesOutlastARestore"}, []edit{
		{"ops/ingest/runattempt.go", "markerPath, files, losses, ", `markerPath, files, "", `},
	}},
	{"R27", "sync trusts its record of a file after a restore", testID{"test/admin", "TestSyncServicesOutlastARestore"}, []edit{
		{"ops/ingest/index.go", "x.file.Name() + losses", "x.file.Name()"},
	}},
	{"R21", "A pack that every server has damaged is uploaded after each read", testID{"test/cli", "TestOnlyTheFlagAcceptsAMirrorThatMayLackReadableBlobs"}, []edit{
		{"mirror/logreader/pack.go", "opened.damage != nil || !entry.isIncomplete", "true"},
	}},
	{"R20", "A lost range counts as mirrored without its intact records", mirrorSalvageTest, []edit{
		{"mirror/agent/salvage.go", "isStored && len(list.Entries) > 0 {", "false {"},
	}},
	{"R20", "A lost range is taken from a server that has not salvaged it", mirrorOmissionTest, []edit{
		{"mirror/agent/salvage.go", "unsettled.Intersect(report.Salvaged.Union(report.Held))", "*unsettled"},
	}},
	{"R20", "A reader returns an invalid block of a salvaged range", mirrorSalvageTest, []edit{
		{"mirror/repository/salvaged.go", "== entry.BlockChecksum(start/record.BlockBytes) {", "!= 0 {"},
	}},
	{"R20", "A verification succeeds although the mirror may lack readable blobs", mirrorLossWaitTest, []edit{
		{"mirror/agent/verify.go", "err = c.checkOmission(&results[index])", "_ = c.checkOmission(&results[index])"},
	}},
	{"R20", "A wait succeeds for a range that was declared lost meanwhile", testID{"test/rules", "TestWaitFailsIfARangeIsDeclaredLostMeanwhile"}, []edit{
		{"../client/mirror.go", "err = o.checkNoNewLoss(initial, requests)", "_ = o.checkNoNewLoss(initial, requests)"},
	}},
	{"R20", "A wait succeeds for the end of a log that was waived meanwhile", testID{"test/rules", "TestWaitFailsIfAGapIsWaivedMeanwhile"}, []edit{
		{"../client/mirror.go", " || len(chain.WaivedEpochs) > len(earlier.WaivedEpochs) {", " {"},
	}},
	{"R25", "A retried append waits for the mirror's report", testID{"test/rules", "TestR25RetriedAppendDoesNotWaitForAHungMirror"}, []edit{
		{"server/lookup/finder.go", "case search.IsProofOptional:", "case false:"},
	}},
	{"R26", "A block is lost although the mirror is silent", mirrorRepairTest, []edit{
		{"server/lookup/payload.go", "isProven && mirrorErr != nil", "false"},
	}},
	{"R26", "A read ignores the mirror's copy of a block", testID{"test/rules", "TestR26FirstReadOfALostBlockComesFromTheMirror"}, []edit{
		{"server/lookup/payload.go", "mirrorErr == nil && takeValidCopy(body.Bytes)", "false"},
	}},
	{"R26", "Repair ignores the mirror", mirrorRepairTest, []edit{
		{"server/mirrorrelay/relay.go", "return []repair.Source{r}", "return nil"},
	}},
	{"R26", "A run is lost without the mirror's report", mirrorReportTest, []edit{
		{"server/lookup/finder.go", "f.listUnheldRanges(history, request), false)", "nil, false)"},
	}},
	{"R26", "A gap on every server is lost without the mirror's report", mirrorReportTest, []edit{
		{"server/lookup/finder.go", "f.checkMirrorLacks(history, lost, true)", "nil"},
	}},
	{"R26", "A range is declared lost without the mirror's report", mirrorReportTest, []edit{
		{"server/lookup/loss.go", "[]protocol.LogRanges{{Epoch: cursor.Epoch, Ranges: gaps[:1]}}", "nil"},
	}},
	{"R26", "A waiver gives up what the mirror holds beyond a seal", testID{"test/rules", "TestR26WaiverRefusesWhileTheMirrorHoldsBytesBeyondTheSeal"}, []edit{
		{"server/loss.go", "s.finder.CheckLogEndsLost(view.History, s.listLostEpochs(view.History))", "s.finder.CheckLogEndsLost(view.History, nil)"},
	}},
	{"R26", "An emptied store proves a loss", testID{"test/rules", "TestR26EmptiedStoreProvesNoLoss"}, []edit{
		{"mirror/agent/tasks.go", "s.repository.CheckGeneration(s.tasks.Context())", "error(nil)"},
	}},
	{"R26", "A mirrored range reads as lost before it is copied", gapAnswersTest, []edit{
		{"server/lookup/mirror.go", "f.checkMirrorLacks(history, addLogEnds(missing, history, epochs), true)", "error(nil)"},
	}},
	{"R26", "Every member downloads each pack", testID{"test/rules", "TestOneMemberDownloadsEachPack"}, []edit{
		{"server/repair/fallback.go", "isFirst = false", "isFirst = true"},
	}},
	{"R26", "A salvage ignores the mirror's damaged batches", mirrorSalvageTest, []edit{
		{"server/repair/salvage.go", "a.fallbackHoldings.Held, a.fallbackHoldings.Damaged\n", "a.fallbackHoldings.Held, rangeset.Set{}\n"},
	}},
	{"R27", "A seal ignores the mirrored length", gapAnswersTest, []edit{
		{"server/seal/seal.go", "Length: max(seal.Length, log.Length)}", "Length: seal.Length}"},
	}},
	{"R27", "The seal of a gap is final without a waiver", gapWithoutLogTest, []edit{
		{"server/seal/seal.go", "if chain.IsGapOpen(seal.Epoch) {", "if chain.IsGapOpen(seal.Epoch) && epoch.IsWritable() {"},
	}},
	{"R27", "An earlier reservation is unrelated to a gap", gapAnswersTest, []edit{
		{"server/lookup/mirror.go", "!= nil && !f.mayHaveRecord(history, request, seal.Epoch)", "!= nil && request.FromEpoch < seal.Epoch && concernsBytes(request.Query.Kind)"},
	}},
	{"R27", "A file of an unknown epoch is invalid after the restore of a site", gapWithoutLogTest, []edit{
		{"mirror/recovery/site.go", "chain.Gap.QuotaBytes = true, nil", "chain.Gap.QuotaBytes = false, nil"},
	}},
	{"R27", "A client that ignores the flag gets an incomplete listing", gapAnswersTest, []edit{
		{"server/tail/tail.go", "page.HasUnidentifiedLoss && !list.AcceptsUnidentifiedLoss &&", "false &&"},
	}},
	{"R27", "A log keeps an object whose handover the mirror lacks", gapHandoverTest, []edit{
		{"mirror/recovery/slots.go", "!role.IsOwner && role.FreezeEpoch <= use.epoch", "role.FreezeEpoch > 1<<60"},
	}},
	{"R27", "A handover that only a projection has is ignored", gapHandoverTest, []edit{
		{"mirror/recovery/slots.go", "for hasProgress := true; hasProgress; {", "for hasProgress := false; hasProgress; {"},
	}},
	{"R27", "A generation includes what an earlier agent adds beyond its limits", returningAgentTest, []edit{
		{"mirror/repository/parent.go", "limit = min(limit, end.Bytes)", "limit = max(limit, end.Bytes)"},
	}},
	{"R27", "A wait succeeds for a position beyond a waived seal", testID{"test/rules", "TestWaitFailsForAPositionThatARestoreHasLost"}, []edit{
		{"server/mirror.go", "view.History.IsFinal(target.Epoch) &&", "false &&"},
	}},
	{"R35", "An unreadable object proves a loss", testID{"test/rules", "TestR35UnreadableObjectProvesNoLoss"}, []edit{
		{"mirror/logreader/damage.go", "!listed.isUnknown() || !listed.affects(ranges)", "true"},
	}},
	{"R35", "An earlier failure proves a loss", testID{"test/rules", "TestR35EarlierDamageIsNoProof"}, []edit{
		{"mirror/logreader/holdings.go", "r.repeatFailedReads(r.applyDamage(listed), suspected)", "nil"},
	}},
	{"R35", "A missing key proves damage", testID{"test/rules", "TestR35MissingKeyProvesNoLoss"}, []edit{
		{"mirror/repository/failure.go", "checkErr != nil || hasEveryKey", "checkErr != nil || hasEveryKey || true"},
	}},
	{"R35", "A restore trusts the record of a pack under another key", testID{"test/rules", "TestR35RestoreNeedsEveryKey"}, []edit{
		{"mirror/logreader/holdings.go", "\t\t_, err = r.openPack(listed)\n", ""},
	}},
	{"R35", "A range is salvaged while the mirror is silent", testID{"test/rules", "TestR35SalvageWaitsForTheMirror"}, []edit{
		{"server/repair/salvage.go", "if input.isFallbackUnknown {", "if false {"},
	}},
	{"R34", "An abandoned read-only epoch is a rollback", testID{"test/rules", "TestR34AbandonedReadOnlyBranchIsNoRollback"}, []edit{
		{"mirror/lineage/lineage.go", "if projection.IsWritable() {", "if true {"},
	}},
	{"R36", "A restore ignores the other generations", testID{"test/rules", "TestR36RestoreReturnsWhatOnlyAnEarlierGenerationHolds"}, []edit{
		{"mirror/repository/parent.go", "r.generation.Ancestors, r.otherGenerations)", "r.generation.Ancestors)"},
	}},
	{"R36", "A restore uses a generation that lacks epochs", testID{"test/rules", "TestR36RestoreNamesAnEarlierGenerationWithMoreEpochs"}, []edit{
		{"mirror/recovery/site.go", "!isSelected && i.repository.FindParent() == 0", "false"},
	}},
	{"R36", "A restore ignores a log whose projection is lost", testID{"test/rules", "TestR36RestoreRefusesALogWhoseProjectionIsLost"}, []edit{
		{"mirror/recovery/history.go", "if isIncluded && s.valid[log] == nil", "if isIncluded && false && s.valid[log] == nil"},
	}},
	{"R34", "A new generation accepts a later rollback", testID{"test/rules", "TestR34RollbackAfterTheStartOfAGenerationIsNotAccepted"}, []edit{
		{"mirror/repository/generation.go", "{\n\t\tr.generation.StartPositions = startPositions", "{\n\t\tr.generation.StartPositions = nil"},
	}},
	{"R35", "An inaccessible generation counts as empty", testID{"test/rules", "TestR35InaccessibleGenerationProvesNoLoss"}, []edit{
		{"mirror/logreader/reader.go", "range inaccessible {", "range inaccessible[:0] {"},
	}},
	{"R36", "A restore ignores bytes beyond a final seal", testID{"test/rules", "TestR36RestoreRefusesBytesBeyondAFinalSeal"}, []edit{
		{"mirror/recovery/omissions.go", "evidence.CheckSeal(chain, history, epoch); err != nil", "evidence.CheckSeal(chain, history, epoch); false"},
	}},
	{"R36", "A restore continues an abandoned one", testID{"test/rules", "TestR36RestoreSkipsAnAbandonedOne"}, []edit{
		{"ops/admin/restoresource.go", "err != nil || site.HasRun", "true"},
	}},
	{"R28", "A repeated restore ends the epoch of its own servers", testID{"test/rules", "TestRepeatedRestoreOfAChainLeavesTheEpochOfItsSilentServers"}, []edit{
		{"ops/admin/restore.go", "(runningErr != nil || isRepetition)", "runningErr != nil"},
	}},
	{"R26", "Appends take the space of a restored chain's copy", testID{"test/rules", "TestRestoredChainKeepsTheSpaceThatItsCopyNeeds"}, []edit{
		{"server/manager/capacity.go", "chain == nil || missingBytes == nil", "chain == nil || chain.Gap != nil || missingBytes == nil"},
	}},
	{"R28", "A site's authority is judged by the clocks", testID{"test/rules", "TestR28SiteNeedsAnotherAuthorityWhateverTheClocksSay"}, []edit{
		{"mirror/agent/metadata.go", "range unstored {", "range unstored[:0] {"},
	}},
	{"R21", "A checkpoint from the future stays the latest", testID{"test/rules", "TestCheckpointFromAClockThatWasAheadIsSuperseded"}, []edit{
		{"mirror/agent/checkpoint.go", "max(key.Number, entry.Number+1)", "max(key.Number, entry.Number*0)"},
	}},
	{"R28", "A restore needs no declaration", restoreDecisionTest, []edit{
		{"ops/admin/restore.go", "r.IsPoweredOff || r.IsDryRun", "true"},
	}},
	{"R28", "A chain is restored while an old server answers", restoreDecisionTest, []edit{
		{"ops/admin/restore.go", "s.checkAllStopped(chain.UsableServers())", "s.checkAllStopped(nil)"},
	}},
	{"R28", "A site is restored while an old server answers", restoreDecisionTest, []edit{
		{"ops/admin/restoresite.go", "snapshot.checkAllStopped(oldServers)", "snapshot.checkAllStopped(nil)"},
	}},
	{"R28", "A site keeps the old authority", restoreDecisionTest, []edit{
		{"ops/admin/restoresite.go", "target.AuthorityTime.Before(latest.Time)", "latest.Time.IsZero()"},
	}},
})
