package platform

import (
	"context"
	"sync/atomic"
	"time"
)

// TaskGroup is a Runtime whose tasks can be told to stop, and awaited. It is safe
// for concurrent use.
type TaskGroup struct {
	Runtime
	ctx       context.Context
	cancel    context.CancelFunc
	taskCount atomic.Int64
	idle      Signal
}

// NewTaskGroup returns an empty group whose tasks run on runtime.
func NewTaskGroup(runtime Runtime) *TaskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &TaskGroup{Runtime: runtime, ctx: ctx, cancel: cancel, idle: runtime.NewSignal()}
}

// Go runs task concurrently, even after Stop, because a running task may wait for it.
func (g *TaskGroup) Go(task func()) {
	g.taskCount.Add(1)
	g.Runtime.Go(func() {
		task()
		remainingCount := g.taskCount.Add(-1)
		if remainingCount == 0 && g.IsStopped() {
			g.idle.Notify()
		}
	})
}

// Context ends at Stop.
func (g *TaskGroup) Context() context.Context { return g.ctx }

// IsStopped reports whether Stop was called.
func (g *TaskGroup) IsStopped() bool { return g.ctx.Err() != nil }

// Sleep blocks the calling task for duration, or until Stop.
func (g *TaskGroup) Sleep(duration time.Duration) { g.NewSignal().Wait(g.ctx, duration) }

// Stop tells the tasks to return. It does not block.
func (g *TaskGroup) Stop() { g.cancel() }

// Wait returns once no task runs. It follows Stop, and one task at a time may call it.
func (g *TaskGroup) Wait() {
	for g.taskCount.Load() > 0 {
		g.idle.Wait(context.Background(), NoTimeout)
	}
}
