// Package etcdregistry implements registry.Registry on etcd's v3 API.
//
// A cluster uses only these keys, so it can share an etcd with other users:
//
//	/chainstore/v1/CLUSTER/entries/STREAM/NUMBER  the value; NUMBER has 20 digits
//	/chainstore/v1/CLUSTER/latest/STREAM          the highest NUMBER
//
// The package calls the gRPC API directly. etcd's own client sends each request
// to one endpoint in round-robin order and waits for it, so a paused node stalls
// its share of all requests.
package etcdregistry

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// retainedMapCount bounds the stored cluster maps. Keeping a few lets a hedged Append
// recognize its own entry after later changes.
const retainedMapCount = 8

// Config locates one cluster's registry.
type Config struct {
	// Endpoints are client addresses of the form [NAME=][http://|https://]HOST:PORT.
	// NAME is what ListNodes reports, and defaults to HOST:PORT.
	Endpoints []string
	ClusterID string
	// TLS, if not nil, is used for every endpoint that does not start with http://.
	TLS *tls.Config
}

// Client is a registry.Registry. It is safe for concurrent use.
type Client struct {
	clusterID string
	keyPrefix string
	endpoints []*endpoint
	// preferredIndex is the endpoint at which a call starts.
	preferredIndex atomic.Int64
	// recentLatency is a time.Duration: the moving average of recent attempts.
	recentLatency atomic.Int64
	// lastConnect is when a node last accepted a TCP connection, or nil.
	lastConnect atomic.Pointer[time.Time]
	// registryID is the etcd cluster ID in the last accepted response to a read.
	registryID atomic.Uint64
	// latestNumbers maps a stream to the last result of LatestNumber.
	latestNumbers sync.Map
	// numberHints maps a stream to the last latest number that any node returned, which may be invalid.
	numberHints sync.Map
}

var _ registry.Registry = (*Client)(nil)

// New returns a client that connects on first use.
func New(config Config) (*Client, error) {
	if config.ClusterID == "" || len(config.Endpoints) == 0 {
		return nil, errors.New("a registry client needs a cluster ID and at least one endpoint")
	}
	c := &Client{clusterID: config.ClusterID, keyPrefix: "/chainstore/v1/" + url.PathEscape(config.ClusterID)}
	for _, text := range config.Endpoints {
		endpoint, err := openEndpoint(text, config.TLS, func() { c.lastConnect.Store(new(time.Now())) })
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.endpoints = append(c.endpoints, endpoint)
	}
	c.preferredIndex.Store(rand.Int64N(int64(len(c.endpoints))))
	// The first call includes a TLS handshake, and its hedge would cost another.
	c.recentLatency.Store(int64(maxRecentLatency))
	return c, nil
}

// Close closes the connections.
func (c *Client) Close() (err error) {
	for _, endpoint := range c.endpoints {
		err = errors.Join(err, endpoint.close())
	}
	return err
}

// LatestNumber implements registry.Registry.
func (c *Client) LatestNumber(stream string, timeout time.Duration) (uint64, error) {
	latest, _, err := callHedged(c, timeout, func(ctx context.Context, conn *grpc.ClientConn) (latestResponse, error) {
		return c.fetchLatestNumber(ctx, conn, stream)
	})
	if err != nil {
		return 0, fmt.Errorf("read latest number of registry stream %s: %w", stream, err)
	}
	c.registryID.Store(latest.registryID)
	c.latestNumbers.Store(stream, latest.number)
	return latest.number, nil
}

type latestResponse struct{ number, registryID uint64 }

// loadNumber returns the value of stream in numbers, or 0.
func loadNumber(numbers *sync.Map, stream string) uint64 {
	stored, _ := numbers.Load(stream)
	number, _ := stored.(uint64)
	return number
}

