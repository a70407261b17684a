package main

var _ = registerMutants([]mutant{
	{"R11", "Damaged copies are not merged before a seal", nameScript("TestR11DamagedCopiesAreMergedBeforeTheSeal"), []edit{
		{"server/manager/fragments.go", "if len(ranges) == 0 {", "if true {"},
	}},
	{"R11", "The watermark of a merged header is ignored", nameScript("TestR1AcknowledgedWriteWithALostSectorIsNotUnwritten"), []edit{
		{"server/manager/fragments.go", "if committed.Start < committed.End {", "if false {"},
	}},
	{"R11", "A final seal corrects no flipped bit", nameScript("TestR11UnacknowledgedBatchOnTheOnlyMemberLeftIsNotLost"), []edit{
		{"server/manager/fragments.go", "CorrectsBits: open.IsFinal()", "CorrectsBits: false"},
	}},
	{"R11", "Two copies of one block are not spliced", testID{"internal/format/batch", "TestMerge"}, []edit{
		{"format/batch/merge.go", "if start == end {", "if true {"},
	}},
	{"R11", "A batch that is corrupt everywhere ends the log", nameScript("TestR11MetadataThatIsCorruptEverywhereIsLostAndNotUnwritten"), []edit{
		{"server/seal/seal.go", "} else if seal.IsFinal() {", "} else if false {"},
	}},
	{"R11", "A flipped bit among zeros counts as a torn write", nameScript("TestR11BatchThatIsCorruptEverywhereIsLostAndNotUnwritten"), []edit{
		{"base/checksum/bitflip.go", "change == syndrome", "false && change == syndrome"},
	}},
	{"R11", "The intact blocks of a corrupt batch are not served", nameScript("TestR11BatchThatIsCorruptEverywhereIsLostAndNotUnwritten"), []edit{
		{"storage/fragments.go", "s.adoptBatches(stored, r.End)", "s.adoptBatches(stored, 0)"},
	}},
	{"R11", "A sector of zeros counts as corruption", nameScript("TestR11WriteThatIsTornEverywhereEndsTheLog"), []edit{
		{"format/batch/damage.go", "return bytes.Count(", "return false && bytes.Count("},
	}},
	{"R11", "A sector of stale bytes counts as corruption", nameScript("TestR11WriteThatIsTornEverywhereEndsTheLog"), []edit{
		{"format/batch/damage.go", "equalCount <= SectorBytes/2", "equalCount < 0"},
	}},
	{"R11", "The only member's corrupt batch ends the log", testID{"internal/server/seal", "TestResolveCoversACorruptBatchOnTheOnlyMemberLeft"}, []edit{
		{"server/seal/seal.go", "if len(remaining) < 2 {", "if len(remaining) < 0 {"},
	}},
	{"R11", "One corrupt copy extends the log", nameScript("TestR11WriteThatIsTornEverywhereEndsTheLog"), []edit{
		{"server/seal/seal.go", "if len(remaining) < 2 {", "if len(remaining) < 4 {"},
	}},
	{"R12", "A member with a damaged copy counts as heard", nameScript("TestR12MemberWithADamagedCopyReportsAgain"), []edit{
		{"server/seal/seal.go", "= addFragments(log.Held, log.Fragments)", "= log.Held"},
	}},
	{"R12", "A member whose damaged copy was not fetched counts as heard", nameScript("TestR12MemberWhoseDamagedCopyIsNotFetchedIsNotHeard"), []edit{
		{"server/manager/fragments.go", "report.HasAllDisks = false", ""},
	}},
	{"R12", "A member that cannot read its damaged copy counts as heard", nameScript("TestR12MemberThatCannotReadItsDamagedCopyIsNotHeard"), []edit{
		{"server/manager/report.go", "err)\n\t\t\thasReadAll = false", "err)"},
	}},
	{"R15", "Damaged headers below the watermark are not merged", nameScript("TestR15DamagedHeadersOfARecordedBatchAreMerged"), []edit{
		{"server/manager/report.go", "!indexed.Contains(recent)", "false && !indexed.Contains(recent)"},
	}},
	{"R14", "A restore ignores the copies that peers have not indexed", nameScript("TestR14RestoreMergesTheCopiesThatPeersHaveNotIndexed"), []edit{
		{"server/repair/fill.go", "err == nil || isRefusal", "err == nil && !isRefusal"},
	}},
})
