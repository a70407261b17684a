package load

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// byteBudget bounds the rate and the total of payload bytes. It is safe for concurrent use.
type byteBudget struct {
	start                    time.Time
	bytesPerSecond, maxBytes int64

	mutex      sync.Mutex
	spentBytes int64
}

func newByteBudget(bytesPerSecond, maxBytes int64) *byteBudget {
	return &byteBudget{start: time.Now(), bytesPerSecond: bytesPerSecond, maxBytes: maxBytes}
}

// limitSize returns size and charges it, or the minimum size if the budget is spent.
func (b *byteBudget) limitSize(size int64) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	allowedBytes := int64(time.Since(b.start).Seconds() * float64(b.bytesPerSecond))
	if b.spentBytes > allowedBytes || b.spentBytes+size > b.maxBytes {
		return payload.MinSize
	}
	b.spentBytes += size
	return size
}

// drawBlobSize returns a size that is mostly a few KiB, and sometimes the largest one.
func (w *worker) drawBlobSize() int64 {
	permille := w.random.IntN(1000)
	switch {
	case permille < 900:
		return w.drawSize(8 << 10)
	case permille < 980:
		return w.drawSize(64 << 10)
	case permille < 999:
		return w.drawSize(512 << 10)
	default:
		return w.budget.limitSize(client.MaxBlobBytes)
	}
}

// drawObjectSize returns the size of an object that fits its manifest, one blob or several blobs.
func (w *worker) drawObjectSize() int64 {
	permille := w.random.IntN(1000)
	switch {
	case permille < 700:
		return w.drawSize(16 << 10)
	case permille < 995:
		return w.drawSize(256 << 10)
	default:
		return w.budget.limitSize(client.MaxBlobBytes + 1 + w.random.Int64N(1<<20))
	}
}

func (w *worker) drawSize(limit int64) int64 {
	return w.budget.limitSize(payload.MinSize + w.random.Int64N(limit))
}
