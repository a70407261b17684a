package protocol

import (
	"context"
	"time"
)

type retryTimeoutKey struct{}

// WithRetryTimeout returns a context whose requests to a chain are not repeated once they are timeout old.
// An attempt that is in flight still has the whole deadline.
func WithRetryTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, retryTimeoutKey{}, timeout)
}

// ExtractRetryTimeout returns the timeout of WithRetryTimeout.
func ExtractRetryTimeout(ctx context.Context) (timeout time.Duration, isSet bool) {
	timeout, isSet = ctx.Value(retryTimeoutKey{}).(time.Duration)
	return timeout, isSet
}
