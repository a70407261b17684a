package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestTailLagCountsOnlyBehindAFastMiddleMember(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstReceiverIndex           int
		middleTestDuration, expected time.Duration
	}{
		"fast middle member":             {2, 0, removalTimeout},
		"slow transfer to middle member": {1, 0, 0},
		"slow test of middle member":     {2, time.Second, 0},
	} {
		m := NewMonitor("a", time.Unix(1, 0))
		m.projection = cluster.NewProjection(cluster.Configuration{Epoch: 1, Members: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
		observeDelay := func(receiverIndex int, middleTestDuration time.Duration) {
			m.transfer.delayedAt, m.findObservation("b").link.passedDuration = m.now, middleTestDuration
			m.observeTailLag(receiverIndex)
		}
		observeDelay(testCase.firstReceiverIndex, testCase.middleTestDuration)
		for range 10 {
			m.Tick(m.now.Add(removalTimeout / 10))
			observeDelay(2, 0)
		}
		if actual := m.MeasureSince(m.transfer.tailLagSince); actual != testCase.expected {
			t.Errorf("%s: lag = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestTailIsNotBlamedForAStallThatTheFirstLinkCaused(t *testing.T) {
	for _, name := range serverNames {
		f := newFixture(t, name, serverNames...)
		start, receiver := f.now, "b"
		f.adjust = func(heartbeat *protocol.Heartbeat) {
			heartbeat.CommitStall, heartbeat.IsReceiving = f.now.Sub(start), heartbeat.Name == receiver
		}
		f.expectNoPlan(commitTimeout - 2*step)
		receiver = "c"
		if plan, _ := f.runUntilPlan(time.Second); plan != nil && !slices.Contains(plan.Members, "c") {
			t.Errorf("%s plans members %v, expected c among them", name, plan.Members)
		}
	}
}

func TestDelayedReceiptRemovesNoMemberIfLinkTestsAreEqual(t *testing.T) {
	for _, name := range serverNames {
		f := newFixture(t, name, serverNames...)
		f.adjust = func(heartbeat *protocol.Heartbeat) {
			heartbeat.CommitStall, heartbeat.ReceiptStall, heartbeat.IsReceiving = removalTimeout, 2*commitTimeout, heartbeat.Name != "a"
		}
		f.expectNoPlan(time.Minute)
	}
}

func TestOnlyTheSenderOfADelayedBatchReportsIt(t *testing.T) {
	for sender, receiver := range map[string]string{"a": "b", "b": "c"} {
		for _, name := range serverNames {
			f := newFixture(t, name, serverNames...)
			for _, stall := range []time.Duration{linkTestInterval / 2, linkTestInterval, 0} {
				f.adjust = func(heartbeat *protocol.Heartbeat) {
					heartbeat.CommitStall, heartbeat.IsReceiving = stall, heartbeat.Name == receiver
				}
				f.expectNoPlan(removalTimeout)
				expected := name == sender && stall == linkTestInterval
				if actual := f.monitor.IsSendingDelayedBatch(); actual != expected {
					t.Errorf("server=%s receiver=%s stall=%v: IsSendingDelayedBatch() = %t, expected %t", name, receiver, stall, actual, expected)
				}
			}
		}
	}
}
