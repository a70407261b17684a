package main

var _ = registerMutants([]mutant{
	{"R15", "Damaged copies of a finally sealed log are not merged", nameScript("TestR15DamagedHeadersOfAFinallySealedLogAreMerged"), []edit{
		{"server/manager/proposal.go", "p.mergeRemnants()", ""},
	}},
	{"R11", "Damaged old content counts as a corrupt batch", testID{"internal/format/batch", "TestOnlyAHeaderOfThePositionCanBeCorrupt"}, []edit{
		{"format/batch/damage.go", "d.position != nil && ", "false && d.position != nil && "},
	}},
})
