package epoch

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
)

// newMarkedView returns the view of the member called name, in an epoch with marks whose members from repairingIndex on are repairing.
func newMarkedView(t *testing.T, name string, repairingIndex int) *View {
	configuration := servertest.NewProjection(nil, nil, "a", "b", "c", "d", "e").Configuration
	configuration.StatedLogFormat = cluster.MarkedLog
	for index := repairingIndex; index < len(configuration.Members); index++ {
		configuration.Members[index].Repairing = true
	}
	projection := cluster.NewProjection(configuration)
	return &View{Projection: projection, Replica: servertest.StartReplica(t, projection, name)}
}

func TestOnlyThreeOrMoreMembersUpToTheTailShareWatermarks(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		repairingIndex int
		expected       bool
	}{{"a", 3, true}, {"c", 3, true}, {"d", 3, false}, {"a", 2, false}, {"d", 4, true}} {
		if actual := newMarkedView(t, testCase.name, testCase.repairingIndex).sharesWatermarks(); actual != testCase.expected {
			t.Errorf("%+v: sharesWatermarks = %t", testCase, actual)
		}
	}
}

func TestMemberNeedsTheTailOrEveryMemberBeforeIt(t *testing.T) {
	const watermark = 4096
	for _, testCase := range []struct {
		name                         string
		servingIndexes, otherIndexes []int
		expectedWatermark            uint64
		expectedIsComplete           bool
	}{
		{"the tail", []int{3}, nil, watermark, true},
		{"both other members", []int{1, 2}, nil, watermark, true},
		{"one of them", []int{1}, nil, watermark, false},
		{"one of them has restarted", []int{1}, []int{2}, watermark, false},
		{"a repairing member and a server that is none", []int{4}, []int{-1}, 0, false},
	} {
		exchange := watermarkExchange{view: newMarkedView(t, "a", 4)}
		for _, index := range testCase.servingIndexes {
			exchange.recordAnswer(index, watermark, true)
		}
		for _, index := range testCase.otherIndexes {
			exchange.recordAnswer(index, 0, false)
		}
		if actual := exchange.view.FindReadWatermark(); actual != testCase.expectedWatermark || exchange.isComplete() != testCase.expectedIsComplete {
			t.Errorf("%s: watermark = %d, isComplete = %t; expected %d, %t", testCase.name, actual, exchange.isComplete(), testCase.expectedWatermark, testCase.expectedIsComplete)
		}
	}
}

func TestTailNeedsAMemberBeforeItForANewWatermark(t *testing.T) {
	for memberIndex, expected := range map[int]bool{-1: false, 0: true, 1: true, 3: false} {
		exchange := watermarkExchange{view: newMarkedView(t, "c", 3), sentWatermark: 4096}
		exchange.recordAnswer(memberIndex, 4096, memberIndex >= 0)
		if actual := exchange.isSufficient(); actual != expected || exchange.view.FindReadWatermark() != 0 {
			t.Errorf("answer of member %d: isSufficient = %t, watermark = %d; expected %t, and 0 until the end", memberIndex, actual, exchange.view.FindReadWatermark(), expected)
		}
	}
}
