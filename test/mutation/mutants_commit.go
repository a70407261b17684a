package main

// Mutants of commits, receipts and write-once checks.
var _ = registerMutants([]mutant{
	{"R1", "The tail commits on its own sync", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"server/replication/commit/commit.go", "min(s.durable, max(s.upstreamDurable, s.findDirectDurable()))", "s.durable"},
	}},
	{"R1", "A member announces a batch before its own sync", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"server/replication/commit/commit.go", "min(s.durable, max(s.upstreamDurable,", "min(s.received, max(s.upstreamDurable,"},
	}},
	{"R1", "A segment is not synced", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"base/filesystem/durable.go", "return file.Sync()", "return nil"},
	}},
	{"R1", "Uncommitted records are visible", nameScript("TestR1RecordCommitsOnlyAfterEveryMemberSynced"), []edit{
		{"server/lookup/finder.go", "uint64 { return history.VisibleLength(log, request.Watermark) }", "uint64 { return history.VisibleLength(log, 1<<62) }"},
	}},
	{"R1", "The head does not verify the payload", nameScript("TestR1EveryMemberVerifiesWhatItReceives"), []edit{
		{"server/head/head.go", "actual != w.Checksum", "false && actual != w.Checksum"},
	}},
	{"R1", "A successor does not verify the payloads", nameScript("TestR1EveryMemberVerifiesWhatItReceives"), []edit{
		{"server/replication/link/receiver.go", "decoded.VerifyRemaining(validBlocks); err != nil", "decoded.VerifyRemaining(validBlocks); false"},
	}},
	{"R1", "A receipt precedes the commit record", nameScript("TestR1AcknowledgedWriteWithALostSectorIsNotUnwritten"), []edit{
		{"server/replication/batcher/batcher.go", "pending.Offset >= recordedWatermark", "false"},
	}},
	{"R1", "A read precedes the commit record", nameScript("TestR1NoAnswerRestsOnACommitThatIsNotRecorded"), []edit{
		{"server/lookup/commitrecord.go", "if end == 0 ||", "if end >= 0 ||"},
	}},
	{"R1", "A seal does not fail the writes that wait for a commit record", nameScript("TestR1SealRecordsACommitThatHasNoRecord"), []edit{
		{"server/replication/batcher/batcher.go", "slices.Concat(b.unrecorded, b.window)", "b.window"},
	}},

	{"R2", "A one-member epoch takes writes", nameScript("TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite"), []edit{
		{"format/cluster/projection.go", "len(c.Members) >= 2", "len(c.Members) >= 1"},
	}},
	{"R2", "A receipt always counts 3 copies", nameScript("TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite"), []edit{
		{"server/head/head.go", "Copies: len(view.Projection.Members)", "Copies: 3"},
	}},
	{"R2", "A redirect counts the owner's members", nameScript("TestR2RedirectDoesNotCountTheOwnersMembers"), []edit{
		{"server/head/head.go", "if entry.Kind == record.KindRedirect", "if false"},
	}},

	{"R3", "The claim is released before the commit", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"server/head/conflicts.go", "err == nil {\n\t\treturn h.submitWrite(w)", "err == nil {\n\t\tdefer h.claims.release(w.claim)\n\t\treturn h.submitWrite(w)"},
	}},
	{"R3", "Only equal ranges exclude each other", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"server/head/claims.go", "other.claimed.Overlaps(claimed)", "other.claimed == claimed"},
	}},
	{"R3", "An object name is not claimed", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"server/head/conflicts.go", "claimKey{object: w.Name}", "claimKey{request: w.Record.Request}"},
	}},
	{"R3", "A written range is written again", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"server/head/conflicts.go", "case len(chunks) > 0:", "case false:"},
	}},
	{"R3", "An object is created again", nameScript("TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits"), []edit{
		{"server/head/conflicts.go", `protocol.Errorf(protocol.Written, "object %q exists", w.Name)`, "nil"},
	}},
	{"R3", "A write needs no reservation", nameScript("TestR3WriteMustLieInsideOneReservation"), []edit{
		{"server/head/conflicts.go", "len(reservations) == 0 || !", "len(reservations) > 0 && !"},
	}},
	{"R3", "A write may cross the end of a reservation", nameScript("TestR3WriteMustLieInsideOneReservation"), []edit{
		{"server/head/conflicts.go", ".Contains(w.Range())", ".Overlaps(w.Range())"},
	}},
})
