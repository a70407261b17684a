package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

func listDuplicateCases() []Case {
	return []Case{{"no-faults", runWithoutFaults}, {"backlog", runBacklog}}
}

// runWithoutFaults offers a load that the cluster sustains.
func runWithoutFaults(ctx context.Context, options Options, report *Report) error {
	const loadFraction, maxPercent = 0.7, 0.01
	return runLimitedCluster(ctx, options, report, linkBottleneck, 0, func(c limitedCluster) error {
		appends := &timeline{testbed: c.Testbed}
		err := appends.runOpenLoop(ctx, openLoop{name: "steady", clientCount: c.clientCount, appendsPerSecond: loadFraction * c.capacity}, func(*bench.Load) error {
			return platform.SleepContext(ctx, cmp.Or(options.Duration, 30*time.Second))
		})
		if err != nil {
			return err
		}
		appends.reportSuccess(report)
		return appends.reportCopies(ctx, report, maxPercent)
	})
}

// runBacklog makes thousands of idle clients send their blobs at the same moment.
// They run in several bench processes, each of which has a descriptor limit.
func runBacklog(ctx context.Context, options Options, report *Report) error {
	const maxClientsPerProcess, blobsPerClient, inFlightCount = 2000, 8, 4
	clientCount := cmp.Or(options.Connections, 20000)
	processCount := (clientCount + maxClientsPerProcess - 1) / maxClientsPerProcess
	clientsPerProcess := clientCount / processCount
	return RunTestbed(ctx, options, Layout{Chains: cmp.Or(options.Chains, 4), HasLightWorkload: true}, func(t *Testbed) error {
		return t.measureServers(ctx, report, func() error {
			// Each client connects and makes one append before the barrier.
			barrier, err := newProcessBarrier(t.directory)
			if err != nil {
				return err
			}
			results := make([]bench.Result, processCount)
			processes, processContext := errgroup.WithContext(ctx)
			processes.Go(func() error { return barrier.release(processContext, processCount) })
			for index := range results {
				processes.Go(func() error {
					output, err := t.newCommand(processContext, "bench", "--json", "--profile=4k", fmt.Sprintf("--prefix=%s/%d", loadPrefix, index),
						fmt.Sprint("--connections=", clientsPerProcess), fmt.Sprint("--in-flight=", inFlightCount), "--duration=5m",
						fmt.Sprint("--max-bytes=", clientsPerProcess*blobsPerClient*loadBlobBytes),
						"--before-command="+barrier.formatWaitCommand(), fmt.Sprint("--verify-every=", blobsPerClient)).Output()
					if json.Unmarshal(output, &results[index]) != nil || results[index].Mismatches > 0 {
						return fmt.Errorf("bench process %d printed %q: %w", index, output, describeExit(err))
					}
					return nil
				})
			}
			if err := errors.Join(processes.Wait(), barrier.close()); err != nil {
				return err
			}
			var total bench.Statistics
			for _, result := range results {
				total.Appends += result.Appends
				total.Errors += result.Errors
				total.Seconds = max(total.Seconds, result.Seconds)
				total.MaxMilliseconds = max(total.MaxMilliseconds, result.MaxMilliseconds)
			}
			clientCount = processCount * clientsPerProcess
			report.add(newFigure("clients", clientCount), newFigure("backlog_s", total.Seconds), newFigure("failed_appends", total.Errors).atMost(0),
				newFigure("slowest_append_s", total.MaxMilliseconds/1000).atMost(history.RecoveryTimeout.Seconds()).markSpeed())
			return t.reportCopies(ctx, report, int(total.Appends)+clientCount, maxUnreceiptedPercent)
		})
	})
}
