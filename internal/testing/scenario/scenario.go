// Package scenario injects faults into a cluster of real local processes under
// load, measures what clients see, and checks the recorded history against the
// promises of docs/guarantees.md.
//
// A Scenario is a list of cases, each of which runs on a new Testbed. A case
// fails if a promise is broken, and reports figures that may miss their targets.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"
)

// Options adjust a case. A zero number selects the case's default.
type Options struct {
	// Executable is the chainstore binary. It defaults to the running one.
	Executable string
	// Directory gets one subdirectory per cluster. That is removed after a success,
	// and keeps the logs and the history after a failure.
	Directory string
	Secure    bool
	// Seed selects the faults. Their interleaving with the load is not reproducible.
	Seed   uint64
	Logger *slog.Logger

	// Duration is the time during which a case injects faults.
	Duration time.Duration
	// Chains is the size of the cluster in the cases that have several chains.
	Chains int
	// Rate and Connections describe the measured load, in appends per second and clients.
	Rate        float64
	Connections int
	// DeficitBytes is the payload that a server misses before it is repaired.
	DeficitBytes uint64
	// MaxDiskBytes is the disk usage at which random faults move to a new cluster,
	// and at which a repair that has not finished fails.
	MaxDiskBytes uint64
}

// Scenario is a named group of cases.
type Scenario struct {
	Name, Summary string
	Cases         []Case
}

// Case is one experiment.
type Case struct {
	Name string
	run  runFunc
}

// runFunc adds figures to report, and returns an error if a promise was broken.
type runFunc func(ctx context.Context, options Options, report *Report) error

// List returns every scenario.
func List() []Scenario {
	return []Scenario{
		{"pause-flapping", "One of 60 servers pauses for 2 s every minute, then every 5 s.", listFlappingCases()},
		{"pause-near-timeout", "Members pause for about as long as the failure timeout.", []Case{{"all-roles", runPausesNearTimeout}}},
		{"crash-loop", "A server crashes again soon after each start.", listCrashLoopCases()},
		{"partitions", "Links between members fail in one or both directions.", listPartitionCases()},
		{"hung-disk", "A member's disk hangs while its process answers. Needs root.", listHungDiskCases()},
		{"proposer-crash", "The proposer of an epoch is killed in mid-change.", []Case{{"after-seal", runProposerCrash}}},
		{"failover", "Each role is killed or goes silent, on one chain and on several.", listFailoverCases()},
		{"slow-member", "A member runs a tenth of the time, or all members do.", listSlowMemberCases()},
		{"repair", "A server returns far behind while appends keep arriving.", listRepairCases()},
		{"stale-head", "A head or tail is replaced while paused or cut off with clients, and resumes.", listStaleCases()},
		{"overload", "Clients flood a chain, or connect in thousands at once.", listOverloadCases()},
		{"storm", "1,800 clients with TLS wait for a killed, silent or paused chain.", listStormCases()},
		{"pause-all", "All servers pause at 90% of their capacity. CPU and disk limits need root.", listPauseAllCases()},
		{"surge", "Clients offer up to 300% of the capacity, also with a third of the chains full.", listSurgeCases()},
		{"duplicates", "Copies without a receipt are counted, also when 20,000 clients send a backlog.", listDuplicateCases()},
		{"slow-link", "Each command and HTTP transfer data over links of 1 to 100 Mbit/s. Needs curl.", listSlowLinkCases()},
		{"neighbors", "Clients share a chain with stalled, slow or bulk readers and writers.", listNeighborCases()},
		{"random-faults", "Random combinations of all faults, for any duration.", []Case{{"soak", runRandomFaults}}},
	}
}

// Find returns the scenario called name, with only the named cases, or all if there are none.
func Find(name string, caseNames ...string) (Scenario, error) {
	found, err := findByName("scenario", name, List(), func(s Scenario) string { return s.Name })
	if err != nil || len(caseNames) == 0 {
		return found, err
	}
	var selected []Case
	for _, caseName := range caseNames {
		c, err := findByName("case", caseName, found.Cases, func(c Case) string { return c.Name })
		if err != nil {
			return Scenario{}, err
		}
		selected = append(selected, c)
	}
	found.Cases = selected
	return found, nil
}

func findByName[T any](kind, name string, items []T, getName func(T) string) (T, error) {
	var names []string
	for _, item := range items {
		if getName(item) == name {
			return item, nil
		}
		names = append(names, getName(item))
	}
	return *new(T), fmt.Errorf("%s %q is unknown, expected one of %s", kind, name, strings.Join(names, ", "))
}

// errUnsupported reports that a case cannot run in this environment.
var errUnsupported = errors.New("unsupported here")

// Run runs c and reports its outcome.
func (s Scenario) Run(ctx context.Context, c Case, options Options) *Report {
	report := &Report{Scenario: s.Name, Case: c.Name, Seed: options.Seed, Figures: []Figure{}}
	switch err := c.run(ctx, options, report); {
	case errors.Is(err, errUnsupported):
		report.Skipped = err.Error()
	case err != nil:
		report.Failure = err.Error()
	}
	report.Passed = report.Failure == "" && !slices.ContainsFunc(report.Figures, func(figure Figure) bool { return figure.Missed })
	return report
}

// Report is the outcome of a case.
type Report struct {
	Scenario string `json:"scenario"`
	Case     string `json:"case"`
	Seed     uint64 `json:"seed"`
	// Passed is true if there is no failure and no figure missed its target.
	Passed  bool     `json:"passed"`
	Figures []Figure `json:"figures"`
	// Failure describes a broken promise, or what kept the case from finishing.
	Failure string `json:"failure,omitempty"`
	// Skipped says why the case did not run.
	Skipped string `json:"skipped,omitempty"`
}

// Figure is one measurement. Its name ends with its unit, unless it is a count or a ratio.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Target, such as "<= 250", is empty if the figure has none.
	Target string `json:"target,omitempty"`
	Missed bool   `json:"missed,omitempty"`
	// IsSpeed marks a target that depends on the hardware and its other load.
	IsSpeed bool `json:"is_speed,omitempty"`
}

// DescribeTarget returns the target and whether it was missed, or "" if there is none.
func (f Figure) DescribeTarget() string {
	switch {
	case f.Missed:
		return "MISSED target " + f.Target
	case f.Target != "":
		return "target " + f.Target
	}
	return ""
}

type number interface{ ~int | ~uint64 | ~float64 }

func newFigure[T number](name string, value T) Figure {
	return Figure{Name: name, Value: math.Round(float64(value)*1000) / 1000}
}

func (f Figure) atMost(limit float64) Figure {
	f.Target = fmt.Sprintf("<= %g", limit)
	f.Missed = f.Value > limit
	return f
}

func (f Figure) atLeast(limit float64) Figure {
	f.Target = fmt.Sprintf(">= %g", limit)
	f.Missed = f.Value < limit
	return f
}

func (f Figure) markSpeed() Figure {
	f.IsSpeed = true
	return f
}

func (r *Report) add(figures ...Figure) { r.Figures = append(r.Figures, figures...) }
