//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxBenchProcessorCount bounds the idle processors, for each of which a receipt can wake a thread.
// With 32, an append cost the generator a third more. See journal/append-path.md.
const maxBenchProcessorCount = 12

// loadCommands generate load and check the results.
type loadCommands struct {
	Bench    benchCommand    `cmd:"" group:"Load and testing" help:"Generate load, measure it, and verify the appends."`
	Scenario scenarioCommand `cmd:"" group:"Load and testing" help:"Inject faults into a temporary cluster under load, and check the promises."`
	Record   recordCommand   `cmd:"" group:"Load and testing" help:"Run random operations on a cluster and record their history."`
	Check    checkCommand    `cmd:"" group:"Load and testing" help:"Check recorded histories against the promises."`
}

type benchCommand struct {
	clientFlags
	Profile       string        `default:"mixed" enum:"4k,mixed,1m,8m" help:"Blob sizes: 4k, mixed (mean 13 KB), 1m or 8m."`
	Connections   int           `default:"64" help:"Number of independent clients."`
	Duration      time.Duration `default:"10s" help:"Length of the timed interval."`
	Rate          float64       `placeholder:"APPENDS_PER_S" help:"Run an open loop at this total rate (of reads with --read-fraction 1)."`
	InFlight      int           `placeholder:"N" help:"Concurrent operations per connection (default: 1, or unlimited with --rate)."`
	Prefixes      int           `placeholder:"N" help:"Number of prefixes (default: the number of connections)."`
	Prefix        string        `help:"Parent of all prefixes (default: a new one below bench/)."`
	Zipf          float64       `placeholder:"S" help:"Exponent of the prefixes' popularity; 0 is uniform."`
	ReadFraction  float64       `placeholder:"F" help:"Share of operations that are reads. 1 writes a data set first, untimed."`
	LargeBlobRate float64       `placeholder:"BLOBS_PER_S" help:"Additional 8 MiB appends per second."`
	Pin           bool          `help:"Keep each prefix on its first chain."`
	Stream        bool          `help:"Make each connection one stream writer, whose frames count as appends."`
	Followers     int           `placeholder:"N" help:"With --stream, that many further clients follow the prefixes, and verify order and bytes."`
	// Bare saves 40% of the generator's CPU. It is off, because it omits the client that users run, and fails at any fault.
	// Turn it on to measure servers that share their processors with the generator. See journal/append-path.md.
	Bare          bool          `help:"Append through the protocol alone: less CPU than the Go client, but no retry or failover."`
	MaxBytes      byteCount     `placeholder:"SIZE" help:"End the timed interval after this much payload."`
	VerifyEvery   int           `default:"1" placeholder:"N" help:"Read back only every Nth acknowledged append."`
	DataSetBytes  byteCount     `default:"256MiB" placeholder:"SIZE" help:"Size of the data set of --read-fraction 1."`
	ReadBytes     byteCount     `placeholder:"SIZE" help:"With --read-fraction 1, read ranges of up to this length across blobs."`
	BeforeCommand string        `placeholder:"COMMAND" help:"Shell command to run just before timing, for example to empty the servers' page cache."`
	StartAt       int64         `placeholder:"UNIX_SECONDS" help:"Start timing at this time, together with other processes."`
	Interval      time.Duration `help:"Also print figures to stderr at this interval."`
	History       string        `placeholder:"PATH" help:"Record the appends in this file, for 'chainstore check'."`
}

func (c *benchCommand) Run(env *environment) error {
	clientConfig, err := c.loadConfig()
	if err != nil {
		return err
	}
	if c.Duration <= 0 {
		return protocol.Errorf(protocol.InvalidArgument, "--duration is %v, expected a positive duration", c.Duration)
	}
	config := bench.Config{
		NewClient: func() (*client.Client, error) { return client.New(clientConfig) },
		Profile:   c.Profile, Connections: c.Connections, InFlight: c.InFlight,
		Duration: c.Duration, Rate: c.Rate, Prefix: c.Prefix, Prefixes: c.Prefixes, Zipf: c.Zipf,
		ReadFraction: c.ReadFraction, LargeBlobRate: c.LargeBlobRate, Pin: c.Pin, IsStream: c.Stream, Followers: c.Followers,
		MaxBytes: uint64(c.MaxBytes), VerifyEvery: c.VerifyEvery,
		DataSetBytes: uint64(c.DataSetBytes), ReadBytes: uint64(c.ReadBytes),
		BeforeTiming: func(ctx context.Context) error { return c.prepareTiming(ctx, env.stderr) },
	}
	if c.Bare {
		config.Bare = &bench.BareConfig{Network: platform.NewClientNetwork(clientConfig.TLS), Token: clientConfig.Token}
	}
	if c.History == "" {
		return c.runLoad(env, config)
	}
	return writeHistory(c.History, func(writer *history.Writer) error {
		config.OnAppend = func(result bench.Append) { writer.Write(result.Operation()) }
		return c.runLoad(env, config)
	})
}

