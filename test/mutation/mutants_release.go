package main

var (
	mapReaderTest    = testID{"internal/server/manager", "TestServerThatCannotReadTheMapTakesNoPartInAnEpoch"}
	earlierRelayTest = testID{"test/security", "TestEarlierReleaseCannotUndoRevocations"}
)

// Mutants of the versions of protocols and formats.
var _ = registerMutants([]mutant{
	{"Upgrade", "A server selects a version that its caller lacks", testID{"internal/wire/transport", "TestServerSelectsTheLowerVersion"}, []edit{
		{"wire/transport/hello.go", "int64(protocol.NegotiateVersion(hello.Version))", "int64(protocol.LatestVersion)"},
	}},
	{"Upgrade", "An unsupported release counts as answering", mapReaderTest, []edit{
		{"server/manager/heartbeat.go", "m.checkMapFormat(peer.Name, response.MapFormat)", "nil"},
	}},
	{"Upgrade", "An unsupported release gets heartbeats answered", testID{"test/rules", "TestUpgradedServerStaysOutOfAChainOfAnUnsupportedRelease"}, []edit{
		{"server/manager/heartbeat.go", "m.checkMapFormat(request.Name, request.MapFormat)", "error(nil)"},
	}},
	{"Upgrade", "A server that cannot read the map reports to a seal", mapReaderTest, []edit{
		{"server/manager/proposal.go", "p.checkMapFormat(names[index], reports[index].MapFormat)", "nil"},
	}},
	{"Upgrade", "A server that cannot read the map proposes", mapReaderTest, []edit{
		{"server/manager/report.go", `m.checkMapFormat("the proposer", request.MapFormat)`, "nil"},
	}},
	{"Upgrade", "A log of an unknown format is reported", testID{"internal/server/manager", "TestLogOfAnUnknownFormatIsNotReported"}, []edit{
		{"server/manager/release.go", "format > cluster.LatestLogFormat", "format < 0"},
	}},
	{"Upgrade", "The map gets a format that a server cannot read", testID{"test/rules", "TestMapFormatRisesOnlyOnceEveryServerReadsIt"}, []edit{
		{"server/release.go", "status.MapFormat)", "max(status.MapFormat, cluster.LatestFormat))"},
	}},
	{"Upgrade", "An older server may commit a change without its new field", testID{"test/admin", "TestChangeWithANewFieldStatesItsFormat"}, []edit{
		{"../client/admin.go", "next = next.StateFormat()", ""},
	}},
	{"Upgrade", "A command that cannot read the map changes it", earlierRelayTest, []edit{
		{"server/clustermap.go", `current.CheckReaderFormat("this command", callerFormat)`, "nil"},
	}},
	{"Access", "A server that cannot read the map relays requests", earlierRelayTest, []edit{
		{"server/release.go", `s.server.ClusterMap().CheckReaderFormat("the server of this gateway", s.mapFormat)`, "nil"},
	}},
})
