package main

import (
	"flag"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/faults"
	"github.com/rivenmoor/chainstore/test/independent/load"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

const defaultNamespace = "independent"

func defineListFlag(flags *flag.FlagSet, values *[]string, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		*values = append(*values, strings.Split(text, ",")...)
		return nil
	})
}

func defineNamespaceFlag(flags *flag.FlagSet, namespace *string) {
	flags.StringVar(namespace, "namespace", defaultNamespace, "first segment of all names; each check needs an unused one")
}

func defineTargetFlags(flags *flag.FlagSet, target *session.Target) {
	defineListFlag(flags, &target.Endpoints, "endpoints", "HOST:PORT,... of servers")
	defineNamespaceFlag(flags, &target.Namespace)
	flags.StringVar(&target.CAFile, "ca-file", "", "the cluster's certificate authority; enables TLS")
	flags.StringVar(&target.TokenFile, "token-file", "", "file with an admin token")
}

func defineLoadFlags(flags *flag.FlagSet, options *load.Options) {
	flags.StringVar(&options.Target.Binary, "binary", "chainstore", "the chainstore executable")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed; it must differ between load processes")
	flags.IntVar(&options.WorkerCount, "workers", 24, "clients that run the mixed workload")
	flags.DurationVar(&options.Interval, "interval", 20*time.Millisecond, "mean delay between two actions of a worker")
	flags.Int64Var(&options.BytesPerSecond, "bytes-per-second", 8<<20, "rate above which payloads have the minimum size")
	flags.Int64Var(&options.MaxBytes, "max-bytes", 2<<30, "total above which payloads have the minimum size")
}

func defineBurstBytesFlag(flags *flag.FlagSet, burstBytes *int64) {
	flags.Int64Var(burstBytes, "burst-bytes", 128<<20, "total payload of one overload")
}

func defineFaultFlags(flags *flag.FlagSet, options *faults.Options) {
	defineListFlag(flags, &options.EpisodeNames, "episodes", "a subset of "+strings.Join(faults.ListEpisodeNames(), ","))
	defineBurstBytesFlag(flags, &options.BurstBytes)
	flags.DurationVar(&options.Duration, "duration", 0, "time after which no episode starts; with 0, each episode runs once")
}
