//go:build exclusive

package cluster_test

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/scenario"
)

// TestScenario runs short versions of the scenarios, and ignores their speed targets.
func TestScenario(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		scenario, name string
		duration       time.Duration
		isSecure       bool
	}{
		{"random-faults", "soak", 15 * time.Second, true},
		{"pause-flapping", "every-5s", 7 * time.Second, false},
		{"pause-near-timeout", "all-roles", time.Second, false},
		{"crash-loop", "before-admission", 5 * time.Second, false},
		{"partitions", "between-head-and-tail", 10 * time.Second, false},
		{"partitions", "bytes-from-tail-to-middle", 10 * time.Second, false},
		{"partitions", "connections-from-head-to-middle", 10 * time.Second, false},
		{"hung-disk", "middle", time.Second, false},
		{"proposer-crash", "after-seal", time.Second, false},
		{"failover", "kill-head", time.Second, false},
		{"failover", "silent-middle-several-chains", time.Second, false},
		{"repair", "steady", time.Second, false},
		{"repair", "interrupted", 0, false},
		{"stale-head", "paused-head", 0, false},
		{"stale-head", "cut-off-head", 0, false},
		{"stale-head", "paused-tail", 0, false},
		{"stale-head", "cut-off-tail", 0, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.scenario+"/"+testCase.name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(t)
			options.Duration = testCase.duration
			options.Secure = testCase.isSecure
			options.Chains = 2
			options.Rate = 100
			options.Connections = 16
			options.DeficitBytes = 256 << 20
			runScenario(t, testCase.scenario, testCase.name, options)
		})
	}
}

// TestOverload runs before the parallel tests, because it takes all cores for a moment.
func TestOverload(t *testing.T) {
	for name, clientCount := range map[string]int{"full-queue": 600, "reconnect": 2000} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t)
			options.Rate = 100
			options.Connections = clientCount
			runScenario(t, "overload", name, options)
		})
	}
}

// TestStorm runs before the parallel tests, because its clients take all cores for a moment.
func TestStorm(t *testing.T) {
	for _, name := range []string{"kill-head", "silent-head", "pause-all"} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t)
			options.Rate = 300
			options.Connections = 200
			runScenario(t, "storm", name, options)
		})
	}
}

// TestSlowMember runs before the parallel tests, because it compares the servers' shares of the processors.
func TestSlowMember(t *testing.T) {
	for name, duration := range map[string]time.Duration{"head": time.Second, "tail-short-timeout": time.Second, "all-members": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t)
			options.Duration = duration
			options.Rate = 100
			options.Connections = 16
			runScenario(t, "slow-member", name, options)
		})
	}
}

func runScenario(t *testing.T, scenarioName, caseName string, options scenario.Options) {
	t.Helper()
	selected, err := scenario.Find(scenarioName, caseName)
	if err != nil {
		t.Fatal(err)
	}
	report := selected.Run(t.Context(), selected.Cases[0], options)
	if report.Skipped != "" {
		t.Skip(report.Skipped)
	}
	if report.Failure != "" {
		t.Fatal(report.Failure)
	}
	for _, figure := range report.Figures {
		// Resident memory includes the detector's shadow memory, so only the run without it enforces that limit.
		if figure.Name == "peak_memory_mib" && clustertest.HasRaceDetector(t, options.Executable) {
			t.Logf("%s = %g with the race detector", figure.Name, figure.Value)
			continue
		}
		if figure.Missed && !figure.IsSpeed {
			t.Errorf("%s = %g, expected %s", figure.Name, figure.Value, figure.Target)
		}
	}
}
