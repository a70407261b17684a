package agent

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// quota is a semaphore whose waiters are served in order.
type quota struct {
	runtime platform.Runtime
	// turn is held by the first waiter, so that small requests do not starve a large one.
	turn platform.Lock

	mutex     sync.Mutex
	released  platform.Condition
	available uint64
}

func newQuota(runtime platform.Runtime, capacity uint64) *quota {
	return &quota{runtime: runtime, available: capacity}
}

// acquire waits for amount, which is at most the capacity.
func (q *quota) acquire(amount uint64) {
	q.turn.Acquire(q.runtime)
	defer q.turn.Release()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.released.WaitUntil(q.runtime, &q.mutex, platform.NoTimeout, func() bool { return q.available >= amount })
	q.available -= amount
}

func (q *quota) release(amount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.available += amount
	q.released.Broadcast()
}

// rateLimiter spaces the reads from the servers. A chunk reserves its time at once, and a pack only
// once no reservation is ahead, so chunks take precedence.
type rateLimiter struct {
	tasks *platform.TaskGroup
	// bytesPerSecond is zero without a limit.
	bytesPerSecond uint64

	mutex sync.Mutex
	// idleTime is when the earlier reads have had their share.
	idleTime time.Time
	// lastTime shows a clock that was set back.
	lastTime time.Time
}

// waitForTurn returns when a read of sizeBytes may start, or the tasks are stopped.
func (l *rateLimiter) waitForTurn(selected lane, sizeBytes uint64) {
	for isReserved := l.bytesPerSecond == 0; !isReserved && !l.tasks.IsStopped(); {
		l.mutex.Lock()
		now := l.tasks.Now()
		if now.Before(l.lastTime) {
			l.idleTime = now
		}
		l.lastTime = now
		delay := max(l.idleTime.Sub(now), 0)
		if isReserved = selected == laneChunks || delay == 0; isReserved {
			l.idleTime = now.Add(delay + time.Duration(float64(sizeBytes)/float64(l.bytesPerSecond)*float64(time.Second)))
		}
		l.mutex.Unlock()
		if delay > 0 {
			l.tasks.Sleep(delay)
		}
	}
}
