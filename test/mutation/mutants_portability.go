package main

var _ = registerMutants([]mutant{
	{"P1", "get -r takes a colliding name for its own", testID{"internal/ops/transfer", "TestDestinationRequiresListedName"}, []edit{
		{"ops/transfer/destination.go", "if !names[path.Base(target)] {", "if false {"},
	}},
	{"P1", "A resumed cat repeats a duplicate", testID{"client", "TestResumedCatDropsEarlierCopyThatAppearsLater"}, []edit{
		{"../client/position.go", "return s.addRecord(merger, r)", "return nil"},
	}},
})
