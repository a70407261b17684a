package replication

import (
	"testing"
	"time"
)

func TestGroupsGrowOnlyWhileEverySyncIsSlow(t *testing.T) {
	var sizer groupSizer
	for _, step := range []struct {
		duration   time.Duration
		writeCount int
		expected   uint64
	}{
		{time.Second, 7, minGroupBytes},
		{time.Second, 1, maxGroupBytes},
		{25 * time.Millisecond, 1, 10e6},
		{time.Millisecond, 1, minGroupBytes},
		{25 * time.Millisecond, 8, 10e6},
	} {
		for range step.writeCount {
			sizer.recordWrite(step.duration)
		}
		if actual := sizer.limitBytes(); actual != step.expected {
			t.Errorf("limit after %d writes of %v = %d, expected %d", step.writeCount, step.duration, actual, step.expected)
		}
	}
}
