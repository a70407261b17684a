package main

var _ = registerMutants([]mutant{
	{"admission", "One client fills the write queue", testID{"internal/server/replication/batcher", "TestClientsTakeTurnsInTheQueue"}, []edit{
		{"server/replication/batcher/clientheap.go", "if a.time != b.time {", "if false {"},
	}},
	{"admission", "A pool serves its waiters in arrival order", testID{"internal/base/admission", "TestPoolServesClientThatHoldsLeast"}, []edit{
		{"base/admission/pool.go", "if q.heldBytes != other.heldBytes {", "if false {"},
	}},
	{"admission", "One client takes a whole pool", testID{"internal/base/admission", "TestOneClientCannotTakeWholePool"}, []edit{
		{"base/admission/pool.go", "min(p.config.LimitBytes/reserveDivisor, p.heldBytes[client])", "0"},
	}},
	{"admission", "Many clients take a whole pool", testID{"internal/base/admission", "TestUploadsOfManyClientsLeaveMemoryForAnother"}, []edit{
		{"base/admission/pool.go", "min(p.config.LimitBytes/reserveDivisor, p.heldBytes[client])", "min(p.heldBytes[client]/(p.config.LimitBytes/reserveDivisor), 1) * (p.config.LimitBytes / reserveDivisor)"},
	}},
	{"admission", "Downloads take the memory of uploads", testID{"internal/base/admission", "TestDownloadsLeaveMemoryForUploads"}, []edit{
		{"base/admission/stream.go", "narrowDownloadFraction = 6.0 / 16", "narrowDownloadFraction = 1.0"},
	}},
	{"admission", "Subscriptions take the memory of uploads", testID{"internal/base/admission", "TestSubscriptionsLeaveMemoryForDownloadsAndUploads"}, []edit{
		{"base/admission/stream.go", "lightSubscriptionCeiling = 8.0 / 16", "lightSubscriptionCeiling = 1.0"},
	}},
	{"admission", "Readers of blobs take the memory of uploads", testID{"internal/base/admission", "TestFixedDownloadsLeaveMemoryForUploads"}, []edit{
		{"base/admission/stream.go", "sizeBytes, downloadCeiling, lightDownloadCeiling); isReserved", "sizeBytes, 1, 1); isReserved"},
	}},
	{"admission", "A handshake of HTTP passes its queue", testID{"internal/base/platform", "TestLimitedHandshakeHoldsASlotUntilItsFirstWrite"}, []edit{
		{"base/platform/queuedlistener.go", "slot := q.queue.acquire()", "slot := handshakeSlot{}"},
	}},
	{"admission", "A slow body is refused when memory is exhausted", testID{"internal/base/admission", "TestSlowBodiesFinishAndDelayNoFastBody"}, []edit{
		{"base/admission/controller.go", "time.Second, platform.NoTimeout)", "time.Second, time.Second)"},
	}},
	{"admission", "A slow body loses its first bytes", testID{"internal/base/admission", "TestReceive"}, []edit{
		{"base/admission/chunks.go", "copy(chunk.Bytes, part)", "clear(chunk.Bytes[:len(part)])"},
	}},
	{"admission", "An evicted response is reloaded from its start", testID{"internal/wire/transport", "TestStalledReadersHoldLittleAndResume"}, []edit{
		{"wire/transport/responses.go", "return reload(offset,", "return reload(0,"},
	}},
	{"admission", "A token names another client", testID{"internal/server", "TestOnlyAServerMayNameAnotherClient"}, []edit{
		{"server/session.go", "if s.principal.Role == access.RoleMember {", "if header.Tag() != 0 {"},
	}},
	{"admission", "Peers wait for the memory of clients", testID{"internal/wire/transport", "TestPeersHaveTheirOwnMemory"}, []edit{
		{"wire/transport/request.go", "if r.isFromPeer() {", "if false {"},
	}},
})
