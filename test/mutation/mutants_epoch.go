package main

// Mutants of epoch checks and confirmations.
var _ = registerMutants([]mutant{
	{"R6", "An older epoch is served", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/epoch/admission.go", "return requested.Number == current.Number &&", "return requested.Number < current.Number || requested.Number == current.Number &&"},
	}},
	{"R6", "A replication stream is accepted in any epoch", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/routes.go", "s.epochs.Admit(stream.Epoch)", "s.epochs.Admit(cluster.EpochID{Number: max(stream.Epoch.Number, s.epochs.View().History.Length())})"},
	}},
	{"R6", "A peer's lookup is answered in any epoch", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/lookup/finder.go", "history.Latest().ID() != request.Epoch", "false && history.Latest().ID() != request.Epoch"},
	}},
	{"R6", "A refusal carries no projection", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/epoch/tracker.go", ", Projection: v.Projection}", "}"},
	}},
	{"R6", "An older epoch wedges the server", nameScript("TestR6EveryRequestInAnOlderEpochIsRefused"), []edit{
		{"server/epoch/admission.go", "requested.Number >= current.Number && ", ""},
	}},
	{"R6", "The epoch's checksum is not compared", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"server/epoch/admission.go", "requested.Checksum == 0 ||", "true ||"},
	}},
	{"R6", "A wedged server keeps serving (no wedge)", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"server/epoch/admission.go", "t.clearedWedgeCount.Load() < t.wedgeCount.Load()", "false && t.clearedWedgeCount.Load() < t.wedgeCount.Load()"},
	}},
	{"R6", "A failed confirmation clears the wedge", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"server/epoch/confirmation.go", "if isConfirmed {", "if true {"},
	}},
	{"R6", "No confirmation clears the wedge", nameScript("TestR6UnknownEpochWedgesUntilOneConfirmation"), []edit{
		{"server/epoch/confirmation.go", "t.clearedWedgeCount.Store(wedgeCount)", "_ = wedgeCount"},
	}},
	{"R6", "The epoch is not checked again at commit", nameScript("TestR6WriteInFlightDoesNotCommitAfterASeal"), []edit{
		{"server/replication/commit/commit.go", "if s.isSealed {\n\t\treturn\n\t}\n\tdurable :=", "durable :="},
		{"server/replication/commit/commit.go", "s.isSealed || watermark <=", "watermark <="},
	}},
	{"R6", "Adopting an epoch leaves the previous one running", nameScript("TestR6WriteInFlightFailsWhenANewerEpochIsAdopted"), []edit{
		{"server/epoch/tracker.go", "t.SealThrough(projections[len(projections)-1].Epoch - 1)", ""},
		{"server/epoch/tracker.go", "t.SealThrough(history.Length() - 1)\n\thistory, err", "history, err"},
	}},

	{"R7", "A read is not confirmed", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/tail/tail.go", "t.Epochs.StartConfirmation(view, ", "func(done func(error)) { done(nil) }("},
	}},
	{"R7", "A majority confirms", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/confirmation.go", "== len(projection.Members)-1", ">= len(projection.Members)/2"},
	}},
	{"R7", "The registry path needs no second server", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/confirmation.go", "(hasSecondServer ||", "(true || hasSecondServer ||"},
	}},
	{"R7", "The registry path ignores a newer epoch", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/confirmation.go", "len(entries) == 1", "len(entries) >= 1"},
	}},
	{"R7", "An unreachable registry confirms", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/confirmation.go", "err == nil && len(entries)", "err != nil || len(entries)"},
	}},
	{"R7", "There is no registry path", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/confirmation.go", "t.Runtime.Go(c.askRegistry)", ""},
	}},
	{"R7", "A sealed server acts as the second server", nameScript("TestR7ReadNeedsAllMembersOrTheRegistryAndASecondServer"), []edit{
		{"server/epoch/admission.go", "t.sealedThrough >= id.Number || ", ""},
	}},
	{"R7", "A read joins a confirmation that has started", nameScript("TestR7ReadDoesNotUseAConfirmationThatStartedEarlier"), []edit{
		{"server/epoch/confirmation.go", "for _, waiter := range waiters {", "waiters, c.waiters = append(waiters, c.waiters...), nil; for _, waiter := range waiters {"},
	}},
	{"R7", "A one-member epoch confirms itself", nameScript("TestR13TwoServersReplaceALoneSurvivorWithoutSealingIt"), []edit{
		{"server/epoch/confirmation.go", "case projection.IsWritable() && ", "case "},
	}},

	{"R9", "A restart keeps the incarnation", nameScript("TestR9RestartedServerDoesNotServeInItsOldEpoch"), []edit{
		{"server/server.go", "max(config.Runtime.Uint64(), 1)", "1"},
	}},
	{"R9", "A server serves in any epoch that has its name", nameScript("TestR9RestartedServerDoesNotServeInItsOldEpoch"), []edit{
		{"server/epoch/tracker.go", "view.Projection.HasProcess(t.Name, t.Incarnation)", "view.Projection.FindMember(t.Name) >= 0"},
	}},
})
