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
	// surgeAppendTimeout is the deadline of a surge's appends. 20 s at 300% leave 40 s of excess
	// work, so latency can be normal 5 s later only if the callers give some of it up.
	surgeAppendTimeout = 4 * time.Second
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
			err := appends.runOpenLoop(ctx, openLoop{name: "steady", clientCount: c.clientCount, appendsPerSecond: pausedLoadFraction * c.capacity}, func(*bench.Load) error {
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
			appends.logIntervals(pauseTime.Add(-settlingTime), endTime)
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
			cases = append(cases,
				Case{name, surge{limit, percent, 0, surgeAppendTimeout}.run},
				Case{name + "-full", surge{limit, percent, 1.0 / 3, surgeAppendTimeout}.run})
		}
		cases = append(cases,
			Case{limit.name + "-150-no-deadline", surge{limit, 150, 0, 0}.run},
			Case{limit.name + "-300-no-deadline", surge{limit, 300, 0, 0}.run},
			Case{limit.name + "-300-full-no-deadline", surge{limit, 300, 1.0 / 3, 0}.run})
	}
	return cases
}

// surge is a case in which further clients raise the load to offeredPercent of the capacity.
type surge struct {
	limit          bottleneck
	offeredPercent int
	fullFraction   float64
	// appendTimeout is zero if the further clients wait for every append.
	appendTimeout time.Duration
}

// surgeTimes are the moments of a surge: its start, its last new append, the return of its
// last append, and the end of the base load.
type surgeTimes struct{ start, lastOffer, lastReturn, baseEnd time.Time }

func (s surge) run(ctx context.Context, options Options, report *Report) error {
	const observationTime = 8 * time.Second
	return runLimitedCluster(ctx, options, report, s.limit, s.fullFraction, func(c limitedCluster) error {
		appends := &timeline{testbed: c.Testbed}
		var times surgeTimes
		offerSurge := func(load *bench.Load) error {
			endFault := c.startFault("offer %d%% of the capacity", s.offeredPercent)
			times.start = time.Now()
			err := platform.SleepContext(ctx, cmp.Or(options.Duration, 20*time.Second))
			times.lastOffer = time.Now()
			load.Stop()
			if s.appendTimeout == 0 {
				<-load.Done() // A backlog that nobody gives up is still offered load.
			}
			endFault()
			<-load.Done()
			times.lastReturn = time.Now()
			times.baseEnd = times.lastReturn.Add(observationTime)
			return cmp.Or(err, platform.SleepContext(ctx, observationTime))
		}
		baseLoad := openLoop{name: "base", clientCount: c.clientCount, appendsPerSecond: baseLoadFraction * c.capacity}
		// With a third of the clients, the surge's fair share leaves the base load more than its rate.
		surgeLoad := openLoop{"surge", c.clientCount / 2, (float64(s.offeredPercent)/100 - baseLoadFraction) * c.capacity, s.appendTimeout}
		err := appends.runOpenLoop(ctx, baseLoad, func(*bench.Load) error {
			if err := platform.SleepContext(ctx, settlingTime); err != nil {
				return err
			}
			return appends.runOpenLoop(ctx, surgeLoad, offerSurge)
		})
		if err != nil {
			return err
		}
		appends.logIntervals(times.start.Add(-settlingTime), times.baseEnd)
		s.reportFigures(report, appends, c.capacity, times)
		return appends.reportCopies(ctx, report, maxUnreceiptedPercent)
	})
}

func (s surge) reportFigures(report *Report, appends *timeline, capacity float64, times surgeTimes) {
	failedCount := appends.countAppends(func(a timedAppend) bool { return a.err != nil && !a.hasDeadline })
	loadEnd := times.lastOffer
	if s.appendTimeout == 0 {
		loadEnd = times.lastReturn
	}
	report.add(newFigure("goodput_of_capacity", appends.computeGoodput(times.start, times.lastOffer)/capacity).atLeast(0.95).markSpeed(),
		newFigure("last_surge_append_s", times.lastReturn.Sub(times.lastOffer).Seconds()),
		newFigure("normal_latency_after_s", findNormalTime(appends, times, loadEnd).Sub(loadEnd).Seconds()).atMost(5).markSpeed(),
		newFigure("failed_appends", failedCount).atMost(0), newFigure("expired_appends", appends.countFailures()-failedCount))
}

// findNormalTime returns the start of the first second from loadEnd on whose median and p99 are at
// most twice those before the surge, plus latencyTolerance.
func findNormalTime(appends *timeline, times surgeTimes, loadEnd time.Time) time.Time {
	const latencyTolerance, step = 10 * time.Millisecond, 250 * time.Millisecond
	normalTime := loadEnd
	isNormal := func(quantile float64) bool {
		normalLatency := appends.computeLatency(times.start.Add(-settlingTime), times.start, quantile)
		return appends.computeLatency(normalTime, normalTime.Add(time.Second), quantile) <= 2*normalLatency+latencyTolerance
	}
	for normalTime.Before(times.baseEnd) && (!isNormal(0.5) || !isNormal(0.99)) {
		normalTime = normalTime.Add(step)
	}
	return normalTime
}
