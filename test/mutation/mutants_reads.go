package main

var (
	cachedReadTest = testID{"internal/storage", "TestReadCachedReturnsOnlyVisibleVerifiedBytes"}
	readBatchTest  = testID{"internal/server/tail", "TestReadJoinsNoConfirmationThatHasStarted"}
)

// Mutants of the reads from RAM, and of those that members other than the tail serve.
var _ = registerMutants([]mutant{
	{"R7", "A read joins a confirmation that has started", readBatchTest, []edit{
		{"server/tail/cached.go", " || b.latest.confirmationCount != count", ""},
	}},
	{"R7", "A batch of reads ignores a failed confirmation", readBatchTest, []edit{
		{"server/tail/cached.go", "if confirmationErr != nil {", "if false {"},
	}},
	{"R8", "A cached block is not verified", cachedReadTest, []edit{
		{"storage/cachedread.go", "blocks)) > 0 {", "blocks)) < 0 {"},
	}},
	{"R1", "A cached read returns an invisible run of a pack", cachedReadTest, []edit{
		{"storage/cachedread.go", "run.LastBatchEnd <= visibleLength(run.Log) && ", ""},
	}},
	{"R1", "A cached read leaves its invisible end unfilled", testID{"internal/storage", "TestReadCachedJoinsChunksUpToTheVisibleLength"}, []edit{
		{"storage/cachedread.go", " || chunks[len(chunks)-1].Range().End < bounds.End", ""},
	}},
	{"R8", "A cached read returns a chunk of a waived range", cachedReadTest, []edit{
		{"storage/cachedread.go", "!isFound || slices", "!isFound || false && slices"},
	}},
	{"R7", "A member reports absence at its own watermark", nameScript("TestR7MemberDoesNotDenyWhatTheTailMayHaveReturned"), []edit{
		{"server/lookup/current.go", "if exposedEnd <= view.FindReadWatermark() {", "if true {"},
	}},
	{"R7", "The head of two members with marks lists at its own watermark", nameScript("TestR7NoAnswerGoesBackwardBetweenTwoMembers"), []edit{
		{"server/epoch/visibility.go", "case v.sharesWatermarks():", "case v.Projection.HasMarks():"},
	}},
	{"R7", "A member relies on the answer of a restarted head", nameScript("TestR7MiddleDoesNotDenyWhatARestartedHeadHasForgotten"), []edit{
		{"server/epoch/visibility.go", "!hasWatermark || ", ""},
	}},
	{"R7", "A member lists at its own watermark", nameScript("TestR7NoAnswerGoesBackwardBetweenMembers"), []edit{
		{"server/tail/tail.go", "return t.Finder.FindCurrent(view, search)", "return t.Finder.(*lookup.Finder).FindResult(view, search)"},
	}},
	{"R7", "A member reports an object absent at its own watermark", nameScript("TestR7NoAnswerGoesBackwardBetweenMembers"), []edit{
		{"server/tail/manifest.go", "t.Finder.FindCurrent(", "t.Finder.(*lookup.Finder).FindResult("},
	}},
	{"R7", "A member ignores that a file has grown", nameScript("TestR7NoAnswerGoesBackwardBetweenMembers"), []edit{
		{"server/lookup/current.go", " && a.Range() == b.Range()", ""},
	}},
	{"R7", "A member reports absence without a proof for what it has received", nameScript("TestR7MemberNeedsAProofUpToItsReceivedOffset"), []edit{
		{"server/lookup/current.go", "return err == nil && slices", "return err != nil || slices"},
	}},
	{"R7", "A member waits for every commit", nameScript("TestR7MemberReportsAbsenceWhileTheTailIsStalled"), []edit{
		{"server/lookup/current.go", "return err == nil && slices", "return false && err == nil && slices"},
	}},
	{"R7", "Reads stay at a slow tail", nameScript("TestR7ClientReadsWhileTheTailIsSlow"), []edit{
		{"../client/memberread.go", "wakeTime = e.findHedgeTime(e.call, 0, m.tailStartBytes, delay, now)", "wakeTime = now.Add(maxWait)"},
	}},
	{"R7", "A large read stays at a tail that holds it", nameScript("TestR7LargeReadLeavesATailThatHoldsIt"), []edit{
		{"../client/memberread.go", "case hasMemberCall || !e.isInFlight():", "case hasMemberCall || !e.isInFlight() || e.sizeBytes > maxSmallReadBytes:"},
	}},
	{"R7", "A large read waits for a trickle from the tail", nameScript("TestR7LargeReadLeavesATailThatAnotherMemberHasOvertaken"), []edit{
		{"client/placement/largereader.go", "if rank != read.Rank &&", "if false && rank != read.Rank &&"},
	}},
	{"R7", "A large read is repeated during its transfer", nameScript("TestR7LargeReadsOnSlowLinksAreTransferredOnce"), []edit{
		{"../client/memberread.go", "!class.IsLarge() {", "true {"},
	}},
	{"R18", "Queued reads are hedged", testID{"client", "TestQueuedReadsGetNoHedge"}, []edit{
		{"client/placement/member.go", "s.lastResponses[class][rank] = response{now, latency}", ""},
	}},
	{"R18", "Reads pass a busy server's pacer", testID{"internal/wire/transport", "TestBusyServerDefersReadsAndListingsButNoWriteOrHeartbeat"}, []edit{
		{"wire/transport/connection.go", "if !request.isPaced() {", "if true {"},
	}},
	{"R7", "A member ignores the watermark of the tail's confirmation", nameScript("TestR7MembersTogetherKnowWhatTheTailHasReturned"), []edit{
		{"server/epoch/admission.go", "view.raiseSharedWatermark(request.Watermark)", ""},
	}},
	{"R7", "A member ignores the watermarks of its own confirmation", nameScript("TestR7MiddleLearnsOfReceiptsFromTheHead"), []edit{
		{"server/epoch/visibility.go", "e.view.raiseSharedWatermark(watermark)", ""},
	}},
	{"R7", "The tail returns records whose commit only it knows", nameScript("TestR7TailReturnsNothingThatItCommitsDuringItsConfirmation"), []edit{
		{"server/epoch/visibility.go", "if v.sharesWatermarks() && v.Replica.IsTail() {", "if false {"},
	}},
	{"R7", "The tail shares its watermark with nobody", testID{"internal/server/epoch", "TestTailNeedsAMemberBeforeItForANewWatermark"}, []edit{
		{"server/epoch/visibility.go", "|| e.isDelivered ||", "|| true ||"},
	}},
	{"R7", "A member relies on some of the members before the tail", testID{"internal/server/epoch", "TestMemberNeedsTheTailOrEveryMemberBeforeIt"}, []edit{
		{"server/epoch/visibility.go", "e.heardCount == e.view.findTailIndex()-1", "e.heardCount > 0"},
	}},
	{"R7", "A member behind the tail shares its watermark", testID{"internal/server/epoch", "TestOnlyThreeOrMoreMembersUpToTheTailShareWatermarks"}, []edit{
		{"server/epoch/visibility.go", "max(cluster.ReplicaCount-1, v.Replica.Index)", "cluster.ReplicaCount-1"},
	}},
	{"R7", "A member behind the tail returns bytes", nameScript("TestR7MemberBehindTheTailServesNoRead"), []edit{
		{"server/replication/replica.go", "return r.Index <=", "return true || r.Index <="},
	}},
	{"R7", "Only the tail confirms its epoch", nameScript("TestR7EarlierMemberServesNoReadAfterANewerEpoch"), []edit{
		{"server/tail/tail.go", "t.Epochs.StartConfirmation(view, ", "func(done func(error)) {\nif view.Replica.IsTail() {\nt.Epochs.StartConfirmation(view, done)\n} else {\ndone(nil)\n}\n}("},
	}},
	{"R7", "Only the tail returns bytes", nameScript("TestR7EarlierMembersReturnVisibleBytesWhileTheTailIsSilent"), []edit{
		{"server/replication/replica.go", "return r.Index <=", "return r.Index =="},
	}},
})