// fetchLatestNumber asks one node. The number has no checksum, so the same transaction counts the
// entries at and above it. That takes a second request only if the number differs from its hint.
// The hint outlasts a timeout, so the next call needs one request.
func (c *Client) fetchLatestNumber(ctx context.Context, conn *grpc.ClientConn, stream string) (latestResponse, error) {
	for expected := loadNumber(&c.numberHints, stream); ; {
		start, end := c.formatEntryRange(stream, expected)
		response, err := etcdserverpb.NewKVClient(conn).Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{
			newRangeOperation(&etcdserverpb.RangeRequest{Key: c.formatLatestKey(stream)}),
			// A node with a damaged projection may have refused its successor, which the other nodes have stored.
			newRangeOperation(&etcdserverpb.RangeRequest{Key: start, CountOnly: !registry.IsChainStream(stream)}),
			newRangeOperation(&etcdserverpb.RangeRequest{Key: start, RangeEnd: end, CountOnly: true}),
		}})
		if err != nil {
			return latestResponse{}, err
		}
		latest := latestResponse{registryID: response.Header.GetClusterId()}
		pairs := response.Responses[0].GetResponseRange().GetKvs()
		if len(pairs) > 0 {
			if latest.number, err = parseNumber(stream, string(pairs[0].Value)); err != nil {
				return latest, err
			}
		}
		if latest.number != expected {
			expected = latest.number
			c.numberHints.Store(stream, expected)
			continue
		}
		for _, counted := range response.Responses[1:] {
			if counted.GetResponseRange().GetCount() != int64(len(pairs)) {
				return latest, newLatestNumberError(latest.number)
			}
		}
		return latest, cmp.Or(c.checkPairs(response.Header, response.Responses[1].GetResponseRange().GetKvs(), nil), c.checkOrigin(response.Header, len(pairs) == 0))
	}
}

// Read implements registry.Registry.
func (c *Client) Read(stream string, from uint64, limit int, timeout time.Duration) ([]registry.Entry, error) {
	if limit <= 0 {
		return nil, nil
	}
	start, end := c.formatEntryRange(stream, from)
	response, err := c.readRange(stream, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Limit: int64(limit)}, timeout)
	if err != nil {
		return nil, fmt.Errorf("read registry stream %s from %d: %w", stream, from, err)
	}
	var entries []registry.Entry
	for _, pair := range response.Kvs {
		number, err := parseNumber(stream, path.Base(string(pair.Key)))
		if err != nil {
			return nil, err
		}
		entries = append(entries, registry.Entry{Number: number, Value: pair.Value})
	}
	return entries, nil
}

// Append implements registry.Registry with one transaction.
func (c *Client) Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error) {
	key, end := c.formatEntryRange(stream, entry.Number)
	mapKey := c.formatLatestKey(registry.MapStream)
	request := &etcdserverpb.TxnRequest{
		// The comparison holds only for a range without keys.
		Compare: []*etcdserverpb.Compare{{
			Key: key, RangeEnd: end, Target: etcdserverpb.Compare_CREATE,
			Result: etcdserverpb.Compare_EQUAL, TargetUnion: &etcdserverpb.Compare_CreateRevision{},
		}},
		Success: []*etcdserverpb.RequestOp{
			newPutOperation(key, entry.Value),
			newPutOperation(c.formatLatestKey(stream), strconv.AppendUint(nil, entry.Number, 10)),
		},
		Failure: []*etcdserverpb.RequestOp{
			newRangeOperation(&etcdserverpb.RangeRequest{Key: key}),
			newRangeOperation(&etcdserverpb.RangeRequest{Key: mapKey}),
		},
	}
	if len(entry.ParentPrefix) > 0 {
		parentKey, _ := c.formatEntryRange(stream, entry.Number-1)
		request.Compare = append(request.Compare, newPrefixComparisons(parentKey, entry.ParentPrefix)...)
		request.Failure = append(request.Failure, newRangeOperation(&etcdserverpb.RangeRequest{Key: parentKey}))
	}
	// Once the registry has a map, a node without one belongs to another registry, and must not commit.
	requiresMap := loadNumber(&c.latestNumbers, registry.MapStream) > 0
	if requiresMap {
		request.Compare = append(request.Compare, &etcdserverpb.Compare{
			Key: mapKey, Target: etcdserverpb.Compare_CREATE, Result: etcdserverpb.Compare_GREATER, TargetUnion: &etcdserverpb.Compare_CreateRevision{},
		})
	}
	if stream == registry.MapStream && entry.Number > retainedMapCount {
		start, _ := c.formatEntryRange(stream, 0)
		firstRetained, _ := c.formatEntryRange(stream, entry.Number-retainedMapCount+1)
		request.Success = append(request.Success, &etcdserverpb.RequestOp{
			Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: start, RangeEnd: firstRetained}},
		})
	}
	var pendingCount atomic.Int64
	response, attemptCount, err := callHedged(c, timeout,
		func(ctx context.Context, conn *grpc.ClientConn) (*etcdserverpb.TxnResponse, error) {
			defer pendingCount.Add(-1)
			if pendingCount.Add(1) > 1 {
				if err := waitForEarlierWrites(ctx, conn, key); err != nil {
					return nil, err
				}
			}
			response, err := etcdserverpb.NewKVClient(conn).Txn(ctx, request)
			switch {
			case err != nil || response.Succeeded:
				return response, err
			case requiresMap && response.Responses[1].GetResponseRange().GetCount() == 0:
				return nil, errNoClusterData
			case len(entry.ParentPrefix) > 0 && response.Responses[0].GetResponseRange().GetCount() == 0:
				return response, c.checkPairs(response.Header, response.Responses[2].GetResponseRange().GetKvs(), nil)
			}
			return response, nil
		})
	if err != nil {
		return false, fmt.Errorf("append number %d to registry stream %s: %w", entry.Number, stream, err)
	}
	if response.Succeeded {
		return true, nil
	}
	// Another attempt of this call may have stored the entry.
	stored := response.Responses[0].GetResponseRange().GetKvs()
	return attemptCount > 1 && len(stored) == 1 && bytes.Equal(stored[0].Value, entry.Value), nil
}

