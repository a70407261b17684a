// Package wait sleeps and polls on the system clock. Code that runs in the simulation
// uses package platform instead.
package wait

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const pollInterval = 20 * time.Millisecond

// Sleep waits for duration or until ctx ends, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Until polls check until it returns nil. After timeout it returns the last error.
func Until(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		if stopped := Sleep(ctx, pollInterval); stopped != nil {
			return cmp.Or(context.Cause(ctx), stopped)
		}
	}
}
