package main

const repairPackage = "internal/server/repair"

// Mutants of the division of repair into jobs, and of its rate.
var _ = registerMutants([]mutant{
	{"R14", "A long gap is one job", nameScript("TestLongGapIsCopiedOnceInStripesFromBothPeers"), []edit{
		{"server/repair/stripes.go", "ListsSegments: true}", "ListsSegments: false}"},
	}},
	{"R14", "What follows a full listing of segments is one job", nameScript("TestLongGapIsCopiedOnceInStripesFromBothPeers"), []edit{
		{"server/repair/stripes.go", "count >= protocol.MaxListedPacks {", "count < 0 {"},
	}},
	{"R18", "A source's hard disk gets several jobs", testID{repairPackage, "TestJobsAreLimitedByDisksAndMemory"}, []edit{
		{"server/repair/schedule.go", "countDiskJobs(file.IsDiskFast)", "countDiskJobs(true)"},
	}},
	{"R18", "Jobs exceed their memory", testID{repairPackage, "TestJobsAreLimitedByDisksAndMemory"}, []edit{
		{"server/repair/schedule.go", " && p.sumJobMemory()+jobMemoryBytes[next.kind] <= p.MemoryBytes", ""},
	}},
	{"R18", "A verification repairs at full speed", testID{repairPackage, "TestUnpacedPassRunsOneJobOfAKind"}, []edit{
		{"server/repair/schedule.go", "p.pacer != nil && ", ""},
	}},
	{"R18", "Repair ignores the latency of appends", testID{repairPackage, "TestRateFollowsTheLatencyOfAppends"}, []edit{
		{"server/repair/rate.go", "minimumStep = 0.7", "minimumStep = 1"},
	}},
	{"R18", "Repair measures the baseline without a pause", testID{repairPackage, "TestRateFollowsTheLatencyOfAppends"}, []edit{
		{"server/repair/pacer.go", "\tp.pause.Acquire(p.runtime)\n\tp.pause.Release()\n", ""},
	}},
	{"R14", "Appends can stop repair", testID{repairPackage, "TestRateFollowsTheLatencyOfAppends"}, []edit{
		{"server/repair/rate.go", "max(c.bytesPerSecond, minimumRate)", "max(c.bytesPerSecond, minimumRate/8)"},
	}},
	{"R18", "Appends wait behind a long write of repair", testID{repairPackage, "TestOnlyAHardDiskWithoutAppendsGetsLongWrites"}, []edit{
		{"server/repair/transfer.go", " && !queue.HasLiveWrites", ""},
	}},
	{"R14", "A server without archive disks refuses a pack with a declared loss", nameScript("TestR14ServerWithoutArchiveDisksCopiesAPackWithALostIndex"), []edit{
		{"storage/restore/packreceive.go", "return nil, id.Length() <= headroomBytes/2", "return nil, id.Length() <= headroomBytes*0"},
	}},
	{"P5", "Repair fills a small log disk", nameScript("TestP5RepairLeavesASmallLogDiskToAppends"), []edit{
		{"server/repair/plan.go", "return willEnd && ", "return false && willEnd && "},
	}},
	{"R14", "Repair waits for packs beside spare log space", nameScript("TestRepairWithSpareLogSpaceWaitsForNoPack"), []edit{
		{"server/repair/plan.go", "gaps.Length() <= p.Inventory.ComputeRepairAllowance()", "gaps.Length() == 0"},
	}},
	{"R14", "Repair waits for packs without a limit", nameScript("TestRepairOntoASmallLogDiskEndsIfNoPeerCanPack"), []edit{
		{"server/repair/plan.go", "packWaitTimeout = 90 * time.Second", "packWaitTimeout = time.Hour"},
	}},
})
