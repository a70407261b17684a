//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type scenarioCommand struct {
	Name  string   `arg:"" optional:"" help:"The scenario. Without one, the scenarios and their cases are listed."`
	Cases []string `arg:"" optional:"" name:"case" help:"The cases to run (default: all)."`

	Dir          string        `placeholder:"DIR" help:"Existing directory for the clusters' data (default: the temporary directory)."`
	Secure       bool          `help:"Use TLS and tokens."`
	Seed         uint64        `help:"Seed of the random faults (default: a new one)."`
	Duration     time.Duration `help:"How long each case injects faults (default: depends on the case)."`
	Chains       uint16        `placeholder:"N" help:"Number of chains in the cases that have several."`
	Rate         uint32        `placeholder:"APPENDS_PER_S" help:"Rate of the measured load."`
	Connections  uint16        `placeholder:"N" help:"Number of clients of the measured load."`
	Deficit      byteCount     `default:"10GB" placeholder:"SIZE" help:"What the server misses in 'repair'."`
	MaxDiskBytes byteCount     `placeholder:"SIZE" help:"Disk usage at which 'random-faults' moves to a new cluster (default: 6GB) and 'repair' aborts (default: 80% of the free space)."`
	JSON         bool          `name:"json" help:"Print one JSON report per case."`
	Quiet        bool          `help:"Do not log the faults to stderr."`
}

func (c *scenarioCommand) Run(env *environment) error {
	if c.Name == "" {
		return printScenarios(env.stdout)
	}
	selected, err := scenario.Find(c.Name, c.Cases...)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	if c.Duration < 0 {
		return protocol.Errorf(protocol.InvalidArgument, "--duration is %v, expected a positive duration", c.Duration)
	}
	options := scenario.Options{
		Directory: c.Dir, Secure: c.Secure, Seed: cmp.Or(c.Seed, uint64(rand.Uint32())), Duration: c.Duration,
		Chains: int(c.Chains), Rate: float64(c.Rate), Connections: int(c.Connections),
		DeficitBytes: uint64(c.Deficit), MaxDiskBytes: uint64(c.MaxDiskBytes),
	}
	if !c.Quiet {
		options.Logger = slog.New(slog.NewTextHandler(env.stderr, nil))
	}
	var failedCases []string
	for _, selectedCase := range selected.Cases {
		report := selected.Run(env.ctx, selectedCase, options)
		if env.ctx.Err() != nil {
			return env.ctx.Err()
		}
		if err := c.printReport(env, report); err != nil {
			return err
		}
		if !report.Passed {
			failedCases = append(failedCases, report.Case)
		}
	}
	if len(failedCases) > 0 {
		return fmt.Errorf("scenario %s did not pass: %s", c.Name, strings.Join(failedCases, ", "))
	}
	return nil
}

func printScenarios(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, listed := range scenario.List() {
		var names []string
		for _, listedCase := range listed.Cases {
			names = append(names, listedCase.Name)
		}
		fmt.Fprintf(table, "%s\t%s\n\tCases: %s\n", listed.Name, listed.Summary, strings.Join(names, ", "))
	}
	return table.Flush()
}

func (c *scenarioCommand) printReport(env *environment, report *scenario.Report) error {
	if c.JSON {
		return env.printJSON(report)
	}
	outcome := "passed"
	switch {
	case report.Skipped != "":
		outcome = "skipped: " + report.Skipped
	case report.Failure != "":
		outcome = "FAILED: " + report.Failure
	case !report.Passed:
		outcome = "MISSED A TARGET"
	}
	fmt.Fprintf(env.stdout, "%s %s (seed %d): %s\n", report.Scenario, report.Case, report.Seed, outcome)
	table := tabwriter.NewWriter(env.stdout, 0, 0, 2, ' ', 0)
	for _, figure := range report.Figures {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", figure.Name, strconv.FormatFloat(figure.Value, 'f', -1, 64), figure.DescribeTarget())
	}
	return table.Flush()
}
