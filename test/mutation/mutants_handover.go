package main

var (
	headHandoverTest    = testID{"internal/server/head", "TestHandleAfterAHandover"}
	tailHandoverTest    = testID{"internal/server/tail", "TestReadManifestAfterAHandover"}
	consultTest         = testID{"internal/server/handover", "TestConsultNeedsEveryEarlierOwnerForAnAbsence"}
	directoryTest       = testID{"internal/server/handover", "TestOnlyAnEmptyDirectorySavesTheRequest"}
	frozenAnswerTest    = testID{"internal/server/handover", "TestAnswerNeedsTheFreezeAndAProof"}
	publicationTest     = testID{"internal/server/handover", "TestHandoverIsPublishedOnceEveryMemberHasStoredIt"}
	slotRoleTest        = testID{"internal/format/cluster", "TestResolveSlotAcrossAHandBack"}
	handoverSeedsTest   = testID{"internal/testing/simulation", "TestHandoverSeeds"}
	proposalOfGrantTest = testID{"internal/server/manager", "TestHandoverNeedsFinalSeals"}
)

// Mutants of the handover of slots.
var _ = registerMutants([]mutant{
	{"R19", "A freeze takes effect only with the map", slotRoleTest, []edit{
		{"format/cluster/handover.go", "isGranted && handover.Epoch.Number > role.FreezeEpoch", "isGranted && false"},
	}},
	{"R19", "A slot that was handed back stays frozen", slotRoleTest, []edit{
		{"format/cluster/handover.go", "isGranted && handover.Epoch.Number > role.FreezeEpoch", "isGranted"},
	}},
	{"R19", "A history without the freeze serves a later tenure", slotRoleTest, []edit{
		{"format/cluster/handover.go", "!history.Contains(tenure.End)", "false"},
	}},
	{"R19", "A map may hand over another chain's slots", testID{"internal/format/cluster", "TestValidateHandovers"}, []edit{
		{"format/cluster/handover.go", " || !owned[handover.Chain].Contains(slots)", ""},
	}},
	{"R19", "An operator may change the handovers", testID{"internal/format/cluster", "TestValidateHandovers"}, []edit{
		{"format/cluster/change.go", "!reflect.DeepEqual(next.Handovers", "false && !reflect.DeepEqual(next.Handovers"},
	}},
	{"R19", "Slots are frozen behind a provisional seal", proposalOfGrantTest, []edit{
		{"server/manager/proposal.go", "return !s.IsFinal()", "return false"},
	}},
	{"R19", "A handover is published before every member has it", publicationTest, []edit{
		{"server/handover/coordinator.go", "mayStart && isStoredByAll(view.Projection, members)", "mayStart"},
	}},
	{"R19", "Frozen slots are granted again", publicationTest, []edit{
		{"server/handover/coordinator.go", " || m.FindUnpublishedHandover(base.History) != nil", ""},
	}},
	{"R19", "A frozen slot takes a new object", headHandoverTest, []edit{
		{"server/head/slots.go", "&objects[0])\n\tcase !role.IsOwner:", "&objects[0])\n\tcase false:"},
	}},
	{"R19", "A frozen slot takes a new key", headHandoverTest, []edit{
		{"server/head/slots.go", "query, original)\n\tcase !role.IsOwner:", "query, original)\n\tcase false:"},
	}},
	{"R19", "A frozen slot reports an absence", tailHandoverTest, []edit{
		{"server/tail/manifest.go", "case !role.IsOwner:", "case false:"},
	}},
	{"R19", "The write-once check skips the earlier owners", handoverSeedsTest, []edit{
		{"server/head/slots.go", "Consult(role.Earlier, query, false)\n\tif", "Consult(nil, query, false)\n\tif"},
	}},
	{"R19", "The deduplication check skips the earlier owners", handoverSeedsTest, []edit{
		{"server/head/slots.go", "Consult(role.Earlier, query, false)\n\tendEpoch", "Consult(nil, query, false)\n\tendEpoch"},
	}},
	{"R19", "A read skips the earlier owners", handoverSeedsTest, []edit{
		{"server/tail/manifest.go", "Consult(role.Earlier,", "Consult(nil,"},
	}},
	{"R19", "A listing skips the later owners", handoverSeedsTest, []edit{
		{"../client/list.go", "coversAllChains || chain.Slots", "query.Kind != protocol.QueryObjects || chain.ID == 0 && chain.Slots"},
	}},
	{"R19", "A listing of the first owners is served after a handover", testID{"internal/server/tail", "TestListAfterAHandoverMustCoverAllChains"}, []edit{
		{"server/tail/tail.go", "!list.CoversAllChains", "false"},
	}},
	{"R19", "A new object needs no proof of an earlier owner", headHandoverTest, []edit{
		{"server/head/slots.go", "ReferTo(earlier.Chain)\n\t}\n\treturn nil, err", "ReferTo(earlier.Chain)\n\t}\n\treturn nil, nil"},
	}},
	{"R19", "A new key needs no proof of an earlier owner", headHandoverTest, []edit{
		{"server/head/slots.go", "case err != nil:\n\t\treturn nil, err\n\tcase earlier.Outcome", "case earlier.Outcome"},
	}},
	{"R19", "A key's miss in frozen logs needs no proof", headHandoverTest, []edit{
		{"server/head/conflicts.go", "w.hasKey() || w.IsPinned", "w.hasKey() && search.EndEpoch == 0 || w.IsPinned"},
	}},
	{"R19", "A 404 needs no proof of an earlier owner", tailHandoverTest, []edit{
		{"server/tail/manifest.go", "\tcase err != nil:\n\t\treturn foundObject{}, err\n", "\tcase err != nil:\n"},
	}},
	{"R19", "An earlier owner's forward is ignored", headHandoverTest, []edit{
		{"server/head/slots.go", "earlier.Outcome == protocol.FrozenForwarded && !w.NamesFile()", "false"},
	}},
	{"R19", "A failed earlier owner counts as an absence", consultTest, []edit{
		{"server/handover/resolver.go", "findOutcome(0, protocol.FrozenFailed, protocol.FrozenPresent)", "findOutcome(0, protocol.FrozenPresent)"},
	}},
	{"R19", "The fastest owner decides a key", consultTest, []edit{
		{"server/handover/resolver.go", "findOutcome(protocol.FrozenPresent); index >= 0 && !c.query.IsForKey()", "findOutcome(protocol.FrozenPresent); index >= 0"},
	}},
	{"R19", "A server without the freeze answers for it", frozenAnswerTest, []edit{
		{"server/handover/answer.go", "!view.History.Contains(frozen.End)", "false"},
	}},
	{"R19", "An earlier owner reports an absence without proof", frozenAnswerTest, []edit{
		{"server/handover/answer.go", "return search.SelectMatch(result.Entries), selectPresence(result), err", "_ = err\n\treturn search.SelectMatch(result.Entries), selectPresence(result), nil"},
		{"server/handover/answer.go", "\tobject := search.SelectMatch(result.Entries)", "\terr = nil\n\tobject := search.SelectMatch(result.Entries)"},
	}},
	{"R19", "A record after the freeze counts", testID{"internal/server/lookup", "TestSearchEndsAtTheFreeze"}, []edit{
		{"server/lookup/search.go", "return !s.coversEpoch(entry.Location.Log.Number)", "return false"},
	}},
	{"R19", "A later entry hides a directory's earlier ones", testID{"internal/server/lookup", "TestSearchEndsAtTheFreeze"}, []edit{
		{"server/lookup/search.go", "s.Kind != protocol.QueryObjects", "true"},
	}},
	{"R19", "A directory without an answer counts as empty", directoryTest, []edit{
		{"server/handover/directories.go", "l.directories.Remove(directory)", "l.directories.Add(directory, directoryEmpty)"},
	}},
	{"R19", "A directory counts as empty before the answer", directoryTest, []edit{
		{"server/handover/directories.go", "return state == directoryEmpty,", "return true,"},
	}},
	{"R19", "An empty directory answers for a key", directoryTest, []edit{
		{"server/handover/directories.go", "query.IsForKey() || ", ""},
	}},
	{"R7", "A manifest is read without a confirmation", tailHandoverTest, []edit{
		{"server/tail/tail.go", "t.serveConfirmed(request, read.Epoch, func(view *epoch.View) error { return t.readManifest(", "func(serve func(*epoch.View) error) {\nview, _ := t.Epochs.Admit(read.Epoch)\nif err := serve(view); err != nil {\nrequest.Fail(err)\n}\n}(func(view *epoch.View) error { return t.readManifest("},
	}},
})
