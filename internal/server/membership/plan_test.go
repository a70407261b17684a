package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const step = 100 * time.Millisecond

var serverNames = []string{"a", "b", "c"}

// fixture drives the monitor of one server with scripted heartbeats.
type fixture struct {
	*testing.T
	monitor *Monitor
	now     time.Time
	state   State
	// silent servers do not answer. adjust edits the heartbeats of the others.
	silent []string
	adjust func(heartbeat *protocol.Heartbeat)
}

func newFixture(t *testing.T, name string, members ...string) *fixture {
	f := &fixture{T: t, now: time.Unix(1000, 0), adjust: func(*protocol.Heartbeat) {}}
	f.monitor, f.state = NewMonitor(name, f.now), State{History: &cluster.History{}, Chain: &cluster.Chain{}}
	for _, name := range serverNames {
		f.state.Chain.Servers = append(f.state.Chain.Servers, cluster.Server{Name: name, State: cluster.ServerActive})
	}
	f.commitEpoch(members...)
	return f
}

func (f *fixture) commitEpoch(members ...string) {
	history := f.state.History
	configuration := cluster.Configuration{Epoch: history.Length() + 1, Parent: history.Latest().ID()}
	if history.Length() > 0 {
		configuration.Seals = []cluster.Seal{{Epoch: history.Length()}}
	}
	for _, name := range members {
		configuration.Members = append(configuration.Members, cluster.Member{Name: name, Incarnation: 1})
	}
	var err error
	if f.state.History, err = history.Extend([]*cluster.Projection{cluster.NewProjection(configuration)}); err != nil {
		f.Fatal(err)
	}
}

// runUntilPlan advances time until a plan is due or duration has passed.
func (f *fixture) runUntilPlan(duration time.Duration) (plan *Plan, elapsed time.Duration) {
	for latest := f.state.History.Latest(); plan == nil && elapsed < duration; elapsed += step {
		f.now = f.now.Add(step)
		f.monitor.Tick(f.now)
		answering := slices.DeleteFunc(slices.Clone(serverNames), func(name string) bool { return slices.Contains(f.silent, name) })
		for _, name := range answering {
			heartbeat := protocol.Heartbeat{Name: name, Incarnation: 1, Epoch: latest.ID(), IsServing: latest.FindMember(name) >= 0, Reaches: answering, IsProbeValid: true}
			f.adjust(&heartbeat)
			f.monitor.RecordReply(heartbeat)
		}
		plan = f.monitor.Decide(f.state)
		for _, name := range answering {
			if f.monitor.StartLinkTest(name) {
				f.monitor.FinishLinkTest(name, true)
			}
		}
	}
	return plan, elapsed
}

func (f *fixture) expectNoPlan(duration time.Duration) {
	f.Helper()
	if plan, elapsed := f.runUntilPlan(duration); plan != nil {
		f.Fatalf("plan = %+v after %v, expected none", plan, elapsed)
	}
}

func (f *fixture) expectPlan(earliest, latest time.Duration, expected ...string) {
	f.Helper()
	if plan, elapsed := f.runUntilPlan(latest); plan == nil || elapsed < earliest || !slices.Equal(plan.Members, expected) {
		f.Fatalf("plan = %+v after %v, expected members %v after %v to %v", plan, elapsed, expected, earliest, latest)
	}
}

func TestShortPausesChangeNothingAndSilenceRemoves(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	for range 10 {
		f.silent = nil
		f.expectNoPlan(3 * time.Second)
		f.silent = []string{"b"}
		f.expectNoPlan(2 * time.Second)
	}
	f.expectPlan(900*time.Millisecond, 1200*time.Millisecond, "a", "c")
}

func TestSilentMemberHasTheLongestTimeoutWhileItCommitsOrSendsRequests(t *testing.T) {
	for _, recordSign := range []func(*fixture){func(f *fixture) { f.state.CommitTime = f.now }, func(f *fixture) { f.monitor.RecordRequest("b") }} {
		f := newFixture(t, "a", "a", "b", "c")
		f.state.FailureTimeout = time.Second
		f.expectNoPlan(2 * cluster.MaxFailureTimeout)
		f.silent = []string{"b"}
		for range cluster.MaxFailureTimeout/step - 1 {
			recordSign(f)
			f.expectNoPlan(step)
		}
		f.expectPlan(0, step, "a", "c")
	}
}

func TestStoppedProcessIsRemovedAtOnce(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	f.silent = []string{"c"}
	f.monitor.RecordFailure("c", true)
	f.expectPlan(0, step, "a", "b")
}

func TestPausedServerAccusesNobody(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	f.now, f.silent = f.now.Add(time.Minute), []string{"b", "c"}
	f.expectNoPlan(4 * time.Second)
}

func TestServerNoticesAShorterPauseWithAShorterFailureTimeout(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.state.FailureTimeout = time.Second
	f.expectNoPlan(2 * cluster.MaxFailureTimeout)
	f.now, f.silent = f.now.Add(AnswerTimeout-2*step), []string{"b"}
	f.expectNoPlan(f.state.FailureTimeout - step)
	f.expectPlan(0, 3*step, "a", "c")
}

