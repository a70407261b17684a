package buffer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// Budget bounds a number of bytes in use. Waiters are served in arrival order,
// so a large request is not starved. It is safe for concurrent use.
type Budget struct {
	runtime platform.Runtime

	mutex          sync.Mutex
	availableBytes int
	waiters        []*budgetWaiter
	lastGrant      time.Time
}

type budgetWaiter struct {
	sizeBytes int
	granted   platform.Signal
}

// NewBudget returns a budget of limitBytes.
func NewBudget(runtime platform.Runtime, limitBytes int) *Budget {
	return &Budget{runtime: runtime, availableBytes: limitBytes}
}

// Acquire takes sizeBytes, or returns false after timeout.
func (b *Budget) Acquire(sizeBytes int, timeout time.Duration) bool {
	b.mutex.Lock()
	if len(b.waiters) == 0 && sizeBytes <= b.availableBytes {
		b.availableBytes -= sizeBytes
		b.mutex.Unlock()
		return true
	}
	waiter := &budgetWaiter{sizeBytes, b.runtime.NewSignal()}
	b.waiters = append(b.waiters, waiter)
	b.mutex.Unlock()
	if waiter.granted.Wait(context.Background(), timeout) {
		return true
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, waiter)
	if index < 0 {
		return true
	}
	b.waiters = slices.Delete(b.waiters, index, index+1)
	b.grantWaiters()
	return false
}

// Release returns sizeBytes to the budget.
func (b *Budget) Release(sizeBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.availableBytes += sizeBytes
	b.grantWaiters()
}

// IsContended reports whether a task is waiting in Acquire.
func (b *Budget) IsContended() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters) > 0
}

// HasGrantedWithin reports whether a waiter got its bytes in the last duration.
func (b *Budget) HasGrantedWithin(duration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.lastGrant.IsZero() && b.runtime.Now().Sub(b.lastGrant) < duration
}

func (b *Budget) grantWaiters() {
	for len(b.waiters) > 0 && b.waiters[0].sizeBytes <= b.availableBytes {
		b.availableBytes -= b.waiters[0].sizeBytes
		b.waiters[0].granted.Notify()
		b.waiters = b.waiters[1:]
		b.lastGrant = b.runtime.Now()
	}
}
