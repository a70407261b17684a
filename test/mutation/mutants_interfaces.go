package main

var _ = registerMutants([]mutant{
	{"P4", "A refused upload ends in a connection reset", testID{"internal/gateway/httpapi", "TestRefusalReachesCallerThatSendsFirst"}, []edit{
		{"gateway/frontend/gateway.go", "err != nil && x.hasLargeUnreadBody()", "false"},
	}},
	{"P5", "A silent server has no share of a filesystem", testID{"internal/monitoring/health", "TestFreeSpaceNeverRisesWhenServersAreSilent"}, []edit{
		{"monitoring/health/space.go", "use.diskCount += use.maxServerDiskCount", ""},
	}},
	{"P3", "A listing with a time bound has every directory", testID{"test/cli", "TestReaders"}, []edit{
		{"../client/object.go", "query.Delimited && !settings.times.IsUnbounded()", "false"},
	}},
})
