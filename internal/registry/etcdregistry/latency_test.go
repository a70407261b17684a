package etcdregistry

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rivenmoor/chainstore/internal/registry"
)

const (
	callTimeout = 1500 * time.Millisecond
	storedEpoch = 7
)

// openMockClient returns a client that never dials. Each of its nodes waits for handleRequest,
// and then answers the transaction of fetchLatestNumber for a stream whose only entry is storedEpoch.
func openMockClient(t *testing.T, nodeCount int, handleRequest func(ctx context.Context, client *Client, nodeIndex int) error) (client *Client) {
	t.Helper()
	return newMockClient(t, nodeCount, func(ctx context.Context, nodeIndex int, request *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse) error {
		if err := handleRequest(ctx, client, nodeIndex); err != nil {
			return err
		}
		entryKey, _ := client.formatEntryRange("stream", storedEpoch)
		for _, operation := range request.Success {
			query, page := operation.GetRequestRange(), &etcdserverpb.RangeResponse{}
			if order := slices.Compare(query.Key, entryKey); !query.CountOnly {
				page.Kvs = []*mvccpb.KeyValue{{Value: []byte{'0' + storedEpoch}}}
			} else if order == 0 || order < 0 && query.RangeEnd != nil {
				page.Count = 1
			}
			response.Responses = append(response.Responses, &etcdserverpb.ResponseOp{Response: &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: page}})
		}
		return nil
	})
}

// newMockClient returns a client whose transactions call handleTxn.
func newMockClient(t *testing.T, nodeCount int, handleTxn func(ctx context.Context, nodeIndex int, request *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse) error) *Client {
	t.Helper()
	client := &Client{}
	client.recentLatency.Store(int64(maxRecentLatency))
	for index := range nodeCount {
		interceptCall := func(ctx context.Context, _ string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			return handleTxn(ctx, index, request.(*etcdserverpb.TxnRequest), reply.(*etcdserverpb.TxnResponse))
		}
		conn, err := grpc.NewClient(targetScheme+"node.invalid:1", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(interceptCall))
		if err != nil {
			t.Fatal(err)
		}
		client.endpoints = append(client.endpoints, &endpoint{conn: conn})
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func delayResponse(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkSecondCallSucceeds allows one timeout of LatestNumber.
func checkSecondCallSucceeds(t *testing.T, client *Client) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		_, _ = client.LatestNumber("stream", callTimeout)
		if actual, err := client.LatestNumber("stream", callTimeout); err != nil || actual != storedEpoch {
			t.Errorf("second LatestNumber = %d, %v; expected %d", actual, err, storedEpoch)
		}
	})
}

func TestLatestNumberSucceedsIfOnlyOneRequestFitsItsTimeout(t *testing.T) {
	checkSecondCallSucceeds(t, openMockClient(t, 3, func(ctx context.Context, _ *Client, _ int) error {
		return delayResponse(ctx, 800*time.Millisecond)
	}))
}

func TestSlowNodeIsReachedAfterTwoHungNodes(t *testing.T) {
	checkSecondCallSucceeds(t, openMockClient(t, 5, func(ctx context.Context, _ *Client, nodeIndex int) error {
		if nodeIndex < 2 {
			return delayResponse(ctx, time.Hour)
		}
		return delayResponse(ctx, 350*time.Millisecond)
	}))
}

func TestNodeIsReachedAfterAHungNodeAndOneThatClosesConnections(t *testing.T) {
	for closingIndex := range 2 {
		checkSecondCallSucceeds(t, openMockClient(t, 5, func(ctx context.Context, client *Client, nodeIndex int) error {
			switch nodeIndex {
			case closingIndex:
				client.lastConnect.Store(new(time.Now()))
				return errors.New("connection closed")
			case 1 - closingIndex:
				return delayResponse(ctx, time.Hour)
			}
			return nil
		}))
	}
}

func TestTimeoutDoesNotDialAnotherNodeWithinTheConnectInterval(t *testing.T) {
	client := openMockClient(t, 3, func(ctx context.Context, _ *Client, nodeIndex int) error {
		if nodeIndex != 0 {
			t.Errorf("node %d got a request, expected only node 0", nodeIndex)
		}
		return delayResponse(ctx, time.Hour)
	})
	synctest.Test(t, func(t *testing.T) {
		client.lastConnect.Store(new(time.Now()))
		for range 2 {
			if _, err := client.LatestNumber("stream", connectInterval/3); err == nil {
				t.Error("LatestNumber succeeded, expected a timeout")
			}
		}
	})
}

func TestStartingClientPassesAHungMinorityWithinTheBudget(t *testing.T) {
	const budget = 3 * time.Second
	for _, nodeCount := range []int{3, 5} {
		isDialed := make([]atomic.Bool, nodeCount)
		client := openMockClient(t, nodeCount, func(ctx context.Context, client *Client, nodeIndex int) error {
			if !isDialed[nodeIndex].Swap(true) {
				client.lastConnect.Store(new(time.Now()))
			}
			if nodeIndex < nodeCount/2 {
				return delayResponse(ctx, time.Hour)
			}
			return nil
		})
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			for {
				if _, err := client.LatestNumber("stream", callTimeout); err == nil || time.Since(start) > budget {
					break
				}
				time.Sleep(250 * time.Millisecond)
			}
			if elapsed := time.Since(start); elapsed > budget {
				t.Errorf("node_count=%d: no answer within %v, expected one within %v", nodeCount, elapsed, budget)
			}
		})
	}
}

// Every request waits for the same sync, and a read is answered just before the write.
func TestSlowAppendIsWrittenOnce(t *testing.T) {
	const syncDuration, applyDuration = 1600 * time.Millisecond, 10 * time.Millisecond
	var syncEnd time.Time
	var writeCount atomic.Int64
	client := newMockClient(t, 3, func(ctx context.Context, _ int, request *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse) error {
		if len(request.Compare) == 0 {
			return delayResponse(ctx, time.Until(syncEnd))
		}
		writeCount.Add(1)
		response.Succeeded = true
		return delayResponse(ctx, time.Until(syncEnd)+applyDuration)
	})
	synctest.Test(t, func(t *testing.T) {
		syncEnd = time.Now().Add(syncDuration)
		isStored, err := client.Append("stream", registry.Entry{Number: 1}, 2*syncDuration)
		synctest.Wait()
		if !isStored || err != nil || writeCount.Load() != 1 {
			t.Errorf("Append = %t, %v after %d writes; expected true after 1", isStored, err, writeCount.Load())
		}
	})
}
