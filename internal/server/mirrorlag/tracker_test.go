package mirrorlag

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// buildHistory returns a history with one more epoch than seals, each of which is in the epoch after its own.
func buildHistory(t *testing.T, seals ...cluster.Seal) *cluster.History {
	projections := []*cluster.Projection{cluster.NewProjection(cluster.Configuration{Epoch: 1})}
	for index := range seals {
		projections = append(projections, cluster.NewProjection(cluster.Configuration{Epoch: uint64(index + 2), Parent: projections[index].ID(), Seals: seals[index : index+1]}))
	}
	history, err := (&cluster.History{}).Extend(projections)
	testutil.RequireNoError(t, err)
	return history
}

func observe(history *cluster.History, second int64, committedBytes uint64) Observation {
	return Observation{Time: time.Unix(second, 0), Mirror: &cluster.Mirror{Generation: 1}, History: history, CommittedBytes: committedBytes}
}

func newReport(epoch cluster.EpochID, logs ...protocol.MirroredLog) protocol.MirrorReport {
	return protocol.MirrorReport{Generation: 1, Coverage: &protocol.MirrorCoverage{Epoch: epoch, Logs: logs}}
}

func checkLag(t *testing.T, tracker *Tracker, now Observation, expected protocol.MirrorLag) {
	t.Helper()
	if actual := tracker.Measure(now).Lag; actual == nil || *actual != expected {
		t.Errorf("at second %d: lag = %+v, expected %+v", now.Time.Unix(), actual, expected)
	}
}

func TestLagGrowsWhileTheAgentIsSilent(t *testing.T) {
	first, second := buildHistory(t), buildHistory(t, cluster.Seal{Epoch: 1, Length: 300})
	var tracker Tracker
	if status := tracker.Measure(observe(first, 0, 100)); status.Lag != nil {
		t.Errorf("lag before a report = %+v, expected unknown", status.Lag)
	}
	tracker.Record(observe(first, 10, 100), newReport(first.FindID(1), protocol.MirroredLog{Epoch: 1, PrefixBytes: 100, HeldBytes: 100}))
	checkLag(t, &tracker, observe(first, 20, 100), protocol.MirrorLag{})
	checkLag(t, &tracker, observe(first, 21, 200), protocol.MirrorLag{UnmirroredBytes: 100, Seconds: 1})
	for now := int64(22); now < 5000; now++ {
		checkLag(t, &tracker, observe(second, now, 50), protocol.MirrorLag{UnmirroredBytes: 250, Seconds: float64(now - 20)})
	}
	if len(tracker.samples) > maxSampleCount {
		t.Errorf("sample count = %d, expected at most %d", len(tracker.samples), maxSampleCount)
	}
	// A gap keeps the age, although later bytes are mirrored.
	tracker.Record(observe(second, 5000, 50), newReport(second.FindID(2), protocol.MirroredLog{Epoch: 1, PrefixBytes: 100, HeldBytes: 290}, protocol.MirroredLog{Epoch: 2, PrefixBytes: 50, HeldBytes: 50}))
	checkLag(t, &tracker, observe(second, 5001, 50), protocol.MirrorLag{UnmirroredBytes: 10, Seconds: 4981})
	tracker.Record(observe(second, 5002, 60), newReport(second.FindID(2), protocol.MirroredLog{Epoch: 2, PrefixBytes: 50, HeldBytes: 50}))
	checkLag(t, &tracker, observe(second, 5003, 60), protocol.MirrorLag{UnmirroredBytes: 10, Seconds: 2})
}

func TestPositionInAnEmptyLogNeedsItsProjection(t *testing.T) {
	history := buildHistory(t, cluster.Seal{Epoch: 1, Length: 300})
	for epoch, expected := range map[uint64]bool{1: false, 2: true} {
		var tracker Tracker
		tracker.Record(observe(history, 0, 0), newReport(history.FindID(epoch), protocol.MirroredLog{Epoch: 1, PrefixBytes: 300}))
		if actual, _ := tracker.IsMirrored(observe(history, 0, 0), protocol.ChainPosition{Epoch: history.FindID(2)}); actual != expected {
			t.Errorf("with the projections through epoch %d: IsMirrored = %t, expected %t", epoch, actual, expected)
		}
	}
}

func TestIsMirrored(t *testing.T) {
	final := buildHistory(t, cluster.Seal{Epoch: 1, Length: 300})
	provisional := buildHistory(t, cluster.Seal{Epoch: 1, Length: 300, PendingMembers: []string{"a"}})
	first, second := protocol.MirroredLog{Epoch: 1, PrefixBytes: 300}, protocol.MirroredLog{Epoch: 2, PrefixBytes: 50}
	otherGeneration := newReport(final.FindID(2), second)
	otherStore := otherGeneration
	otherGeneration.Generation, otherStore.EnableID = 2, 2
	for _, testCase := range []struct {
		name     string
		history  *cluster.History
		report   protocol.MirrorReport
		expected bool
	}{
		{"complete", final, newReport(final.FindID(2), second), true},
		{"listed earlier log", final, newReport(final.FindID(2), first, second), true},
		{"short last log", final, newReport(final.FindID(2), protocol.MirroredLog{Epoch: 2, PrefixBytes: 49, HeldBytes: 99}), false},
		{"short earlier log", final, newReport(final.FindID(2), protocol.MirroredLog{Epoch: 1, PrefixBytes: 299}, second), false},
		{"undescribed last log", final, newReport(final.FindID(1), first), false},
		{"provisional seal", provisional, newReport(provisional.FindID(2), first, second), false},
		{"other history", final, newReport(provisional.FindID(2), second), false},
		{"later epoch that the history lacks", final, newReport(cluster.EpochID{Number: 5, Checksum: 1}), false},
		{"other generation", final, otherGeneration, false},
		{"other store", final, otherStore, false},
		{"no coverage", final, protocol.MirrorReport{Generation: 1}, false},
	} {
		var tracker Tracker
		now := observe(testCase.history, 0, 70)
		tracker.Record(now, testCase.report)
		if actual, _ := tracker.IsMirrored(now, protocol.ChainPosition{Epoch: testCase.history.FindID(2), Bytes: 50}); actual != testCase.expected {
			t.Errorf("%s: IsMirrored = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestRollbackIsReportedWithoutAMirrorInTheMap(t *testing.T) {
	var tracker Tracker
	now := observe(buildHistory(t), 0, 0)
	now.Mirror = nil
	tracker.Record(now, protocol.MirrorReport{Generation: 1, MirrorHealth: protocol.MirrorHealth{IsClusterBehind: true}})
	if status := tracker.Measure(now); status == nil || !status.IsClusterBehind {
		t.Errorf("status = %+v, expected that the cluster is behind", status)
	}
	now.Time = now.Time.Add(alarmLifetime)
	if status := tracker.Measure(now); status != nil {
		t.Errorf("status after the agent has stopped = %+v, expected none", status)
	}
}
