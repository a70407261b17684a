package main

// Mutants of the reads that members other than the tail serve.
var _ = registerMutants([]mutant{
	{"R7", "Any member reports absence", nameScript("TestR7OnlyTheTailReportsAbsenceAndListings"), []edit{
		{"server/tail/tail.go", "err != nil && !view.Replica.IsTail()", "false"},
	}},
	{"R7", "Any member lists", nameScript("TestR7OnlyTheTailReportsAbsenceAndListings"), []edit{
		{"server/tail/tail.go", "list.Epoch, (*replication.Replica).IsTail,", "list.Epoch, (*replication.Replica).MayServeBytes,"},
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
