package main

var _ = registerMutants([]mutant{
	{"R18", "Every read enters the device at once", nameScript("TestR18ReadsDelayNoAppendAndABusyDiskIsNotHung"), []edit{
		{"storage/diskqueue/queue.go", "return q.activeCount == 0 || q.activeCost+o.cost <=", "return true || q.activeCost+o.cost <="},
	}},
	{"R18", "A client's read has the class of the live log", nameScript("TestR18ReadsDelayNoAppendAndABusyDiskIsNotHung"), []edit{
		{"storage/diskqueue/queue.go", "return Requester{SmallRead, caller}", "return Requester{Live, caller}"},
	}},
	{"R18", "The live log waits behind reads", nameScript("TestR18ReadsDelayNoAppendAndABusyDiskIsNotHung"), []edit{
		{"storage/disk/monitor.go", "diskqueue.Requester{Class: class}", "diskqueue.Requester{Class: max(class, diskqueue.SmallRead)}"},
	}},
	{"R18", "A busy disk counts as hung", nameScript("TestR18ReadsDelayNoAppendAndABusyDiskIsNotHung"), []edit{
		{"storage/diskqueue/queue.go", "return q.activeCount > 0 && now.Sub(q.progressTime).Abs() > stallTimeout", "return q.waiting.count > 0"},
	}},
	{"R18", "Verification and repair bypass the queue", nameScript("TestR18VerificationAndRepairSourcesDelayNoAppend"), []edit{
		{"storage/disk/files.go", "if class == diskqueue.Live {", "if true {"},
	}},
	{"R18", "Each step of a sync waits for another read", testID{"internal/storage/diskqueue", "TestLiveLogIsAtMostTwiceAsSlowBesideAnyLoad"}, []edit{
		{"storage/diskqueue/queue.go", "q.pauseCount > 0 && q.liveCount > 0", "false"},
	}},
	{"R18", "Reads wait for a hung disk", nameScript("TestR18ReadsOfAHungDiskGoToAPeer"), []edit{
		{"storage/diskqueue/queue.go", "stallTimeout = 2 * time.Second", "stallTimeout = time.Hour"},
	}},
	{"R18", "A hung queue does not fail its disk", nameScript("TestR18ReadsOfAHungDiskGoToAPeer"), []edit{
		{"storage/disk/monitor.go", "max(d.stalledTickCount, d.hungQueueTickCount, d.readTickCount)", "d.stalledTickCount"},
	}},
	{"R18", "A refused read marks its batch as damaged", nameScript("TestR18ReadsOfAHungDiskGoToAPeer"), []edit{
		{"server/lookup/payload.go", "!disk.IsInconclusive(readError)", "!disk.IsInconclusive(nil)"},
	}},
	{"R18", "A request cannot leave a hung archive disk", nameScript("TestR18HungArchiveDiskFailsNoReadAndNoAppend"), []edit{
		{"storage/diskqueue/detach.go", "q.isArchive.Store(true)", "q.isArchive.Store(false)"},
	}},
	{"R18", "A repeated write hangs with an archive disk", nameScript("TestR18HungArchiveDiskFailsNoReadAndNoAppend"), []edit{
		{"storage/extent/damage.go", "return t.verifyUnlessHung(view, r)", "return t.VerifyBatches(view, r)"},
	}},
	{"R18", "The reads of a closed connection keep running", nameScript("TestR18ReadsOfAClosedConnectionAreDropped"), []edit{
		{"storage/diskqueue/queue.go", "return Requester{SmallRead, caller}", "return Requester{Class: SmallRead}"},
	}},
})
