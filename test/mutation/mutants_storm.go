package main

var _ = registerMutants([]mutant{
	{"P5", "A waiting client polls instead of awaiting the epoch", testID{"client", "TestWaitingClientCostsFewConnectionsAndRequests"}, []edit{
		{"../client/pollsession.go", "s.topology.encodeRequest(0, s.findAwaitedEpoch())", "s.topology.encodeRequest(0, 0)"},
	}},
	{"P5", "A waiting client does not start with the second member", testID{"client", "TestWaitingClientCostsFewConnectionsAndRequests"}, []edit{
		{"../client/topology.go", "ranks[address] = -1", "ranks[address] = 1"},
	}},
	{"P5", "A waiting client ignores its open connection", testID{"client", "TestWaitingClientCostsFewConnectionsAndRequests"}, []edit{
		{"../client/topology.go", "ranks[address] = -2", "ranks[address] = 1"},
	}},
	{"P5", "Polls of a server that holds no request do not back off", testID{"client", "TestClientBacksOffFromServersThatHoldNoRequest"}, []edit{
		{"../client/poller.go", "maxPollInterval = time.Second", "maxPollInterval = 120 * time.Millisecond"},
	}},
	{"P5", "A refresh ends with a stale member's answer", testID{"client", "TestAppendsReturnToAChainWhoseSecondMemberLacksItsEpoch"}, []edit{
		{"../client/poller.go", "epochRefreshTimeout = 5 * time.Second", "epochRefreshTimeout = time.Second / 2"},
	}},
	{"P5", "A probe's connection is closed at once", testID{"client", "TestRepeatedPausesOfAllServersOpenNoFurtherConnection"}, []edit{
		{"../client/probe.go", "t.pool.finish(call, regularIdleTimeout)", "t.pool.finish(call, discoveryIdleTimeout)"},
	}},
	{"P5", "Idle connections exhaust the descriptors", testID{"client", "TestIdleConnectionsCloseEarlyWhileDescriptorsAreShort"}, []edit{
		{"../client/pool.go", "p.descriptors.count.Load() > p.descriptors.limit", "false"},
	}},
	{"P5", "A backlogged head is probed each second", testID{"client", "TestProbesOfABackloggedHeadFollowItsQueueAndTheTimeout"}, []edit{
		{"client/placement/timer.go", "15 * time.Millisecond, 3 * time.Second", "15 * time.Millisecond, time.Second"},
	}},
	{"P5", "Probes are too rare for a short timeout", testID{"client", "TestProbesOfABackloggedHeadFollowItsQueueAndTheTimeout"}, []edit{
		{"../client/probe.go", "max(timeout/4, time.Second)", "max(timeout*4, time.Second)"},
	}},
	{"P5", "A backlog ignores the head's delay when it joins a second queue", testID{"client", "TestBacklogBehindASlowHeadJoinsASecondQueueAtOnce"}, []edit{
		{"../client/standby.go", "delay -= headDelay", "delay -= 0"},
	}},
	{"P5", "A new epoch does not end the held requests", testID{"test/rules", "TestHeldTopologyRequestsEndWithTheNextEpoch"}, []edit{
		{"server/epochwait.go", "number >= waiter.awaitedEpoch ||", "number > waiter.awaitedEpoch ||"},
	}},
	{"P5", "A request is held although the server has a newer map", testID{"test/rules", "TestTopologyRequestIsHeldOnlyWithoutNewsAndUntilItsTimeout"}, []edit{
		{"server/clustermap.go", "topology.AwaitedEpoch = 0", "_ = topology.AwaitedEpoch"},
	}},
	{"P5", "A server's handshake waits behind those of clients", testID{"internal/base/platform", "TestHandshakeOfAServerPassesTheQueuedClients"}, []edit{
		{"base/platform/tls.go", "if t.Server != nil {", "if false {"},
	}},
	{"P5", "A stalled client keeps its handshake's slot", testID{"internal/base/platform", "TestHandshakeHoldsNoSlotWhileItWaitsForItsClient"}, []edit{
		{"base/platform/tls_conn.go", "\t\tc.handshakeSlot.release()\n", ""},
	}},
	{"P5", "An abandoned handshake is computed", testID{"internal/base/platform", "TestAbandonedHandshakeIsNotComputed"}, []edit{
		{"base/platform/handshake.go", "if (Socket{conn.Conn}).isClosedByPeer() {", "if false {"},
	}},
	{"P5", "Handshakes never rest", testID{"internal/base/platform", "TestHandshakeSlotRestsAfterItsQuantum"}, []edit{
		{"base/platform/handshake.go", "computeTime < handshakeQuantum {", "computeTime < time.Hour {"},
	}},
})
