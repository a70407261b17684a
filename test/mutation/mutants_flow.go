package main

var _ = registerMutants([]mutant{
	{"R4", "A retry does not wait for a first attempt that is still queued", testID{"test/rules", "TestR4RetryIsStoredOnceWhetherOrNotItsFirstAttemptWasCanceled"}, []edit{
		{"server/head/attempts.go", "if attempt.id == id {", "if false {"},
	}},
	{"R4", "An attempt after one with an unknown outcome is not marked as a retry", testID{"client", "TestAppendResumesAfterHeadFailure"}, []edit{
		{"../client/exchange.go", "encode(projection.ID(), e.isAmbiguous)", "encode(projection.ID(), false)"},
	}},
	{"P5", "The search for a newer epoch ends with the operation", testID{"client", "TestClientWithAShortTimeoutFindsTheEpochAfterASilentHead"}, []edit{
		{"../client/exchange.go", "\t\te.chain.poller.refresh()\n", ""},
	}},
	{"R1", "A write that is reported as canceled stays in its batch", testID{"test/rules", "TestResumedHeadDropsCanceledWrite"}, []edit{
		{"server/replication/batcher/queue.go", "\treturn isRemoved\n", "\treturn false\n"},
	}},
})
