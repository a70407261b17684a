package cli

import (
	"cmp"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
)

// defaultParallelRuns bounds the upload buffers, of up to 96 MiB for each run.
const defaultParallelRuns = 4

// runsFlags make sync store many runs.
type runsFlags struct {
	Runs         bool    `help:"Store each directory PATH below DIRECTORY as its own run NAME/PATH. --marker and the patterns are relative to each run. With --watch, never exit."`
	RunPattern   *string `placeholder:"PATTERN" help:"The run directories, relative to DIRECTORY, such as '*/*/2*' for the third level (default: *)."`
	ParallelRuns *int    `placeholder:"COUNT" help:"How many finished runs are stored at once, and how many unfinished ones, the newest, are uploaded early (default: 4)."`
}

// runLine is one line of --json.
type runLine struct {
	ingest.RunResult
	Error string `json:"error,omitempty"`
}

func (f *runsFlags) syncRuns(env *environment, config ingest.SyncConfig, isJSON bool) error {
	printRun := func(result ingest.RunResult) {
		line := runLine{RunResult: result}
		switch {
		case result.Err != nil:
			line.Error = reportProblem(env, config.Copier, result.Status, result.Err)
		case !isJSON:
			fmt.Fprintf(env.stdout, "%s: run %q, %s\n", result.Status, result.Path, cmp.Or(formatSummary(result.Summary), "unchanged since it was stored"))
		}
		if isJSON {
			_ = env.printJSON(line) // The outcome of the transfer decides the exit code.
		}
	}
	return ingest.SyncRuns(env.ctx, ingest.RunsConfig{
		SyncConfig: config, Pattern: *cmp.Or(f.RunPattern, new("*")), ParallelCount: *cmp.Or(f.ParallelRuns, new(defaultParallelRuns)), OnRunResult: printRun,
	})
}
