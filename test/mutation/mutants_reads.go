package main

var cachedReadTest = testID{"internal/storage", "TestReadCachedReturnsOnlyVisibleVerifiedBytes"}

// Mutants of the reads from RAM, and of those that members other than the tail serve.
var _ = registerMutants([]mutant{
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
		{"server/lookup/current.go", " || replica.IsTail()", " || true"},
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
		{"../client/memberread.go", "isDue = !now.Before(wakeTime)", "wakeTime = now.Add(maxWait)"},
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
