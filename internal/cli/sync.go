package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/internal/ops/ingest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type syncCommands struct {
	Sync    syncCommand    `cmd:"" group:"Named objects" help:"Store a directory that an instrument may still be writing."`
	Compare compareCommand `cmd:"" group:"Named objects" help:"Exit with 0 only if every selected local file is stored under its name and readable with the same bytes."`
}

// directoryFlags are what sync and compare share.
type directoryFlags struct {
	Directory   string   `arg:"" help:"Local directory."`
	Name        string   `arg:"" help:"Name of the tree."`
	Include     []string `sep:"none" placeholder:"PATTERN" help:"Select only the files that match, as in rclone: * ** ? [a-z] {a,b}, and a leading / for the top level."`
	IncludeFrom []string `sep:"none" placeholder:"PATH" help:"Read --include patterns from a file."`
	Exclude     []string `sep:"none" placeholder:"PATTERN" help:"Ignore the files that match, unless --include selects them."`
	ExcludeFrom []string `sep:"none" placeholder:"PATH" help:"Read --exclude patterns from a file."`
	Filter      []string `sep:"none" placeholder:"RULE" help:"'+ PATTERN' or '- PATTERN'. The first rule that matches decides."`
	FilterFrom  []string `sep:"none" placeholder:"PATH" help:"Read --filter rules from a file."`
}

// resultLine is one line of --json.
type resultLine struct {
	ingest.FileResult
	Error string `json:"error,omitempty"`
}

// newConfig prints problems and changed files, and with isVerbose every result.
func (f *directoryFlags) newConfig(env *environment, copier *transfer.Copier, isJSON, isVerbose bool) (ingest.Config, error) {
	filter, err := ingest.NewFilter(ingest.FilterRules{
		Include: f.Include, IncludeFrom: f.IncludeFrom, Exclude: f.Exclude, ExcludeFrom: f.ExcludeFrom, Filter: f.Filter, FilterFrom: f.FilterFrom,
	})
	printResult := func(result ingest.FileResult) {
		line := resultLine{FileResult: result}
		switch {
		case result.Err != nil:
			line.Error = reportProblem(env, copier, result.Status, result.Err)
		case result.Status == ingest.StatusChanged:
			fmt.Fprintf(env.stderr, "changed: the name of %q holds other bytes; the present ones are in %q\n", result.Path, result.Name)
		case isVerbose && !isJSON:
			fmt.Fprintf(env.stdout, "%s: %q, %s\n", result.Status, result.Path, humanize.Bytes(uint64(result.Size)))
		}
		if isJSON {
			_ = env.printJSON(line) // The outcome of the transfer decides the exit code.
		}
	}
	return ingest.Config{Copier: copier, Directory: f.Directory, Name: f.Name, Filter: filter, OnResult: printResult}, err
}

// reportProblem prints why a file or run waits or has failed, and returns the text for --json.
func reportProblem(env *environment, copier *transfer.Copier, status ingest.Status, err error) string {
	if status == ingest.StatusWaiting {
		fmt.Fprintln(env.stderr, "waiting:", err)
		return err.Error()
	}
	copier.OnFailure(err)
	return formatError(err)
}

// formatSummary returns "" if summary counts nothing.
func formatSummary(summary ingest.Summary) string {
	var parts []string
	for _, status := range []ingest.Status{
		ingest.StatusStored, ingest.StatusPlanned, ingest.StatusEqual, ingest.StatusChanged, ingest.StatusStaged, ingest.StatusWaiting, ingest.StatusFailed,
	} {
		if count := summary.Counts[status]; count > 0 {
			parts = append(parts, fmt.Sprint(count, " ", status))
		}
	}
	if summary.ExcludedCount > 0 {
		parts = append(parts, fmt.Sprint(summary.ExcludedCount, " excluded and not compared"))
	}
	if len(parts) == 0 {
		return ""
	}
	return fmt.Sprintf("%s; %s", strings.Join(parts, ", "), humanize.Bytes(uint64(summary.SizeBytes)))
}

func printSummary(env *environment, isJSON bool, summary ingest.Summary) {
	if text := formatSummary(summary); text != "" {
		_ = printResult(env, isJSON, summary, []string{text}) // The outcome of the transfer decides the exit code.
	}
}

