//go:build linux

// Command repairbench measures how fast a returning server copies its deficit, and what that
// costs the live appends. It uses one chain with TLS. See benchmarks/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// connectionCount is one chain's share of the instruments.
	connectionCount = 450
	verifyEvery     = 16
	pollInterval    = 10 * time.Millisecond
	settleDuration  = time.Second
)

var (
	binaryPath       = flag.String("binary", "chainstore", "chainstore binary of the returning server")
	sourceBinaryPath = flag.String("source-binary", "", "chainstore binary of the other nodes (default: -binary)")
	parentDirectory  = flag.String("dir", "/dev/shm", "parent of the cluster's directory")
	deficitBytes     = flag.Uint64("deficit-bytes", 8e9, "payload that the server misses; the run needs about 5 times as much space")
	appendRate       = flag.Float64("rate", 7500, "live appends per second; 7,500 are 100 MB/s")
	packSize         = flag.String("pack-size", "", "give each server 2 archive disks, and let the deficit be packs of this size")
	diskCount        = flag.Int("disks", 1, "log directories per server")
	losesDisk        = flag.Bool("loses-disk", false, "let the server store the deficit, and then lose its last directory; it needs -disks 2 or -pack-size")
	serverCPUs       = flag.String("server-cpus", "", "a taskset list for each server, such as 0-5/6-11/12-17")
	baselineDuration = flag.Duration("baseline", 4*time.Second, "length of the measurement without repair")
	hookCommand      = flag.String("hook", "", "shell command to start with the repair; TARGET_PID and SOURCE_PID name two servers")
	keepsDirectory   = flag.Bool("keep", false, "keep the cluster's directory")
	runTimeout       = flag.Duration("timeout", 5*time.Minute, "time after which the run fails")
)

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	timer := time.AfterFunc(*runTimeout, stop)
	err := runWithChain(ctx, measureRepair)
	timer.Stop()
	stop()
	if err != nil {
		log.Fatal("repairbench: ", err)
	}
}

// interval is what the appends and the servers did between two samples.
type interval struct {
	bench.Statistics
	targetCPUSeconds, sourceCPUSeconds float64
}

// measureInterval runs work beside load.
func (c *chain) measureInterval(load *bench.Load, work func() error) (interval, error) {
	load.Sample()
	startTarget, startSources := c.measureCPUSeconds()
	err := work()
	endTarget, endSources := c.measureCPUSeconds()
	return interval{load.Sample(), endTarget - startTarget, endSources - startSources}, err
}

func measureRepair(ctx context.Context, c *chain) error {
	deficit, err := c.createDeficit(ctx)
	if err != nil {
		return err
	}
	live, err := bench.Start(ctx, bench.Config{NewClient: c.newClient, Profile: "mixed", Connections: connectionCount, Zipf: 1, Rate: *appendRate, VerifyEvery: verifyEvery})
	if err != nil {
		return err
	}
	defer live.Stop()
	if err := errors.Join(platform.SleepContext(ctx, settleDuration), c.Restart(c.target.Name)); err != nil {
		return err
	}
	first, err := c.waitForStatus(ctx, c.target, func(status protocol.ServerStatus) bool { return status.Counters.RepairedBytes > 0 })
	if err != nil {
		return err
	}
	hook := exec.Command("sh", "-c", *hookCommand)
	hook.Env = append(os.Environ(), fmt.Sprint("TARGET_PID=", c.findPID(c.target)), fmt.Sprint("SOURCE_PID=", c.findPID(c.sources[0])))
	hook.Stdout, hook.Stderr = os.Stderr, os.Stderr
	if err := hook.Start(); err != nil {
		return err
	}
	var last protocol.ServerStatus
	during, err := c.measureInterval(live, func() (err error) {
		last, err = c.waitForStatus(ctx, c.target, func(status protocol.ServerStatus) bool {
			return status.IsServing && status.MissingBytes != nil && *status.MissingBytes == 0
		})
		return err
	})
	peakBytes := readPeakResidentBytes(c.findPID(c.target))
	if err := errors.Join(err, hook.Wait(), c.WaitUntilHealthy(ctx), platform.SleepContext(ctx, settleDuration)); err != nil {
		return err
	}
	baseline, err := c.measureInterval(live, func() error { return platform.SleepContext(ctx, *baselineDuration) })
	live.Stop()
	if err := errors.Join(err, c.verifyData(ctx, live, deficit)); err != nil {
		return err
	}
	printResult(during, baseline, last.Counters.RepairedBytes-first.Counters.RepairedBytes, peakBytes)
	return nil
}

// printResult subtracts from the servers' CPU time what the appends used in the baseline.
func printResult(during, baseline interval, repairedBytes, peakBytes uint64) {
	gigabytes, durationRatio := float64(repairedBytes)/1e9, during.Seconds/baseline.Seconds
	fmt.Printf("repaired_gb=%.2f repair_s=%.2f repair_mb_per_s=%.0f live_mb_per_s=%.0f p50_ms=%.2f baseline_p50_ms=%.2f p99_ms=%.2f baseline_p99_ms=%.2f p99_ratio=%.2f"+
		" target_cpu_s_per_gb=%.2f source_cpu_s_per_gb=%.2f target_peak_mib=%d\n",
		gigabytes, during.Seconds, 1e3*gigabytes/during.Seconds, during.MegabytesPerSecond,
		during.P50Milliseconds, baseline.P50Milliseconds, during.P99Milliseconds, baseline.P99Milliseconds, during.P99Milliseconds/baseline.P99Milliseconds,
		(during.targetCPUSeconds-durationRatio*baseline.targetCPUSeconds)/gigabytes, (during.sourceCPUSeconds-durationRatio*baseline.sourceCPUSeconds)/gigabytes, peakBytes>>20)
}
