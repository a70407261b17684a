package etcdregistry

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// hedgeDelay is how long an attempt runs alone in the first round over the endpoints.
	hedgeDelay = 50 * time.Millisecond
	// retryDelay separates later attempts, which wait for an election or a restart.
	retryDelay = 150 * time.Millisecond
)

// callHedged returns the first successful response of call, which must be safe
// to repeat, and the number of attempts that it started.
//
// It starts at the endpoint that answered last and adds an attempt at the next
// one after a failure or a delay. Earlier attempts keep running. It continues
// past the first round, because etcd silently drops a request that a follower
// forwarded to a failed leader.
func callHedged[Response any](c *Client, timeout time.Duration,
	call func(context.Context, *grpc.ClientConn) (Response, error),
) (response Response, attemptCount int, err error) {
	type result struct {
		endpointIndex int
		response      Response
		err           error
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	results := make(chan result)
	firstIndex := int(c.preferredIndex.Load())
	timer := time.NewTimer(0)
	defer timer.Stop()
	lastError := context.DeadlineExceeded
	for {
		select {
		case <-timer.C:
			index := (firstIndex + attemptCount) % len(c.endpoints)
			go func() {
				response, err := call(ctx, c.endpoints[index].conn)
				select {
				case results <- result{index, response, err}:
				case <-ctx.Done():
				}
			}()
			if attemptCount++; attemptCount < len(c.endpoints) {
				timer.Reset(hedgeDelay)
			} else {
				timer.Reset(retryDelay)
			}
		case result := <-results:
			if result.err == nil {
				c.preferredIndex.Store(int64(result.endpointIndex))
				return result.response, attemptCount, nil
			}
			lastError = fmt.Errorf("node %s: %w", c.endpoints[result.endpointIndex].name, result.err)
			if isPermanent(result.err) {
				return response, attemptCount, lastError
			}
			if attemptCount < len(c.endpoints) {
				timer.Reset(0)
			}
		case <-ctx.Done():
			return response, attemptCount, fmt.Errorf("no answer from a quorum within %s: %w", timeout, lastError)
		}
	}
}

// isPermanent reports whether every node would reject the request.
func isPermanent(err error) bool {
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.PermissionDenied
}
