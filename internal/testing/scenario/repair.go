package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	defaultDeficitBytes = 10e9
	// saturatedDivisor shrinks the deficit under a saturating load, which fills the
	// disk many times faster than repair proceeds at its floor.
	saturatedDivisor = 16
	// repairStallTimeout is how long repair may copy nothing. It exceeds the longest probation.
	repairStallTimeout = 90 * time.Second
)

var (
	// productionLoad is one chain's share of the peak: 100 MB/s.
	productionLoad = bench.Config{Profile: "mixed", Connections: 450, Rate: 7500, Pin: true}
	saturatingLoad = bench.Config{Profile: "mixed", Connections: 512, Pin: true}
)

func listRepairCases() []Case {
	return []Case{
		{"steady", repairCase{load: productionLoad, divisor: 1, comparesLoad: true}.run},
		{"interrupted", repairCase{load: productionLoad, divisor: 2, interruptionCount: 2}.run},
		{"saturated", repairCase{load: saturatingLoad, divisor: saturatedDivisor}.run},
	}
}

// repairCase kills the tail of an idle chain, writes a deficit, and restarts the tail under a live load.
type repairCase struct {
	load bench.Config
	// divisor scales Options.DeficitBytes down.
	divisor uint64
	// comparesLoad adds measurements of the live load and the disk without repair.
	comparesLoad      bool
	interruptionCount int
}

// repairRun is the state and the results of one repairCase.
type repairRun struct {
	repairCase
	*Testbed
	target       string
	deficitBytes uint64

	copiedBytes, peakMemoryBytes uint64
	// during covers the time from the first to the last copied byte.
	during, baseline    bench.Statistics
	spareBytesPerSecond float64
}

func (c repairCase) run(ctx context.Context, options Options, report *Report) error {
	deficitBytes := max(cmp.Or(options.DeficitBytes, defaultDeficitBytes)/c.divisor, 1)
	return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
		space, err := filesystem.OS{}.MeasureSpace(t.directory)
		if err != nil {
			return err
		}
		limitBytes := min(cmp.Or(options.MaxDiskBytes, space.AvailableBytes), space.AvailableBytes/10*8)
		if neededBytes := 4 * deficitBytes; limitBytes < neededBytes {
			return fmt.Errorf("the deficit needs %d bytes of disk space, but %d may be used in %s", neededBytes, limitBytes, t.directory)
		}
		c.load.MaxBytes = limitBytes/3 - deficitBytes
		members, _, err := t.ListMembers(ctx, 0)
		if err != nil {
			return err
		}
		r := &repairRun{repairCase: c, Testbed: t, target: members[len(members)-1], deficitBytes: deficitBytes}
		if c.comparesLoad {
			baseline, err := t.RunLoad(ctx, c.load, func(load *bench.Load) error { return r.measureBaseline(ctx, load) })
			if err != nil {
				return err
			}
			r.load.MaxBytes -= min(baseline.AppendedBytes, r.load.MaxBytes-1)
		}
		if err := r.measureRepair(ctx, report); err != nil {
			return err
		}
		return r.addFigures(ctx, report)
	})
}

func (r *repairRun) measureBaseline(ctx context.Context, load *bench.Load) (err error) {
	if err := platform.SleepContext(ctx, cmp.Or(r.options.Duration, 8*time.Second)); err != nil {
		return err
	}
	r.baseline = load.Sample()
	r.spareBytesPerSecond, err = measureCopyBandwidth(r.directory, min(r.deficitBytes, 1<<30))
	return err
}

func (r *repairRun) measureRepair(ctx context.Context, report *Report) error {
	restart, err := r.Kill(r.target)
	if err != nil {
		return err
	}
	if _, err := r.WaitForRemoval(ctx, 0, r.target); err != nil {
		return err
	}
	deficitLoad := bench.Config{NewClient: r.NewClient, Profile: "mixed", Connections: 512, Pin: true, MaxBytes: r.deficitBytes}
	deficit, err := bench.Start(ctx, deficitLoad)
	if err != nil {
		return err
	}
	<-deficit.Done()
	r.options.Logger.Info("deficit written", "mb_per_s", int(deficit.Sample().MegabytesPerSecond))

	live, err := r.RunLoad(ctx, r.load, func(load *bench.Load) error {
		return r.RunWorkload(ctx, report, func() error { return cmp.Or(restart(), r.followRepair(ctx, load)) })
	})
	if err != nil {
		return err
	}
	// The repaired server is the tail again, so it serves this verification.
	written, err := deficit.Finish(ctx)
	report.add(newFigure("verified_appends", live.Verified+written.Verified), newFigure("failed_appends", live.Errors).atMost(0))
	return errors.Join(err, written.Err())
}

