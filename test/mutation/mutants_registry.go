package main

// Mutants of registry recovery.
var _ = registerMutants([]mutant{
	{"R16", "A restarted registry node votes without catching up", testID{"internal/registry/embedded", "TestSelectMode"}, []edit{
		{"registry/embedded/mode.go", "quorum != nil {", "quorum != nil && !o.hasData {"},
	}},
	{"R16", "A registry node resumes from a copy", testID{"internal/registry/embedded", "TestSelectMode"}, []edit{
		{"registry/embedded/mode.go", "o.stampErr != nil", "false && o.stampErr != nil"},
	}},
	{"R16", "A registry node does not check its stamp", testID{"test/registry", "TestRestoredMinorityJoinsInRestartOfAllNodes"}, []edit{
		{"registry/embedded/node.go", "stampErr: n.directory.checkStamp(), ", ""},
	}},
	{"R16", "A registry node resumes from a restored log", testID{"test/registry", "TestNodeWithOnlyItsLogRestoredDoesNotResume"}, []edit{
		{"registry/embedded/directory.go", "stamp.CheckLogIndex(d.path, lastIndex)", "stamp.CheckLogIndex(d.path, lastIndex+1000)"},
	}},
	{"R16", "A removed learner that knows a leader does not rejoin", testID{"test/registry", "TestResumedLearnerRejoinsAfterItsRemoval"}, []edit{
		{"registry/embedded/member.go", " && waitForCatchUp(ctx, etcd.Server) == nil {", " {"},
	}},
	{"R16", "A copy of the stamp passes", testID{"internal/registry/stamp", "TestEveryRestoreIsDetected"}, []edit{
		{"registry/stamp/stamp.go", "actual != expected {", "actual.Name != expected.Name {"},
	}},
	{"R16", "A running registry node stamps restored files", testID{"internal/registry/stamp", "TestEveryRestoreIsDetected"}, []edit{
		{"registry/stamp/stamp.go", "if err := s.compareFile(); err != nil {", "if err := s.compareFile(); false {"},
	}},
	{"R16", "A chain is added although a silent server may know another", testID{"internal/ops/admin", "TestPlansDescribeCopiesOrRefuse"}, []edit{
		{"ops/admin/growth.go", "len(silent) == 0", "len(silent) <= 1"},
	}},
	{"R16", "An empty registry node starts a new registry", testID{"internal/registry/embedded", "TestSelectMode"}, []edit{
		{"registry/embedded/mode.go", "emptyCount < len(o.peers)", "false && emptyCount < len(o.peers)"},
	}},
	{"R16", "A server with a newer stored epoch acts as the second server", nameScript("TestR16RestartedServerStopsAStaleTailAfterARollback"), []edit{
		{"server/epoch/admission.go", " || view.History.Length() > id.Number", ""},
	}},
	{"R16", "Servers use an emptied registry", nameScript("TestR16EmptyRegistryIsNotUsed"), []edit{
		{"server/topology/tracker.go", "case version == 0:", "case version == 0 && known.Map != nil: return t.restoreMap(known.Map, known.Map); case version == 0:"},
	}},
	{"R16", "Epochs are not restored after a rollback", nameScript("TestR16ServersRestoreWhatTheRegistryLost"), []edit{
		{"server/epoch/catchup.go", "len(projections) == 0 && history.Length() > 0", "false && len(projections) == 0 && history.Length() > 0"},
	}},
	{"R16", "A proposal does not name its parent", nameScript("TestR16ProposalInFlightDoesNotFollowAnotherParent"), []edit{
		{"server/manager/proposal.go", "p.base.History.Find(projection.Epoch-1)", "nil"},
	}},
	{"R16", "The registry does not compare the parent", testID{"internal/registry/etcdregistry", "TestProjectionFollowsOnlyItsParent"}, []edit{
		{"registry/etcdregistry/registry.go", "newPrefixComparisons(parentKey, entry.ParentPrefix)...", "newPrefixComparisons(parentKey, entry.ParentPrefix)[:1]..."},
	}},
	{"R16", "A registry node with a damaged projection reports its latest epoch", testID{"test/registry", "TestNodeWithADamagedParentReportsNoOldEpoch"}, []edit{
		{"registry/etcdregistry/registry.go", "CountOnly: !registry.IsChainStream(stream)", "CountOnly: true"},
	}},
	{"R16", "The map is not restored after a rollback", nameScript("TestR16ServersRestoreWhatTheRegistryLost"), []edit{
		{"server/topology/tracker.go", "committed.Version < known.MapVersion()", "false && committed.Version < known.MapVersion()"},
	}},
	{"R16", "A conflict with the registry does not halt the chain", nameScript("TestR16ConflictWithTheRegistryHaltsTheChain"), []edit{
		{"server/epoch/tracker.go", "t.Halt(err)", ""},
	}},
	{"R16", "A conflict with a peer does not halt the chain", nameScript("TestR16ConflictWithAPeerHaltsTheChain"), []edit{
		{"server/manager/heartbeat.go", "view.History.Contradicts(heartbeat.Epoch)", "false && view.History.Contradicts(heartbeat.Epoch)"},
	}},
	{"R16", "A frozen server keeps serving", nameScript("TestR16FrozenServerStopsServing"), []edit{
		{"server/manager/report.go", "m.Epochs.SealThrough(view.History.Length())", "_ = view"},
	}},
	{"R16", "A rebuild does not seal the servers", testID{"test/admin", "TestRebuildSealsEveryServerBeforeItStoresAnEpoch"}, []edit{
		{"ops/admin/rebuild.go", "s.freezeServers(ctx, plan.buildSurvivorMap())", "nil"},
	}},
	{"R16", "A rebuild does not hear every server", testID{"test/admin", "TestRegistryIsRebuilt"}, []edit{
		{"ops/admin/rebuild.go", "return listUsableServers(m)[len(m.Spares):] }", "return listUsableServers(m)[len(m.Spares):][:1] }"},
	}},
	{"R16", "A rebuild discards a branch with receipts", testID{"internal/ops/admin", "TestPlanRestorationKeepsEveryReceipt"}, []edit{
		{"ops/admin/branches.go", "selected.history.Contradicts(last)", "false && selected.history.Contradicts(last)"},
	}},
	{"R16", "A rebuild ignores a commit that a member forgot", testID{"internal/ops/admin", "TestPlanRestorationKeepsEveryReceipt"}, []edit{
		{"ops/admin/branches.go", "if hasCommit ||", "if false && hasCommit ||"},
	}},
	{"R16", "A server discards an epoch with a commit", nameScript("TestR16EpochWithACommitIsNeverDiscarded"), []edit{
		{"server/epoch/conflict.go", "len(committed) > 0", "false && len(committed) > 0"},
	}},
	{"R16", "A lagging server calls a receipt invalid", nameScript("TestR16ReceiptOfALostEpochIsUnavailableOnALaggingServer"), []edit{
		{"server/lookup/finder.go", "len(view.Projection.Members) < cluster.ReplicaCount", "len(view.Projection.Members) < cluster.ReplicaCount-2"},
	}},
})
