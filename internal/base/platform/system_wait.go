package platform

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const pollInterval = 20 * time.Millisecond

// SleepContext waits for duration or until ctx ends, and returns the error of ctx.
// It uses the system clock, so code that runs in the simulation must not call it.
func SleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// PollUntil polls check until it returns nil. After timeout it returns the last error.
// Like SleepContext, it uses the system clock.
func PollUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		if stopped := SleepContext(ctx, pollInterval); stopped != nil {
			return cmp.Or(context.Cause(ctx), stopped)
		}
	}
}
