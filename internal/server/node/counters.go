package node

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Counters are the totals that protocol.Counters reports.
type Counters struct {
	Appends, Reads                                         Operations
	Wedges, RepairedBytes, ScrubbedBytes, RegistryRequests atomic.Uint64
}

// Operations counts successful requests. It is safe for concurrent use.
type Operations struct {
	buckets    [protocol.LatencyBucketCount]atomic.Uint64
	latencySum atomic.Int64
	sizeBytes  atomic.Uint64
}

// Record counts one request.
func (o *Operations) Record(sizeBytes uint64, latency time.Duration) {
	index := 0
	for index < len(o.buckets)-1 && latency > protocol.LatencyBucketBound(index) {
		index++
	}
	o.buckets[index].Add(1)
	o.latencySum.Add(int64(latency))
	o.sizeBytes.Add(sizeBytes)
}

// Snapshot returns the totals.
func (o *Operations) Snapshot() (count, sizeBytes uint64, latency protocol.LatencyHistogram) {
	for index := range o.buckets {
		latency.Buckets[index] = o.buckets[index].Load()
		count += latency.Buckets[index]
	}
	latency.Sum = time.Duration(o.latencySum.Load())
	return count, o.sizeBytes.Load(), latency
}

// CountRequests returns inner with its stream requests counted in RegistryRequests.
func (c *Counters) CountRequests(inner registry.Registry) registry.Registry {
	return countingRegistry{inner, &c.RegistryRequests}
}

type countingRegistry struct {
	registry.Registry
	count *atomic.Uint64
}

func (r countingRegistry) LatestNumber(stream string, timeout time.Duration) (uint64, error) {
	r.count.Add(1)
	return r.Registry.LatestNumber(stream, timeout)
}

func (r countingRegistry) Read(stream string, from uint64, limit int, timeout time.Duration) ([]registry.Entry, error) {
	r.count.Add(1)
	return r.Registry.Read(stream, from, limit, timeout)
}

func (r countingRegistry) Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error) {
	r.count.Add(1)
	return r.Registry.Append(stream, entry, timeout)
}
