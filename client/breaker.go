package client

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
)

// The interval between the trial calls of an open circuitBreaker is half of the
// time since it opened, within these bounds.
const minTrialInterval, maxTrialInterval = 20 * time.Millisecond, 2 * time.Second

// circuitBreaker limits the calls to a server that is unreachable or does not serve its
// epoch. Without it, the rate of retries grows with the number of waiting requests, and
// keeps a restarted cluster too busy to form epochs. The oldest waiting call makes the trials. The
// zero value is closed. It is safe for concurrent use.
type circuitBreaker struct {
	mutex sync.Mutex
	// err is the last failure in epoch, or nil while the breaker is closed.
	err                 *Error
	epoch               uint64
	openTime, trialTime time.Time
	queue               turnQueue
	claim               budgetClaim
}

// admitCall returns no failure if o may send a call in epoch. Otherwise it sets *position, and returns the failure to
// assume and the time of the next try, unless o is notified first. The caller must end with leave.
func (b *circuitBreaker) admitCall(position **turn, o *operation, epoch uint64, now time.Time) (isTrial bool, failure *Error, retryTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil || b.epoch != epoch {
		b.queue.leave(position)
		return false, nil, now
	}
	if !b.queue.join(position, o) {
		return false, b.err, noWakeTime
	}
	// A trialTime beyond every possible interval means that the clock stepped back.
	if delay := b.trialTime.Sub(now); delay > 0 && delay < 2*maxTrialInterval {
		return false, b.err, b.trialTime
	}
	if retryTime := o.client.pool.budget.withdraw(placement.Trial, &b.claim, now); !retryTime.IsZero() {
		return false, b.err, retryTime
	}
	b.trialTime = now.Add(addJitter(o.client.runtime, min(max(now.Sub(b.openTime).Abs()/2, minTrialInterval), maxTrialInterval)))
	b.queue.leave(position)
	return true, nil, now
}

func (b *circuitBreaker) leave(position **turn) {
	if *position == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue.leave(position)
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
		b.claim = budgetClaim{}
	}
	b.epoch = epoch
	b.err = err
	if err == nil {
		b.queue.notifyOldest() // Each call that leaves wakes the next.
	}
}
