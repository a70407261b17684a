package audit

import (
	"net"
	"sync"
)

// The limits apply per reportInterval. One source takes a small share, so its flood hides no other source.
const (
	maxRefusalsPerSource = 20
	maxRefusals          = 500
)

// refusalLimiter bounds the refusals in the log. A source is a token, or a host without one.
type refusalLimiter struct {
	mutex sync.Mutex
	// admittedCounts has only sources with an admitted record, so at most maxRefusals.
	admittedCounts map[string]uint64
	// droppedCounts has the key "" for the sources that admittedCounts lacks.
	droppedCounts map[string]uint64
	totalCount    int
}

func (r *refusalLimiter) admitRecord(record *Record) bool {
	source := record.TokenID
	if source == "" {
		source, _, _ = net.SplitHostPort(record.Peer)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.admittedCounts == nil {
		r.admittedCounts, r.droppedCounts = map[string]uint64{}, map[string]uint64{}
	}
	count := r.admittedCounts[source]
	if count < maxRefusalsPerSource && r.totalCount < maxRefusals {
		r.admittedCounts[source]++
		r.totalCount++
		return true
	}
	if count == 0 {
		source = ""
	}
	r.droppedCounts[source]++
	return false
}

// resetCounts starts a new interval, and returns the dropped refusals of the previous one by source.
func (r *refusalLimiter) resetCounts() map[string]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	dropped := r.droppedCounts
	r.admittedCounts, r.droppedCounts, r.totalCount = nil, nil, 0
	return dropped
}
