package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/resources"
)

const (
	// errorBackoff keeps a closed loop from spinning on an immediate error.
	errorBackoff = 10 * time.Millisecond
	// An open loop holds at most maxOutstandingBytes, counting each operation's
	// payload and operationOverheadBytes for its stack.
	maxOutstandingBytes    = 2 << 30
	operationOverheadBytes = 16 << 10
	// One task of an open loop starts at most maxGeneratorRate operations per second, since each start may wake a thread.
	maxGeneratorRate = 20_000
)

// operation is an append of sizeBytes, or a read if sizeBytes is zero.
type operation struct {
	connection *connection
	sizeBytes  int
	scheduled  time.Time
}

// drawOperationSize returns the size of the next append, or zero for a read.
func (l *Load) drawOperationSize() int {
	if rand.Float64() < l.config.ReadFraction {
		return 0
	}
	return l.profile.drawSize()
}

// admitBytes ends the timed interval instead of exceeding Config.MaxBytes.
func (l *Load) admitBytes(sizeBytes int) bool {
	if l.config.MaxBytes > 0 && l.sentBytes.Add(uint64(sizeBytes)) > l.config.MaxBytes {
		l.Stop()
		return false
	}
	return true
}

// runClosedLoop starts each operation when the previous one ends.
func (l *Load) runClosedLoop(ctx context.Context, c *connection) {
	for !l.isStopped.Load() {
		sizeBytes := l.drawOperationSize()
		if l.admitBytes(sizeBytes) && c.runOperation(ctx, sizeBytes, time.Now()) != nil {
			time.Sleep(errorBackoff)
		}
	}
}

// runOpenLoop starts operations at equal intervals on random connections,
// whether or not earlier ones have ended. An operation that has to wait for
// the memory or in-flight limit keeps its scheduled time, so the wait counts.
func (l *Load) runOpenLoop(ctx context.Context, perSecond float64, drawSize func() int) {
	// Each waiting append locks the channel of its context. Independent clients would not share one. See journal/client-overload.md.
	contexts := make([]context.Context, len(l.connections))
	for index := range contexts {
		var cancel context.CancelFunc
		contexts[index], cancel = context.WithCancel(ctx)
		defer cancel()
	}

	capacity := int64(max(resources.ReadLimits().LimitClientBytes(maxOutstandingBytes), largeBlobBytes+operationOverheadBytes))
	computeCost := func(next operation) int64 { return int64(next.sizeBytes + operationOverheadBytes) }
	if l.config.InFlight > 0 {
		capacity = int64(l.config.InFlight * l.config.Connections)
		computeCost = func(operation) int64 { return 1 }
	}
	outstanding := semaphore.NewWeighted(capacity)
	workers := workerPool{run: func(next operation) {
		_ = next.connection.runOperation(contexts[next.connection.index], next.sizeBytes, next.scheduled) // The meter has the error.
		outstanding.Release(computeCost(next))
	}}
	defer workers.close()

	generatorCount := int(math.Ceil(min(perSecond/maxGeneratorRate, float64(runtime.GOMAXPROCS(0)))))
	generate := func(firstIndex int) {
		for index := firstIndex; ; index += generatorCount {
			seconds := float64(index) / perSecond
			if l.config.Duration > 0 && seconds >= l.config.Duration.Seconds() {
				return
			}
			next := operation{l.connections[rand.IntN(len(l.connections))], drawSize(), l.meter.start.Add(time.Duration(seconds * float64(time.Second)))}
			if !l.waitUntil(next.scheduled) || !l.admitBytes(next.sizeBytes) || outstanding.Acquire(ctx, computeCost(next)) != nil {
				return
			}
			workers.start(next)
		}
	}
	var generators sync.WaitGroup
	for firstIndex := range generatorCount {
		generators.Go(func() { generate(firstIndex) })
	}
	generators.Wait()
}

// waitUntil reports whether the timed interval lasts until deadline. It
// returns true at once for a time that was due before the interval ended, so
// that a generator that fell behind still measures the operations it owes.
func (l *Load) waitUntil(deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-l.stopped:
		}
	}
	return !l.isStopped.Load() || !deadline.After(l.stopTime)
}
