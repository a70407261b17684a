package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

// checkMirror fails if the cluster is behind its mirror, or that has damaged objects.
func checkMirror(env *environment, store *client.Client) error {
	status, err := store.Status(env.ctx)
	if err != nil {
		return err
	}
	return health.CheckMirror(health.ListMirrors(status))
}

// printMirrors prints one row for each chain that has a mirror.
func printMirrors(env *environment, mirrors []health.ChainMirror) error {
	if len(mirrors) == 0 {
		return nil
	}
	table := env.newTable("CHAIN", "MIRROR AGENT", "UNMIRRORED", "LAG", "LAST REPORT", "DAMAGED OBJECTS", "LAST AUDIT")
	for _, mirror := range mirrors {
		unmirrored, lag, report, audit := "unknown", "unknown", "none", "none"
		if mirror.Lag != nil {
			unmirrored, lag = humanize.Bytes(mirror.Lag.UnmirroredBytes), "none"
			if mirror.Lag.UnmirroredBytes > 0 {
				lag = health.FormatSeconds(mirror.Lag.Seconds)
			}
		}
		if mirror.Lag != nil || mirror.Problem != "" {
			report = health.FormatSeconds(mirror.SilenceSeconds) + " ago"
		}
		if !mirror.AuditTime.IsZero() {
			audit = mirror.AuditTime.UTC().Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%d\t%s\n", mirror.Chain, mirror.Agent, unmirrored, lag, report, mirror.DamagedObjects, audit)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
