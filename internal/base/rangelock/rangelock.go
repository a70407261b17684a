// Package rangelock provides a lock on ranges of offsets that may be held across blocking calls.
package rangelock

import (
	"math"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

var everyOffset = rangeset.Range{End: math.MaxUint64}

// Lock has no two holders whose ranges overlap or are adjacent. Such tasks acquire it in the
// order of their calls, so short ranges cannot starve a long one. The zero value is unlocked.
type Lock struct {
	mutex    sync.Mutex
	released platform.Condition
	// requests are those of the holders and the waiting tasks, oldest first.
	requests []*rangeset.Range
}

// Acquire is AcquireRange for every offset.
func (l *Lock) Acquire(runtime platform.Runtime) { l.AcquireRange(runtime, everyOffset) }

// Release follows Acquire.
func (l *Lock) Release() { l.ReleaseRange(everyOffset) }

// AcquireRange blocks until the caller holds r.
func (l *Lock) AcquireRange(runtime platform.Runtime, r rangeset.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requests = append(l.requests, &r)
	conflicts := func(other *rangeset.Range) bool { return other.Start <= r.End && r.Start <= other.End }
	l.released.WaitUntil(runtime, &l.mutex, platform.NoTimeout, func() bool { return l.requests[slices.IndexFunc(l.requests, conflicts)] == &r })
}

// ReleaseRange follows AcquireRange with the same r.
func (l *Lock) ReleaseRange(r rangeset.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Of the requests for r, the oldest is the holder's.
	index := slices.IndexFunc(l.requests, func(other *rangeset.Range) bool { return *other == r })
	l.requests = slices.Delete(l.requests, index, index+1)
	l.released.Broadcast()
}
