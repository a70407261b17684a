package httpapi

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// memoryLimitBytes bounds the buffers of all requests together.
	memoryLimitBytes = 512 << 20
	// requestBytes is the charge for any admitted request. It covers a small body.
	requestBytes = 64 << 10
	// A request above smallRequestBytes cannot take the last quarter of the budget,
	// so bulk transfers never lock out small appends, reads and HEAD requests.
	smallRequestBytes = 256 << 10

	// The Nth concurrent stream buffers maxWindowBytes/N, or minWindowBytes if that is
	// more or a quarter of the budget is in use. So a lone stream runs at full speed,
	// and over 250 fit in the budget.
	minWindowBytes = 1 << 20
	maxWindowBytes = 48 << 20
)

// memoryBudget bounds the buffers of concurrent requests. It never waits: a caller
// that is refused can use another server. It is safe for concurrent use.
type memoryBudget struct {
	limitBytes, bulkLimitBytes int64

	mutex     sync.Mutex
	usedBytes int64
	// streamCount is the number of leases whose stream is longer than minWindowBytes.
	streamCount int64
}

func newMemoryBudget(limitBytes int64) *memoryBudget {
	return &memoryBudget{limitBytes: limitBytes, bulkLimitBytes: limitBytes - limitBytes/4}
}

// memoryLease is one request's share of a budget. It is not safe for concurrent use.
type memoryLease struct {
	budget    *memoryBudget
	heldBytes int64
	isStream  bool
}

// growTo raises the lease to at least sizeBytes, or returns Overloaded.
func (l *memoryLease) growTo(sizeBytes int64) error {
	if sizeBytes <= l.heldBytes {
		return nil
	}
	b := l.budget
	limitBytes := b.limitBytes
	if sizeBytes > smallRequestBytes {
		limitBytes = b.bulkLimitBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedBytes+sizeBytes-l.heldBytes > limitBytes {
		return protocol.Errorf(protocol.Overloaded, "HTTP requests hold %d of %d buffer bytes and this one needs %d; retry, or use another server",
			b.usedBytes, limitBytes, sizeBytes)
	}
	b.usedBytes += sizeBytes - l.heldBytes
	l.heldBytes = sizeBytes
	return nil
}

// acquireWindow leases buffers for a transfer of transferBytes, and returns the bound
// that the transfer must observe. It is called at most once.
func (l *memoryLease) acquireWindow(transferBytes int64) (windowBytes int, err error) {
	shareBytes := int64(minWindowBytes)
	l.isStream = transferBytes > minWindowBytes
	if l.isStream {
		l.budget.mutex.Lock()
		l.budget.streamCount++
		spareBytes := l.budget.limitBytes/4 - l.budget.usedBytes
		shareBytes = max(shareBytes, min(maxWindowBytes/l.budget.streamCount, spareBytes))
		l.budget.mutex.Unlock()
	}
	return int(shareBytes), l.growTo(min(shareBytes, transferBytes))
}

// release ends the lease. It is called once.
func (l *memoryLease) release() {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.budget.usedBytes -= l.heldBytes
	if l.isStream {
		l.budget.streamCount--
	}
}
