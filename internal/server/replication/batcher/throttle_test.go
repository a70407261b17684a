package batcher

import (
	"testing"
	"time"
)

func TestThrottleFollowsItsLimit(t *testing.T) {
	const batchBytes = 1000
	var limiter throttle
	now := time.Unix(0, 0)
	for _, expected := range []uint64{100_000, 0, 2000, 5_000_000} {
		var actual uint64
		for end := now.Add(10 * time.Second); now.Before(end); {
			delay := limiter.computeDelay(now, &expected)
			if delay == 0 {
				limiter.debtBytes += batchBytes
				actual += batchBytes / 10
			}
			now = now.Add(delay)
		}
		if actual < expected*95/100 || actual > expected*110/100 {
			t.Errorf("rate = %d bytes/s, expected about %d", actual, expected)
		}
	}
	limiter.debtBytes = 1e9
	if actual := limiter.computeDelay(now, nil); actual != 0 {
		t.Errorf("delay without a limit = %v, expected 0", actual)
	}
}

func TestThrottleBoundsTheDelayAfterALargeBatch(t *testing.T) {
	for limit, expected := range map[uint64]time.Duration{2 << 10: 2 * time.Second, 150 << 10: 2 * time.Second, 8 << 20: time.Second} {
		now := time.Unix(0, 0)
		limiter := throttle{debtBytes: 8 << 20, updateTime: now}
		// The limit is 0 until the archiver has moved the batch.
		for end := now.Add(time.Minute); now.Before(end); now = now.Add(maxThrottleDelay) {
			if limiter.computeDelay(now, new(uint64(0))) == 0 {
				t.Fatalf("a batch passed at %v with limit=0", now)
			}
		}
		var actual time.Duration
		for limiter.computeDelay(now.Add(actual), &limit) > 0 {
			actual += maxThrottleDelay
		}
		if (actual - expected).Abs() > 2*maxThrottleDelay {
			t.Errorf("limit=%d: delay = %v, expected about %v", limit, actual, expected)
		}
	}
}
