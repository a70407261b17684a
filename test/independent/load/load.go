// Package load runs the recorded workload and the final read-back against a cluster.
// It causes no faults and judges no response.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

// Options describe one load process.
type Options struct {
	Target session.Target
	// Seed must differ between processes that share a namespace.
	Seed uint64
	// WorkerCount is the number of clients that run the mixed workload.
	WorkerCount int
	// Interval is the mean delay between two actions of one such client.
	Interval time.Duration
	// Payloads have the minimum size while the process is above BytesPerSecond or MaxBytes.
	BytesPerSecond, MaxBytes int64
}

// shared is the state of all workers of one process.
type shared struct {
	Options
	recorder *history.Recorder[history.Operation]
	budget   *byteBudget
	epochs   epochTable
	// These hold acknowledged operations, and the prefixes of streams, for other workers to read.
	receipts, keyedAppends, puts sample[*history.Operation]
	streams                      sample[string]
	// putAttempts also holds puts that failed, and may become visible later.
	putAttempts sample[*history.Operation]
}

// worker is one client. It is not safe for concurrent use.
type worker struct {
	*shared
	session   *session.Session
	name      string
	random    *rand.Rand
	nameCount int
}

// role is the loop of one worker. It returns when ctx ends.
type role func(ctx context.Context, w *worker)

// Run records the workload until ctx ends, and waits for the requests in flight.
// It calls onReady while the workload runs, once every chain has acknowledged an append.
func Run(ctx context.Context, options Options, recorder *history.Recorder[history.Operation], onReady func()) error {
	if len(options.Target.HTTPEndpoints) == 0 || options.Interval <= 0 {
		return errors.New("the load needs HTTP endpoints and a positive interval")
	}
	state := &shared{Options: options, recorder: recorder, budget: newByteBudget(options.BytesPerSecond, options.MaxBytes)}
	firstWorker, err := state.newWorker(0)
	if err != nil {
		return err
	}
	defer firstWorker.session.Close()
	probes, err := firstWorker.findProbes(ctx)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for index, runRole := range listRoles(options.WorkerCount, probes) {
		w, err := state.newWorker(index + 1)
		if err != nil {
			cancel()
			return err
		}
		group.Go(func() {
			defer w.session.Close()
			runRole(ctx, w)
		})
	}
	onReady()
	return nil
}

func listRoles(workerCount int, probes []*history.Operation) []role {
	roles := []role{reportEpochs, repeatAcknowledgedKeys}
	for _, probe := range probes {
		roles = append(roles, newProbeRole(probe), newFencingRole(probe), newFencingRole(probe))
	}
	for _, selected := range []history.Interface{history.CLI, history.CLI, history.CLI, history.HTTP, history.GoClient} {
		roles = append(roles, newStreamRole(selected))
	}
	for range workerCount {
		roles = append(roles, runMixedWorkload)
	}
	return append(roles, newFrameRole(history.CLI), newFrameRole(history.GoClient))
}

func (s *shared) newWorker(index int) (*worker, error) {
	opened, err := session.Open(s.Target, index, s.recorder)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(s.Seed, uint64(index)))
	return &worker{shared: s, session: opened, name: fmt.Sprintf("%d-%d", s.Seed, index), random: random}, nil
}

// newName returns a name segment that no other call returns.
func (w *worker) newName() string {
	w.nameCount++
	return fmt.Sprintf("%s-%d", w.name, w.nameCount)
}

// sleep waits for a random duration with the given mean, and reports whether ctx is still active.
func (w *worker) sleep(ctx context.Context, mean time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(w.drawDuration(2 * mean)):
	}
	return ctx.Err() == nil
}

func (w *worker) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}
