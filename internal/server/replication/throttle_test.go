package replication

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
