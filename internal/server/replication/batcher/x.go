package batcher

import (
	"github.com/rivenmoor/chainstore/internal/base/xs"
	"sync"
	"sync/atomic"
	"time"
)

var xMin, xDiv, xInline = xs.Int("MIN", 24), xs.Int("DIV", 8), xs.Int("INLINE", 0)
var xLate = xs.Int("LATE", 0)
var xMutex sync.Mutex
var xBuilder atomic.Pointer[builder]
var xPosted atomic.Bool
var xWake time.Time

func xStep() {
	b := xBuilder.Load()
	xPosted.Store(false)
	if !xMutex.TryLock() {
		b.builderSignal.Notify()
		return
	}
	defer xMutex.Unlock()
	now := time.Now()
	step := b.planStep(now)
	failWrites(step.canceled, ErrCanceled)
	if len(step.small) > 0 {
		b.lastSmallBatchTime = now
		b.buildBatch(step.small, &b.smallWrites)
	}
	if len(step.large) > 0 {
		b.buildBatch(step.large, &b.largeWrites)
	}
	if len(step.small)+len(step.large) > 0 {
		b.mutex.Lock()
		n := b.smallWrites.countWrites() + b.largeWrites.countWrites()
		b.mutex.Unlock()
		if n > 0 {
			b.builderSignal.Notify()
		}
		return
	}
	if step.timeout < time.Hour && (xWake.IsZero() || now.Add(step.timeout+time.Millisecond).Before(xWake)) {
		b.builderSignal.Notify()
	}
}
