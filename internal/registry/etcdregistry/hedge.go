package etcdregistry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// The delay before a second attempt is latencyFactor times the recent latency,
	// within these bounds. It doubles for each further attempt. A slow registry
	// therefore gets fewer duplicates, not more.
	minHedgeDelay, maxHedgeDelay = 50 * time.Millisecond, 600 * time.Millisecond
	latencyFactor                = 3
	maxRecentLatency             = maxHedgeDelay / latencyFactor
	// retryDelay follows a failure once every endpoint has been tried.
	retryDelay = 100 * time.Millisecond
	// connectInterval separates a new connection from a hedge that opens another. When a
	// fleet restarts, the registry is slow because of the handshakes, and hedges would triple them.
	// It is divided by the number of hung nodes that a quorum tolerates, because P5's budget of 3 s has it only once.
	connectInterval = 2400 * time.Millisecond
)

// callHedged returns the first successful response of call, which must be safe
// to repeat, and the number of attempts that it started.
//
// It starts at the endpoint that answered last and adds an attempt at the next
// one after a failure or a delay. Earlier attempts keep running. It continues
// past the first round, because etcd silently drops a request that a follower
// forwarded to a failed leader. An unconfirmedError is a failure until enough nodes return it.
//
// After a timeout, the next call starts at the last endpoint that this one added. Failed nodes would otherwise
// use up every call's timeout. That endpoint has been dialed, so a slow registry gets no further handshake.
func callHedged[Response any](c *Client, timeout time.Duration,
	call func(context.Context, *grpc.ClientConn) (Response, error),
) (response Response, attemptCount int, err error) {
	type result struct {
		endpointIndex int
		latency       time.Duration
		response      Response
		err           error
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	results := make(chan result)
	startIndex := int(c.preferredIndex.Load())
	nextIndex, lastAddedIndex := startIndex, startIndex
	isAttempted := make([]bool, len(c.endpoints))
	pendingCount := 0
	hedgeDelay := max(minHedgeDelay, latencyFactor*time.Duration(c.recentLatency.Load()))
	timer := time.NewTimer(0)
	defer timer.Stop()
	var lastError error
	confirmations := map[confirmationGroup]map[int]bool{}
	for {
		select {
		case <-timer.C:
			timer.Reset(hedgeDelay)
			hedgeDelay = min(2*hedgeDelay, maxHedgeDelay)
			index, isFound := c.selectEndpoint(nextIndex, pendingCount > 0)
			if !isFound {
				timer.Reset(min(hedgeDelay, c.computeConnectDelay()))
				continue
			}
			// An earlier call has left this handshake unfinished, and has waited for it.
			if attemptCount == 0 && c.endpoints[index].refreshConn().GetState() == connectivity.Connecting && c.lastConnect.Load() != nil {
				timer.Reset(min(hedgeDelay, c.computeConnectDelay()))
			}
			go func() {
				startTime := time.Now()
				response, err := callEndpoint(ctx, c.endpoints[index], call)
				select {
				case results <- result{index, time.Since(startTime), response, err}:
				case <-ctx.Done():
				}
			}()
			if !isAttempted[index] {
				isAttempted[index], lastAddedIndex = true, index
			}
			nextIndex = index + 1
			attemptCount++
			pendingCount++
		case result := <-results:
			pendingCount--
			if unconfirmed, isUnconfirmed := errors.AsType[*unconfirmedError](result.err); isUnconfirmed {
				group := unconfirmed.group
				if confirmations[group] == nil {
					confirmations[group] = map[int]bool{}
				}
				confirmations[group][result.endpointIndex] = true
				if len(confirmations[group]) >= group.requiredCount {
					result.err = nil
				}
			}
			if result.err == nil {
				c.preferredIndex.Store(int64(result.endpointIndex))
				c.recordLatency(result.latency)
				return result.response, attemptCount, nil
			}
			lastError = fmt.Errorf("node %s: %w", c.endpoints[result.endpointIndex].name, result.err)
			switch {
			case isPermanent(result.err):
				return response, attemptCount, lastError
			case attemptCount < len(c.endpoints):
				timer.Reset(0)
			default:
				timer.Reset(retryDelay)
			}
		case <-ctx.Done():
			c.preferredIndex.CompareAndSwap(int64(startIndex), int64(lastAddedIndex))
			c.recordLatency(timeout)
			return response, attemptCount, fmt.Errorf("no answer from a quorum within %s: %w", timeout, cmp.Or(lastError, ctx.Err()))
		}
	}
}

// waitForEarlierWrites precedes the hedge of a write. Each duplicate costs a sync of every node, and a backlog of slow
// ones makes the leader lose its quorum. A linearizable read of key costs none, but waits for the same syncs as the
// earlier attempt. So that attempt's response ends ctx first, unless its node hangs or has dropped it.
func waitForEarlierWrites(ctx context.Context, conn *grpc.ClientConn, key []byte) error {
	startTime := time.Now()
	read := newRangeOperation(&etcdserverpb.RangeRequest{Key: key, CountOnly: true})
	if _, err := etcdserverpb.NewKVClient(conn).Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{read}}); err != nil {
		return err
	}
	return platform.SleepContext(ctx, min(time.Since(startTime), minHedgeDelay))
}

// selectEndpoint returns the first endpoint from startIndex on that may take an attempt.
func (c *Client) selectEndpoint(startIndex int, isHedge bool) (index int, isFound bool) {
	mayConnect := !isHedge || c.computeConnectDelay() == 0
	for distance := range c.endpoints {
		index = (startIndex + distance) % len(c.endpoints)
		if mayConnect || c.endpoints[index].refreshConn().GetState() == connectivity.Ready {
			return index, true
		}
	}
	return 0, false
}

// computeConnectDelay returns the time until a hedge may open a connection.
func (c *Client) computeConnectDelay() time.Duration {
	lastConnect := c.lastConnect.Load()
	if lastConnect == nil {
		return 0
	}
	maxHungCount := max(1, (len(c.endpoints)-1)/2)
	return max(0, connectInterval/time.Duration(maxHungCount)-time.Since(*lastConnect))
}

// recordLatency updates the moving average. Concurrent calls may lose a sample.
func (c *Client) recordLatency(latency time.Duration) {
	average := (time.Duration(c.recentLatency.Load()) + latency) / 2
	c.recentLatency.Store(int64(min(average, maxRecentLatency)))
}

// isPermanent reports whether every node would reject the request.
func isPermanent(err error) bool {
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.PermissionDenied
}
