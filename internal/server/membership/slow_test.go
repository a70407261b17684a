package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// setCPUAvailabilities takes one value for each of serverNames.
func (f *fixture) setCPUAvailabilities(availabilities ...float64) {
	f.adjust = func(heartbeat *protocol.Heartbeat) {
		heartbeat.CPUAvailability = availabilities[slices.Index(serverNames, heartbeat.Name)]
	}
}

func TestStarvedMemberIsRemovedWithoutItsReportAndStaysOutUntilItRecovers(t *testing.T) {
	f := newFixture(t, "b", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	f.setCPUAvailabilities(0.1, 1, 0.9)
	f.expectNoPlan(cluster.DefaultFailureTimeout - step)
	if plan, _ := f.runUntilPlan(3 * step); plan == nil || plan.IsOptional || !slices.Equal(plan.Reporters, []string{"b", "c"}) {
		t.Fatalf("plan = %+v, expected a required one with the reporters b and c", plan)
	}
	f.commitEpoch("b", "c")
	f.expectNoPlan(time.Minute)
	f.setCPUAvailabilities(1, 1, 0.9)
	f.expectPlan(minimumProbation, 15*time.Second, "a", "b", "c")
}

func TestProposalOmitsAMemberThatAnotherHasFoundSlow(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.adjust = func(heartbeat *protocol.Heartbeat) {
		if heartbeat.Name == "b" {
			heartbeat.SlowMember, heartbeat.ChangeReason = "c", "the link of c is slow"
		}
	}
	f.expectPlan(0, 2*time.Second, "a", "b")
	own := protocol.Heartbeat{Epoch: f.state.History.Latest().ID()}
	if f.monitor.AddEpochState(&own); own.SlowMember != "" {
		t.Errorf("slow_member = %q, expected none, since the finding is not this server's", own.SlowMember)
	}
}

func TestStarvedServerIsNotAdmitted(t *testing.T) {
	f := newFixture(t, "b", "b", "c")
	f.state.FailureTimeout = cluster.MaxFailureTimeout
	f.setCPUAvailabilities(0.1, 1, 1)
	f.expectNoPlan(time.Minute)
}

func TestMemberStaysUnlessEveryOtherIsKnownToBeMuchFaster(t *testing.T) {
	for name, availabilities := range map[string][]float64{
		"equal quotas":          {0.05, 0.1, 0.1},
		"slightly faster peers": {0.3, 0.5, 0.5},
		"two starved members":   {0.1, 0.1, 1},
		"one without a result":  {0.1, 1, 0},
		"half of the processor": {0.5, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "b", "a", "b", "c")
			f.setCPUAvailabilities(availabilities...)
			f.expectNoPlan(time.Minute)
		})
	}
}

func TestHeadThatSpreadsItsCPUTimeOverProcessorsStaysIfThePeersHaveTheSameLimit(t *testing.T) {
	type result struct{ availability, cores float64 }
	for name, testCase := range map[string]struct {
		head, peer result
		isRemoved  bool
	}{
		"equal quotas":            {result{0.02, 0.1}, result{0.1, 0.12}, false},
		"shared cores":            {result{0.15, 0.9}, result{0.6, 0.7}, false},
		"stopped on many cores":   {result{0.1, 0.8}, result{1, 1.3}, true},
		"stopped on shared cores": {result{0.04, 0.04}, result{0.4, 0.4}, true},
		"peers without cpu_cores": {result{0.02, 0.1}, result{0.5, 0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "b", "a", "b", "c")
			f.adjust = func(heartbeat *protocol.Heartbeat) {
				measured := testCase.peer
				if heartbeat.Name == "a" {
					measured = testCase.head
				}
				heartbeat.CPUAvailability, heartbeat.CPUCores = measured.availability, measured.cores
			}
			if plan, _ := f.runUntilPlan(time.Minute); (plan != nil) != testCase.isRemoved {
				t.Errorf("plan = %+v, expected a removal: %t", plan, testCase.isRemoved)
			}
		})
	}
}

func TestStarvedMemberStaysIfOnlyOneOtherServerAnswers(t *testing.T) {
	f := newFixture(t, "b", "a", "b")
	f.silent = []string{"c"}
	f.setCPUAvailabilities(0.1, 1, 1)
	f.expectNoPlan(time.Minute)
}

func TestShortStarvationsDoNotAddUpAndOutliersDoNotRestartTheTimer(t *testing.T) {
	f := newFixture(t, "b", "a", "b", "c")
	runCycle := func(starvedDuration, healthyDuration time.Duration) {
		f.setCPUAvailabilities(0.1, 1, 1)
		f.expectNoPlan(starvedDuration)
		f.setCPUAvailabilities(0.9, 1, 1)
		f.expectNoPlan(healthyDuration)
	}
	for range 10 {
		runCycle(2*time.Second, 3*time.Second)
	}
	runCycle(2*time.Second, 500*time.Millisecond)
	f.setCPUAvailabilities(0.1, 1, 1)
	f.expectPlan(time.Second, 2*time.Second, "b", "c")
}

// countCPUTests runs for duration with timers that are late by lateness, and tests that find availability.
func (f *fixture) countCPUTests(duration, lateness time.Duration, availability float64) (count int) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		start := f.now
		f.runUntilPlan(step)
		f.monitor.RecordTimer(start, step-lateness)
		if _, isDue := f.monitor.StartCPUTest(); isDue {
			f.monitor.FinishCPUTest(availability, availability)
			count++
		}
	}
	return count
}

func TestCPUIsTestedOnlyAfterRepeatedDelaysAndThenLessOften(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(time.Second)
	start := f.now
	f.now = f.now.Add(2 * time.Second)
	f.monitor.Tick(f.now)
	for range 3 {
		f.monitor.RecordTimer(start, step)
	}
	if actual := f.countCPUTests(time.Minute, minTimerLateness-1, 1); actual != 0 {
		t.Errorf("%d tests after one pause, expected 0", actual)
	}
	if actual := f.countCPUTests(time.Minute, minTimerLateness, 1); actual < 5 || actual > 9 {
		t.Errorf("%d tests in a minute of late timers, expected 5 to 9", actual)
	}
}

func TestEquallyStarvedMembersRarelyTestThemselves(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.setCPUAvailabilities(0.1, 0.1, 0.1)
	if actual := f.countCPUTests(overloadTestInterval, minTimerLateness, 0.1); actual != 1 {
		t.Errorf("%d tests, expected 1", actual)
	}
}

func TestStarvedPeerMakesAPunctualMemberTestItself(t *testing.T) {
	f := newFixture(t, "b", "a", "b", "c")
	f.setCPUAvailabilities(0.1, 0, 0)
	if actual := f.countCPUTests(2*step, 0, 1); actual != 1 {
		t.Errorf("%d tests, expected 1", actual)
	}
	var heartbeat protocol.Heartbeat
	if f.monitor.AddCPUState(&heartbeat); heartbeat.CPUAvailability != 1 {
		t.Errorf("cpu_availability = %g, expected 1", heartbeat.CPUAvailability)
	}
}
