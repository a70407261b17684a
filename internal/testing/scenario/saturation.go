package scenario

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
)

const (
	// pausedLoadFraction is the part of the capacity that is offered around a pause of all servers.
	pausedLoadFraction = 0.9
	// minDrainFraction is the part of the spare capacity at which a backlog must shrink.
	minDrainFraction = 0.8
	// The history allows an append 2 s once a fault is 15 s old. After a longer pause than this, a backlog that
	// drains on target still takes more. It then counts as a fault for backlogFaultDuration, and slowest_append_s bounds each append.
	maxPauseWithoutBacklogFault = 3 * time.Second
	// The backlog of a 4 s pause, draining on target, is below 1 s of work 15 s after this duration.
	backlogFaultDuration = 18 * time.Second
	// baseLoadFraction is the part of the capacity that is offered before, during and after a surge.
	baseLoadFraction = 0.5
	// settlingTime precedes a fault, and shows the normal latency.
	settlingTime = 4 * time.Second
)

func listPauseAllCases() (cases []Case) {
	for _, limit := range bottlenecks {
		for _, pause := range []time.Duration{2 * time.Second, 4 * time.Second} {
			cases = append(cases, Case{fmt.Sprintf("%s-%v", limit.name, pause), preparePauseAll(limit, pause)})
		}
	}
	return cases
}

// preparePauseAll returns a case in which all servers pause once, close to their capacity.
func preparePauseAll(limit bottleneck, pause time.Duration) runFunc {
	allowedDrainTime := time.Duration(float64(pause) * pausedLoadFraction / (1 - pausedLoadFraction) / minDrainFraction)
	return func(ctx context.Context, options Options, report *Report) error {
		return runLimitedCluster(ctx, options, report, limit, 0, func(c limitedCluster) error {
			appends := &timeline{testbed: c.Testbed}
			var pauseTime, resumeTime, endTime time.Time
			err := appends.runOpenLoop(ctx, "steady", c.clientCount, pausedLoadFraction*c.capacity, func(*bench.Load) error {
				if err := platform.SleepContext(ctx, settlingTime); err != nil {
					return err
				}
				pauseTime = time.Now()
				if err := holdFault(ctx, pause, func() (undoFunc, error) { return c.Pause(c.listAllServers()...) }); err != nil {
					return err
				}
				resumeTime = time.Now()
				endTime = resumeTime.Add(cmp.Or(options.Duration, allowedDrainTime))
				if pause > maxPauseWithoutBacklogFault {
					endFault := c.startFault("the backlog of the pause drains")
					_ = platform.SleepContext(ctx, min(backlogFaultDuration, time.Until(endTime))) // The next sleep reports a cancellation.
					endFault()
				}
				return platform.SleepContext(ctx, time.Until(endTime))
			})
			if err != nil {
				return err
			}
			appends.reportSuccess(report)
			reportDrain(report, appends, c.capacity, appends.countPending(pauseTime), resumeTime, endTime)
			return appends.reportCopies(ctx, report, maxUnreceiptedPercent)
		})
	}
}

// reportDrain measures the goodput from resumeTime until nine tenths of the backlog
// above normalCount are gone, or until endTime.
func reportDrain(report *Report, appends *timeline, capacity float64, normalCount int, resumeTime, endTime time.Time) {
	const step = 250 * time.Millisecond
	backlogCount := appends.countPending(resumeTime) - normalCount
	drainedTime := resumeTime.Add(step)
	for drainedTime.Add(step).Before(endTime) && appends.countPending(drainedTime)-normalCount > backlogCount/10 {
		drainedTime = drainedTime.Add(step)
	}
	goodputFraction := appends.computeGoodput(resumeTime, drainedTime) / capacity
	report.add(newFigure("backlog", backlogCount), newFigure("final_backlog", appends.countPending(endTime)),
		newFigure("drain_s", drainedTime.Sub(resumeTime).Seconds()),
		newFigure("drain_of_spare_capacity", (goodputFraction-pausedLoadFraction)/(1-pausedLoadFraction)).atLeast(minDrainFraction).markSpeed())
}