func TestHungAndSlowDisks(t *testing.T) {
	setLatency := func(f *fixture, latency time.Duration, names ...string) {
		f.adjust = func(heartbeat *protocol.Heartbeat) {
			if slices.Contains(names, heartbeat.Name) {
				heartbeat.DiskLatency = latency
			}
		}
	}
	f := newFixture(t, "a", "a", "b", "c")
	setLatency(f, time.Second, "a", "b", "c")
	f.expectNoPlan(time.Minute)
	setLatency(f, time.Second, "b")
	f.expectPlan(slowDiskTimeout, slowDiskTimeout+time.Second, "a", "c")

	f = newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	setLatency(f, removalTimeout, "c")
	f.expectPlan(0, step, "a", "b")

	f = newFixture(t, "a", "a", "b")
	f.silent = []string{"c"}
	setLatency(f, time.Second, "b")
	f.expectNoPlan(time.Minute)
}

func TestProbationDoublesWithEachRemoval(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	for _, seconds := range []time.Duration{2, 4, 8, 16, 32, 60, 60} {
		f.expectNoPlan(2 * recentEpochPeriod)
		f.commitEpoch("a", "b")
		f.expectPlan(seconds*time.Second, seconds*time.Second+2*step, "a", "b", "c")
		f.commitEpoch("a", "b", "c")
	}
	f.expectNoPlan(healthyPeriod + step)
	f.commitEpoch("a", "b")
	f.expectPlan(minimumProbation, minimumProbation+2*step, "a", "b", "c")
}

func TestBrokenLinkCausesNoEvictionLoop(t *testing.T) {
	for _, name := range serverNames {
		f := newFixture(t, name, "a", "c")
		f.adjust = func(heartbeat *protocol.Heartbeat) {
			if heartbeat.Name != "c" {
				heartbeat.Reaches = []string{"c"}
			}
		}
		f.silent = map[string][]string{"a": {"b"}, "b": {"a"}}[name]
		f.expectNoPlan(2 * time.Minute)
	}
}

func TestSealedMemberTakesOverFromDeadProposer(t *testing.T) {
	f := newFixture(t, "b", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	f.state.SealedAt = f.now
	f.expectPlan(sealedTimeout, sealedTimeout+3*step, "a", "b", "c")
}

func TestWriteThatStartsAfterTickHasNoLatency(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(time.Minute)
	if actual := f.monitor.MeasureSince(f.now.Add(time.Microsecond)); actual != 0 {
		t.Errorf("MeasureSince = %v, expected 0", actual)
	}
}

func TestProbationDoublesWithEachFailedAdmission(t *testing.T) {
	f := newFixture(t, "a", "a", "b", "c")
	f.expectNoPlan(2 * time.Second)
	for _, seconds := range []time.Duration{2, 4, 8, 16} {
		f.commitEpoch("a", "b")
		f.expectPlan(seconds*time.Second, seconds*time.Second+time.Second, "a", "b", "c")
	}
}

func TestExhaustedServerJoinsOnlyAChainThatTakesNoBlobs(t *testing.T) {
	f := newFixture(t, "a", "a", "b")
	levels := map[string]protocol.SpaceLevel{"c": protocol.SpaceExhausted}
	f.adjust = func(heartbeat *protocol.Heartbeat) { heartbeat.Space = levels[heartbeat.Name] }
	f.expectNoPlan(2 * time.Minute)
	levels["b"] = protocol.SpaceFull
	f.expectPlan(minimumProbation, minimumProbation+2*step, "a", "b", "c")
}

func TestFailedLinkIsNoReasonButBlocksNoAddedChain(t *testing.T) {
	f := newFixture(t, "b", "a", "b", "c")
	f.adjust = func(heartbeat *protocol.Heartbeat) {
		if heartbeat.Name == "a" {
			heartbeat.FailedLinks = []string{"c"}
		}
	}
	f.expectNoPlan(time.Minute)
	f.state.ChainsVersion = 2
	f.expectPlan(0, 5*time.Second, "a", "b")
}

func TestServerWithAnUnwritableLogIsAMemberOnlyIfAllAre(t *testing.T) {
	setUnwritable := func(f *fixture, names ...string) {
		f.adjust = func(heartbeat *protocol.Heartbeat) {
			heartbeat.IsLogUnwritable = slices.Contains(names, heartbeat.Name)
		}
	}
	for _, name := range serverNames {
		f := newFixture(t, name, "a")
		setUnwritable(f, "b", "c")
		f.expectNoPlan(time.Minute)

		f = newFixture(t, name, "a", "b", "c")
		setUnwritable(f, "a", "b", "c")
		f.expectNoPlan(time.Minute)
		f.state.SealedAt = f.now
		f.expectPlan(sealedTimeout, 2*sealedTimeout, "a", "b", "c")
	}
	f := newFixture(t, "b", "a")
	setUnwritable(f, "a")
	f.expectPlan(takeoverTimeout, takeoverTimeout+time.Second, "b", "c")
}
