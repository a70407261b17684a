package batcher

import "time"

const (
	// throttleBurst is the time whose unused allowance a head may spend at once.
	throttleBurst = 100 * time.Millisecond
	// A throttled head reads the limit again within maxThrottleDelay.
	minThrottleDelay = time.Millisecond
	maxThrottleDelay = 20 * time.Millisecond
	// maxDebtDuration bounds the delay after a batch while the limit is positive. It exceeds the age of a limit,
	// so a limit that is still positive then shows that every member has space despite that batch.
	maxDebtDuration = 2 * time.Second
)

// throttle is a token bucket whose rate can change at any time, and can be zero.
type throttle struct {
	// debtBytes were logged beyond the allowance. It is negative for an unused allowance.
	debtBytes  float64
	updateTime time.Time
}

// computeDelay returns 0 if a batch may be built under limit, in bytes per second. A nil limit allows any.
func (t *throttle) computeDelay(now time.Time, limit *uint64) time.Duration {
	elapsed := min(now.Sub(t.updateTime).Abs(), time.Minute)
	t.updateTime = now
	switch {
	case limit == nil:
		t.debtBytes = 0
		return 0
	case *limit == 0:
		return maxThrottleDelay
	}
	rate := float64(*limit)
	t.debtBytes = max(t.debtBytes-rate*elapsed.Seconds(), -rate*throttleBurst.Seconds())
	t.debtBytes = min(t.debtBytes, rate*maxDebtDuration.Seconds())
	if t.debtBytes <= 0 {
		return 0
	}
	return max(minThrottleDelay, time.Duration(min(t.debtBytes/rate, maxThrottleDelay.Seconds())*float64(time.Second)))
}

func (b *Batcher) findIngestLimit() *uint64 {
	if b.isDraining.Load() {
		return new(uint64(0))
	}
	if b.config.IngestLimit == nil {
		return nil
	}
	return b.config.IngestLimit()
}

// Drain stops the head from batching writes until resume is called, and waits for up to timeout
// until the batched ones have receipts. A seal then has nothing to read back or copy, and no retry finds a record.
func (b *Batcher) Drain(timeout time.Duration) (resume func()) {
	b.isDraining.Store(true)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.changed.WaitUntil(b.config.Runtime, &b.mutex, timeout, func() bool { return len(b.window)+len(b.unrecorded) == 0 })
	return func() { b.isDraining.Store(false) }
}
