package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

const (
	workloadClientCount = 8
	workloadInterval    = 25 * time.Millisecond
	workloadBlobBytes   = 128 << 10

	lightWorkloadInterval  = 400 * time.Millisecond
	lightWorkloadBlobBytes = 1 << 10
)

func (t *Testbed) addOperation(operation history.Operation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.operations = append(t.operations, operation)
}

func (t *Testbed) copyOperations() []history.Operation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.operations)
}

// takeOperations returns the history and starts a new one.
func (t *Testbed) takeOperations() []history.Operation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	operations := t.operations
	t.operations = nil
	return operations
}

func (t *Testbed) saveHistory() error {
	file, err := os.Create(filepath.Join(t.directory, "history.jsonl"))
	if err != nil {
		return err
	}
	writer := history.NewWriter(file)
	for _, operation := range t.copyOperations() {
		writer.Write(operation)
	}
	return errors.Join(writer.Flush(), file.Close())
}

// AllowMissingRecords states that until end is called, disks may lack records
// that they had, so that keyed and pinned appends may wait for a proof. The
// history's own check of recovery is suspended meanwhile; WaitForAppends covers it.
func (t *Testbed) AllowMissingRecords() (end func()) {
	return t.recorder.StartFault("disks may lack records")
}

// RunWorkload calls injectFaults while clients issue random operations of every
// kind. injectFaults undoes its faults. RunWorkload then checks recovery, waits for
// every chain to be healthy, reads everything back and checks the history.
// It adds the recovery time and the size of the history to report.
func (t *Testbed) RunWorkload(ctx context.Context, report *Report, injectFaults func() error) error {
	config := history.WorkloadConfig{
		Runtime: platform.System{}, Prefix: fmt.Sprintf("workload/%08x", rand.Uint32()),
		MaxBlobBytes: workloadBlobBytes, Interval: workloadInterval,
	}
	if t.layout.HasLightWorkload {
		config.MaxBlobBytes = lightWorkloadBlobBytes
		config.Interval = lightWorkloadInterval
	}
	workload := history.NewWorkload(config)
	stop, err := t.startWorkers(ctx, workload)
	if err != nil {
		return err
	}
	recoveryTime, err := t.injectAndRecover(ctx, injectFaults)
	stop(err != nil)
	if err == nil {
		err = workload.ReadBack(ctx, t.Client)
	}
	provisionalPeriods, epochsError := t.listProvisionalPeriods(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	operations := t.copyOperations()
	report.add(newFigure("recovery_s", recoveryTime.Seconds()).atMost(history.RecoveryTimeout.Seconds()), newFigure("checked_operations", len(operations)))
	return errors.Join(history.Check(append(operations, provisionalPeriods...), 0).Err(), err, epochsError)
}

// listProvisionalPeriods returns a fault for each epoch with a provisional seal, in
// which keyed and pinned appends wait. The proposers share this machine's clock.
func (t *Testbed) listProvisionalPeriods(ctx context.Context) (periods []history.Operation, err error) {
	const commitAllowance = 2 * time.Second
	for chain := range t.chainPrefixes {
		projections, err := t.admin.Epochs(ctx, chain)
		if err != nil {
			return nil, err
		}
		for index, projection := range projections {
			end := time.Now()
			if index+1 < len(projections) {
				end = projections[index+1].Time.Add(commitAllowance)
			}
			if hasProvisionalSeal(projection) {
				periods = append(periods, history.Operation{
					Kind: history.KindFault, Name: fmt.Sprintf("chain %d has a provisional seal in epoch %d", chain, projection.Epoch),
					Start: projection.Time.UnixNano(), End: end.UnixNano(),
				})
			}
		}
	}
	return periods, nil
}

func hasProvisionalSeal(projection *client.Projection) bool {
	return slices.ContainsFunc(projection.Seals, func(seal cluster.Seal) bool { return !seal.IsFinal() })
}

func (t *Testbed) injectAndRecover(ctx context.Context, injectFaults func() error) (recoveryTime time.Duration, err error) {
	if err := cmp.Or(platform.SleepContext(ctx, time.Second), injectFaults()); err != nil {
		return 0, err
	}
	if recoveryTime, err = t.WaitForAppends(ctx); err != nil {
		return recoveryTime, err
	}
	return recoveryTime, t.WaitUntilHealthy(ctx)
}

// startWorkers runs workload through new clients. Half of them time out early,
// which leaves writes without an answer, and with proxies a quarter are in the
// isolated group. stop waits for the operations in flight, unless it aborts them.
func (t *Testbed) startWorkers(ctx context.Context, workload *history.Workload) (stop func(abort bool), err error) {
	var clients []*client.Client
	for index := range workloadClientCount {
		group := OrdinaryClients
		timeout := []time.Duration{0, 4 * time.Second}[index%2]
		if t.layout.HasProxies && index < workloadClientCount/4 {
			group = IsolatedClients
		}
		opened, err := t.OpenClient(group, timeout)
		if err != nil {
			return nil, err
		}
		clients = append(clients, opened)
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for index, opened := range clients {
		workers.Go(func() { workload.Run(ctx, t.recorder.Wrap(fmt.Sprint("worker-", index), opened)) })
	}
	return func(abort bool) {
		cancel()
		if !abort {
			workers.Wait()
		}
		for _, opened := range clients {
			opened.Close()
		}
		workers.Wait()
	}, nil
}

// RunLoad calls during while the measured load of config runs, then verifies
// its appends. Options.Rate and Options.Connections override those of an open
// loop. A mismatch is an error; failed appends are left to the caller.
func (t *Testbed) RunLoad(ctx context.Context, config bench.Config, during func(*bench.Load) error) (bench.Result, error) {
	if config.NewClient == nil {
		config.NewClient = t.NewClient
	}
	if config.Rate > 0 {
		config.Rate = cmp.Or(t.options.Rate, config.Rate)
		config.Connections = cmp.Or(t.options.Connections, config.Connections)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	load, err := bench.Start(ctx, config)
	if err != nil {
		return bench.Result{}, err
	}
	if err := during(load); err != nil {
		cancel()
		<-load.Done()
		return bench.Result{}, err
	}
	load.Stop()
	result, err := load.Finish(ctx)
	if result.Errors > 0 {
		t.options.Logger.Warn("the load had errors", "count", result.Errors, "first", result.FirstFailure)
	}
	if err == nil && (result.Mismatches > 0 || result.Verified*uint64(max(config.VerifyEvery, 1)) < result.Appends) {
		err = fmt.Errorf("P1: %d of %d appends were verified: %w", result.Verified, result.Appends, result.Err())
	}
	return result, err
}

// measurement is what clients saw while faults were injected and the chains recovered.
type measurement struct {
	bench.Result
	epochChanges uint64
}

// measureFaults runs injectFaults under both the measured load and the recorded workload.
func (t *Testbed) measureFaults(ctx context.Context, report *Report, config bench.Config, injectFaults func() error) (measurement, error) {
	epochsBefore, err := t.CountEpochs(ctx)
	if err != nil {
		return measurement{}, err
	}
	result, err := t.RunLoad(ctx, config, func(*bench.Load) error { return t.RunWorkload(ctx, report, injectFaults) })
	if err != nil {
		return measurement{}, err
	}
	report.add(newFigure("verified_appends", result.Verified), newFigure("failed_appends", result.Errors).atMost(0))
	epochsAfter, err := t.CountEpochs(ctx)
	return measurement{result, epochsAfter - epochsBefore}, err
}

// backgroundLoad is the measured load of the cases that are not about throughput.
var backgroundLoad = bench.Config{Profile: "4k", Connections: 64, Rate: 1000}