func listSurgeCases() (cases []Case) {
	for _, limit := range bottlenecks {
		for _, percent := range []int{100, 150, 300} {
			name := fmt.Sprintf("%s-%d", limit.name, percent)
			cases = append(cases, Case{name, prepareSurge(limit, percent, 0)}, Case{name + "-full", prepareSurge(limit, percent, 1.0/3)})
		}
	}
	return cases
}

// surgeTimes are the moments of a surge: its start, its last new append, the return of its
// last append, and the end of the base load.
type surgeTimes struct{ start, lastOffer, end, baseEnd time.Time }

// prepareSurge returns a case in which further clients raise the load to offeredPercent of the capacity.
func prepareSurge(limit bottleneck, offeredPercent int, fullFraction float64) runFunc {
	const observationTime = 8 * time.Second
	return func(ctx context.Context, options Options, report *Report) error {
		return runLimitedCluster(ctx, options, report, limit, fullFraction, func(c limitedCluster) error {
			appends := &timeline{testbed: c.Testbed}
			var times surgeTimes
			offerSurge := func(load *bench.Load) error {
				defer c.startFault("offer %d%% of the capacity", offeredPercent)()
				times.start = time.Now()
				err := platform.SleepContext(ctx, cmp.Or(options.Duration, 20*time.Second))
				times.lastOffer = time.Now()
				load.Stop()
				<-load.Done()
				times.end = time.Now()
				return cmp.Or(err, ctx.Err())
			}
			// The base load has two thirds of the clients. Its fair share then exceeds its rate, so it has no backlog when the surge ends.
			err := appends.runOpenLoop(ctx, "base", c.clientCount, baseLoadFraction*c.capacity, func(*bench.Load) error {
				if err := platform.SleepContext(ctx, settlingTime); err != nil {
					return err
				}
				surgeRate := (float64(offeredPercent)/100 - baseLoadFraction) * c.capacity
				return appends.runOpenLoop(ctx, "surge", c.clientCount/2, surgeRate, func(load *bench.Load) error {
					if err := offerSurge(load); err != nil {
						return err
					}
					times.baseEnd = times.end.Add(observationTime)
					return platform.SleepContext(ctx, observationTime)
				})
			})
			if err != nil {
				return err
			}
			reportSurge(report, appends, c.capacity, times)
			return appends.reportCopies(ctx, report, maxUnreceiptedPercent)
		})
	}
}

func reportSurge(report *Report, appends *timeline, capacity float64, times surgeTimes) {
	// Latency is normal from the first second on whose median is at most twice that before the surge, plus latencyTolerance.
	const latencyTolerance = 10 * time.Millisecond
	normalLatency := appends.computeLatency(times.start.Add(-settlingTime), times.start, 0.5)
	normalTime := times.end
	for normalTime.Before(times.baseEnd) && appends.computeLatency(normalTime, normalTime.Add(time.Second), 0.5) > 2*normalLatency+latencyTolerance {
		normalTime = normalTime.Add(time.Second / 2)
	}
	failedCount, overloadedCount := appends.countFailures()
	report.add(newFigure("goodput_of_capacity", appends.computeGoodput(times.start, times.lastOffer)/capacity).atLeast(0.95).markSpeed(),
		newFigure("goodput_until_end_of_capacity", appends.computeGoodput(times.start, times.end)/capacity),
		newFigure("last_surge_append_s", times.end.Sub(times.lastOffer).Seconds()),
		newFigure("normal_p50_ms", normalLatency.Seconds()*1000),
		newFigure("normal_latency_after_s", normalTime.Sub(times.end).Seconds()).atMost(5).markSpeed(),
		newFigure("failed_appends", failedCount), newFigure("overloaded_appends", overloadedCount))
}
