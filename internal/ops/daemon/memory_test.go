package daemon

import (
	"runtime"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/resources"
)

// A limit near the memory in use makes a head with 9,000 TLS connections collect garbage continuously.
func TestMemoryLimitFollowsTheUsage(t *testing.T) {
	for _, testCase := range []struct{ liveMiB, stackMiB, goroutineCount, cgroupBytes, expectedMiB int }{
		{0, 0, 0, resources.Unlimited, 400},
		{200, 50, 0, resources.Unlimited, 400},
		{200, 75, 9000, resources.Unlimited, 576},
		{500, 140, 0, resources.Unlimited, 992},
		{1200, 300, 0, resources.Unlimited, 2272},
		{500, 140, 9000, 1 << 30, 816},
		{0, 0, 0, 256 << 20, 144},
	} {
		usage := memoryUsage{liveBytes: testCase.liveMiB << 20, stackBytes: testCase.stackMiB << 20, overheadBytes: 32 << 20, goroutineCount: testCase.goroutineCount}
		if actual := computeMemoryLimit(usage, resources.Limits{MemoryBytes: testCase.cgroupBytes}) >> 20; actual != testCase.expectedMiB {
			t.Errorf("limit for %+v = %d MiB", testCase, actual)
		}
	}
}

func TestMemoryUsageCountsReachableBytes(t *testing.T) {
	reachable := make([]byte, 64<<20)
	runtime.GC()
	if usage := measureMemoryUsage(); usage.liveBytes < len(reachable) || usage.stackBytes == 0 || usage.overheadBytes == 0 {
		t.Errorf("usage = %+v, expected at least %d live bytes, stacks and overhead", usage, len(reachable))
	}
	runtime.KeepAlive(reachable)
}