// ListNodes implements registry.Registry. It lists the configured endpoints.
func (c *Client) ListNodes(timeout time.Duration) []protocol.RegistryNode {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	nodes := make([]protocol.RegistryNode, len(c.endpoints))
	var group sync.WaitGroup
	for index, endpoint := range c.endpoints {
		group.Go(func() { nodes[index] = c.describeNode(ctx, endpoint) })
	}
	group.Wait()
	return nodes
}

// readRange performs a linearizable read, which is etcd's default.
func (c *Client) readRange(stream string, request *etcdserverpb.RangeRequest, timeout time.Duration) (*etcdserverpb.RangeResponse, error) {
	response, _, err := callHedged(c, timeout,
		func(ctx context.Context, conn *grpc.ClientConn) (*etcdserverpb.RangeResponse, error) {
			response, err := etcdserverpb.NewKVClient(conn).Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{
				newRangeOperation(request),
				newRangeOperation(&etcdserverpb.RangeRequest{Key: c.formatLatestKey(stream)}),
			}})
			if err != nil {
				return nil, err
			}
			page := response.Responses[0].GetResponseRange()
			page.Header = response.Header
			return page, c.checkEntries(page, c.checkLastEntry(stream, request, page, response.Responses[1].GetResponseRange()))
		})
	if err == nil {
		c.registryID.Store(response.Header.GetClusterId())
	}
	return response, err
}

func (c *Client) formatLatestKey(stream string) []byte {
	return []byte(c.keyPrefix + "/latest/" + url.PathEscape(stream))
}

func (c *Client) formatEntryPrefix(stream string) string {
	return c.keyPrefix + "/entries/" + url.PathEscape(stream) + "/"
}

// formatEntryRange returns the half-open key range of the numbers at or above from.
func (c *Client) formatEntryRange(stream string, from uint64) (start, end []byte) {
	prefix := c.formatEntryPrefix(stream)
	return fmt.Appendf(nil, "%s%020d", prefix, from), []byte(clientv3.GetPrefixRangeEnd(prefix))
}

func parseNumber(stream, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("registry stream %s has an invalid number: %w", stream, err)
	}
	return number, nil
}

// newPrefixComparisons hold if key exists, and its value is longer than prefix and starts with it.
func newPrefixComparisons(key, prefix []byte) []*etcdserverpb.Compare {
	compareValue := func(result etcdserverpb.Compare_CompareResult, bound []byte) *etcdserverpb.Compare {
		return &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_VALUE, Result: result, TargetUnion: &etcdserverpb.Compare_Value{Value: bound}}
	}
	return []*etcdserverpb.Compare{
		compareValue(etcdserverpb.Compare_GREATER, prefix),
		compareValue(etcdserverpb.Compare_LESS, []byte(clientv3.GetPrefixRangeEnd(string(prefix)))),
	}
}

func newRangeOperation(request *etcdserverpb.RangeRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}
}

func newPutOperation(key, value []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value}},
	}
}
