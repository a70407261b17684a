package main

// Mutants of lookups and proofs of absence.
var _ = registerMutants([]mutant{
	{"R8", "Absence needs no coverage", nameScript("TestR8IncompleteTailNeedsAPeerToProveAbsence"), []edit{
		{"server/lookup/finder.go", "len(provisional) == 0 && search.isCoveredBy(&response)", "len(provisional) == 0"},
	}},
	{"R8", "Coverage of the current log suffices", nameScript("TestR8IncompleteTailNeedsAPeerToProveAbsence"), []edit{
		{"server/lookup/gaps.go", "number < request.FromEpoch", "number < history.Length()"},
	}},
	{"R8", "A provisional seal proves absence", nameScript("TestR12SealIsProvisionalUntilEveryRestartedMemberIsHeard"), []edit{
		{"server/lookup/finder.go", "len(provisional) == 0 && search.isCoveredBy(&response)", "search.isCoveredBy(&response)"},
	}},
	{"R8", "The write-once check needs no proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"server/head/conflicts.go", "case err != nil:\n\t\treturn nil, err\n", ""},
	}},
	{"R8", "Creating an object needs no proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"server/head/slots.go", "case err != nil:\n\t\treturn nil, err\n\tcase len(objects)", "case len(objects)"},
	}},
	{"R8", "A missing reservation needs no proof", nameScript("TestR8MissingReservationNeedsProof"), []edit{
		{"server/head/conflicts.go", "err == nil && (len(reservations)", "(len(reservations)"},
	}},
	{"R8", "A failed index read is an empty result", testID{"internal/storage", "TestDamagedIndexFailsLookupsUntilItIsRebuilt"}, []edit{
		{"storage/read.go", `return nil, fmt.Errorf("catalog %s: %w", handle.Directory, err)`, "return nil, nil"},
		{"storage/read.go", "\treturn search.Finish()\n}", "\tentries, _ := search.Finish()\n\treturn entries, nil\n}"},
	}},
	{"R8", "A plain retry fails without proof", nameScript("TestR8IncompleteHeadNeedsAPeerToProveAbsence"), []edit{
		{"server/head/conflicts.go", `h.Logger.Debug("deduplication miss is unproven", "error", err)`, "return &record.Entry{}, nil"},
	}},
	{"R8", "A listing may name a stale map", nameScript("TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt"), []edit{
		{"server/tail/tail.go", "list.MapVersion < required", "false && list.MapVersion < required"},
	}},
	{"R8", "A new chain does not wait for the older ones", nameScript("TestR8AddedChainStartsOnlyOnceOlderChainsRefuseListingsWithoutIt"), []edit{
		{"server/manager/proposal.go", "p.checkOlderChains()", "error(nil)"},
	}},
	{"R8", "A file of another history is `unwritten`", nameScript("TestR8FileOfAnotherHistoryIsNeverUnwritten"), []edit{
		{"server/lookup/finder.go", " || !view.History.Contains(file.Epoch)", ""},
	}},
	{"R8", "A block is not verified on read", nameScript("TestR8DamagedBlockIsReadFromAPeerAndRepaired"), []edit{
		{"format/record/record.go", "checksum.Compute(block) != e.BlockChecksum(", "false && checksum.Compute(block) != e.BlockChecksum("},
	}},
	{"R8", "A damaged block is not repaired", nameScript("TestR8DamagedBlockIsReadFromAPeerAndRepaired"), []edit{
		{"server/lookup/payload.go", "f.Store.ReportDamage(location.Log, location.Batch)", ""},
	}},
})
