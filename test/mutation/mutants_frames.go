package main

func nameWriterTest(name string) testID { return testID{"internal/client/streamwriter", name} }

var (
	lostReturnedCopy  = testID{"client", "TestResumedCatRepeatsNoBlobWhoseReturnedCopyIsLost"}
	assemblyScripts   = testID{"internal/client/assembly", "TestScripts"}
	spoolCrashes      = nameWriterTest("TestEveryFrameIsStoredOnceAfterACrashAtEachStep")
	restartedStreams  = testID{"internal/testing/simulation", "TestStreamsWithFrequentRestarts"}
	lostPartStop      = testID{"client", "TestLostPartStopsOnlyItsWriterAndItsSuccessors"}
	resumedAssemblers = testID{"internal/client/assembly", "TestResumedReadersReturnEachFrameOnce"}
)

var _ = registerMutants([]mutant{
	{"R29", "A frame is acknowledged before an earlier part has a receipt", nameWriterTest("TestStalledPartHoldsAcknowledgmentsButNotTheWindow"), []edit{
		{"client/streamwriter/ledger.go", " && l.parts[l.receiptCount].hasReceipt()", ""},
	}},
	{"R29", "A receipt after a failure is acknowledged", nameWriterTest("TestNothingIsAcknowledgedAfterAFailure"), []edit{
		{"client/streamwriter/writer.go", "if w.err == nil {\n\t\tw.ledger.recordReceipt", "if err == nil {\n\t\tw.ledger.recordReceipt"},
		{"client/streamwriter/writer.go", "w.err == nil || w.ledger.receiptCount > 0", "w.err == nil || w.ledger.receiptCount > 0 || w.inFlightCount > 0"},
		{"client/streamwriter/writer.go", "signal.Wait(w.ctx, timeout)", "signal.Wait(context.Background(), timeout)"},
		{"client/streamwriter/writer.go", "cause != nil {", "cause != nil && w.err == nil {"},
	}},
	{"R29", "A stream continues after an incomplete frame", nameWriterTest("TestIncompleteFrameEndsTheStream"), []edit{
		{"client/streamwriter/writer.go", "piece.payload.Release()\n\t\t\treturn w.finish(err)", "return err"},
	}},
	{"R29", "A stream fails at the client's timeout", testID{"client", "TestStreamOutlastsAnOutageUnlessItHasATimeout"}, []edit{
		{"../client/streamwriter.go", "limit > 0 && c.runtime.Now().Sub(start) >= limit", "c.runtime.Now().Sub(start) >= limit"},
	}},
	{"R29", "The window is not enforced", nameWriterTest("TestWindowBoundsThePartsInFlight"), []edit{
		{"client/streamwriter/writer.go", "w.inputBytes+w.sendBytes+sizeBytes <=", "w.inputBytes+sizeBytes <="},
	}},
	{"R30", "A piece of a frame is returned", assemblyScripts, []edit{
		{"client/assembly/assembler.go", "for w.missing == w.next || w.waiting[w.missing-1].layout.Continues {", "for w.missing == w.next {"},
	}},
	{"R30", "Two contents of one number pass as copies", assemblyScripts, []edit{
		{"client/assembly/assembler.go", "if actual != expected {", "if false && actual != expected {"},
	}},
	{"R30", "A time range selects a frame by its last part", testID{"client", "TestTimeRangeSelectsWholeFramesAndThePositionKeepsTheOthers"}, []edit{
		{"../client/catoutput.go", "o.isSelected(&group.Parts[0])", "o.isSelected(&group.Parts[len(group.Parts)-1])"},
	}},
	{"R30", "A failed read leaves pieces of a frame", testID{"client", "TestFailedReadReturnsNoPieceOfASplitFrame"}, []edit{
		{"../client/catoutput.go", "return o.settings.splitsFrames &&", "return false &&"},
	}},
	{"R30", "A signal ends cat inside a frame", testID{"test/cli", "TestStreams"}, []edit{
		{"cli/output.go", "if !isSplit.Load() {", "if true {"},
	}},
	{"R30", "A position has blobs that the consumer has not confirmed", testID{"internal/cli", "TestPositionHasOnlyConfirmedBlobs"}, []edit{
		{"cli/output.go", "if !o.needsConfirmations {", "if true {"},
	}},
	{"R30", "A position takes a part for processed after its first frame", resumedAssemblers, []edit{
		{"client/assembly/progress.go", "if !frames.Contains(rangeset.Range{End: frameCount}) {", "if false {"},
	}},
	{"R30", "A position covers the copy of an unprocessed part", resumedAssemblers, []edit{
		{"client/assembly/progress.go", "if p.writers[r.Request.Writer].hasPart(r.Request.Sequence) {", "if true {"},
		{"client/assembly/assembler.go", "a.copies = append(a.copies, r)", "a.copies = append(a.copies, r)\n\t\tif first := w.waiting[sequence]; first != nil {\n\t\t\ta.copies = append(a.copies, first.Record)\n\t\t}"},
	}},
	{"R30", "A resumed follower repeats the frames of a shared part", restartedStreams, []edit{
		{"../client/catoutput.go", "return len(group.Processed) == 0 ||", "return true ||"},
	}},
	{"R29", "The retry of a lost part is refused", nameScript("TestR29HeadStoresTheRetryOfALostPartAgain"), []edit{
		{"server/head/conflicts.go", "if errors.Is(err, protocol.DataLost) &&", "if false &&"},
	}},
	{"R30", "A reader ignores the other copies of a lost part", testID{"client", "TestCatReadsAnotherCopyOfALostPart"}, []edit{
		{"../client/lostparts.go", "; isLost {", "; isLost && false {"},
	}},
	{"R30", "A successor is returned beyond a lost part", lostPartStop, []edit{
		{"client/assembly/assembler.go", "&lineage{w.predecessor, a.loadWriter(w.predecessor.Writer).predecessors}", "&lineage{w.predecessor, nil}"},
	}},
	{"R30", "A frame gets the bytes of a deferred one", testID{"client", "TestFrameAfterADeferredOneHasNoneOfItsBytes"}, []edit{
		{"../client/lostparts.go", "o.frame = o.frame[:0]\n\tif r.remainingBytes == 0 {", "if r.remainingBytes == 0 {"},
	}},
	{"R30", "Another frame follows the pieces of a deferred one", testID{"client", "TestLostPartEndsAReadInsideASplitFrame"}, []edit{
		{"../client/lostparts.go", "deferRecord(r *fetchedRecord, loss error) error {\n\tif o.isInsideFrame {", "deferRecord(r *fetchedRecord, loss error) error {\n\tif false {"},
	}},
	{"R31", "A lost part ends a read without an error", lostPartStop, []edit{
		{"../client/catreader.go", "if len(r.output.lostParts) > 0 {", "if false {"},
	}},
	{"R31", "A follower waits for a lost part that had a receipt", testID{"client", "TestFollowerWaitsForACopyOfALostPart"}, []edit{
		{"../client/lostparts.go", "!f.assembler.HasReceipt(part.request) && ", ""},
	}},
	{"R31", "A gap below the receipt count ends the read", testID{"client", "TestCatReportsAMissingPartThatHadAReceipt"}, []edit{
		{"client/assembly/assembler.go", "w.receiptCount = max(w.receiptCount, layout.ReceiptCount)", ""},
	}},
	{"R31", "A loss is reported without another look", assemblyScripts, []edit{
		{"client/assembly/assembler.go", "w.suspicionCount >= lossScanCount && ", ""},
	}},
	{"R31", "The lost end of a predecessor ends the read", assemblyScripts, []edit{
		{"client/assembly/assembler.go", "predecessor.receiptCount = max(predecessor.receiptCount, layout.Predecessor.Sequence)", ""},
	}},
	{"R31", "A part states receipts that have not arrived", nameWriterTest("TestFramesOfAnySizeAreAcknowledgedInOrder"), []edit{
		{"client/streamwriter/ledger.go", "= l.parts[l.receiptCount].Request.Sequence - 1", "= l.parts[l.sentCount].Request.Sequence - 1"},
	}},
	{"R31", "Waived absence ends a read at a gap", testID{"client", "TestWaivedAbsenceEndsNoReadAtAGap"}, []edit{
		{"../client/catreader.go", "r.hasWaivedLoss.Store(true)", ""},
	}},
	{"R32", "A frame is sent before it is synced", spoolCrashes, []edit{
		{"client/streamwriter/spooling.go", "return parts, err, files.Sync()", "return parts, err, nil"},
	}},
	{"R32", "A frame is deleted before its acknowledgment", restartedStreams, []edit{
		{"client/spool/spool.go", "s.segments[1].start.NextFrame <= acknowledgedCount", "s.segments[0].start.NextFrame < acknowledgedCount"},
	}},
	{"R32", "A killed writer's frames are resent without a sync", spoolCrashes, []edit{
		{"client/spool/recover.go", "return r.file.Sync()", "return nil"},
	}},
	{"R32", "Frames of a failed sync are taken from the page cache", testID{"internal/client/spool", "TestRecoveredFramesAreDurableAfterAFailedSync"}, []edit{
		{"client/spool/recover.go", "offset := syncedBytes; offset < keptBytes;", "offset := max(syncedBytes, keptBytes); offset < keptBytes;"},
	}},
	{"R32", "Damage to synced frames passes for a torn write", nameWriterTest("TestSpoolGivesUpOnlyDamagedFrames"), []edit{
		{"client/spool/spool.go", "return s.saveMarks(marks{s.end, s.marks.firstFrame})", "return nil"},
	}},
	{"R29", "A frame is acknowledged after a damaged one", nameWriterTest("TestSpoolGivesUpOnlyDamagedFrames"), []edit{
		{"client/streamwriter/writer.go", "if w.isDraining() {\n\t\treturn nil", "if false {\n\t\treturn nil"},
	}},
	{"R30", "A last piece passes for a frame after a lost part", assemblyScripts, []edit{
		{"client/assembly/omission.go", " && first.layout.IsFrameStart(first.Length)", ""},
	}},
	{"R30", "A writer without its first part waits for no earlier one", testID{"internal/client/assembly", "TestRunsOfASpoolReturnEveryIntactFrameInOrder"}, []edit{
		{"client/assembly/omission.go", " || w.isOrphan()", ""},
	}},
	{"R30", "A lost first part passes the gap of another writer", testID{"internal/client/assembly", "TestOrphanPassesNoGapOfAnotherWriter"}, []edit{
		{"client/assembly/orphan.go", "if part.UnixNanos < unixNanos {", "if part.UnixNanos < unixNanos {\nw.receiptCount = max(w.receiptCount, part.Request.Sequence)"},
	}},
	{"R30", "A split frame is begun before its loss is known", testID{"client", "TestAllowIncompleteOmitsASplitFrameThatIsNotHeld"}, []edit{
		{"../client/catoutput.go", "range group.Parts[1:] {", "range group.Parts[:0] {"},
	}},
	{"R32", "The later marks of a copy pass for a truncation", testID{"internal/client/spool", "TestCopyWithLaterMarksEndsWithItsLastWholeFrame"}, []edit{
		{"client/spool/marks.go", "identity != s.identity", "identity != s.identity && false"},
	}},
	{"R32", "Invalid marks without a segment pass for a new spool", testID{"internal/client/spool", "TestNextFrameDoesNotGoBackWithInvalidMarksAndADeletedSegment"}, []edit{
		{"client/spool/recover.go", "if !hasMarks && s.marksFile != nil &&", "if false &&"},
	}},
	{"R32", "A segment of v0.6 is truncated without its position", testID{"internal/client/spool", "TestSpoolOfVersion1DrainsAFullDisk"}, []edit{
		{"client/spool/spool.go", "if newest.isLegacy {", "if false {"},
	}},
	{"R32", "A restarted writer keeps its ID", nameWriterTest("TestClonedSpoolReusesNoNumber"), []edit{
		{"client/spool/spool.go", "s.end = s.end.startWriter(config.Writer)", "if len(s.segments) == 0 {\n\t\ts.end = s.end.startWriter(config.Writer)\n\t}"},
	}},
	{"R32", "A first part is sent before its predecessor has receipts", spoolCrashes, []edit{
		{"client/streamwriter/ledger.go", "next.Request.Sequence == 1 &&", "false &&"},
	}},
	{"R32", "A reader returns a writer before its predecessor", assemblyScripts, []edit{
		{"client/assembly/assembler.go", "return w.predecessor.Sequence > 0 &&", "return false &&"},
	}},
	{"R32", "A spool serves another prefix", nameWriterTest("TestSpoolIsLockedAndBound"), []edit{
		{"client/spool/recover.go", " || header.prefix != config.Prefix", ""},
		{"client/spool/marks.go", "binding != s.config.computeBinding()", "binding == 0"},
	}},
	{"R32", "A spool that starts during an outage serves another cluster", testID{"client", "TestSpoolStartsDuringAnOutageAndServesOnlyItsCluster"}, []edit{
		{"../client/streamwriter.go", "if m.ClusterID != s.clusterID {", "if false {"},
	}},
	{"R32", "A spool grows beyond its limit", nameWriterTest("TestFullSpoolBlocksAndDropsNothing"), []edit{
		{"client/streamwriter/spooling.go", "return s.usedBytes+requiredBytes <= config.LimitBytes", "return true"},
	}},
	{"R33", "A subscription starts without the chain that its epoch names", testID{"client", "TestSubscriptionWaitsForTheMapThatAnEpochNames"}, []edit{
		{"../client/watch.go", "if m.ChainsVersion >= projection.MapVersion {", "if true {"},
	}},
	{"R33", "A subscriber skips a restored object", nameScript("TestR33SubscriberGetsOnlyTheRestoredObjectsOfAPartialPack"), []edit{
		{"server/tail/tail.go", "if response.HasUnidentifiedLoss && list.AcceptsWaivedIntervals {", "if false {"},
	}},
	{"R33", "A subscriber gets a restored object that was written again", nameScript("TestR33SubscriberGetsAnObjectThatIsRestoredBehindItsPosition"), []edit{
		{"../client/watchchain.go", "if current.Name == entry.Name &&", "if false &&"},
	}},
	{"R33", "A frame waits for the scan of a failed chain", nameScript("TestR33FrameWaitsForNoOtherChainAfterAnEpochChange"), []edit{
		{"../client/follow.go", "if f.isScanning && f.hasNewEpoch.Load() {", "if false {"},
	}},
	{"R33", "A position lacks the dropped copy of a blob", lostReturnedCopy, []edit{
		{"../client/catreader.go", "r.merger.OnCopy = r.addCopy", ""},
	}},
	{"R33", "A position forgets its last blobs", lostReturnedCopy, []edit{
		{"../client/position.go", "s.lostBlobs = lostBlobs", ""},
	}},
	{"R31", "An older reader gets parts", nameScript("TestR31OnlyAReaderOfStreamsGetsAPartWithItsReceiptCount"), []edit{
		{"wire/protocol/stream.go", "if r.AcceptsStreamParts ||", "if true ||"},
	}},
	{"R31", "A head takes parts beside older tails", nameScript("TestR31HeadTakesNoPartBeforeTheUpgradeIsFinished"), []edit{
		{"format/cluster/stream.go", "m == nil || m.SelectFormat() < StreamFormat", "m == nil"},
	}},
	{"R32", "A head refuses the late retry of a part", nameScript("TestR32HeadStoresTheLateRetryOfAPart"), []edit{
		{"server/head/conflicts.go", " && !w.IsStreamPart()", ""},
	}},
	{"R33", "A push skips the check of the token", testID{"test/http", "TestRevokedSubscriberGetsNoLaterRecord"}, []edit{
		{"server/feed/feed.go", "return w.authorize()", "return nil"},
	}},
	{"R33", "A push is not confirmed", nameScript("TestR33MemberConfirmsItsEpochAfterTheRecordIsVisible"), []edit{
		{"server/feed/feed.go", "l.Epochs.Confirm(l.view); err != nil", "l.Epochs.Confirm(l.view); false"},
	}},
	{"R33", "A push precedes the commit record", nameScript("TestR33MemberPushesNoRecordBeforeItsCommitRecord"), []edit{
		{"server/feed/feed.go", "; !l.view.Replica.WaitForCommitRecord(", "; false && !l.view.Replica.WaitForCommitRecord("},
	}},
	{"R33", "A member behind the tail pushes", nameScript("TestR33MemberBehindTheTailHoldsNoSubscription"), []edit{
		{"server/feed/feed.go", "case !view.Replica.MayServeBytes():", "case false:"},
	}},
	{"R33", "A cursor of another epoch counts in this one", nameScript("TestR33CursorOfAnotherEpochNeedsTheIndex"), []edit{
		{"server/feed/recent.go", "w.After.Log != w.Epoch || ", ""},
	}},
	{"R33", "A slow subscriber skips the dropped records", testID{"internal/server/feed", "TestEachResponseHasEveryRecordOfItsIntervalOrNeedsAListing"}, []edit{
		{"server/feed/recent.go", " || w.start < l.start", ""},
	}},
	{"R33", "The answers of two members are both delivered", restartedStreams, []edit{
		{"../client/watch.go", "m.after.Compare(w.quietStart) < 0 || update.interval.End.Compare(w.cursor) <= 0", "false"},
	}},
	{"R33", "A resumed subscriber skips the rest of an interval", restartedStreams, []edit{
		{"../client/watchobjects.go", "o.listIntervals(ctx, 0)", "nil"},
	}},
	{"R33", "A listing ignores its interval", restartedStreams, []edit{
		{"../client/watchchain.go", " Interval: interval, IsBrief", " IsBrief"},
	}},
	{"R33", "A subscriber ignores an added chain", nameScript("TestR33SubscriberFollowsAnAddedChain"), []edit{
		{"../client/watch.go", "\tc := s.client\n\tfor id :=", "\tif len(s.chainSignals) > 0 {\n\t\treturn\n\t}\n\tc := s.client\n\tfor id :="},
	}},
})
