package main

var _ = registerMutants([]mutant{
	{"P5", "A window is extrapolated from one fast receipt", testID{"client", "TestPauseLeavesTheBacklogOfAnIdleClientMovable"},
		[]edit{{"../client/window.go", "MaxDelay: maxSmallWindowDelay, MaxGrowth: maxWindowGrowth", "MaxDelay: maxSmallWindowDelay"}}},
	{"P5", "A backlog waits at one chain only", testID{"client", "TestBacklogIsSentOldestFirstAcrossChains"},
		[]edit{{"../client/standby.go", "if c.progress.current+headDelay == 0 {", "if c.progress.current >= 0 {"}}},
	{"P5", "A write that is too late occupies the window", testID{"client", "TestWindowReservesNoBytesForAWriteThatIsTooLate"},
		[]edit{{"../client/window.go", "granted.sizeBytes = 0", "granted.sizeBytes += 0"}}},
	{"P5", "The scrubber keeps its rate beside a backlog", nameScript("TestScrubberSlowsWhileWritesQueue"),
		[]edit{{"server/repair/scrub.go", "QueueDelay >= backlogDelay", "QueueDelay < 0"}}},
	{"P5", "A few queued appends connect to further chains", testID{"client", "TestShortBacklogOpensNoFurtherConnection"},
		[]edit{{"../client/window.go", "minBacklogBytes = 20 << 10", "minBacklogBytes = 0"}}},
	{"P5", "A client queues writes without bound", testID{"client", "TestFullClientRefusesAtOnceAndRecovers"},
		[]edit{{"../client/pending.go", "l.usedBytes > 0 &&", "l.usedBytes < 0 &&"}}},
})
