package membership

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// runWithLateTimers is runUntilPlan in which a timer is late by lateness twice a second.
func (f *fixture) runWithLateTimers(duration, lateness time.Duration) (plan *Plan, elapsed time.Duration) {
	const interval = 500 * time.Millisecond
	for plan == nil && elapsed < duration {
		start := f.now
		var runTime time.Duration
		plan, runTime = f.runUntilPlan(interval)
		f.monitor.RecordTimer(start, runTime-lateness)
		elapsed += runTime
	}
	return plan, elapsed
}

func TestStarvedServerWaitsLongerForASilentMember(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		lateness, expected time.Duration
	}{
		{"a throttled cgroup", minOverloadLateness - 1, cluster.DefaultFailureTimeout},
		{"a starved host", 2 * minOverloadLateness, maxOverloadTimeout},
		{"pauses", AnswerTimeout, cluster.DefaultFailureTimeout},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t, "a", "a", "b", "c")
			if plan, _ := f.runWithLateTimers(time.Minute, testCase.lateness); plan != nil {
				t.Fatalf("plan = %+v while all members answer, expected none", plan)
			}
			f.silent = []string{"b"}
			if plan, actual := f.runWithLateTimers(time.Minute, testCase.lateness); plan == nil || actual < testCase.expected || actual > testCase.expected+2*step {
				t.Errorf("plan = %+v after %v, expected a removal after %v", plan, actual, testCase.expected)
			}
		})
	}
}

func TestOneLateTimerExtendsTheTimeoutInProportionAndExpires(t *testing.T) {
	const lateness = 2 * minOverloadLateness
	for age, expected := range map[time.Duration]time.Duration{
		0:                  cluster.DefaultFailureTimeout + latenessMultiple*lateness,
		maxOverloadTimeout: cluster.DefaultFailureTimeout,
	} {
		f := newFixture(t, "a", "a", "b", "c")
		f.expectNoPlan(time.Minute)
		f.monitor.RecordTimer(f.now.Add(-lateness), 0)
		f.expectNoPlan(age)
		f.silent = []string{"b"}
		f.expectPlan(expected, expected+2*step, "a", "c")
	}
}

func TestStarvedServerRemovesAStoppedProcessAtOnce(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.runWithLateTimers(time.Minute, 2*minOverloadLateness)
	f.silent = []string{"c"}
	f.monitor.RecordFailure("c", true)
	f.expectPlan(0, step, "a", "b")
}
