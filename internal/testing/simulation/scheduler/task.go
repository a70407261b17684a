package scheduler

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// killed is the panic value that unwinds the tasks of a killed process.
type killed struct{}

// task is one call of Process.Go. It is either running, blocked in a Signal, or
// in exactly one queue from which it will be resumed.
type task struct {
	// parentID is that of the task that called Process.Go, or zero.
	id, parentID uint64
	process      *Process
	// index is the position in process.tasks.
	index     int
	function  func()
	coroutine *coroutine
	isBlocked bool
}

// coroutine runs one task after another, which saves creating and growing a stack for each.
type coroutine struct {
	task   *task
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// timeout wakes the task from Signal.Wait.
	timeout Timer
}

// CurrentTaskID identifies the task that calls it.
func (s *Scheduler) CurrentTaskID() uint64 { return s.current.id }

// ParentTaskID identifies the task that has started the one that calls it.
func (s *Scheduler) ParentTaskID() uint64 { return s.current.parentID }

func (s *Scheduler) getCoroutine() *coroutine {
	if last := len(s.idle) - 1; last >= 0 {
		c := s.idle[last]
		s.idle = s.idle[:last]
		return c
	}
	c := &coroutine{}
	c.timeout = Timer{index: -1, callback: func() { s.wakeTask(c.task) }}
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		for isActive := true; isActive; isActive = yield(struct{}{}) {
			s.runTask(c.task)
			s.idle = append(s.idle, c)
		}
	})
	return c
}

func (s *Scheduler) runTask(t *task) {
	defer func() {
		t.process.removeTask(t)
		if value := recover(); value != nil && !t.process.isKilled {
			s.Stop(fmt.Errorf("panic in %s: %v\n%s", t.process.name, value, debug.Stack()))
		}
	}()
	if !t.process.isKilled {
		t.function()
	}
}

func (s *Scheduler) resumeTask(t *task) {
	if t.coroutine == nil {
		t.coroutine = s.getCoroutine()
		t.coroutine.task = t
	}
	s.current = t
	t.coroutine.resume()
	s.current = nil
}

func (s *Scheduler) wakeTask(t *task) {
	if t.isBlocked {
		t.isBlocked = false
		s.Cancel(&t.coroutine.timeout)
		s.runnable = append(s.runnable, t)
	}
}

// ExitIfKilled unwinds the calling task if its process was killed. Simulated
// devices call it first, so that deferred functions have no outside effect.
func (s *Scheduler) ExitIfKilled() {
	if s.current != nil && s.current.process.isKilled {
		panic(killed{})
	}
}

// Sleep blocks the calling task for duration.
func (s *Scheduler) Sleep(duration time.Duration) { s.blockTask(duration) }

func (s *Scheduler) blockTask(timeout time.Duration) {
	s.ExitIfKilled()
	t := s.current
	t.isBlocked = true
	if timeout != platform.NoTimeout {
		s.startTimer(&t.coroutine.timeout, timeout)
	}
	t.coroutine.yield(struct{}{})
	s.ExitIfKilled()
}

// Signal implements platform.Signal.
type Signal struct {
	scheduler *Scheduler
	waiter    *task
	isPending bool
}

// NewSignal returns a signal with no pending notification.
func (s *Scheduler) NewSignal() *Signal { return &Signal{scheduler: s} }

// Notify implements platform.Signal.
func (s *Signal) Notify() {
	s.isPending = true
	if s.waiter != nil {
		s.scheduler.wakeTask(s.waiter)
	}
}

// WaitFor is Wait without a context.
func (s *Signal) WaitFor(timeout time.Duration) bool { return s.Wait(context.Background(), timeout) }

// Wait implements platform.Signal. Other tasks may run even if a notification is pending.
func (s *Signal) Wait(ctx context.Context, timeout time.Duration) bool {
	s.scheduler.ExitIfKilled()
	if s.waiter != nil {
		panic("scheduler: two tasks wait on one signal")
	}
	if s.isPending || ctx.Err() != nil {
		timeout = 0
	}
	s.waiter = s.scheduler.current
	defer func() { s.waiter = nil }()
	s.scheduler.blockTask(timeout)
	wasPending := s.isPending
	s.isPending = false
	return wasPending
}
