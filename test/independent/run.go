package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"

	"github.com/rivenmoor/chainstore/test/independent/faults"
	"github.com/rivenmoor/chainstore/test/independent/load"
)

// localRun is the load, the faults, the read-back and the check on one new local cluster.
type localRun struct {
	load            load.Options
	faults          faults.Options
	outputDirectory string
	serverFlags     []string
}

func defineRunCommand(flags *flag.FlagSet) func(context.Context, io.Writer) error {
	var run localRun
	defineLoadFlags(flags, &run.load)
	defineFaultFlags(flags, &run.faults)
	defineListFlag(flags, &run.serverFlags, "server-flags", "--FLAG=VALUE,... to add to every server's command")
	flags.StringVar(&run.outputDirectory, "dir", "", "new directory for the cluster and the histories")
	return func(ctx context.Context, output io.Writer) error {
		if run.outputDirectory == "" {
			return errors.New("--dir is required")
		}
		if err := os.Mkdir(run.outputDirectory, 0o700); err != nil {
			return err
		}
		err := faults.RunDevCluster(ctx, run.load.Target.Binary, run.joinPath("cluster"), flags.Args(), func(cluster *faults.Cluster) error {
			return run.record(ctx, cluster)
		})
		if err != nil {
			return err
		}
		return run.check(output)
	}
}

// check examines the histories of the run, and those in its directory that are called otherNames.
func (r localRun) check(output io.Writer, otherNames ...string) error {
	options := checkOptions{faultLogPaths: []string{r.joinPath(faultLogName)}, maxViolations: defaultMaxViolations}
	for _, name := range append(otherNames, loadHistoryName, faultHistoryName, readBackHistoryName) {
		options.historyPaths = append(options.historyPaths, r.joinPath(name))
	}
	return checkFiles(options, output)
}

func (r localRun) joinPath(name string) string {
	return filepath.Join(r.outputDirectory, name)
}

// record runs the load for as long as the faults take, and then reads everything back.
func (r localRun) record(ctx context.Context, cluster *faults.Cluster) error {
	if err := cluster.AddServerFlags(r.serverFlags); err != nil {
		return err
	}
	if err := r.recordFaultsUnderLoad(ctx, cluster); err != nil {
		return err
	}
	return recordReadBack(ctx, cluster.NewTarget(defaultNamespace), r.joinPath(readBackHistoryName))
}

func (r localRun) recordFaultsUnderLoad(ctx context.Context, cluster *faults.Cluster) error {
	r.load.Target = cluster.NewTarget(defaultNamespace)
	r.load.Target.Binary = cmp.Or(r.faults.UpgradeBinary, r.load.Target.Binary)
	r.faults.Seed = r.load.Seed
	r.faults.Namespace = defaultNamespace
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var faultErr error
	loadErr := recordLoad(loadContext, r.load, r.joinPath(loadHistoryName), func() {
		defer stopLoad()
		faultErr = recordFaults(ctx, cluster, r.faults, r.joinPath(faultLogName), r.joinPath(faultHistoryName))
	})
	return errors.Join(loadErr, faultErr)
}
