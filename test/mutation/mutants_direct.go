package main

// Mutants of the direct streams between the members and the tail.
var _ = registerMutants([]mutant{
	{"R1", "One member's direct offset commits", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/commit/commit.go", "slices.Min(s.directDurables)", "slices.Max(s.directDurables)"},
	}},
	{"R1", "The tail does not wait for the middle's direct offset", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/commit/commit.go", "slices.Min(s.directDurables)", "slices.Min(s.directDurables[:1])"},
	}},
	{"R1", "A direct offset precedes the sync", nameScript("TestR1DirectCommitNeedsEveryMembersSync"), []edit{
		{"server/replication/commit/commit.go", "s.received = logRange.End", "s.received = logRange.End; s.sendDurable(Direct, s.received)"},
	}},
	{"R1", "A repairing member sends the watermark past the tail", nameScript("TestR1RepairingMemberSendsNoWatermarkPastTheTail"), []edit{
		{"server/replication/commit/commit.go", " && !p.HasRepairingMember", ""},
	}},
	{"R1", "A batch from the lanes is not verified", nameScript("TestR1DamagedPieceIsRefusedAndTheStreamResumes"), []edit{
		{"server/replication/link/receiver.go", "decoded.VerifyRemaining(validBlocks); err != nil", "decoded.VerifyRemaining(validBlocks); false"},
	}},
	{"R12", "A member ignores the watermark in a batch", nameScript("TestR12MemberLearnsTheWatermarkFromABatch"), []edit{
		{"server/replication/commit/commit.go", "s.commitThrough(min(headerWatermark, s.durable))", ""},
	}},
	{"P5", "The head keeps to a silent direct stream", nameScript("TestP5BrokenDirectStreamIsBypassed"), []edit{
		{"server/replication/commit/commit.go", "if s.watermark < s.dueOffset {", "if false {"},
	}},
	{"P5", "A direct watermark needs no direct offset of the middle", nameScript("TestP5MemberWithoutDirectStreamsDelaysNoCommit"), []edit{
		{"server/replication/commit/commit.go", "min(s.watermark, s.findDirectDurable())", "s.watermark"},
	}},
})