type syncCommand struct {
	directoryFlags
	Watch     bool           `help:"Keep running, also through outages. With --marker and without --runs, exit once the marker is stored."`
	Marker    *string        `placeholder:"FILE_NAME" help:"The file that ends a run, relative to DIRECTORY; * ? [a-z] are wildcards. No name is stored before it exists, and it is stored last."`
	Settle    *time.Duration `placeholder:"DURATION" help:"How long a file must be closed and unchanged (default: 30s, with --marker 10s)."`
	Temporary []string       `sep:"none" placeholder:"PATTERN" help:"Files that wait for a rename or the marker (replaces the default; empty for none)."`
	// Merge lets a run use a NAME that has no list of its own. It is off, because the files of two runs could then share NAME permanently.
	// Turn it on to continue what put or an earlier release has stored. See journal/run-identity.md.
	Merge  bool `help:"Accept a NAME that has objects of put, of an earlier release or, without a marker, of another directory, or that lies in another run."`
	DryRun bool `short:"n" help:"List what is left to store, and store nothing."`
	runsFlags
	uploadFlags
	clientFlags
}

// Help implements kong.HelpProvider.
func (*syncCommand) Help() string {
	return "Temporary files, by default: " + strings.Join(ingest.DefaultTemporaryPatterns, " ")
}

func (c *syncCommand) Run(env *environment) error {
	config, err := c.readSyncFlags()
	if err != nil {
		return err
	}
	config.OnNotice = func(message string) { fmt.Fprintln(env.stderr, message) }
	return c.withPlainCopier(env.stderr, func(copier *transfer.Copier) (err error) {
		if err := c.configureUploads(copier); err != nil {
			return err
		}
		if config.Config, err = c.newConfig(env, copier, c.JSON, c.Watch || c.DryRun); err != nil {
			return err
		}
		if c.Runs {
			return c.syncRuns(env, config, c.JSON)
		}
		summary, err := ingest.Sync(env.ctx, config)
		printSummary(env, c.JSON, summary)
		return err
	})
}

func (c *syncCommand) readSyncFlags() (config ingest.SyncConfig, err error) {
	config = ingest.SyncConfig{IsWatching: c.Watch, IsDryRun: c.DryRun, Merges: c.Merge, SettleTime: ingest.DefaultSettleTime, TemporaryPatterns: ingest.DefaultTemporaryPatterns}
	if config.Marker, err = readOptionalFlag("--marker", c.Marker); err != nil {
		return config, err
	}
	if config.Marker != "" {
		config.SettleTime = ingest.DefaultMarkerSettleTime
	}
	if c.Settle != nil {
		config.SettleTime = *c.Settle
	}
	if len(c.Temporary) > 0 {
		config.TemporaryPatterns = slices.DeleteFunc(c.Temporary, func(pattern string) bool { return pattern == "" })
	}
	switch {
	case config.SettleTime < 0 || config.SettleTime > maxSettleTime:
		err = protocol.Errorf(protocol.InvalidArgument, "--settle is %v, expected 0s to %v", config.SettleTime, maxSettleTime)
	case c.Watch && c.DryRun:
		err = protocol.Errorf(protocol.InvalidArgument, "--dry-run makes one pass, so omit --watch")
	case !c.Runs && (c.RunPattern != nil || c.ParallelRuns != nil):
		err = protocol.Errorf(protocol.InvalidArgument, "--run-pattern and --parallel-runs need --runs")
	case c.Runs && config.Marker == "":
		err = protocol.Errorf(protocol.InvalidArgument, "--runs needs --marker, the file that ends each run")
	case config.Marker == "" && !c.AssumeComplete && !c.DryRun:
		err = protocol.Errorf(protocol.InvalidArgument, "nothing shows that a closed file will not be written again, and a name is permanent; "+
			"give --marker the file that ends the run, or add --assume-complete (CHAINSTORE_ASSUME_COMPLETE=true) to name each file after --settle")
	}
	return config, err
}

const maxSettleTime = 1000 * time.Hour

type compareCommand struct {
	directoryFlags
	MinCopies          int  `default:"2" help:"Fail for an object with fewer complete copies."`
	AcceptDerivedNames bool `help:"Accept a file whose name holds an earlier version, if its bytes are under PATH.sha256-DIGITS."`
	mirroredFlags
	sourceFlags
	clientFlags
}

func (c *compareCommand) Run(env *environment) error {
	if c.MinCopies < 1 {
		return protocol.Errorf(protocol.InvalidArgument, "--min-copies is %d, expected at least 1", c.MinCopies)
	}
	return c.withPlainCopier(env.stderr, func(copier *transfer.Copier) error {
		copier.AssumesClosed = c.AssumeClosed
		config, err := c.newConfig(env, copier, c.JSON, false)
		if err != nil {
			return err
		}
		config.AcceptsDerivedNames = c.AcceptDerivedNames
		if err := c.requireMirror(env, &config); err != nil {
			return err
		}
		summary, err := ingest.Compare(env.ctx, config, c.MinCopies)
		printSummary(env, c.JSON, summary)
		return err
	})
}