func (c *benchCommand) prepareTiming(ctx context.Context, stderr io.Writer) error {
	if c.BeforeCommand != "" {
		command := exec.CommandContext(ctx, "sh", "-c", c.BeforeCommand)
		command.Stdout, command.Stderr = stderr, stderr
		if err := command.Run(); err != nil {
			return fmt.Errorf("--before-command %q: %w", c.BeforeCommand, err)
		}
	}
	if c.StartAt == 0 {
		return nil
	}
	delay := time.Until(time.Unix(c.StartAt, 0))
	if delay < 0 {
		return protocol.Errorf(protocol.InvalidArgument, "--start-at %d passed %v before the clients were ready", c.StartAt, -delay)
	}
	return platform.SleepContext(ctx, delay)
}

func (c *benchCommand) runLoad(env *environment, config bench.Config) error {
	// The generator's own collections would count as the cluster's latency.
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(200))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxBenchProcessorCount)))
	}
	load, err := bench.Start(env.ctx, config)
	if err != nil {
		return err
	}
	for ticks, isRunning := time.Tick(c.Interval), true; isRunning; {
		select {
		case <-ticks:
			sample := load.Sample()
			fmt.Fprintf(env.stderr, "%s appends_per_s=%.0f mb_per_s=%.1f p50_ms=%.2f p99_ms=%.2f max_ms=%.2f reads_per_s=%.0f errors=%d\n",
				time.Now().Format(time.TimeOnly), sample.AppendsPerSecond, sample.MegabytesPerSecond,
				sample.P50Milliseconds, sample.P99Milliseconds, sample.MaxMilliseconds, sample.ReadsPerSecond, sample.Errors)
		case <-load.Done():
			isRunning = false
		}
	}
	result, err := load.Finish(env.ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return errors.Join(env.printJSON(result), result.Err())
	}
	printBenchResult(env.stdout, result)
	return result.Err()
}

func printBenchResult(output io.Writer, r bench.Result) {
	if r.Appends > 0 || r.Reads == 0 {
		fmt.Fprintf(output, "appends      %d in %.1f s: %.0f/s, %.1f MB/s; %d with fewer than 3 copies\n",
			r.Appends, r.Seconds, r.AppendsPerSecond, r.MegabytesPerSecond, r.DegradedAppends)
		fmt.Fprintf(output, "latency      p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms\n",
			r.P50Milliseconds, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds)
	}
	if r.SmallMaxMilliseconds > 0 {
		fmt.Fprintf(output, "small blobs  p99 %.2f ms, p99.9 %.2f ms, max %.2f ms\n", r.SmallP99Milliseconds, r.SmallP999Milliseconds, r.SmallMaxMilliseconds)
	}
	if r.Reads > 0 {
		fmt.Fprintf(output, "reads        %d in %.1f s: %.0f/s, %.1f MB/s; p50 %.2f ms, p99 %.2f ms\n",
			r.Reads, r.Seconds, r.ReadsPerSecond, r.ReadMegabytesPerSecond, r.ReadP50Milliseconds, r.ReadP99Milliseconds)
	}
	if r.FollowStatistics != nil {
		fmt.Fprintf(output, "followers    p50 %.2f ms, p99 %.2f ms, max %.2f ms\n", r.FollowP50Milliseconds, r.FollowP99Milliseconds, r.FollowMaxMilliseconds)
	}
	fmt.Fprintf(output, "verified     %d appends, %d mismatches, %d errors\n", r.Verified, r.Mismatches, r.Errors)
}
