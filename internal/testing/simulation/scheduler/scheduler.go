// Package scheduler runs the tasks of simulated processes one at a time, in an
// order and on a virtual clock that depend only on a seed. Nothing in it is safe
// for concurrent use, but separate schedulers are independent.
package scheduler

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/indexedheap"
)

// maxStepsPerInterval bounds the task switches within one livelockInterval of
// virtual time. Computation takes almost no virtual time, so a loop that never
// waits for time to pass would otherwise run forever.
const (
	maxStepsPerInterval = 2_000_000
	livelockInterval    = time.Second
)

// Scheduler owns the virtual clock and every task.
type Scheduler struct {
	// Random is the only source of randomness in a run.
	Random *rand.Rand
	// DelayProbability is the chance that a runnable task is first delayed by up
	// to MaxDelay, as on a busy machine.
	DelayProbability float64
	MaxDelay         time.Duration

	now       time.Duration
	timers    indexedheap.Heap[*Timer]
	runnable  []*task
	current   *task
	idle      []*coroutine
	processes []*Process

	lastID    uint64
	stepCount uint64
	traceHash uint64
	isStopped bool
	failure   error
}

// New returns a scheduler at time zero.
func New(seed uint64) *Scheduler { return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time since the start. Each call advances it by 1 ns, so
// that events are totally ordered.
func (s *Scheduler) Now() time.Duration {
	s.now++
	return s.now
}

// Elapsed returns the virtual time without advancing it, for observers that must not change a run.
func (s *Scheduler) Elapsed() time.Duration { return s.now }

// TraceHash returns a digest of which task ran when.
func (s *Scheduler) TraceHash() uint64 { return s.traceHash }

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}

// DrawDuration returns a uniformly random duration in [minimum, maximum].
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.Random.Int64N(int64(maximum-minimum)+1))
}

// Stop makes Run return after the current step. Run returns the first failure that is not nil.
func (s *Scheduler) Stop(failure error) {
	s.isStopped = true
	if s.failure == nil {
		s.failure = failure
	}
}

// Run executes tasks and timers until Stop, then kills every process. A panic in a
// task, a deadlock and a livelock are failures.
func (s *Scheduler) Run() error {
	intervalEnd := livelockInterval
	intervalFirstStep := uint64(0)
	for !s.isStopped {
		s.stepCount++
		switch {
		case len(s.timers) > 0 && (s.timers[0].deadline <= s.now || len(s.runnable) == 0):
			timer, _ := heap.Pop(&s.timers).(*Timer)
			s.now = max(s.now, timer.deadline)
			timer.callback()
		case len(s.runnable) > 0:
			s.runRandomTask()
		default:
			s.Stop(fmt.Errorf("deadlock at %v: no task is runnable and no timer is set", s.now))
		}
		if s.now > intervalEnd {
			intervalEnd = s.now + livelockInterval
			intervalFirstStep = s.stepCount
		} else if s.stepCount-intervalFirstStep > maxStepsPerInterval {
			s.Stop(fmt.Errorf("livelock at %v: %d steps within %v", s.now, maxStepsPerInterval, livelockInterval))
		}
	}
	s.releaseTasks()
	return s.failure
}

func (s *Scheduler) runRandomTask() {
	index := s.Random.IntN(len(s.runnable))
	last := len(s.runnable) - 1
	t := s.runnable[index]
	s.runnable[index] = s.runnable[last]
	s.runnable = s.runnable[:last]
	switch {
	case t.process.isKilled:
		s.resumeTask(t)
	case t.process.isPaused:
		t.process.pausedTasks = append(t.process.pausedTasks, t)
	case s.DrawBool(s.DelayProbability):
		s.After(s.DrawDuration(0, s.MaxDelay), func() { s.runnable = append(s.runnable, t) })
	default:
		const fnvPrime = 1099511628211
		s.traceHash = (s.traceHash ^ t.id<<40 ^ uint64(s.now)) * fnvPrime
		s.resumeTask(t)
	}
}

// releaseTasks unwinds every task and ends every coroutine, so that a run leaks nothing.
func (s *Scheduler) releaseTasks() {
	for _, process := range s.processes {
		process.Kill()
	}
	for _, process := range s.processes {
		for len(process.tasks) > 0 {
			s.resumeTask(process.tasks[0])
		}
	}
	for _, idle := range s.idle {
		idle.stop()
	}
}

// Timer is a pending callback.
type Timer struct {
	deadline time.Duration
	callback func()
	// index is the position in the heap, or -1.
	index int
}

// After calls callback outside any task once delay has passed. callback must not block.
func (s *Scheduler) After(delay time.Duration, callback func()) *Timer {
	timer := &Timer{callback: callback}
	s.startTimer(timer, delay)
	return timer
}

func (s *Scheduler) startTimer(timer *Timer, delay time.Duration) {
	const maxDelay = 1000 * time.Hour
	timer.deadline = s.now + min(max(delay, 0), maxDelay)
	heap.Push(&s.timers, timer)
}

// Cancel stops timer unless it has fired.
func (s *Scheduler) Cancel(timer *Timer) {
	if timer.index >= 0 {
		heap.Remove(&s.timers, timer.index)
	}
}

// Precedes implements indexedheap.Element.
func (t *Timer) Precedes(other *Timer) bool { return t.deadline < other.deadline }

// SetHeapIndex implements indexedheap.Element.
func (t *Timer) SetHeapIndex(index int) { t.index = index }
