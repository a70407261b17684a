package main

var _ = registerMutants([]mutant{
	{"P5", "An event loop parks with events left", testID{"internal/base/platform", "TestLoopWithMoreEventsThanOneRoundServesThemAll"}, []edit{
		{"base/platform/eventloop_linux.go", "l.prepareToPark(eventCount == eventsPerRound)", "l.prepareToPark(false)"},
		{"base/platform/poller_linux.go", "return load >= minBlockingLoad &&", "return false &&"},
	}},
	{"P5", "A short read hides the end of the stream", testID{"internal/base/platform", "TestServeInlineReturnsTheSocketToItsTask"}, []edit{
		{"base/platform/polledsocket_linux.go", " && !s.hasHangup.Load()", ""},
	}},
	{"P5", "A write that races with the seal is never answered", testID{"internal/server/replication/batcher", "TestEveryWriteThatRacesWithTheSealIsRefusedOrCompleted"}, []edit{
		{"server/replication/batcher/batcher.go", "b.inbox.drain(true, b.queueWrite)", "b.drainInbox()"},
	}},
})
