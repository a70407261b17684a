package scheduler

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is a group of tasks that are paused and killed together. It implements platform.Runtime.
type Process struct {
	// ClockOffset is the error of the process's clock. Changing it makes Now jump.
	ClockOffset time.Duration

	scheduler   *Scheduler
	name        string
	tasks       []*task
	pausedTasks []*task
	isPaused    bool
	isKilled    bool
}

// NewProcess returns a process without tasks.
func (s *Scheduler) NewProcess(name string) *Process {
	process := &Process{scheduler: s, name: name}
	s.processes = append(s.processes, process)
	return process
}

// Now implements platform.Runtime.
func (p *Process) Now() time.Time { return startTime.Add(p.scheduler.Now() + p.ClockOffset) }

// NewSignal implements platform.Runtime.
func (p *Process) NewSignal() platform.Signal { return p.scheduler.NewSignal() }

// Uint64 implements platform.Runtime.
func (p *Process) Uint64() uint64 { return p.scheduler.Random.Uint64() }

// Go implements platform.Runtime.
func (p *Process) Go(function func()) {
	if p.isKilled {
		return
	}
	p.scheduler.lastID++
	t := &task{id: p.scheduler.lastID, process: p, index: len(p.tasks), function: function}
	if parent := p.scheduler.current; parent != nil {
		t.parentID = parent.id
	}
	p.tasks = append(p.tasks, t)
	p.scheduler.runnable = append(p.scheduler.runnable, t)
}

func (p *Process) removeTask(t *task) {
	last := len(p.tasks) - 1
	p.tasks[t.index], p.tasks[last].index = p.tasks[last], t.index
	p.tasks[last] = nil
	p.tasks = p.tasks[:last]
}

// SetPaused stops or resumes the process's tasks. Their timeouts keep running.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	if !isPaused {
		p.scheduler.runnable = append(p.scheduler.runnable, p.pausedTasks...)
		p.pausedTasks = nil
	}
}

// Kill makes every task unwind when it next runs. A task that kills its own
// process continues until it blocks or calls ExitIfKilled.
func (p *Process) Kill() {
	p.isKilled = true
	p.SetPaused(false)
	for _, t := range p.tasks {
		p.scheduler.wakeTask(t)
	}
}
