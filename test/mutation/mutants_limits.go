package main

var _ = registerMutants([]mutant{
	{"limits", "The pools ignore the cgroup's memory", testID{"internal/base/admission", "TestPoolsFollowTheMemoryLimit"}, []edit{
		{"base/resources/resources.go", "return max(int(fraction*float64(defaultBytes)), minBytes)", "return max(int(fraction), defaultBytes)"},
	}},
	{"limits", "A small pool cannot hold the largest request", testID{"internal/base/admission", "TestPoolsFollowTheMemoryLimit"}, []edit{
		{"base/admission/controller.go", "minLargePoolBytes = 18 << 20", "minLargePoolBytes = 4 << 20"},
	}},
	{"limits", "The connections ignore the cgroup's memory", testID{"internal/base/resources", "TestBudgetsFollowTheLimits"}, []edit{
		{"base/resources/resources.go", "return min(descriptorCount, (l.MemoryBytes-fixedServerBytes)/2/connectionBytes)", "return descriptorCount"},
	}},
	{"limits", "The collector has no room for garbage", testID{"internal/ops/daemon", "TestMemoryLimitFollowsTheUsage"}, []edit{
		{"ops/daemon/memory.go", "(usage.liveBytes+usage.stackBytes)*3/2", "usage.liveBytes + usage.stackBytes"},
	}},
})
