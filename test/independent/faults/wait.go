package faults

import (
	"context"
	"fmt"
	"time"
)

const pollInterval = 50 * time.Millisecond

// waitUntil calls condition until it returns nil. It returns the last error after timeout or the end of ctx.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := condition()
		if err == nil {
			return nil
		}
		sleep(ctx, pollInterval)
		if ctx.Err() != nil {
			return fmt.Errorf("%w (timeout=%s): %w", ctx.Err(), timeout, err)
		}
	}
}

// sleep returns after duration or the end of ctx.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
