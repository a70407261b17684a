// Package stats counts and times the requests and the disk writes of one server.
package stats

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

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
