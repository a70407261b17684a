package scenario

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

const (
	bytesPerMegabit = 1e6 / 8
	// clientsPerChain gives each chain enough prefixes for a roughly even load.
	clientsPerChain = 30
)

// bottleneck makes the capacity of each chain small, and independent of the machine and the other chains.
type bottleneck struct {
	name   string
	layout Layout
	// inFlightCount is the number of appends per client that saturates the cluster. Under a
	// CPU limit it is large, because a deep queue makes larger batches, which cost less.
	inFlightCount int
	// The capacity is the mean rate during measuredTime, after warmUpTime. Under a CPU limit that
	// covers a whole segment, whose index is part of the cost of its appends.
	warmUpTime, measuredTime time.Duration
	apply                    func(*Testbed) error
}

var (
	linkBottleneck = bottleneck{"links", Layout{Chains: 6, HasSlowLinks: true, HasDirectPeers: true}, 4, time.Second, 5 * time.Second, func(t *Testbed) error {
		for _, name := range t.listAllServers() {
			t.limitLink([]string{OrdinaryClients}, []string{name}, faultproxy.NewLink(10*bytesPerMegabit, 0))
		}
		return nil
	}}
	cpuBottleneck  = bottleneck{"cpu", Layout{Chains: 3}, 48, 3 * time.Second, 20 * time.Second, func(t *Testbed) error { return t.limitCPU(0.1) }}
	diskBottleneck = bottleneck{"disks", Layout{Chains: 3, HasLoopDisks: true}, 16, time.Second, 10 * time.Second, func(t *Testbed) error { return t.limitDisks(4e6) }}
	bottlenecks    = []bottleneck{linkBottleneck, cpuBottleneck, diskBottleneck}
)

// limitLink routes the bytes from any of senders to any of receivers through link. That is not a fault.
func (t *Testbed) limitLink(senders, receivers []string, link *faultproxy.Link) {
	t.proxies.Apply(faultproxy.Rule{From: senders, To: receivers, Effect: faultproxy.LimitBytes, Link: link})
}

// limitedCluster is a testbed with a bottleneck.
type limitedCluster struct {
	*Testbed
	clientCount int
	// capacity is in appends of loadBlobBytes per second.
	capacity float64
}

// runLimitedCluster calls run under the recorded workload, on a cluster whose capacity it has measured.
// The first fullFraction of the chains are full.
func runLimitedCluster(ctx context.Context, options Options, report *Report, limit bottleneck, fullFraction float64, run func(limitedCluster) error) error {
	layout := limit.layout
	layout.Chains = cmp.Or(options.Chains, layout.Chains)
	layout.HasLightWorkload = true
	clientCount := cmp.Or(options.Connections, clientsPerChain*layout.Chains)
	options.Rate = 0 // The loads follow from the capacity.
	options.Connections = 0
	return RunTestbed(ctx, options, layout, func(t *Testbed) error {
		if err := limit.apply(t); err != nil {
			return err
		}
		fullChainCount := int(fullFraction * float64(layout.Chains))
		capacity, err := t.measureCapacity(ctx, clientCount, limit)
		if err != nil {
			return err
		}
		capacity *= 1 - float64(fullChainCount)/float64(layout.Chains)
		report.add(newFigure("capacity_per_s", capacity))
		return t.RunWorkload(ctx, report, func() error {
			return t.withFullChains(ctx, fullChainCount, func() error {
				return t.reportServers(ctx, report, func() error { return run(limitedCluster{t, clientCount, capacity}) })
			})
		})
	})
}

// measureServers calls run under the recorded workload, and adds the servers' peak memory and
// the number of epoch changes during run to report.
func (t *Testbed) measureServers(ctx context.Context, report *Report, run func() error) error {
	return t.RunWorkload(ctx, report, func() error { return t.reportServers(ctx, report, run) })
}

func (t *Testbed) reportServers(ctx context.Context, report *Report, run func() error) error {
	epochsBefore, err := t.CountEpochs(ctx)
	if err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	peakBytes, err := t.MeasurePeakMemory(t.listAllServers()...)
	if err != nil {
		return err
	}
	epochsAfter, err := t.CountEpochs(ctx)
	report.add(newFigure("peak_memory_mib", peakBytes>>20).atMost(maxOverloadMemoryMebibytes), newFigure("epoch_changes", epochsAfter-epochsBefore))
	return err
}

// measureCapacity returns the rate of a closed loop of pinned appends, which makes no second copies.
// It runs beside a recorded workload, like the loads that follow, and leaves an empty history.
func (t *Testbed) measureCapacity(ctx context.Context, clientCount int, limit bottleneck) (appendsPerSecond float64, err error) {
	config := bench.Config{Profile: "4k", Connections: clientCount, InFlight: limit.inFlightCount, Pin: true, VerifyEvery: 10 * verifyInterval}
	sampleRate := func(load *bench.Load) error {
		if err := platform.SleepContext(ctx, limit.warmUpTime); err != nil {
			return err
		}
		load.Sample()
		err := platform.SleepContext(ctx, limit.measuredTime)
		appendsPerSecond = load.Sample().AppendsPerSecond
		return err
	}
	err = t.RunWorkload(ctx, &Report{}, func() error {
		defer t.startFault("a closed loop saturates the cluster")()
		result, err := t.RunLoad(ctx, config, sampleRate)
		return cmp.Or(err, result.Err())
	})
	if err == nil {
		t.takeOperations()
	}
	return appendsPerSecond, err
}

// withFullChains calls run while the heads of the first chainCount chains answer no_space.
func (t *Testbed) withFullChains(ctx context.Context, chainCount int, run func() error) error {
	if chainCount == 0 {
		return run()
	}
	defer t.startFault("%d chains are full", chainCount)()
	var names []string
	for chain := range chainCount {
		names = append(names, t.listServers(chain)...)
	}
	var space unix.Statfs_t
	if err := unix.Statfs(t.findNode(names[0]).DataDirectories[0], &space); err != nil {
		return err
	}
	// A disk is full below twice its reserve, and changes epochs above half of it.
	reserveFlag := fmt.Sprint("--reserve=", space.Bavail*uint64(space.Frsize))
	if err := forEach(names, func(name string) error { return t.cluster.Restart(name, reserveFlag) }); err != nil {
		return err
	}
	for chain := range chainCount {
		if _, err := t.WaitForChain(ctx, chain, "full", isFull); err != nil {
			return err
		}
	}
	if err := run(); err != nil {
		return err
	}
	return forEach(names, func(name string) error { return t.cluster.Restart(name) })
}

func isFull(chain client.ChainStatus) bool { return chain.Full && len(chain.Members) == len(roles) }
