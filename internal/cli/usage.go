package cli

import (
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/monitoring/usagequery"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type usageCommand struct {
	Prefix    string        `arg:"" optional:"" help:"Show only this top-level prefix or instrument."`
	Sort      string        `default:"bytes" enum:"bytes,name,last-write" help:"bytes (the default), name, or last-write for the longest silence first."`
	SilentFor time.Duration `placeholder:"DURATION" help:"Show only the names without a write in this time, such as 2h."`
	clientFlags
}

func (c *usageCommand) Run(env *environment) error {
	query := usagequery.Query{Prefix: c.Prefix, SilentFor: c.SilentFor, Sort: c.Sort}
	if err := query.Validate(); err != nil {
		return err
	}
	return c.withClient(func(store *client.Client) error {
		all, err := store.Usage(env.ctx)
		if err != nil {
			return err
		}
		now := time.Now()
		result := query.Apply(all, nil, now)
		if c.JSON {
			err = env.printJSON(result)
		} else {
			err = printUsage(env, result, now)
		}
		// Without this, a mistyped prefix with --silent-for would look like one whose instruments all write.
		if named := (usagequery.Query{Prefix: c.Prefix}).Apply(all, nil, now); c.Prefix != "" && len(named.Prefixes)+len(named.Instruments) == 0 {
			env.warnOfNoMatch(fmt.Sprintf("no usage is recorded for the prefix %q", c.Prefix))
		}
		if err != nil || len(result.IncompleteChains) == 0 {
			return err
		}
		return protocol.Errorf(protocol.Unavailable, "the usage is incomplete, so names may be missing or have later writes; see `chainstore status`")
	})
}

// printUsage prints the few top-level prefixes last, so that they stay on the screen.
func printUsage(env *environment, result client.Usage, now time.Time) error {
	const headings = "STORED\tLAST WRITE\tSILENT FOR"
	table := env.newTable("INSTRUMENT", headings)
	printEntries := func(entries []client.UsageEntry) {
		for _, entry := range entries {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", entry.Name, usagequery.FormatBytes(entry), entry.LastWrite.Format(time.RFC3339), usagequery.FormatSilence(entry, now))
		}
	}
	printEntries(result.Instruments)
	fmt.Fprintf(table, "\nPREFIX\t%s\n", headings)
	printEntries(result.Prefixes)
	if len(result.Quotas) > 0 {
		fmt.Fprint(table, "\nQUOTA\tSIZE\tRATE\n")
	}
	for _, quota := range result.Quotas {
		size, rate := usagequery.FormatLimits(quota.LimitBytes, quota.BytesPerSecond)
		fmt.Fprintf(table, "%s\t%s\t%s\n", quota.Name, size, rate)
	}
	err := table.Flush()
	for _, caveat := range usagequery.ListCaveats(result) {
		fmt.Fprintln(env.stderr, "warning:", caveat)
	}
	return err
}
