package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// A slow server runs for slowRunTime after each slowStopTime.
const (
	slowStopTime = 90 * time.Millisecond
	slowRunTime  = 10 * time.Millisecond
)

// slowMember is a case in which one member of chain 0 is slow until the chain has removed it.
type slowMember struct {
	layout      Layout
	memberIndex int
	// maxLatency is the target for the slowest append.
	maxLatency time.Duration
}

func listSlowMemberCases() (cases []Case) {
	for index, role := range roles {
		cases = append(cases,
			Case{role, slowMember{Layout{Chains: 1}, index, 5 * time.Second}.run},
			Case{role + "-several-chains", slowMember{Layout{Chains: 4}, index, time.Second}.run},
			Case{role + "-short-timeout", slowMember{Layout{Chains: 1, FailureTimeout: cluster.MinFailureTimeout}, index, time.Second}.run})
	}
	return append(cases, Case{"all-members", runSlowChain})
}

func (s slowMember) run(ctx context.Context, options Options, report *Report) error {
	return runOnFirstChain(ctx, options, s.layout, func(t *Testbed, members []string) error {
		var removalTime time.Duration
		measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
			start := time.Now()
			undo := t.SlowDown(members[s.memberIndex])
			_, err := t.WaitForRemoval(ctx, 0, members[s.memberIndex])
			removalTime = time.Since(start)
			if err == nil {
				err = platform.SleepContext(ctx, cmp.Or(options.Duration, 15*time.Second))
			}
			return errors.Join(err, undo())
		})
		if err != nil {
			return err
		}
		report.add(newFigure("removal_s", removalTime.Seconds()), newFigure("epoch_changes", measured.epochChanges).atMost(epochsPerRemoval).markSpeed(),
			newFigure("slowest_append_s", measured.MaxMilliseconds/1000).atMost(s.maxLatency.Seconds()).markSpeed())
		return nil
	})
}

// runSlowChain checks that no member is removed while the others are as slow.
func runSlowChain(ctx context.Context, options Options, report *Report) error {
	return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
		measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
			return holdFault(ctx, cmp.Or(options.Duration, 30*time.Second), func() (undoFunc, error) { return t.SlowDown(t.listServers(0)...), nil })
		})
		if err != nil {
			return err
		}
		report.add(newFigure("epoch_changes", measured.epochChanges).atMost(0), newFigure("slowest_append_s", measured.MaxMilliseconds/1000))
		return nil
	})
}

// SlowDown lets nodes run a tenth of the time.
func (t *Testbed) SlowDown(names ...string) (undo undoFunc) {
	end := t.startFault("slow down %s", strings.Join(names, ", "))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = t.signal(names, syscall.SIGSTOP)
			time.Sleep(slowStopTime)
			err = errors.Join(err, t.signal(names, syscall.SIGCONT))
			time.Sleep(slowRunTime)
		}
		result <- err
	}()
	return func() error {
		defer end()
		cancel()
		return <-result
	}
}

// setFailureTimeout runs the operator's command, and waits until every server has its map.
func (t *Testbed) setFailureTimeout(ctx context.Context, timeout time.Duration) error {
	if _, err := t.newCommand(ctx, "admin", "set-failure-timeout", timeout.String()).Output(); err != nil {
		return fmt.Errorf("set the failure timeout to %v: %w", timeout, describeExit(err))
	}
	current, err := t.admin.ClusterMap(ctx)
	if err != nil {
		return err
	}
	return platform.PollUntil(ctx, healthTimeout, func() error {
		return forEach(t.listAllServers(), func(name string) error {
			status, err := t.FetchServerStatus(ctx, name)
			if err == nil && status.MapVersion < current.Version {
				return fmt.Errorf("%s has map version %d, expected %d", name, status.MapVersion, current.Version)
			}
			return err
		})
	})
}
