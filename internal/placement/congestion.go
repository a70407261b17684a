package placement

import "time"

const (
	// A chain is congested after lateReceiptLimit consecutive receipts of small blobs
	// that each took longer than congestedLatency.
	congestedLatency = 150 * time.Millisecond
	lateReceiptLimit = 3
	// The interval between two moves triples within these bounds, because moving only adds
	// work when every chain, or the client itself, is overloaded. It resets after
	// timelyReceiptLimit consecutive receipts within a third of congestedLatency.
	minMoveInterval    = 500 * time.Millisecond
	maxMoveInterval    = time.Minute
	timelyReceiptLimit = 16
)

// CongestionDetector tells a client when to leave a chain that is offered more than it
// can commit. Such a chain never stalls: its queue and the stall timeout grow together.
// The zero value is ready for use. It is not safe for concurrent use.
type CongestionDetector struct {
	lateCount, timelyCount int
	moveInterval           time.Duration
	lastMove               time.Time
}

// Observe records the latency of a receipt, and reports whether to leave its chain.
func (d *CongestionDetector) Observe(sizeBytes int, latency time.Duration, now time.Time) bool {
	switch {
	case sizeBytes >= LargeBlobBytes:
	case latency <= congestedLatency/3:
		if d.lateCount, d.timelyCount = 0, d.timelyCount+1; d.timelyCount >= timelyReceiptLimit {
			d.moveInterval = 0
		}
	case latency <= congestedLatency:
		d.lateCount, d.timelyCount = 0, 0
	default:
		d.lateCount, d.timelyCount = d.lateCount+1, 0
		if d.lateCount >= lateReceiptLimit && now.Sub(d.lastMove).Abs() >= d.moveInterval {
			d.lateCount, d.lastMove = 0, now
			d.moveInterval = min(max(3*d.moveInterval, minMoveInterval), maxMoveInterval)
			return true
		}
	}
	return false
}
