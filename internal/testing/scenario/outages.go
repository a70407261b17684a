package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

// outage is a case with one lasting fault, which the chain must work around
// while it lasts, and recover from afterwards.
type outage struct {
	layout Layout
	// inject gets the members of chain 0, in chain order.
	inject          func(t *Testbed, members []string) (undoFunc, error)
	defaultDuration time.Duration
	// maxGap is the target for the time without receipts on one chain. Zero means none.
	maxGap time.Duration
}

const (
	crashGap    = 500 * time.Millisecond
	silentGap   = 3500 * time.Millisecond
	hungDiskGap = 7 * time.Second
	// maxSmallLatency is the target with several chains, where appends move to another.
	maxSmallLatency = 500 * time.Millisecond
)

func listFailoverCases() []Case {
	var cases []Case
	for _, chainCount := range []int{1, 4} {
		suffix := map[bool]string{false: "", true: "-several-chains"}[chainCount > 1]
		for index, role := range roles {
			kill := func(t *Testbed, members []string) (undoFunc, error) { return t.Kill(members[index]) }
			pause := func(t *Testbed, members []string) (undoFunc, error) { return t.Pause(members[index]) }
			cases = append(cases,
				Case{"kill-" + role + suffix, outage{Layout{Chains: chainCount}, kill, 3 * time.Second, crashGap}.run},
				Case{"silent-" + role + suffix, outage{Layout{Chains: chainCount}, pause, 9 * time.Second, silentGap}.run})
			if chainCount == 1 {
				layout := Layout{Chains: 1, FailureTimeout: cluster.MinFailureTimeout}
				cases = append(cases, Case{"silent-" + role + "-short-timeout", outage{layout, pause, 3 * time.Second, time.Second}.run})
			}
		}
	}
	return cases
}

func listHungDiskCases() []Case {
	var cases []Case
	for index, role := range roles {
		freeze := func(t *Testbed, members []string) (undoFunc, error) { return t.FreezeDisk(members[index]) }
		cases = append(cases, Case{role, outage{Layout{Chains: 1, HasLoopDisks: true}, freeze, 15 * time.Second, hungDiskGap}.run})
	}
	return cases
}

func listPartitionCases() []Case {
	const head, middle, tail = 0, 1, 2
	var cases []Case
	addCase := func(name string, inject func(*Testbed, []string) (undoFunc, error)) {
		cases = append(cases, Case{name, outage{Layout{Chains: 1, HasProxies: true}, inject, 25 * time.Second, 0}.run})
	}
	for _, link := range [][2]int{{head, middle}, {middle, tail}, {head, tail}} {
		addCase(fmt.Sprintf("between-%s-and-%s", roles[link[0]], roles[link[1]]), func(t *Testbed, members []string) (undoFunc, error) {
			return t.DisturbLinks(faultproxy.Partition([]string{members[link[0]]}, []string{members[link[1]]})...), nil
		})
	}
	for _, link := range [][2]int{{head, middle}, {tail, middle}} {
		for effect, kind := range []string{faultproxy.BlockBytes: "bytes", faultproxy.BlockConnections: "connections"} {
			addCase(fmt.Sprintf("%s-from-%s-to-%s", kind, roles[link[0]], roles[link[1]]), func(t *Testbed, members []string) (undoFunc, error) {
				return t.DisturbLinks(faultproxy.Rule{From: []string{members[link[0]]}, To: []string{members[link[1]]}, Effect: faultproxy.Effect(effect)}), nil
			})
		}
	}
	addCase("connections-to-head", func(t *Testbed, members []string) (undoFunc, error) {
		return t.DisturbLinks(faultproxy.Rule{From: members[middle:], To: members[:middle], Effect: faultproxy.BlockConnections}), nil
	})
	addCase("isolated-middle", func(t *Testbed, members []string) (undoFunc, error) { return t.Isolate(members[middle]), nil })
	return cases
}

// runOnFirstChain is RunTestbed that passes the members of chain 0. options.Chains applies only to a layout with several chains.
func runOnFirstChain(ctx context.Context, options Options, layout Layout, run func(t *Testbed, members []string) error) error {
	if layout.Chains > 1 {
		layout.Chains = cmp.Or(options.Chains, layout.Chains)
	}
	return RunTestbed(ctx, options, layout, func(t *Testbed) error {
		members, _, err := t.ListMembers(ctx, 0)
		if err != nil {
			return err
		}
		return run(t, members)
	})
}

func (o outage) run(ctx context.Context, options Options, report *Report) error {
	return runOnFirstChain(ctx, options, o.layout, func(t *Testbed, members []string) error {
		measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error {
			end := time.Now().Add(cmp.Or(options.Duration, o.defaultDuration))
			undo, err := o.inject(t, members)
			if err != nil {
				return err
			}
			if _, err := t.WaitForAppends(ctx); err != nil {
				return errors.Join(fmt.Errorf("while the fault lasted: %w", err), undo())
			}
			return errors.Join(platform.SleepContext(ctx, time.Until(end)), undo())
		})
		if err != nil {
			return err
		}
		gap := newFigure("max_gap_ms", measured.MaxGapMilliseconds)
		latency := newFigure("small_max_ms", measured.SmallMaxMilliseconds)
		if o.layout.Chains > 1 {
			latency = latency.atMost(float64(maxSmallLatency.Milliseconds())).markSpeed()
		} else if o.maxGap > 0 {
			gap = gap.atMost(float64(o.maxGap.Milliseconds())).markSpeed()
		}
		report.add(newFigure("epoch_changes", measured.epochChanges).atMost(epochsPerRemoval), gap, latency)
		return nil
	})
}
