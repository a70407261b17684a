package stats

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
)

// CountingRegistry is a Registry that counts its stream requests.
type CountingRegistry struct {
	registry.Registry
	count atomic.Uint64
}

// RequestCount returns the number of requests so far.
func (r *CountingRegistry) RequestCount() uint64 { return r.count.Load() }

// LatestNumber implements registry.Registry.
func (r *CountingRegistry) LatestNumber(stream string, timeout time.Duration) (uint64, error) {
	r.count.Add(1)
	return r.Registry.LatestNumber(stream, timeout)
}

// Read implements registry.Registry.
func (r *CountingRegistry) Read(stream string, from uint64, limit int, timeout time.Duration) ([]registry.Entry, error) {
	r.count.Add(1)
	return r.Registry.Read(stream, from, limit, timeout)
}

// Append implements registry.Registry.
func (r *CountingRegistry) Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error) {
	r.count.Add(1)
	return r.Registry.Append(stream, entry, timeout)
}
