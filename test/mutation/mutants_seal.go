package main

// Mutants of seals and epoch changes.
var _ = registerMutants([]mutant{
	{"R12", "A seal becomes final although no member was heard", nameScript("TestR12SealWithoutAnyHeardMemberNeedsAWaiver"), []edit{
		{"format/cluster/map.go", "return seal.HasHeardMember(epoch) && ", "return true && "},
	}},
	{"R12", "A member that lost its log disk shows where the log ends", nameScript("TestR12SealOfEmptiedMembersNeedsAWaiver"), []edit{
		{"server/seal/seal.go", "delete(heard, name)", "_ = name"},
	}},
	{"R10", "A proposer seals without reading the registry", nameScript("TestR10NobodyIsSealedWhileTheRegistryIsUnreachable"), []edit{
		{"server/manager/proposal.go", "p.Epochs.SynchronizeWithRegistry()", "error(nil)"},
		{"server/manager/proposal.go", "p.appendProjection(p.base.Projection, timeout)", "timeout, error(nil)"},
	}},
	{"R10", "A seal request only reports", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"server/manager/report.go", "m.Epochs.SealThrough(request.Epoch.Number)", ""},
	}},
	{"R10", "A seal before adoption is ignored", nameScript("TestR10SealHoldsForAnEpochThatIsAdoptedLater"), []edit{
		{"server/epoch/tracker.go", "t.sealedThrough < view.Projection.Epoch", "true"},
	}},
	{"R10", "A seal covers only the adopted epoch", nameScript("TestR10SealHoldsForAnEpochThatIsAdoptedLater"), []edit{
		{"server/manager/report.go", "SealThrough(request.Epoch.Number)", "SealThrough(view.History.Length())"},
	}},
	{"R10", "A report omits the write in progress", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"server/manager/report.go", "!replica.WaitForWriter(writerTimeout)", "false && !replica.WaitForWriter(writerTimeout)"},
	}},
	{"R10", "No member needs to be fenced", nameScript("TestR10EpochIsNotReplacedUntilAMemberIsFenced"), []edit{
		{"server/seal/seal.go", "return slices.Contains(sealedNames", "return true || slices.Contains(sealedNames"},
	}},
	{"R10", "A member that was declared lost is not fenced", nameScript("TestR10EpochIsNotReplacedUntilAMemberIsFenced"), []edit{
		{"server/seal/seal.go", " || chain.IsLost(member.Name)", ""},
	}},
	{"R10", "A sealed member never proposes", nameScript("TestR10SealedMemberProposesIfNoEpochFollows"), []edit{
		{"server/membership/plan.go", "m.MeasureSince(state.SealedAt) >= sealedTimeout", "false && m.MeasureSince(state.SealedAt) >= sealedTimeout"},
	}},
	{"R10", "A server that does not answer the seal blocks the proposal", nameScript("TestR10ServerThatDoesNotAnswerTheSealIsOmitted"), []edit{
		{"server/manager/proposal.go", "errors.Is(errs[index], protocol.WrongEpoch)", "errs[index] != nil"},
	}},

	{"R11", "A full member refuses the extension", nameScript("TestR11FullMembersTakeTheExtensionOfASeal"), []edit{
		{"server/repair/transfer.go", "Writer.WriteIntoMargin", "Writer.WriteInBackground"},
	}},
	{"R11", "A restarted member shortens the seal like a witness", nameScript("TestP5SealWaitsForTheSlowFillOfItsSecondMember"), []edit{
		{"server/manager/extension.go", "; log.IsWitness {", "; true {"},
	}},
	{"R11", "The seal takes the shortest log", nameScript("TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted"), []edit{
		{"server/seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "extension.End = held.ContiguousEnd(seal.Length); for _, report := range reports { extension.End = min(extension.End, report.Logs[index].Held.ContiguousEnd(seal.Length)) }"},
	}},
	{"R11", "The seal ignores the watermarks", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"server/seal/seal.go", "seal.Length = max(seal.Length, log.Watermark)", ""},
	}},
	{"R11", "The seal forgets its provisional length", testID{"internal/server/seal", "TestResolve"}, []edit{
		{"server/seal/seal.go", "var held, corrupt, ambiguous rangeset.Set", "var held, corrupt, ambiguous rangeset.Set; seal.Length = 0"},
	}},
	{"R11", "The seal extends across a gap", testID{"internal/server/seal", "TestResolve"}, []edit{
		{"server/seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "for _, part := range held { extension.End = max(extension.End, part.End) }"},
	}},
	{"R11", "A history accepts a shorter seal", testID{"internal/format/cluster", "TestHistoryExtend"}, []edit{
		{"format/cluster/history.go", " || seal.Length < previous.Bytes", ""},
	}},
	{"R11", "The extension is not copied", nameScript("TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted"), []edit{
		{"server/manager/proposal.go", "!member.Logs[logIndex].Held.Contains(part)", "false && !member.Logs[logIndex].Held.Contains(part)"},
	}},
	{"R11", "A member that failed to store the extension stays", nameScript("TestR11ServerThatDoesNotStoreTheExtensionIsOmitted"), []edit{
		{"server/manager/proposal.go", "failed = append(failed, member.Name)", ""},
	}},
	{"R11", "A proposer ignores a lost compare-and-swap", nameScript("TestR11ProposerThatLosesTheCompareAndSwapAdoptsTheWinner"), []edit{
		{"server/manager/proposal.go", "!isCommitted", "false && !isCommitted"},
	}},
	{"R11", "The registry overwrites an entry", testID{"internal/registry/etcdregistry", "TestExactlyOneRacingAppendWins"}, []edit{
		{"registry/etcdregistry/registry.go", "Key: key, RangeEnd: end, Target", "Key: end, RangeEnd: end, Target"},
	}},
	{"R11", "A projection is used although it was not stored", nameScript("TestR11ProjectionIsStoredBeforeItIsUsed"), []edit{
		{"server/epoch/store.go", `return nil, fmt.Errorf("store epoch %d: %w", projection.Epoch, err)`, ""},
	}},
	{"R11", "The parent checksum is not checked", nameScript("TestR11ProjectionWithAnotherParentIsRefused"), []edit{
		{"format/cluster/history.go", "projection.Parent != next.FindID(next.Length())", "projection.Parent.Number != next.Length()"},
	}},

	{"R12", "Two reports make a seal final", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"server/seal/seal.go", "if hasWitness {", "if hasWitness || len(reports) >= 2 {"},
	}},
	{"R12", "A restarted process is a witness", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"server/manager/report.go", "report := protocol.LogReport{", "report := protocol.LogReport{IsWitness: true, "},
	}},
	{"R12", "A damaged process is a witness", nameScript("TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional"), []edit{
		{"server/manager/report.go", "report.IsWitness = ", "report.IsWitness = true || "},
	}},
	{"R12", "A witness does not read its log back", nameScript("TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional"), []edit{
		{"storage/verify.go", "!unverified.IsEmpty()", "false && !unverified.IsEmpty()"},
	}},
	{"R12", "A report includes a copy that a rebuild adopted unverified", testID{"internal/storage", "TestVerifyFromRepeatsAfterARebuildReplacesAnExtent"}, []edit{
		{"storage/verify.go", "s.Health().RemovedExtentCount == removedCount", "true || s.Health().RemovedExtentCount == removedCount"},
	}},
	{"R12", "A report includes a copy that a restore installed unverified", testID{"internal/storage", "TestVerifyFromReadsAFileThatARestoreInstallsMeanwhile"}, []edit{
		{"storage/extent/replace.go", "e.restoreNumber > restoreCount", "false && e.restoreNumber > restoreCount"},
	}},
	{"R12", "A member with batches beyond a gap counts as heard", nameScript("TestR12MemberWithRecordsBeyondAGapReportsAgain"), []edit{
		{"server/seal/seal.go", "!isHeard || isBeyondGap", "!isHeard"},
	}},
	{"R12", "A member beyond a gap causes endless epoch changes", nameScript("TestR12MemberWithRecordsBeyondAGapReportsAgain"), []edit{
		{"server/membership/plan.go", "!slices.Contains(provisional.BeyondGap, name)", "true"},
	}},
	{"R12", "A witness does not make the seal final", nameScript("TestR12SurvivingProcessMakesTheSealFinal"), []edit{
		{"server/seal/seal.go", "if hasWitness {", "if false && hasWitness {"},
	}},
	{"R12", "A member with a missing disk is heard", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"server/seal/seal.go", "if report.HasAllDisks {", "if true {"},
	}},
	{"R12", "A member does not report its missing disk", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"server/manager/report.go", "= health.HasAllDisks && health.IsCatalogReady", "= health.IsCatalogReady"},
		{"server/manager/report.go", "err)\n\t\t\thasReadAll = false", "err)"},
		{"server/manager/report.go", "initialHealth.HasAllDisks && ", ""},
	}},
	{"R12", "A disk that is read during the report counts", nameScript("TestR12ReportThatBeganWithAnUnreadDiskDoesNotCount"), []edit{
		{"server/manager/report.go", "initialHealth.HasAllDisks && ", ""},
	}},
	{"R12", "A catalog rebuild within the report is ignored", nameScript("TestR12ReportThatOverlapsACatalogRebuildDoesNotCount"), []edit{
		{"server/manager/report.go", " && health.RemovedExtentCount == initialHealth.RemovedExtentCount", " && true"},
	}},
	{"R12", "A seal forgets batches beyond a gap", nameScript("TestR12MembersWithDifferentBatchesThatNeverReportTogether"), []edit{
		{"server/seal/seal.go", "if !isHeard || isBeyondGap {", "if !isHeard {"},
	}},
	{"R12", "A member that cannot read a batch is heard", nameScript("TestR12MemberThatCannotReadItsLastBatchIsNotHeard"), []edit{
		{"server/manager/report.go", "len(unread) > 0 {\n\t\t\thasReadAll = false", "len(unread) > 0 {"},
		{"server/manager/report.go", "err)\n\t\t\thasReadAll = false", "err)"},
	}},
	{"R12", "A provisional seal is never extended", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"server/seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "if seal.Epoch == history.Length() { extension.End = held.ContiguousEnd(seal.Length) }"},
		{"server/seal/seal.go", "seal.Length = max(seal.Length, log.Watermark)", "if seal.Epoch == history.Length() { seal.Length = max(seal.Length, log.Watermark) }"},
		{"server/seal/seal.go", "} else if seal.IsFinal() {", "} else if seal.IsFinal() && seal.Epoch == history.Length() {"},
	}},
	{"R12", "A member that was declared lost stays pending", nameScript("TestR12OnlyAnOperatorDeclaresAPendingMemberLost"), []edit{
		{"format/cluster/map.go", "return c.IsLost(name) || ", "return "},
	}},
	{"R12", "A 2-member epoch does not wait for a member that left the map", testID{"internal/server/seal", "TestResolveDoesNotWaitForAServerThatLeftTheMap"}, []edit{
		{"format/cluster/map.go", " && len(epoch.Members) > 2", ""},
	}},

	{"R13", "A lone survivor seals its whole log", nameScript("TestR13LoneSurvivorExposesOnlyCommittedRecords"), []edit{
		{"server/seal/seal.go", "if memberCount >= 2 {", "if true {"},
	}},
	{"R13", "A lone survivor counts itself as heard", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"server/seal/seal.go", "if memberCount >= 2 {", "if memberCount < 2 { seal = removeHeard(seal, heard) } else {"},
	}},
	{"R13", "Records beyond a seal are visible", nameScript("TestR13LoneSurvivorExposesOnlyCommittedRecords"), []edit{
		{"server/lookup/finder.go", "uint64 { return history.VisibleLength(log, request.Watermark) }", "uint64 { if log != request.Epoch { return 1 << 62 }; return request.Watermark }"},
	}},
	{"R13", "Two servers cannot replace a lone survivor", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"server/seal/seal.go", " || !base.IsWritable() && memberCount >= 2", ""},
	}},
})
