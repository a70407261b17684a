package platform

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Sleep blocks the calling task for duration.
func Sleep(runtime Runtime, duration time.Duration) {
	runtime.NewSignal().Wait(context.Background(), duration)
}

// Condition is a condition variable with timeouts. The zero value is ready for
// use. Every method must be called with the same mutex held.
type Condition struct {
	waiters []Signal
}

// Broadcast wakes every waiting task.
func (c *Condition) Broadcast() {
	for _, waiter := range c.waiters {
		waiter.Notify()
	}
	clear(c.waiters)
	c.waiters = c.waiters[:0]
}

// WaitUntil releases mutex and blocks until predicate is true or timeout
// elapses. It evaluates predicate with mutex held and returns its last value.
func (c *Condition) WaitUntil(runtime Runtime, mutex *sync.Mutex, timeout time.Duration, predicate func() bool) bool {
	if predicate() {
		return true
	}
	signal := runtime.NewSignal()
	start := runtime.Now()
	for remaining := timeout; remaining > 0; {
		c.waiters = append(c.waiters, signal)
		if !waitUnlocked(signal, mutex, remaining) {
			c.waiters = slices.DeleteFunc(c.waiters, func(waiter Signal) bool { return waiter == signal })
			return predicate()
		}
		if predicate() {
			return true
		}
		if timeout != NoTimeout {
			remaining = min(remaining, timeout-runtime.Now().Sub(start))
		}
	}
	return false
}

func waitUnlocked(signal Signal, mutex *sync.Mutex, timeout time.Duration) bool {
	mutex.Unlock()
	// The simulation unwinds the tasks of a killed process, and the caller's
	// deferred Unlock needs a locked mutex.
	defer mutex.Lock()
	return signal.Wait(context.Background(), timeout)
}

// Lock is a mutex that may be held across blocking calls. The zero value is
// unlocked.
type Lock struct {
	mutex    sync.Mutex
	released Condition
	isHeld   bool
}

// Acquire blocks until the caller holds the lock.
func (l *Lock) Acquire(runtime Runtime) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.released.WaitUntil(runtime, &l.mutex, NoTimeout, func() bool { return !l.isHeld })
	l.isHeld = true
}

// Release unlocks the lock.
func (l *Lock) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isHeld = false
	l.released.Broadcast()
}

// RunParallel calls task(0) to task(count-1) on at most concurrency tasks and
// returns when every call has returned.
func RunParallel(runtime Runtime, count, concurrency int, task func(index int)) {
	if count == 1 {
		task(0)
	}
	if count <= 1 {
		return
	}
	var nextIndex, finishedCount atomic.Int64
	finished := runtime.NewSignal()
	for range min(count, concurrency) {
		runtime.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
				task(int(index))
				if finishedCount.Add(1) == int64(count) {
					finished.Notify()
				}
			}
		})
	}
	finished.Wait(context.Background(), NoTimeout)
}
