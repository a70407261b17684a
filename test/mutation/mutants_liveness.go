package main

var _ = registerMutants([]mutant{
	{"P5", "Servers wait for a member's proposal without a deadline", testID{"internal/server/membership", "TestTwoLinkedServersWithTheRegistryRecoverFromEveryState"}, []edit{
		{"server/membership/plan.go", `len(plan.Members) >= 2 && m.findWaitingReason() != ""`, "false"},
	}},
	{"P5", "A link that carries only heartbeats counts as working", nameScript("TestP5HeadThatOpensNoConnectionIsRemoved"), []edit{
		{"server/membership/links.go", " && !slices.Contains(heartbeat.FailedLinks, target)", ""},
	}},
	{"P5", "The timeout of a link test ignores the round trip", nameScript("TestP5SlowLinksPassTheirTests"), []edit{
		{"server/membership/links.go", "linkTestRoundTripCount = 6", "linkTestRoundTripCount = 0"},
	}},
	{"P5", "A heartbeat's timeout omits the handshakes", nameScript("TestP5ServerWithSlowHandshakesRejoins"), []edit{
		{"server/manager/heartbeat.go", "Connect(reconnectTimeout)", "Connect(timeout)"},
	}},
	{"P5", "A failed link blocks every optional change", nameScript("TestP5FailedLinkDoesNotBlockTheDrainOfItsServer"), []edit{
		{"server/membership/plan.go", "|| lacksHeartbeats", "|| lacksHeartbeats || m.isCutFromMember(member.Name)"},
	}},
	{"P5", "A seal waits for uncommitted batches that no source supplies", nameScript("TestP5SealOmitsABatchThatAWitnessCannotFetch"), []edit{
		{"server/manager/proposal.go", "err != nil && p.omitUncommittedBatches(", "false && p.omitUncommittedBatches("},
	}},
	{"P5", "A source that supplies no extension blocks every proposal", nameScript("TestP5OnlyWitnessThatSuppliesNoExtensionStaysPending"), []edit{
		{"server/manager/linktest.go", "m.Repairer.CheckSource(peer)", "nil"},
	}},
	{"P5", "An optional change seals while the registry refuses writes", nameScript("TestP5OptionalChangeWaitsWhileTheRegistryRefusesWrites"), []edit{
		{"server/manager/proposal.go", "err := p.checkRegistryWrite()", "err := error(nil)"},
	}},
})
