package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

func listCrashLoopCases() []Case {
	return []Case{
		{"before-admission", prepareCrashLoop(500 * time.Millisecond)},
		{"after-admission", prepareCrashLoop(3500 * time.Millisecond)},
	}
}

// prepareCrashLoop returns a case in which the first head is killed after each uptime.
func prepareCrashLoop(uptime time.Duration) runFunc {
	const downtime = 300 * time.Millisecond
	return func(ctx context.Context, options Options, report *Report) error {
		duration := cmp.Or(options.Duration, 40*time.Second)
		return RunTestbed(ctx, options, Layout{Chains: 1}, func(t *Testbed) error {
			members, _, err := t.ListMembers(ctx, 0)
			if err != nil {
				return err
			}
			crashCount := 0
			measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
				for end := time.Now().Add(duration); time.Now().Before(end); crashCount++ {
					if err := holdFault(ctx, downtime, func() (undoFunc, error) { return t.Kill(members[0]) }); err != nil {
						return err
					}
					if err := platform.SleepContext(ctx, uptime); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				return err
			}
			// Probation starts at 2 s and doubles, so admissions end once it exceeds the uptime.
			maxRemovals := 2 + math.Floor(math.Log2(max(uptime.Seconds(), 1)))
			report.add(newFigure("crashes", crashCount),
				newFigure("epoch_changes", measured.epochChanges).atMost(epochsPerRemoval*maxRemovals),
				newFigure("max_gap_ms", measured.MaxGapMilliseconds).atMost(500).markSpeed())
			return nil
		})
	}
}

// proposalDelay slows the survivors' links, so that a change lasts long enough to be interrupted.
const proposalDelay = 100 * time.Millisecond

// runProposerCrash repeatedly kills a member, and then the survivor that starts the epoch change.
func runProposerCrash(ctx context.Context, options Options, report *Report) error {
	return RunTestbed(ctx, options, Layout{Chains: 1, HasProxies: true}, func(t *Testbed) error {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		crashCount := 0
		interruptedCount := 0
		measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
			for end := time.Now().Add(cmp.Or(options.Duration, 30*time.Second)); time.Now().Before(end); crashCount++ {
				isInterrupted, err := t.crashProposer(ctx, crashCount%len(roles), drawDuration(random, 0, 2*proposalDelay))
				if err != nil {
					return err
				}
				if isInterrupted {
					interruptedCount++
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		report.add(newFigure("proposer_crashes", crashCount), newFigure("interrupted_changes", interruptedCount).atLeast(1).markSpeed(),
			newFigure("epoch_changes", measured.epochChanges).atMost(float64(2*epochsPerRemoval*crashCount)),
			newFigure("max_gap_ms", measured.MaxGapMilliseconds))
		return nil
	})
}

// crashProposer kills the member at targetIndex, and the proposer at delay after
// it has sealed itself. Only the first target returns until the chain takes
// appends, so the proposer's change is finished by others.
func (t *Testbed) crashProposer(ctx context.Context, targetIndex int, delay time.Duration) (isInterrupted bool, err error) {
	members, epoch, err := t.ListMembers(ctx, 0)
	if err != nil {
		return false, err
	}
	survivors := exclude(members, members[targetIndex])
	restoreLinks := t.DisturbLinks(faultproxy.Rule{From: survivors, To: survivors, Effect: faultproxy.DelayBytes, Delay: proposalDelay})
	restartTarget, err := t.Kill(members[targetIndex])
	if err != nil {
		return false, err
	}
	proposer, err := t.waitForProposer(ctx, survivors, epoch)
	if err = cmp.Or(err, platform.SleepContext(ctx, delay)); err != nil {
		return false, err
	}
	restartProposer, err := t.Kill(proposer)
	if err != nil {
		return false, err
	}
	remaining, err := t.FetchServerStatus(ctx, exclude(survivors, proposer)[0])
	if err = errors.Join(err, restoreLinks(), platform.SleepContext(ctx, 2*time.Second), restartTarget()); err != nil {
		return false, err
	}
	_, err = t.WaitForAppends(ctx)
	return remaining.Projection.Epoch == epoch, errors.Join(err, restartProposer())
}

// waitForProposer returns the first of servers that stops serving epoch.
func (t *Testbed) waitForProposer(ctx context.Context, servers []string, epoch uint64) (proposer string, err error) {
	err = platform.PollUntil(ctx, healthTimeout, func() error {
		for _, proposer = range servers {
			if status, err := t.FetchServerStatus(ctx, proposer); err == nil && (!status.IsServing || status.Projection.Epoch > epoch) {
				return nil
			}
		}
		return fmt.Errorf("none of %v is sealed in epoch %d", servers, epoch)
	})
	return proposer, err
}
