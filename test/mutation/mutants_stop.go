package main

var _ = registerMutants([]mutant{
	{"R10", "A closed server serves again once its conflict is cleared", testID{"internal/server/epoch", "TestAdoptDecidesWhetherTheProcessServes"}, []edit{
		{"server/epoch/conflict.go", " && !t.isClosed", ""},
	}},
})
