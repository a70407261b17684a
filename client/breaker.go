package client

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// The interval between the trial calls of an open circuitBreaker is a quarter of the
// time since it opened, up to maxTrialInterval.
const maxTrialInterval = 2 * time.Second

// circuitBreaker limits the calls to a server that is unreachable or does not serve its
// epoch. Without it, the rate of retries grows with the number of waiting requests, and
// keeps a restarted cluster too busy to form epochs. The zero value is closed. It is safe
// for concurrent use.
type circuitBreaker struct {
	mutex sync.Mutex
	// err is the last failure in epoch, or nil while the breaker is closed.
	err                 *Error
	epoch               uint64
	openTime, trialTime time.Time
}

// admitCall returns nil if a call in epoch may be sent, and otherwise the failure to
// assume for it.
func (b *circuitBreaker) admitCall(runtime platform.Runtime, epoch uint64, now time.Time) *Error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil || b.epoch != epoch {
		return nil
	}
	// A trialTime beyond every possible interval means that the clock stepped back.
	if delay := b.trialTime.Sub(now); delay > 0 && delay < 2*maxTrialInterval {
		return b.err
	}
	b.trialTime = now.Add(addJitter(runtime, min(now.Sub(b.openTime).Abs()/4, maxTrialInterval)))
	return nil
}

// recordOutcome opens the breaker for epoch, or closes it if err is nil.
func (b *circuitBreaker) recordOutcome(epoch uint64, err *Error, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if epoch < b.epoch {
		return
	}
	if b.err == nil || epoch > b.epoch {
		b.openTime = now
		b.trialTime = now
	}
	b.epoch = epoch
	b.err = err
}
