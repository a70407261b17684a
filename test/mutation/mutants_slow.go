package main

var _ = registerMutants([]mutant{
	{"P5", "Silence counts for the default timeout whatever the map says", testID{"test/rules", "TestP5SilentMemberIsRemovedAfterTheFailureTimeoutAndNoSooner"}, []edit{
		{"server/manager/manager.go", "state.FailureTimeout = snapshot.Map.FailureTimeout()", ""},
	}},
	{"P5", "Heartbeats and ticks do not scale with the failure timeout", testID{"test/rules", "TestP5SilentMemberIsRemovedAfterTheFailureTimeoutAndNoSooner"}, []edit{
		{"server/manager/cputest.go", "interval = m.monitor.ScaleInterval(interval)", ""},
	}},
	{"P5", "A server notices only the pauses that are long for the default timeout", testID{"internal/server/membership", "TestServerNoticesAShorterPauseWithAShorterFailureTimeout"}, []edit{
		{"server/membership/monitor.go", "gap >= m.ScaleInterval(AnswerTimeout)", "gap >= AnswerTimeout"},
	}},
	{"P5", "A short failure timeout has no budget", testID{"test/rules", "TestP5FlappingServerSpendsABoundedNumberOfEpochs"}, []edit{
		{"server/membership/timeout.go", "if m.now.Before(m.budgetRenewalTime) {", "if false {"},
	}},
	{"P5", "A short failure timeout applies to disks", testID{"test/rules", "TestP5ShortFailureTimeoutLeavesDisksTheirTimeout"}, []edit{
		{"server/membership/plan.go", "o.heartbeat.DiskLatency >= removalTimeout", "o.heartbeat.DiskLatency >= m.failureTimeout"},
	}},
	{"P5", "Late heartbeats remove a member that commits", testID{"internal/server/membership", "TestSilentMemberHasTheLongestTimeoutWhileItCommitsOrSendsRequests"}, []edit{
		{"server/membership/timeout.go", "if !signTime.IsZero() {", "if false {"},
	}},
	{"R18", "Starved members remove each other", testID{"internal/server/membership", "TestStarvedServerWaitsLongerForASilentMember"}, []edit{
		{"server/membership/slow.go", "m.recordLateness(lateness)", ""},
	}},
	{"P5", "A starved member stays", testID{"internal/server/membership", "TestStarvedMemberIsRemovedWithoutItsReportAndStaysOutUntilItRecovers"}, []edit{
		{"server/membership/slow.go", "o.cpu.slowTime >= m.failureTimeout", "false"},
	}},
	{"P5", "A starved server passes its probation", testID{"internal/server/membership", "TestStarvedServerIsNotAdmitted"}, []edit{
		{"server/membership/slow.go", "isOutside && o.cpu.isSuspected()", "false"},
	}},
	{"P5", "A starved member is removed although the others are no faster", testID{"internal/server/membership", "TestMemberStaysUnlessEveryOtherIsKnownToBeMuchFaster"}, []edit{
		{"server/membership/slow.go", "candidate.CPUAvailability > slowCPUFactor*starved.CPUAvailability", "true"},
	}},
	{"P5", "A saturated head is removed although it gets as much CPU time as its peers", testID{"internal/server/membership", "TestHeadThatSpreadsItsCPUTimeOverProcessorsStaysIfThePeersHaveTheSameLimit"}, []edit{
		{"server/membership/slow.go", "if isLimited && candidate", "if false && isLimited && candidate"},
	}},
	{"P5", "A starved member is removed before each other has a result", testID{"internal/server/membership", "TestMemberStaysUnlessEveryOtherIsKnownToBeMuchFaster"}, []edit{
		{"server/membership/slow.go", "case o.cpu.isComplete && (", "case ("},
	}},
	{"P5", "A slow member leaves a lone one behind", testID{"internal/server/membership", "TestStarvedMemberStaysIfOnlyOneOtherServerAnswers"}, []edit{
		{"server/membership/slow.go", "!m.hasLinkedPair(others)", "len(others) == 0"},
	}},
	{"P5", "A tail is removed although the first link is as busy", testID{"internal/server/membership", "TestTailIsRemovedOnlyIfItsLinkAloneIsBusyAndDelaysCommits"}, []edit{
		{"server/membership/transfer.go", "for index := 1; isLagging &&", "for index := last; isLagging &&"},
	}},
	{"P5", "A tail with a slow link stays while each batch commits in time", testID{"test/rules", "TestP5TailThatDelaysABurstOfSmallerBatchesIsRemoved"}, []edit{
		{"server/membership/transfer.go", " || t.tailLag >= tailLagTimeout", ""},
	}},
	{"P5", "A takeover keeps the member that another has found slow", testID{"internal/server/membership", "TestProposalOmitsAMemberThatAnotherHasFoundSlow"}, []edit{
		{"server/membership/slow.go", "= heartbeat.SlowMember, heartbeat.ChangeReason", "= \"\", heartbeat.ChangeReason"},
	}},
	{"P5", "CPU tests do not back off", testID{"internal/server/membership", "TestCPUIsTestedOnlyAfterRepeatedDelaysAndThenLessOften"}, []edit{
		{"server/membership/slow.go", "max(2*t.backoff,", "max(t.backoff,"},
	}},
	{"P5", "A late receipt stops no probe", testID{"client", "TestLateReceiptsStopProbesAndDials"}, []edit{
		{"../client/router.go", "serverLatency >= minOverloadLatency", "serverLatency < 0"},
	}},
	{"P5", "A starved client dials at once", testID{"client", "TestStarvedClientDelaysItsSearchForALimitedTime"}, []edit{
		{"../client/operation.go", "p.budget.recordLag(lag, now)", ""},
	}},
	{"P5", "A client that hears no server closes its connections", testID{"client", "TestCutOffClientDialsRarelyAndKeepsItsConnections"}, []edit{
		{"../client/reconnect.go", "if isAcknowledged || !isLinkProven {", "if isAcknowledged {"},
	}},
	{"P5", "A client that hears no server dials in a burst", testID{"client", "TestCutOffClientDialsRarelyAndKeepsItsConnections"}, []edit{
		{"client/placement/budget.go", "\t\tb.DelayDials(now)\n", ""},
	}},
	{"P5", "Every refused call sets a timer", testID{"client", "TestWaitingCallsSleepThroughAnOutage"}, []edit{
		{"../client/breaker.go", "b.err, noWakeTime", "b.err, now.Add(maxBackoff)"},
	}},
	{"P5", "A server that only refuses extends deadlines", testID{"client", "TestRefusalsOfOtherCallsExtendNoDeadline"}, []edit{
		{"../client/progress.go", "end = earlierTime(end, activity.LastService)", ""},
	}},
	{"P5", "Writes under a rate quota retry in any order", testID{"client", "TestWritesUnderARateQuotaGoOldestFirstAtItsRate"}, []edit{
		{"../client/ratequeue.go", "if !queue.waiting.join(&e.rate.position, e.operation) {", "if !queue.waiting.join(&e.rate.position, e.operation) && e.callCount > 0 {"},
	}},
	{"P5", "All clients connect to the next head at once", testID{"client", "TestClientsOfABusyServerSpreadTheirSearchesForItsSuccessor"}, []edit{
		{"../client/reconnect.go", "spread < minPollSpread", "spread >= 0"},
	}},
	{"P5", "The search of an outage ignores the budget", testID{"client", "TestRestartOfAFleetCostsFewDialsAndConnections"}, []edit{
		{"../client/probe.go", "pool.budget.withdraw(expense, claim, now)", "(time.Time{})"},
	}},
	{"P5", "The search is not woken by an answer", testID{"client", "TestStallTimeoutOfFastChainIsShort"}, []edit{
		{"../client/search.go", "state.addWatcher(request.searcher)", ""},
	}},
	{"P5", "The search starts at the first chain after each timeout", testID{"client", "TestAppendFindsTheOnlyChainThatIsNotPaused"}, []edit{
		{"../client/search.go", " && !s.receiptTime.Before(s.startTime)", ""},
	}},
	{"P5", "A refused dial marks a write as a retry", testID{"client", "TestRefusedDialDoesNotMarkAPinnedAppendAsARetry"}, []edit{
		{"../client/errors.go", "if isDialFailure(err) || platform.IsCertificateError(err) {", "if platform.IsCertificateError(err) {"},
	}},
	{"P5", "A client polls late whatever the failure timeout", testID{"client", "TestClientFindsTheNextEpochWithinAShortFailureTimeout"}, []edit{
		{"../client/exchange.go", "o.client.topology.clusterMap.Load().FailureTimeout()", "cluster.DefaultFailureTimeout"},
	}},
	{"P5", "A client's writes leave the head's queue in arrival order", testID{"internal/server/replication/batcher", "TestOldestCallOfAClientGoesFirstInItsTurns"}, []edit{
		{"server/replication/batcher/backlog.go", "case w.startMilliseconds != other.startMilliseconds:", "case false:"},
	}},
	{"P5", "The oldest call of all clients gets no extra share", testID{"internal/server/replication/batcher", "TestClientWithTheOldestCallsGetsABoundedExtraShare"}, []edit{
		{"server/replication/batcher/backlog.go", "b.ageCredit > 0 &&", "false &&"},
	}},
	{"admission", "A client with old calls takes the whole queue", testID{"internal/server/replication/batcher", "TestClientWithTheOldestCallsGetsABoundedExtraShare"}, []edit{
		{"server/replication/batcher/backlog.go", "b.ageCredit > 0 &&", ""},
	}},
	{"P5", "A wrong clock passes other writes without limit", testID{"internal/server/replication/batcher", "TestOldestCallOfAClientGoesFirstInItsTurns"}, []edit{
		{"server/replication/batcher/backlog.go", "arrival-maxPriorityAge.Milliseconds())", "0)"},
	}},
	{"P5", "A write states its start to a server of an earlier release", testID{"client", "TestWriteStatesItsStartOnlyOnceEveryServerReadsIt"}, []edit{
		{"../client/write.go", "o.client.topology.acceptsStartTimes.Load()", "true"},
	}},
	{"P5", "An adoption waits until an idle disk counts as hung", testID{"internal/storage", "TestProjectionsAndMapsDoNotWaitUntilAnIdleDiskCountsAsHung"}, []edit{
		{"storage/metadata/metadata.go", "logDisks, name, data, furtherCopyTimeout)", "logDisks, name, data, platform.NoTimeout)"},
	}},
	{"P5", "A starting server skips a hung registry node too late", testID{"internal/registry/etcdregistry", "TestStartingClientPassesAHungMinorityWithinTheBudget"}, []edit{
		{"registry/etcdregistry/hedge.go", "connectInterval = 2400 * time.Millisecond", "connectInterval = 3 * time.Second"},
		{"registry/etcdregistry/hedge.go", "timer.Reset(min(hedgeDelay, c.computeConnectDelay()))\n\t\t\t\tcontinue", "continue"},
	}},
})
