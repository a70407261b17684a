package platform

import (
	"sync"
	"time"
)

// Monitor is a mutex with one condition variable.
type Monitor struct {
	*sync.Mutex
	runtime Runtime
	changed Condition
}

// NewMonitor returns a monitor of mutex, which others may lock too.
func NewMonitor(runtime Runtime, mutex *sync.Mutex) *Monitor {
	return &Monitor{Mutex: mutex, runtime: runtime}
}

// WithLock calls action with the mutex held.
func (m *Monitor) WithLock(action func()) {
	m.Lock()
	defer m.Unlock()
	action()
}

// Update is WithLock for a change that WaitUntil can observe.
func (m *Monitor) Update(change func()) {
	m.Lock()
	defer m.Unlock()
	change()
	m.Broadcast()
}

// Broadcast makes each waiting task evaluate its predicate again. It needs the mutex.
func (m *Monitor) Broadcast() { m.changed.Broadcast() }

// WaitUntil evaluates predicate with the mutex held until it is true or timeout elapses.
func (m *Monitor) WaitUntil(timeout time.Duration, predicate func() bool) bool {
	m.Lock()
	defer m.Unlock()
	return m.WaitLocked(timeout, predicate)
}

// WaitLocked is WaitUntil for a caller that holds the mutex.
func (m *Monitor) WaitLocked(timeout time.Duration, predicate func() bool) bool {
	return m.changed.WaitUntil(m.runtime, m.Mutex, timeout, predicate)
}
