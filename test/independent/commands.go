package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/check"
	"github.com/rivenmoor/chainstore/test/independent/faults"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/load"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

const (
	defaultMaxViolations = 5

	loadHistoryName     = "load.jsonl"
	faultHistoryName    = "fault-requests.jsonl"
	readBackHistoryName = "read-back.jsonl"
	faultLogName        = "faults.jsonl"
)

type operationRecorder = history.Recorder[history.Operation]

func defineLoadCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var options load.Options
	defineTargetFlags(flags, &options.Target)
	defineListFlag(flags, &options.Target.HTTPEndpoints, "http-endpoints", "HOST:PORT,... of the servers' HTTP interfaces")
	defineListFlag(flags, &options.Target.S3Endpoints, "s3-endpoints", "HOST:PORT,... of the servers' S3 interfaces")
	flags.StringVar(&options.Target.S3CredentialsFile, "s3-credentials-file", "", "the admin token's S3 credentials")
	defineLoadFlags(flags, &options)
	duration := flags.Duration("duration", time.Minute, "time after which no request starts")
	historyPath := flags.String("history", loadHistoryName, "output file")
	return func(ctx context.Context, output io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, *duration)
		defer cancel()
		return recordLoad(ctx, options, *historyPath, func() { fmt.Fprintln(output, "The load is running.") })
	}
}

func recordLoad(ctx context.Context, options load.Options, historyPath string, onReady func()) error {
	return history.RecordToFile(historyPath, func(recorder *operationRecorder) error {
		return load.Run(ctx, options, recorder, onReady)
	})
}

func defineBurstCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var burst load.Burst
	defineTargetFlags(flags, &burst.Target)
	defineListFlag(flags, &burst.Target.HTTPEndpoints, "http-endpoints", "HOST:PORT,... of the servers' HTTP interfaces")
	defineBurstBytesFlag(flags, &burst.AppendBytes)
	flags.Uint64Var(&burst.Seed, "seed", 0, "random seed; it must differ from that of every other load and burst")
	flags.DurationVar(&burst.Duration, "duration", 10*time.Second, "time after which no scan or slow request starts")
	kind := flags.String("kind", "overload", "overload, scans or slow-links")
	historyPath := flags.String("history", "burst.jsonl", "output file")
	return func(ctx context.Context, _ io.Writer) error {
		runBurst := map[string]func(context.Context) error{
			"overload": burst.SendOverload, "scans": burst.ScanPrefixes, "slow-links": burst.SendOverSlowLinks,
		}[*kind]
		if runBurst == nil {
			return fmt.Errorf("kind=%q: expected overload, scans or slow-links", *kind)
		}
		return history.RecordToFile(*historyPath, func(recorder *operationRecorder) error {
			burst.Recorder = recorder
			return runBurst(ctx)
		})
	}
}

func defineFaultsCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var options faults.Options
	defineFaultFlags(flags, &options)
	defineNamespaceFlag(flags, &options.Namespace)
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
	directory := flags.String("dir", "", "directory of a running chainstore dev, whose data is damaged")
	faultLogPath := flags.String("faults", faultLogName, "output file for the fault times")
	historyPath := flags.String("history", faultHistoryName, "output file for the requests that episodes send")
	return func(ctx context.Context, output io.Writer) error {
		if *directory == "" {
			return errors.New("--dir is required")
		}
		cluster, err := faults.OpenCluster(*directory)
		if err != nil {
			return err
		}
		err = recordFaults(ctx, cluster, options, *faultLogPath, *historyPath)
		if err == nil {
			fmt.Fprintln(output, "The faults have ended. After the read-back, press Ctrl-C to stop the restarted nodes.")
			<-ctx.Done()
		}
		return errors.Join(err, cluster.Close())
	}
}

func recordFaults(ctx context.Context, cluster *faults.Cluster, options faults.Options, faultLogPath, historyPath string) error {
	return history.RecordToFile(faultLogPath, func(faultRecorder *history.Recorder[history.Fault]) error {
		return history.RecordToFile(historyPath, func(recorder *operationRecorder) error {
			return faults.Run(ctx, cluster, options, faultRecorder, recorder)
		})
	})
}

func defineReadBackCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var target session.Target
	defineTargetFlags(flags, &target)
	historyPath := flags.String("history", readBackHistoryName, "output file")
	return func(ctx context.Context, _ io.Writer) error {
		return recordReadBack(ctx, target, *historyPath)
	}
}

func recordReadBack(ctx context.Context, target session.Target, historyPath string) error {
	return history.RecordToFile(historyPath, func(recorder *operationRecorder) error {
		return load.ReadBack(ctx, target, recorder)
	})
}

// checkOptions name the inputs of a check.
type checkOptions struct {
	historyPaths, faultLogPaths []string
	clockSkew                   time.Duration
	maxViolations               int
}

func defineCheckCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var options checkOptions
	defineListFlag(flags, &options.faultLogPaths, "faults", "files with the fault times")
	flags.DurationVar(&options.clockSkew, "clock-skew", 0, "largest difference between the clocks of any two machines")
	flags.IntVar(&options.maxViolations, "max-violations", defaultMaxViolations, "violations to print for each promise")
	return func(_ context.Context, output io.Writer) error {
		options.historyPaths = flags.Args()
		return checkFiles(options, output)
	}
}

// checkFiles prints the verdicts, and fails if a promise is violated.
func checkFiles(options checkOptions, output io.Writer) error {
	operations, err := history.ReadFiles[history.Operation](options.historyPaths...)
	if err != nil {
		return err
	}
	faultLog, err := history.ReadFiles[history.Fault](options.faultLogPaths...)
	if err != nil {
		return err
	}
	verdicts := check.Run(check.Input{Operations: operations, Faults: faultLog, ClockSkew: options.clockSkew})
	fmt.Fprintf(output, "operations=%d faults=%d\n", len(operations), len(faultLog))
	check.WriteReport(output, verdicts, options.maxViolations)
	var violated []string
	for _, verdict := range verdicts {
		if len(verdict.Violations) > 0 {
			violated = append(violated, verdict.Name)
		}
	}
	if len(violated) > 0 {
		return fmt.Errorf("violated promises: %v", violated)
	}
	return nil
}
