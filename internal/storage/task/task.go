// Package task runs the background tasks of a store and stops them together.
package task

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// ErrStopped interrupts the work of a store whose Group is stopped.
var ErrStopped = errors.New("store is closed")

// Group is safe for concurrent use. It calls nothing with its mutex held, so Start and
// IsStopped may be called under any lock.
type Group struct {
	runtime platform.Runtime
	logger  *slog.Logger

	mutex        sync.Mutex
	changed      platform.Condition
	runningCount int
	isStopped    bool
}

// NewGroup returns a group without tasks.
func NewGroup(runtime platform.Runtime, logger *slog.Logger) *Group {
	return &Group{runtime: runtime, logger: logger}
}

// Start runs task in the background, unless the group is stopped.
func (g *Group) Start(task func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped {
		return
	}
	g.runningCount++
	g.runtime.Go(func() {
		task()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.runningCount--
		if g.isStopped {
			g.changed.Broadcast()
		}
	})
}

// Stop interrupts every Sleep and makes Start do nothing.
func (g *Group) Stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopped = true
	g.changed.Broadcast()
}

// Wait follows Stop, and returns when every task has ended.
func (g *Group) Wait() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.changed.WaitUntil(g.runtime, &g.mutex, platform.NoTimeout, func() bool { return g.runningCount == 0 })
}

// IsStopped reports whether Stop was called.
func (g *Group) IsStopped() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isStopped
}

// Sleep waits for delay or for Stop, and reports whether the group is still running.
func (g *Group) Sleep(delay time.Duration) (isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.changed.WaitUntil(g.runtime, &g.mutex, delay, func() bool { return g.isStopped })
}

// Wakeup interrupts one task's call of Group.WaitFor. The zero value is ready for use.
type Wakeup struct{ isPending bool }

// Notify ends the current wait for wakeup, or else the next one. It may be called under any lock.
func (g *Group) Notify(wakeup *Wakeup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !wakeup.isPending {
		wakeup.isPending = true
		g.changed.Broadcast()
	}
}

// WaitFor is Sleep that Notify also ends.
func (g *Group) WaitFor(wakeup *Wakeup, timeout time.Duration) (isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.changed.WaitUntil(g.runtime, &g.mutex, timeout, func() bool { return g.isStopped || wakeup.isPending })
	wakeup.isPending = false
	return !g.isStopped
}

// RetryUntilStopped repeats action with a backoff until it succeeds. It logs the first errors with message.
func (g *Group) RetryUntilStopped(message string, action func() error) {
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
		err := action()
		if err == nil || !g.Sleep(delay) {
			return
		}
		if delay < time.Second {
			g.logger.Warn(message, "error", err)
		}
	}
}
