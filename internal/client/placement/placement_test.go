package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestRankFollowsWeightsAndSurvivesNewChain(t *testing.T) {
	const nameCount = 40_000
	chains := []cluster.Chain{{Weight: 1}, {Weight: 1}, {Weight: 2}, {Weight: 4}}
	firstCounts := make([]float64, len(chains))
	for index := range nameCount {
		name := fmt.Appendf(nil, "instrument-%d", index)
		ranking := Rank(chains, name)
		firstCounts[ranking[0]]++
		actual := slices.DeleteFunc(ranking, func(id uint32) bool { return id == 3 })
		if expected := Rank(chains[:3], name); !slices.Equal(actual, expected) {
			t.Fatalf("name %q: old chains are ranked %v, expected %v", name, actual, expected)
		}
	}
	for id, chain := range chains {
		if actual, expected := firstCounts[id]/nameCount, chain.Weight/8; math.Abs(actual-expected) > 0.01 {
			t.Errorf("chain %d is first for a share of %.3f, expected %.3f", id, actual, expected)
		}
	}
}

func TestChoose(t *testing.T) {
	healthy, impaired, degraded := Condition{}, Condition{IsImpaired: true}, Condition{IsDegraded: true}
	busy, busier := Condition{InFlightBytes: spreadBytes}, Condition{InFlightBytes: 2 * spreadBytes}
	testCases := []struct {
		name       string
		sizeBytes  int
		conditions []Condition
		expected   int
	}{
		{"first is healthy", 1, []Condition{healthy, healthy}, 0},
		{"first two are impaired", 1, []Condition{impaired, impaired, degraded}, 2},
		{"all are impaired", 1, []Condition{impaired, impaired}, 0},
		{"first is degraded", 1, []Condition{degraded, healthy}, 1},
		{"first two are degraded", 1, []Condition{degraded, degraded, healthy}, 0},
		{"first is degraded and second impaired", 1, []Condition{degraded, impaired, healthy}, 0},
		{"small blob on a busy chain", LargeBlobBytes - 1, []Condition{busier, healthy}, 0},
		{"large blob on an idle chain", LargeBlobBytes, []Condition{healthy, healthy}, 0},
		{"large blob on a busy chain", LargeBlobBytes, []Condition{busy, impaired, healthy}, 2},
		{"large blob with all chains busy", LargeBlobBytes, []Condition{busier, busy, busier}, 1},
	}
	for _, testCase := range testCases {
		actual := Choose(len(testCase.conditions), testCase.sizeBytes, func(index int) Condition { return testCase.conditions[index] })
		if actual != testCase.expected {
			t.Errorf("%s: index = %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestCongestedChainIsLastResort(t *testing.T) {
	impaired, congested := Condition{IsImpaired: true}, Condition{IsCongested: true}
	for _, testCase := range []struct {
		conditions []Condition
		expected   int
	}{{[]Condition{congested, impaired, {}}, 2}, {[]Condition{impaired, congested, congested}, 1}, {[]Condition{{IsDegraded: true}, congested}, 0}} {
		if actual := Choose(len(testCase.conditions), 1, func(index int) Condition { return testCase.conditions[index] }); actual != testCase.expected {
			t.Errorf("Choose(%+v) = %d, expected %d", testCase.conditions, actual, testCase.expected)
		}
	}
}

func TestProbeTimerFollowsLatencyAndSilences(t *testing.T) {
	var timer ProbeTimer
	expectAfterResponses := func(responseCount int, latency, expectedDelay, expectedTimeout time.Duration) {
		t.Helper()
		for range responseCount {
			timer.ObserveResponse(4096, latency*time.Millisecond)
		}
		delay, timeout := timer.ProbeDelay().Round(time.Millisecond), timer.SilenceTimeout().Round(time.Millisecond)
		if delay != expectedDelay*time.Millisecond || timeout != expectedTimeout*time.Millisecond {
			t.Errorf("after %d responses in %d ms: probe delay=%v silence timeout=%v, expected %d and %d ms", responseCount, latency, delay, timeout, expectedDelay, expectedTimeout)
		}
	}
	expectAfterResponses(warmUpCount-1, 1, 15, 70)
	expectAfterResponses(1, 1, 15, 10)

	// Neither a pause nor a large blob delays the detection of the next pause.
	timer.ObserveSilence(2 * time.Second)
	timer.ObserveResponse(LargeBlobBytes, 2*time.Second)
	expectAfterResponses(0, 0, 15, 10)

	timer.ObserveSilence(500 * time.Millisecond)
	expectAfterResponses(0, 0, 15, 50)
	timer.ObserveSilence(500 * time.Millisecond)
	expectAfterResponses(0, 0, 15, 130)
	expectAfterResponses(177, 1, 15, 65)
	expectAfterResponses(1000, 1, 15, 10)
	expectAfterResponses(100, 300, 600, 600)
}
