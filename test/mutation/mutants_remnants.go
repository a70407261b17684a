package main

var _ = registerMutants([]mutant{
	{"R15", "Damaged copies of a finally sealed log are not merged", nameScript("TestR15DamagedHeadersOfAFinallySealedLogAreMerged"), []edit{
		{"server/manager/proposal.go", "p.mergeRemnants()", ""},
	}},
})
