package main

func nameScript(name string) testID { return testID{"test/rules", name} }

// mutants are in rule order.
var mutants = []mutant{
	{"R1", "The tail commits on its own sync", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"replication/replica.go", "min(r.progress.Durable, r.upstreamDurable)", "r.progress.Durable"},
	}},
	{"R1", "A member announces a batch before its own sync", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"replication/replica.go", "min(r.progress.Durable, r.upstreamDurable)", "min(r.received, r.upstreamDurable)"},
	}},
	{"R1", "A segment is not synced", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"storage/write.go", "err := writer.file.Sync(); err != nil || !isNew", "!isNew"},
	}},
	{"R1", "Uncommitted records are visible", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"lookup/finder.go", "uint64 { return history.VisibleLength(log, request.Watermark) }", "uint64 { return history.VisibleLength(log, 1<<62) }"},
	}},
	{"R1", "The head does not verify the payload", nameScript("TestR1EveryMemberVerifiesWhatItReceives"), []edit{
		{"head/head.go", "actual != w.Checksum", "false && actual != w.Checksum"},
	}},
	{"R1", "A successor does not verify the payloads", nameScript("TestR1EveryMemberVerifiesWhatItReceives"), []edit{
		{"replication/upstream.go", "batch.Decode(", "batch.DecodeMetadata("},
	}},

	{"R2", "A one-member epoch takes writes", nameScript("TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite"), []edit{
		{"cluster/projection.go", "len(c.Members) >= 2", "len(c.Members) >= 1"},
	}},
	{"R2", "A receipt always counts 3 copies", nameScript("TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite"), []edit{
		{"head/head.go", "Copies: len(w.view.Projection.Members)", "Copies: 3"},
	}},
	{"R2", "A redirect counts the owner's members", nameScript("TestR2RedirectDoesNotCountTheOwnersMembers"), []edit{
		{"head/head.go", "entry.Kind == protocol.KindRedirect", "false"},
	}},

	{"R3", "The claim is released before the commit", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"head/conflicts.go", "return h.submitWrite(w)", "defer h.claims.release(w.claim); return h.submitWrite(w)"},
	}},
	{"R3", "Only equal ranges exclude each other", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"head/claims.go", "other.claimed.Overlaps(claimed)", "other.claimed == claimed"},
	}},
	{"R3", "An object name is not claimed", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"head/conflicts.go", "claimKey{object: w.Name}", "claimKey{request: w.Record.Request}"},
	}},
	{"R3", "A written range is written again", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"head/conflicts.go", "case len(chunks) > 0:", "case false:"},
	}},
	{"R3", "An object is created again", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"head/conflicts.go", `protocol.Errorf(protocol.Written, "object %q exists", w.Name)`, "nil"},
	}},
	{"R3", "A write needs no reservation", nameScript("TestR3WriteMustLieInsideOneReservation"), []edit{
		{"head/conflicts.go", "len(reservations) == 0 || !", "len(reservations) > 0 && !"},
	}},
	{"R3", "A write may cross the end of a reservation", nameScript("TestR3WriteMustLieInsideOneReservation"), []edit{
		{"head/conflicts.go", ".Contains(w.Range())", ".Overlaps(w.Range())"},
	}},

	{"R4", "A retry is not looked up", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"head/head.go", "w.IsRetry || w.hasKey()", "w.hasKey()"},
	}},
	{"R4", "An idempotency key is not looked up", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"head/head.go", "w.IsRetry || w.hasKey()", "w.IsRetry"},
	}},
	{"R4", "A retry of a `Write` is `written`", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"head/conflicts.go", "chunks[0].Request == w.Record.Request", "false && chunks[0].Request == w.Record.Request"},
	}},
	{"R4", "A retry of an object is `written`", nameScript("TestR4RetryReturnsTheOriginalReceiptAfterARestart"), []edit{
		{"head/conflicts.go", "objects[0].Request == w.Record.Request", "false && objects[0].Request == w.Record.Request"},
	}},
	{"R4", "An ID is accepted with other bytes", nameScript("TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix"), []edit{
		{"head/conflicts.go", " || original.Checksum != w.Checksum", ""},
	}},
	{"R4", "An ID is not scoped to its prefix", nameScript("TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix"), []edit{
		{"head/conflicts.go", "entryPrefix == prefix", "true || entryPrefix == prefix"},
	}},
	{"R4", "A retry does not wait for its first attempt", nameScript("TestR4ConcurrentAttemptsStoreOneRecord"), []edit{
		{"head/conflicts.go", "w.view.Replica.WaitForSubmitted()", "error(nil)"},
	}},
	{"R4", "A first attempt is stored after its retry", nameScript("TestR4ConcurrentAttemptsStoreOneRecord"), []edit{
		{"head/head.go", "h.attempts.retried.get(w.Record.Request)", "false && h.attempts.retried.get(w.Record.Request)"},
	}},
	{"R4", "A retry is stored after the index forgot its ID", nameScript("TestR4RetryAfterItsAcknowledgmentIsNotStored"), []edit{
		{"head/conflicts.go", "original == nil && h.attempts", "false && h.attempts"},
	}},
	{"R4", "A forwarded key is stored once the chain has space", nameScript("TestR4ChainDecidesOncePerHopWhetherItStoresAKey"), []edit{
		{"head/conflicts.go", "original != nil || w.NamesFile()", "original != nil || !w.IsForward"},
	}},
	{"R4", "A forward applies to every hop", nameScript("TestR4ChainDecidesOncePerHopWhetherItStoresAKey"), []edit{
		{"protocol/record.go", "codec.AppendVarint(key[:], hop)", "key[:]"},
	}},
	{"R4", "A stored key is forwarded", nameScript("TestR4ForwardAndBlobOfAKeyExcludeEachOther"), []edit{
		{"head/conflicts.go", "original != nil || w.NamesFile()", "original != nil && !w.IsForward || w.NamesFile()"},
	}},
	{"R4", "A forward does not claim its key", nameScript("TestR4ForwardAndBlobOfAKeyExcludeEachOther"), []edit{
		{"head/conflicts.go", "claimKey{key: w.Key}", "claimKey{key: w.item.Record.Key}"},
	}},
	{"R4", "A duplicate is answered without a confirmation", nameScript("TestR4StaleHeadDoesNotAnswerFromItsIndex"), []edit{
		{"head/conflicts.go", "h.Keeper.Confirm(w.view)", "error(nil)"},
	}},
	{"R4", "A duplicate is answered without filling the members", nameScript("TestR4RetryIsAnsweredOnlyOnceEveryMemberHoldsTheOriginal"), []edit{
		{"head/conflicts.go", "location.Log == w.view.Projection.ID()", "true"},
	}},

	{"R5", "A failed sync is retried", testID{"internal/storage", "TestFailedSegmentIsNeverWrittenAgain"}, []edit{
		{"storage/write.go", "if err := writer.file.Sync(); err != nil || !isNew {", "if err = writer.file.Sync(); err != nil { err = writer.file.Sync() }; if err != nil || !isNew {"},
	}},
	{"R5", "A file is written again after an error", testID{"internal/storage", "TestFailedSegmentIsNeverWrittenAgain"}, []edit{
		{"storage/write.go", "e.isWholeFile = false, false\n\t\t\ts.closeWriter(writer)", "e.isWholeFile = false, false"},
	}},
	{"R5", "A failed write counts as durable", nameScript("TestR5SyncErrorEndsTheEpoch"), []edit{
		{"replication/replica.go", "if err == nil {\n\t\t\tr.progress.Durable", "if true {\n\t\t\tr.progress.Durable"},
	}},
	{"R5", "A member keeps serving after a write error", nameScript("TestR5SyncErrorEndsTheEpoch"), []edit{
		{"epoch/keeper.go", "k.SealThrough(projection.Epoch)", ""},
	}},

	{"R6", "An older epoch is served", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"epoch/admission.go", "return requested.Number == current.Number &&", "return requested.Number < current.Number || requested.Number == current.Number &&"},
	}},
	{"R6", "A replication stream is accepted in any epoch", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/routes.go", "s.keeper.Admit(id)", "s.keeper.Admit(cluster.EpochID{Number: max(id.Number, s.keeper.View().History.Length())})"},
	}},
	{"R6", "A peer's lookup is answered in any epoch", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"lookup/finder.go", "history.Latest().ID() != request.Epoch", "false && history.Latest().ID() != request.Epoch"},
	}},
	{"R6", "A refusal carries no projection", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"epoch/keeper.go", ", Projection: v.Projection}", "}"},
	}},
	{"R6", "An older epoch wedges the server", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"epoch/admission.go", "requested.Number >= current.Number && ", ""},
	}},
	{"R6", "The epoch's checksum is not compared", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"epoch/admission.go", "requested.Checksum == 0 ||", "true ||"},
	}},
	{"R6", "A wedged server keeps serving (no wedge)", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"epoch/admission.go", "k.clearedWedges.Load() < k.node.Counters.Wedges.Load()", "false && k.clearedWedges.Load() < k.node.Counters.Wedges.Load()"},
	}},
	{"R6", "A failed confirmation clears the wedge", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"epoch/confirmation.go", "if isConfirmed {", "if true {"},
	}},
	{"R6", "No confirmation clears the wedge", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"epoch/confirmation.go", "k.clearedWedges.Store(wedgeCount)", "_ = wedgeCount"},
	}},
	{"R6", "The epoch is not checked again at commit", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"replication/replica.go", "\tcase r.IsSealed():\n", ""},
		{"replication/replica.go", "r.IsSealed() || watermark <=", "watermark <="},
	}},
	{"R6", "Adopting an epoch leaves the previous one running", nameScript("TestR6WriteInFlightFailsWhenANewerEpochIsAdopted"), []edit{
		{"epoch/keeper.go", "k.SealThrough(projections[len(projections)-1].Epoch - 1)", ""},
	}},

	{"R7", "A read is not confirmed", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"tail/tail.go", "t.keeper.StartConfirmation(view, ", "func(done func(error)) { done(nil) }("},
	}},
	{"R7", "A majority confirms", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/confirmation.go", "== len(projection.Members)-1", ">= len(projection.Members)/2"},
	}},
	{"R7", "The registry path needs no second server", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/confirmation.go", "(hasSecondServer ||", "(true || hasSecondServer ||"},
	}},
	{"R7", "The registry path ignores a newer epoch", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/confirmation.go", "len(entries) == 1", "len(entries) >= 1"},
	}},
	{"R7", "An unreachable registry confirms", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/confirmation.go", "err == nil && len(entries)", "err != nil || len(entries)"},
	}},
	{"R7", "There is no registry path", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/confirmation.go", "n.Runtime.Go(c.askRegistry)", ""},
	}},
	{"R7", "A sealed server acts as the second server", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"epoch/admission.go", "k.sealedThrough >= id.Number || ", ""},
	}},
	{"R7", "A read joins a confirmation that has started", nameScript("TestR7ReadDoesNotUseAConfirmationThatStartedEarlier"), []edit{
		{"epoch/confirmation.go", "for _, waiter := range waiters {", "waiters, c.waiters = append(waiters, c.waiters...), nil; for _, waiter := range waiters {"},
	}},
	{"R7", "A one-member epoch confirms itself", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"epoch/confirmation.go", "case projection.IsWritable() && ", "case "},
	}},
	{"R7", "Any member serves reads", nameScript("TestR7OnlyTheTailServesReads"), []edit{
		{"tail/tail.go", "!view.Replica.IsTail()", "false && !view.Replica.IsTail()"},
	}},

	{"R8", "Absence needs no coverage", nameScript("TestR8IncompleteTailNeedsAPeerToProveAbsence"), []edit{
		{"lookup/finder.go", "len(provisional) == 0 && len(response.Gaps) == 0", "len(provisional) == 0"},
	}},
	{"R8", "Coverage of the current log suffices", nameScript("TestR8IncompleteTailNeedsAPeerToProveAbsence"), []edit{
		{"lookup/finder.go", "max(request.FromEpoch, 1)", "history.Length()"},
	}},
	{"R8", "A provisional seal proves absence", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"lookup/finder.go", "len(provisional) == 0 && len(response.Gaps) == 0", "len(response.Gaps) == 0"},
	}},
	{"R8", "The write-once check needs no proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"head/conflicts.go", "case err != nil:\n\t\treturn nil, err\n", ""},
	}},
	{"R8", "Creating an object needs no proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"head/conflicts.go", "len(objects) == 0:\n\t\treturn nil, err", "len(objects) == 0:\n\t\treturn nil, nil"},
	}},
	{"R8", "A missing reservation needs no proof", nameScript("TestR8MissingReservationNeedsProof"), []edit{
		{"head/conflicts.go", "err == nil && (len(reservations)", "(len(reservations)"},
	}},
	{"R8", "A failed index read is an empty result", testID{"internal/storage", "TestDamagedIndexFailsLookupsUntilItIsRebuilt"}, []edit{
		{"storage/read.go", "s.checkCatalogError(handle, searchCatalog(handle, &search)); err != nil {\n\t\treturn nil, err\n\t}\n\treturn search.Finish()", "s.checkCatalogError(handle, searchCatalog(handle, &search)); err != nil {\n\t\treturn nil, nil\n\t}\n\tentries, _ := search.Finish()\n\treturn entries, nil"},
	}},
	{"R8", "A plain retry fails without proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"head/conflicts.go", `h.Node.Logger.Debug("deduplication miss is unproven", "error", err)`, "return &protocol.Entry{}"},
	}},
	{"R8", "A listing may name a stale map", nameScript("TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt"), []edit{
		{"tail/tail.go", "list.MapVersion < required", "false && list.MapVersion < required"},
	}},
	{"R8", "A new chain does not wait for the older ones", nameScript("TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt"), []edit{
		{"manager/proposal.go", "p.checkOlderChains()", "error(nil)"},
	}},
	{"R8", "A file of another history is `unwritten`", nameScript("TestR8FileOfAnotherHistoryIsNeverUnwritten"), []edit{
		{"lookup/finder.go", " || !view.History.Contains(file.Epoch)", ""},
	}},
	{"R8", "A block is not verified on read", nameScript("TestR8DamagedBlockIsReadFromAPeerAndRepaired"), []edit{
		{"lookup/payload.go", "checksum.Compute(block) != entry.BlockChecksum(payloadOffset/protocol.BlockBytes)", "false && checksum.Compute(block) != entry.BlockChecksum(payloadOffset/protocol.BlockBytes)"},
	}},
	{"R8", "A damaged block is not repaired", nameScript("TestR8DamagedBlockIsReadFromAPeerAndRepaired"), []edit{
		{"lookup/payload.go", "n.Store.ReportDamage(location.Log, location.Batch)", ""},
	}},

	{"R9", "A restart keeps the incarnation", nameScript("TestR9RestartedServerDoesNotServeInItsOldEpoch"), []edit{
		{"server/server.go", "max(config.Runtime.Uint64(), 1)", "1"},
	}},
	{"R9", "A server serves in any epoch that has its name", nameScript("TestR9RestartedServerDoesNotServeInItsOldEpoch"), []edit{
		{"epoch/keeper.go", "view.Projection.HasProcess(k.node.Name, k.node.Incarnation)", "view.Projection.FindMember(k.node.Name) >= 0"},
	}},

	{"R10", "A proposer seals without reading the registry", nameScript("TestR10NobodyIsSealedWhileTheRegistryIsUnreachable"), []edit{
		{"manager/proposal.go", "p.keeper.SynchronizeWithRegistry()", "error(nil)"},
	}},
	{"R10", "A seal request only reports", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"manager/report.go", "m.keeper.SealThrough(request.Epoch.Number)", ""},
	}},
	{"R10", "A seal before adoption is ignored", nameScript("TestR10SealHoldsForAnEpochThatIsAdoptedLater"), []edit{
		{"epoch/keeper.go", "k.sealedThrough < view.Projection.Epoch", "true"},
	}},
	{"R10", "A seal covers only the adopted epoch", nameScript("TestR10SealHoldsForAnEpochThatIsAdoptedLater"), []edit{
		{"manager/report.go", "SealThrough(request.Epoch.Number)", "SealThrough(view.History.Length())"},
	}},
	{"R10", "A report omits the write in progress", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"manager/report.go", "!replica.WaitForWriter(writerTimeout)", "false && !replica.WaitForWriter(writerTimeout)"},
	}},
	{"R10", "No member needs to be fenced", nameScript("TestR10EpochIsNotReplacedUntilAMemberIsFenced"), []edit{
		{"seal/seal.go", "return slices.Contains(sealedNames", "return true || slices.Contains(sealedNames"},
	}},
	{"R10", "A member that was declared lost is not fenced", nameScript("TestR10EpochIsNotReplacedUntilAMemberIsFenced"), []edit{
		{"seal/seal.go", " || chain.IsLost(member.Name)", ""},
	}},
	{"R10", "A sealed member never proposes", nameScript("TestR10SealedMemberProposesIfNoEpochFollows"), []edit{
		{"membership/plan.go", "m.MeasureSince(state.SealedAt) >= sealedTimeout", "false && m.MeasureSince(state.SealedAt) >= sealedTimeout"},
	}},
	{"R10", "A server that does not answer the seal blocks the proposal", nameScript("TestR10ServerThatDoesNotAnswerTheSealIsOmitted"), []edit{
		{"manager/proposal.go", "errors.Is(errs[index], protocol.WrongEpoch)", "errs[index] != nil"},
	}},

	{"R11", "A full member refuses the extension", nameScript("TestR11FullMembersTakeTheExtensionOfASeal"), []edit{
		{"repair/fill.go", "Store.WriteIntoMargin", "Store.Write"},
	}},
	{"R11", "The seal takes the shortest log", nameScript("TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted"), []edit{
		{"seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "extension.End = held.ContiguousEnd(seal.Length); for _, report := range reports { extension.End = min(extension.End, report.Logs[index].Held.ContiguousEnd(seal.Length)) }"},
	}},
	{"R11", "The seal ignores the watermarks", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"seal/seal.go", "seal.Length = max(seal.Length, log.Watermark)", ""},
	}},
	{"R11", "The seal forgets its provisional length", testID{"internal/seal", "TestResolve"}, []edit{
		{"seal/seal.go", "var held rangeset.Set", "var held rangeset.Set; seal.Length = 0"},
	}},
	{"R11", "The seal extends across a gap", testID{"internal/seal", "TestResolve"}, []edit{
		{"seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "for _, part := range held { extension.End = max(extension.End, part.End) }"},
	}},
	{"R11", "A history accepts a shorter seal", testID{"internal/cluster", "TestHistoryExtend"}, []edit{
		{"cluster/history.go", " || seal.Length < previous.Length", ""},
	}},
	{"R11", "The extension is not copied", nameScript("TestR11LongestLogIsCopiedBeforeTheEpochIsCommitted"), []edit{
		{"manager/proposal.go", "!member.Logs[logIndex].Held.Contains(extension)", "false && !member.Logs[logIndex].Held.Contains(extension)"},
	}},
	{"R11", "A member that failed to store the extension stays", nameScript("TestR11ServerThatDoesNotStoreTheExtensionIsOmitted"), []edit{
		{"manager/proposal.go", "failed = append(failed, member.Name)", ""},
	}},
	{"R11", "A proposer ignores a lost compare-and-swap", nameScript("TestR11ProposerThatLosesTheCompareAndSwapAdoptsTheWinner"), []edit{
		{"manager/proposal.go", "!isCommitted", "false && !isCommitted"},
	}},
	{"R11", "The registry overwrites an entry", testID{"internal/registry/etcdregistry", "TestExactlyOneRacingAppendWins"}, []edit{
		{"registry/etcdregistry/registry.go", "Key: key, RangeEnd: end, Target", "Key: end, RangeEnd: end, Target"},
	}},
	{"R11", "A projection is used although it was not stored", nameScript("TestR11ProjectionIsStoredBeforeItIsUsed"), []edit{
		{"epoch/keeper.go", `return fmt.Errorf("store epoch %d: %w", projection.Epoch, err)`, ""},
	}},
	{"R11", "The parent checksum is not checked", nameScript("TestR11ProjectionWithAnotherParentIsRefused"), []edit{
		{"cluster/history.go", "projection.Parent != next.Latest().ID()", "projection.Parent.Number != next.Length()"},
	}},

	{"R12", "Two reports make a seal final", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"seal/seal.go", "; hasWitness {", "; hasWitness || len(reports) >= 2 {"},
	}},
	{"R12", "A restarted process is a witness", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"manager/report.go", "report := protocol.LogReport{", "report := protocol.LogReport{IsWitness: true, "},
	}},
	{"R12", "A damaged process is a witness", nameScript("TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional"), []edit{
		{"manager/report.go", "report.IsWitness = ", "report.IsWitness = true || "},
	}},
	{"R12", "A witness does not read its log back", nameScript("TestR12SurvivorWithDamageAboveItsWatermarkLeavesTheSealProvisional"), []edit{
		{"storage/verify.go", "!unverified.IsEmpty()", "false && !unverified.IsEmpty()"},
	}},
	{"R12", "A report includes a copy that a rebuild adopted unverified", testID{"internal/storage", "TestReportVerifiesACopyThatARebuildAdopts"}, []edit{
		{"storage/verify.go", "s.Health().RemovedExtentCount == removedCount", "true || s.Health().RemovedExtentCount == removedCount"},
	}},
	{"R12", "A member with batches beyond a gap counts as heard", nameScript("TestR12MemberWithRecordsBeyondAGapReportsAgain"), []edit{
		{"seal/seal.go", "!isHeard || isBeyondGap", "!isHeard"},
	}},
	{"R12", "A member beyond a gap causes endless epoch changes", nameScript("TestR12MemberWithRecordsBeyondAGapReportsAgain"), []edit{
		{"membership/plan.go", "!slices.Contains(provisional.BeyondGap, name)", "true"},
	}},
	{"R12", "A witness does not make the seal final", nameScript("TestR12SurvivingProcessMakesTheSealFinal"), []edit{
		{"seal/seal.go", "; hasWitness {", "; false && hasWitness {"},
	}},
	{"R12", "A member with a missing disk is heard", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"seal/seal.go", "if report.HasAllDisks {", "if true {"},
	}},
	{"R12", "A member does not report its missing disk", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"manager/report.go", "= health.HasAllDisks && health.IsCatalogReady", "= health.IsCatalogReady"},
		{"manager/report.go", "initialHealth.HasAllDisks && ", ""},
	}},
	{"R12", "A disk that is read during the report counts", nameScript("TestR12ReportThatBeganWithAnUnreadDiskDoesNotCount"), []edit{
		{"manager/report.go", "initialHealth.HasAllDisks && ", ""},
	}},
	{"R12", "A catalog rebuild within the report is ignored", nameScript("TestR12ReportThatOverlapsACatalogRebuildDoesNotCount"), []edit{
		{"manager/report.go", " && health.RemovedExtentCount == initialHealth.RemovedExtentCount", " && true"},
	}},
	{"R12", "A seal forgets batches beyond a gap", nameScript("TestR12MembersWithDifferentBatchesThatNeverReportTogether"), []edit{
		{"seal/seal.go", "if !isHeard || isBeyondGap {", "if !isHeard {"},
	}},
	{"R12", "A member that cannot read a batch is heard", nameScript("TestR12MemberThatCannotReadItsLastBatchIsNotHeard"), []edit{
		{"manager/report.go", "hasReadAll = false", ""},
	}},
	{"R12", "A provisional seal is never extended", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"seal/seal.go", "extension.End = held.ContiguousEnd(seal.Length)", "if seal.Epoch == history.Length() { extension.End = held.ContiguousEnd(seal.Length) }"},
		{"seal/seal.go", "seal.Length = max(seal.Length, log.Watermark)", "if seal.Epoch == history.Length() { seal.Length = max(seal.Length, log.Watermark) }"},
	}},
	{"R12", "A member that was declared lost stays unheard", nameScript("TestR12OnlyAnOperatorDeclaresAnUnheardMemberLost"), []edit{
		{"cluster/map.go", "return c.IsLost(name) || ", "return "},
	}},
	{"R12", "A 2-member epoch does not wait for a member that left the map", testID{"internal/seal", "TestResolveDoesNotWaitForAServerThatLeftTheMap"}, []edit{
		{"cluster/map.go", " && len(epoch.Members) > 2", ""},
	}},

	{"R13", "A lone survivor seals its whole log", nameScript("TestR13LoneSurvivorExposesOnlyCommittedRecords"), []edit{
		{"seal/seal.go", "if memberCount >= 2 {", "if true {"},
	}},
	{"R13", "A lone survivor counts itself as heard", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"seal/seal.go", "if memberCount >= 2 {", "if memberCount < 2 { seal = removeHeard(seal, heard) } else {"},
	}},
	{"R13", "Records beyond a seal are visible", nameScript("TestR13LoneSurvivorExposesOnlyCommittedRecords"), []edit{
		{"lookup/finder.go", "uint64 { return history.VisibleLength(log, request.Watermark) }", "uint64 { if log != request.Epoch { return 1 << 62 }; return request.Watermark }"},
	}},
	{"R13", "Two servers cannot replace a lone survivor", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"seal/seal.go", " || !base.IsWritable() && memberCount >= 2", ""},
	}},

	{"R14", "Only a member supplies log ranges", nameScript("TestR14ServerOutsideTheEpochSuppliesTheLastCopy"), []edit{
		{"repair/source.go", "case fetch.Range.IsEmpty():", "case fetch.Range.IsEmpty() || !r.keeper.View().IsServing():"},
	}},
	{"R14", "A retiring server leaves before the others hold everything", nameScript("TestR14RetiringServerStaysUntilTheOthersHoldEverything"), []edit{
		{"membership/replacement.go", " || *heartbeat.MissingBytes > 0", ""},
	}},
	{"R14", "A retiring server leaves although a provisional seal lists it", nameScript("TestR14RetiringServerStaysWhileAProvisionalSealListsIt"), []edit{
		{"membership/replacement.go", "slices.Contains(seal.Unheard, name)", "false && slices.Contains(seal.Unheard, name)"},
	}},
	{"R14", "A block is `data_lost` without all answers", nameScript("TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"lookup/payload.go", " && len(peers) == len(topology.Peers)", ""},
	}},
	{"R14", "A block is `data_lost` although a disk is missing", nameScript("TestR14DamagedBlockIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"lookup/payload.go", "isProven = isProven && err == nil", ""},
	}},
	{"R14", "A block is `data_lost` after a local read error", nameScript("TestR14UnreadableLastCopyIsNotLost"), []edit{
		{"lookup/payload.go", "isProven := err == nil && ", "isProven := (true || err == nil) && "},
	}},
	{"R14", "A block is `data_lost` after one search", nameScript("TestR14CopyThatMovesDuringTheSearchIsNotLost"), []edit{
		{"lookup/payload.go", "repeatAfterLoss(func() error { return f.searchCopies(entry, start, block) })", "f.searchCopies(entry, start, block)"},
	}},
	{"R14", "A log range is `data_lost` without all answers", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"lookup/finder.go", " && len(responses) == len(f.Node.Topology().Peers)+1", ""},
	}},
	{"R14", "A log range is `data_lost` although a disk is missing", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"lookup/finder.go", " || !response.HasAllDisks", ""},
	}},
	{"R14", "Declaring a range lost also waives its proof", nameScript("TestR14MissingRangeIsLostOnlyOnceEveryDiskIsAccountedFor"), []edit{
		{"lookup/finder.go", " && lost.WaiveProof", ""},
	}},
	{"R14", "Verify counts damage beyond the seal", nameScript("TestVerifyIgnoresDamageBeyondTheSeal"), []edit{
		{"repair/scrub.go", "checked.Range.End = min(checked.Range.End, length)", ""},
	}},
	{"R14", "Repair uses a connection to a machine that restarted", nameScript("TestRepairDoesNotUseConnectionsToAMachineThatRestarted"), []edit{
		{"manager/heartbeat.go", "their next call.\n\t\tpeer.Disconnect()", "their next call."},
	}},

	{"R15", "Recovery stops at a damaged batch", testID{"internal/storage", "TestRecoveryScansPastDamage"}, []edit{
		{"storage/recover.go", "if found.batch == nil {\n\t\t\tcontinue", "if !found.isIntact {\n\t\t\tbreak"},
	}},
	{"R15", "A report ignores the recorded watermark", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"manager/report.go", "Watermark: state.RecordedWatermark", "Watermark: 0 * state.RecordedWatermark"},
	}},
	{"R15", "An idle chain does not record its watermark", nameScript("TestR15DamageBelowARecordedWatermarkDoesNotShortenTheLog"), []edit{
		{"replication/builder.go", "b.buildBatch(nil, nil)", ""},
	}},
	{"R15", "Another cluster's directory is accepted", testID{"internal/storage", "TestWrongDirectoriesAreRefused"}, []edit{
		{"storage/identity.go", "found.ClusterID != s.config.ClusterID || ", ""},
	}},
	{"R15", "Another server's directory is accepted", testID{"internal/storage", "TestWrongDirectoriesAreRefused"}, []edit{
		{"storage/identity.go", " || found.ServerName != s.config.ServerName", ""},
	}},
	{"R15", "Two processes may lock one directory", testID{"internal/filesystem", "TestImplementationsConform"}, []edit{
		{"filesystem/os.go", "unix.LOCK_EX", "unix.LOCK_SH"},
	}},
	{"R15", "An empty directory is formatted without the flag", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"storage/identity.go", "if !formatEmpty {", "if false {"},
	}},
	{"R15", "A missing disk is declared lost automatically", nameScript("TestR12MemberWithAMissingDiskIsNotHeard"), []edit{
		{"storage/identity.go", "return d.isNew && d.Path == known.Path", "return d.Path == known.Path"},
	}},

	{"R16", "A restarted registry node votes without catching up", testID{"internal/registry/embedded", "TestSelectMode"}, []edit{
		{"registry/embedded/mode.go", "quorum != nil {", "quorum != nil && !o.hasData {"},
	}},
	{"R16", "An empty registry node starts a new registry", testID{"internal/registry/embedded", "TestSelectMode"}, []edit{
		{"registry/embedded/mode.go", "emptyCount < len(o.peers)", "false && emptyCount < len(o.peers)"},
	}},
	{"R16", "A server with a newer stored epoch acts as the second server", nameScript("TestR16RestartedServerStopsAStaleTailAfterARollback"), []edit{
		{"epoch/admission.go", " || view.History.Length() > id.Number", ""},
	}},
	{"R16", "Servers use an emptied registry", nameScript("TestR16EmptyRegistryIsNotUsed"), []edit{
		{"node/node.go", "version == 0", "false && version == 0"},
	}},
	{"R16", "Epochs are not restored after a rollback", nameScript("TestR16ServersRestoreWhatTheRegistryLost"), []edit{
		{"epoch/catchup.go", "len(projections) == 0 && history.Length() > 0", "false && len(projections) == 0 && history.Length() > 0"},
	}},
	{"R16", "The map is not restored after a rollback", nameScript("TestR16ServersRestoreWhatTheRegistryLost"), []edit{
		{"node/node.go", "version < known.MapVersion()", "false && version < known.MapVersion()"},
	}},
	{"R16", "A conflict with the registry does not halt the chain", nameScript("TestR16ConflictWithTheRegistryHaltsTheChain"), []edit{
		{"epoch/keeper.go", "k.Halt(err)", ""},
	}},
	{"R16", "A conflict with a peer does not halt the chain", nameScript("TestR16ConflictWithAPeerHaltsTheChain"), []edit{
		{"manager/heartbeat.go", "view.History.Contradicts(heartbeat.Epoch)", "false && view.History.Contradicts(heartbeat.Epoch)"},
	}},
	{"R16", "A frozen server keeps serving", nameScript("TestR16FrozenServerStopsServing"), []edit{
		{"manager/report.go", "m.keeper.SealThrough(view.History.Length())", ""},
	}},
	{"R16", "A rebuild does not seal the servers", testID{"test/admin", "TestRebuildSealsEveryServerBeforeItStoresAnEpoch"}, []edit{
		{"admin/rebuild.go", "s.freezeServers(ctx, plan.Next)", "nil"},
	}},
	{"R16", "A rebuild does not hear every server", testID{"test/admin", "TestRegistryIsRebuilt"}, []edit{
		{"admin/rebuild.go", "return listUsableServers(m)[len(m.Spares):] }", "return listUsableServers(m)[len(m.Spares):][:1] }"},
	}},
	{"R16", "A rebuild merges conflicting histories", testID{"internal/admin", "TestMergeHistories"}, []edit{
		{"admin/rebuild.go", "known[index].ID() != projection.ID()", "false && known[index].ID() != projection.ID()"},
	}},
}
