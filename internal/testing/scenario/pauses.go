package scenario

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
)

const (
	flappingPause = 2 * time.Second
	// epochsPerRemoval allows for the removal, the admission as a repairing member,
	// the promotion, and one more for a seal that becomes final or a new order.
	epochsPerRemoval = 4
)

func listFlappingCases() []Case {
	return []Case{
		{"every-minute", prepareFlapping(time.Minute, 2*time.Minute)},
		{"every-5s", prepareFlapping(5*time.Second, time.Minute)},
		{"reads", runReadsUnderPauses},
	}
}

// prepareFlapping returns a case in which a random server pauses once per period.
func prepareFlapping(period, defaultDuration time.Duration) runFunc {
	return func(ctx context.Context, options Options, report *Report) error {
		chainCount := cmp.Or(options.Chains, 20)
		duration := cmp.Or(options.Duration, defaultDuration)
		return RunTestbed(ctx, options, Layout{Chains: chainCount}, func(t *Testbed) error {
			random := rand.New(rand.NewPCG(options.Seed, 0))
			servers := t.listAllServers()
			pauseCount := 0
			load := bench.Config{Profile: "4k", Connections: 30 * chainCount, Rate: 100 * float64(chainCount)}
			measured, err := t.measureFaults(ctx, report, load, func() (err error) {
				pauseCount, err = t.pausePeriodically(ctx, period, duration, func(int) string { return servers[random.IntN(len(servers))] })
				return err
			})
			if err != nil {
				return err
			}
			report.add(newFigure("servers", len(servers)), newFigure("pauses", pauseCount),
				newFigure("epoch_changes", measured.epochChanges).atMost(0),
				newFigure("small_p99_ms", measured.SmallP99Milliseconds),
				newFigure("small_p999_ms", measured.SmallP999Milliseconds).atMost(250).markSpeed(),
				newFigure("small_max_ms", measured.SmallMaxMilliseconds))
			return nil
		})
	}
}

// runReadsUnderPauses reads stored blobs while the members of one chain pause in turn, the tail first.
func runReadsUnderPauses(ctx context.Context, options Options, report *Report) error {
	const period = 5 * time.Second
	return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
		members, _, err := t.ListMembers(ctx, 0)
		if err != nil {
			return err
		}
		slices.Reverse(members)
		pauseCount := 0
		load := bench.Config{Profile: "4k", Connections: 32, Rate: 1000, ReadFraction: 1, DataSetBytes: 16 << 20}
		measured, err := t.RunLoad(ctx, load, func(*bench.Load) error {
			return t.measureServers(ctx, report, func() (err error) {
				pauseCount, err = t.pausePeriodically(ctx, period, cmp.Or(options.Duration, time.Minute), func(index int) string { return members[index%len(members)] })
				return err
			})
		})
		if err != nil {
			return err
		}
		report.add(newFigure("pauses", pauseCount), newFigure("reads", measured.Reads), newFigure("failed_reads", measured.Errors).atMost(0),
			newFigure("read_p99_ms", measured.ReadP99Milliseconds), newFigure("read_p999_ms", measured.ReadP999Milliseconds).atMost(250).markSpeed(),
			newFigure("read_max_ms", measured.ReadMaxMilliseconds))
		return nil
	})
}

// pausePeriodically pauses one server at the start of each period, for duration in all.
func (t *Testbed) pausePeriodically(ctx context.Context, period, duration time.Duration, selectTarget func(index int) string) (pauseCount int, err error) {
	for end := time.Now().Add(duration); time.Now().Before(end); pauseCount++ {
		target := selectTarget(pauseCount)
		if err := holdFault(ctx, flappingPause, func() (undoFunc, error) { return t.Pause(target) }); err != nil {
			return pauseCount, err
		}
		if err := platform.SleepContext(ctx, min(period-flappingPause, time.Until(end))); err != nil {
			return pauseCount, err
		}
	}
	return pauseCount, nil
}

// runPausesNearTimeout makes servers resume just as their peers decide to remove them.
func runPausesNearTimeout(ctx context.Context, options Options, report *Report) error {
	const shortestPause, longestPause, gap = cluster.DefaultFailureTimeout - 500*time.Millisecond, cluster.DefaultFailureTimeout + 700*time.Millisecond, 3 * time.Second
	return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		servers := t.listServers(0)
		pauseCount := 0
		measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
			for end := time.Now().Add(cmp.Or(options.Duration, time.Minute)); time.Now().Before(end); pauseCount++ {
				target := servers[pauseCount%len(servers)]
				pause := drawDuration(random, shortestPause, longestPause)
				if err := holdFault(ctx, pause, func() (undoFunc, error) { return t.Pause(target) }); err != nil {
					return err
				}
				if _, err := t.WaitForAppends(ctx); err != nil {
					return err
				}
				if err := platform.SleepContext(ctx, gap); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		report.add(newFigure("pauses", pauseCount),
			newFigure("epoch_changes", measured.epochChanges).atMost(float64(epochsPerRemoval*pauseCount)),
			newFigure("max_gap_ms", measured.MaxGapMilliseconds))
		return nil
	})
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
