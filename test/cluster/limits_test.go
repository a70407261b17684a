//go:build exclusive

package cluster_test

import (
	"testing"
	"time"
)

// TestScenarioAtALimit runs short versions of the scenarios that saturate a link. It checks their
// promises and counts, and ignores their speed targets. It ends before the other parallel tests start.
func TestScenarioAtALimit(t *testing.T) {
	testCases := []struct {
		scenario, name          string
		duration                time.Duration
		chainCount, clientCount int
	}{
		{"pause-all", "links-2s", 4 * time.Second, 3, 40},
		{"surge", "links-300-full", 4 * time.Second, 3, 40},
		{"surge", "links-300-full-no-deadline", 4 * time.Second, 3, 40},
		{"duplicates", "backlog", 0, 2, 1000},
		{"neighbors", "slow-readers", 2 * time.Second, 1, 100},
		{"neighbors", "slow-writers", 2 * time.Second, 1, 100},
	}
	for _, testCase := range testCases {
		t.Run(testCase.scenario+"/"+testCase.name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(t)
			options.Duration = testCase.duration
			options.Chains = testCase.chainCount
			options.Connections = testCase.clientCount
			runScenario(t, testCase.scenario, testCase.name, options)
		})
	}
}

// TestPauseOfAllServersAtALimit runs alone, because another test would take the capacity that it has measured.
func TestPauseOfAllServersAtALimit(t *testing.T) {
	options := newOptions(t)
	options.Duration = 8 * time.Second
	options.Chains = 2
	options.Connections = 40
	runScenario(t, "pause-all", "links-2s", options)
}

// TestSlowLinkAtALimit runs alone, because this process forwards the link's bytes. The clients of
// another test can stop that for over 500 ms, which is a fault after which a reader rightly asks a second member.
func TestSlowLinkAtALimit(t *testing.T) {
	options := newOptions(t)
	options.Duration = 6 * time.Second
	options.Chains = 2
	runScenario(t, "slow-link", "8mbit-100ms", options)
}
