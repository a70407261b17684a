package replication

import (
	"testing"
	"time"
)

func TestGroupsGrowOnlyWhileEverySyncIsSlow(t *testing.T) {
	var sizer groupSizer
	for _, step := range []struct {
		duration   time.Duration
		sizeBytes  uint64
		writeCount int
		expected   uint64
	}{
		{time.Second, 0, 7, minGroupBytes},
		{time.Second, 0, 1, maxGroupBytes},
		{5 * time.Millisecond, 0, 1, 8e6},
		{time.Millisecond, 0, 1, minGroupBytes},
		{25 * time.Millisecond, 4e6, 8, 8e6},
		{15 * time.Millisecond, 4e6, 1, minGroupBytes},
	} {
		for range step.writeCount {
			sizer.recordWrite(step.duration, step.sizeBytes)
		}
		if actual := sizer.limitBytes(); actual != step.expected {
			t.Errorf("limit after %d writes of %v = %d, expected %d", step.writeCount, step.duration, actual, step.expected)
		}
	}
}
