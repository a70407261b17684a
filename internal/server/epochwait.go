package server

import (
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxEpochWaiterCount bounds the memory of held requests, which no pool covers. Further ones are answered at once.
const maxEpochWaiterCount = 1 << 15

// epochWaiters holds the topology requests that await an epoch. One task answers them, oldest first, so that
// thousands of them do not delay the tasks that start the epoch. It is safe for concurrent use.
type epochWaiters struct {
	tasks  *platform.TaskGroup
	epochs *epoch.Tracker

	mutex sync.Mutex
	// waiters are in the order of their arrival. The task runs if and only if isRunning is true.
	waiters   []epochWaiter
	isRunning bool
}

type epochWaiter struct {
	awaitedEpoch uint64
	arrivalTime  time.Time
	answer       func()
}

// hold calls answer once the server has awaitedEpoch, after protocol.EpochHoldTime, or when the server closes. It does not block.
func (w *epochWaiters) hold(awaitedEpoch uint64, answer func()) {
	if !w.tryAdd(awaitedEpoch, answer) {
		answer()
	}
}

func (w *epochWaiters) tryAdd(awaitedEpoch uint64, answer func()) bool {
	if awaitedEpoch == 0 {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.epochs.View().Projection.ID().Number >= awaitedEpoch || len(w.waiters) >= maxEpochWaiterCount {
		return false
	}
	w.waiters = append(w.waiters, epochWaiter{awaitedEpoch, w.tasks.Now(), answer})
	if !w.isRunning {
		w.isRunning = true
		w.tasks.Go(w.run)
	}
	return true
}

func (w *epochWaiters) run() {
	// minAnswerInterval bounds how often timeouts cause a scan of the waiters.
	const minAnswerInterval = 20 * time.Millisecond
	adopted := w.epochs.Subscribe()
	defer w.epochs.Unsubscribe(adopted)
	for {
		due, delay := w.takeDueWaiters()
		for _, waiter := range due {
			waiter.answer()
		}
		if delay == 0 {
			return
		}
		adopted.Wait(w.tasks.Context(), max(delay, minAnswerInterval))
	}
}

// takeDueWaiters also returns the time until the next waiter is due. That is zero if none remains, which ends the task.
func (w *epochWaiters) takeDueWaiters() (due []epochWaiter, delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, number, isStopped := w.tasks.Now(), w.epochs.View().Projection.ID().Number, w.tasks.IsStopped()
	computeDelay := func(waiter epochWaiter) time.Duration {
		return protocol.EpochHoldTime - now.Sub(waiter.arrivalTime).Abs()
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter epochWaiter) bool {
		isDue := isStopped || number >= waiter.awaitedEpoch || computeDelay(waiter) <= 0
		if isDue {
			due = append(due, waiter)
		}
		return isDue
	})
	if len(w.waiters) == 0 {
		w.waiters, w.isRunning = nil, false
		return due, 0
	}
	return due, computeDelay(w.waiters[0])
}