// followRepair polls the target until it lacks nothing, and interrupts it at equal shares of the deficit.
func (r *repairRun) followRepair(ctx context.Context, load *bench.Load) error {
	status, err := r.waitForProgress(ctx, load, 0)
	if err != nil {
		return err
	}
	load.Sample()
	for interruption := 1; status.MissingBytes == nil || *status.MissingBytes > 0 || !status.IsServing; {
		isDue := r.copiedBytes+status.Counters.RepairedBytes >= r.deficitBytes*uint64(interruption)/uint64(r.interruptionCount+1)
		if isDue && interruption <= r.interruptionCount {
			interruption++
			if err := holdFault(ctx, 0, func() (undoFunc, error) { return r.Kill(r.target) }); err != nil {
				return err
			}
			r.copiedBytes += status.Counters.RepairedBytes
			status.Counters.RepairedBytes = 0
		}
		if status, err = r.waitForProgress(ctx, load, status.Counters.RepairedBytes); err != nil {
			return err
		}
	}
	r.during = load.Sample()
	r.copiedBytes += status.Counters.RepairedBytes
	r.peakMemoryBytes, err = r.MeasurePeakMemory(r.target)
	return err
}

// waitForProgress returns the target's status once it has copied more than copiedBytes or is complete.
func (r *repairRun) waitForProgress(ctx context.Context, load *bench.Load, copiedBytes uint64) (status protocol.ServerStatus, err error) {
	err = cmp.Or(platform.SleepContext(ctx, 20*time.Millisecond), platform.PollUntil(ctx, repairStallTimeout, func() (err error) {
		if status, err = r.FetchServerStatus(ctx, r.target); err != nil {
			return err
		}
		if status.Counters.RepairedBytes > copiedBytes || status.IsServing && status.MissingBytes != nil && *status.MissingBytes == 0 {
			return nil
		}
		return fmt.Errorf("repair makes no progress: %s", formatJSON(status))
	}))
	select {
	case <-load.Done():
		return status, cmp.Or(err, fmt.Errorf("the live load used up its %d bytes of disk space before repair finished", r.load.MaxBytes))
	default:
		return status, err
	}
}

// measureMissedBytes returns the total length of the logs of the epochs without the target.
func (r *repairRun) measureMissedBytes(ctx context.Context) (missedBytes uint64, err error) {
	projections, err := r.admin.Epochs(ctx, 0)
	lengths := map[uint64]uint64{}
	for _, projection := range projections {
		for _, seal := range projection.Seals {
			lengths[seal.Epoch] = seal.Length
		}
	}
	for _, projection := range projections {
		if projection.FindMember(r.target) < 0 {
			missedBytes += lengths[projection.Epoch]
		}
	}
	return missedBytes, err
}

func (r *repairRun) addFigures(ctx context.Context, report *Report) error {
	missedBytes, err := r.measureMissedBytes(ctx)
	if err != nil {
		return err
	}
	bytesPerSecond := float64(r.copiedBytes) / r.during.Seconds
	report.add(newFigure("missing_mb", float64(missedBytes)/1e6),
		newFigure("copied_per_missing", float64(r.copiedBytes)/float64(missedBytes)).atMost(1.02),
		newFigure("repair_s", r.during.Seconds), newFigure("repair_mb_per_s", bytesPerSecond/1e6),
		newFigure("peak_memory_mib", r.peakMemoryBytes>>20),
		newFigure("live_mb_per_s", r.during.MegabytesPerSecond), newFigure("live_p99_ms", r.during.P99Milliseconds))
	if r.comparesLoad {
		report.add(newFigure("baseline_p99_ms", r.baseline.P99Milliseconds),
			newFigure("live_p99_ratio", r.during.P99Milliseconds/r.baseline.P99Milliseconds).atMost(2).markSpeed(),
			newFigure("live_throughput_ratio", r.during.AppendsPerSecond/r.baseline.AppendsPerSecond).atLeast(0.98).markSpeed(),
			newFigure("spare_mb_per_s", r.spareBytesPerSecond/1e6),
			newFigure("spare_bandwidth_used", bytesPerSecond/r.spareBytesPerSecond).atLeast(0.7).markSpeed())
	}
	damagedBytes, err := r.VerifyReplicas(ctx)
	report.add(newFigure("damaged_bytes", damagedBytes).atMost(0))
	return err
}
