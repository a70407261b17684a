package client

import (
	"context"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// pipeline runs up to depth tasks at once, and passes their results to consume in
// the order of submission, on the task that owns the pipeline. The owner stops at
// the first error and must end with close.
type pipeline[T any] struct {
	runtime platform.Runtime
	ctx     context.Context
	cancel  context.CancelFunc
	signal  platform.Signal
	depth   int
	consume func(T) error
	pending []*pipelineSlot[T]
}

type pipelineSlot[T any] struct {
	result T
	err    error
	isDone atomic.Bool
}

func newPipeline[T any](ctx context.Context, runtime platform.Runtime, depth int, consume func(T) error) *pipeline[T] {
	ctx, cancel := context.WithCancel(ctx)
	return &pipeline[T]{runtime: runtime, ctx: ctx, cancel: cancel, signal: runtime.NewSignal(), depth: depth, consume: consume}
}

// submit starts task, and returns once there is room for another. task must return
// soon after its context ends.
func (p *pipeline[T]) submit(task func(ctx context.Context) (T, error)) error {
	slot := &pipelineSlot[T]{}
	p.pending = append(p.pending, slot)
	p.runtime.Go(func() {
		slot.result, slot.err = task(p.ctx)
		slot.isDone.Store(true)
		p.signal.Notify()
	})
	return p.consumeUntil(p.depth - 1)
}

// drain consumes every pending result.
func (p *pipeline[T]) drain() error { return p.consumeUntil(0) }

func (p *pipeline[T]) consumeUntil(pendingCount int) error {
	for len(p.pending) > pendingCount {
		slot := p.pending[0]
		for !slot.isDone.Load() {
			p.signal.Wait(context.Background(), platform.NoTimeout)
		}
		p.pending[0] = nil
		p.pending = p.pending[1:]
		if slot.err != nil {
			return slot.err
		}
		if err := p.consume(slot.result); err != nil {
			return err
		}
	}
	return nil
}

// close cancels the pending tasks without waiting for them.
func (p *pipeline[T]) close() { p.cancel() }

// runParallel calls task for each index below count, on at most concurrency tasks.
// The first error cancels the other calls and is returned.
func runParallel(ctx context.Context, runtime platform.Runtime, count, concurrency int, task func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstError atomic.Pointer[error]
	platform.RunParallel(runtime, count, concurrency, func(index int) {
		if firstError.Load() != nil {
			return
		}
		if err := task(ctx, index); err != nil && firstError.CompareAndSwap(nil, &err) {
			cancel()
		}
	})
	if err := firstError.Load(); err != nil {
		return *err
	}
	return nil
}
