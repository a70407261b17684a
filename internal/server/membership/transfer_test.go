package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestTailIsRemovedOnlyIfItsLinkAloneIsBusyAndDelaysCommits(t *testing.T) {
	for name, testCase := range map[string]struct {
		// The middle member has a partial batch in one of middlePeriod steps.
		middlePeriod    int
		stall           time.Duration
		expectedMembers []string
	}{
		"fast first link":      {50, minTailLagStall, []string{"a", "b"}},
		"equal links":          {1, time.Second, nil},
		"slightly slower link": {3, time.Second, nil},
		"prompt commits":       {50, minTailLagStall - 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "a", serverNames...)
			stepCount := 0
			f.adjust = func(heartbeat *protocol.Heartbeat) {
				heartbeat.ReceiptStall = testCase.stall
				if heartbeat.Name == "c" {
					heartbeat.HasPartialBatch = true
					stepCount++
				} else {
					heartbeat.HasPartialBatch = stepCount%testCase.middlePeriod == 0
				}
			}
			if testCase.expectedMembers == nil {
				f.expectNoPlan(time.Minute)
			} else {
				f.expectPlan(tailLagTimeout, commitTimeout, testCase.expectedMembers...)
			}
		})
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
