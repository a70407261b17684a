package placement

import "time"

// maxGapMultiple exceeds the number of writes that each of many clients has in flight at an overloaded head.
const maxGapMultiple = 16

// ReceiptGaps removes from the latencies of one chain the time that a write has spent behind the client's
// own earlier ones. A backlog fills its window however fast the servers are, so that time shows no overload,
// and explains no silence. The zero value is ready for use. It is not safe for concurrent use.
type ReceiptGaps struct {
	receiptTime time.Time
	// peak is the longest recent time that a write was in flight without any receipt. It ended at peakTime.
	peak     time.Duration
	peakTime time.Time
}

// Observe records a receipt. It returns latency, which for a small write is at most maxGapMultiple times the longest gap during it.
func (g *ReceiptGaps) Observe(sizeBytes int, latency time.Duration, now time.Time) (serverLatency time.Duration) {
	gap := min(now.Sub(g.receiptTime).Abs(), latency)
	g.receiptTime = now
	if gap >= g.peak || now.Sub(g.peakTime).Abs() > latency {
		g.peak, g.peakTime = gap, now
	}
	if sizeBytes >= LargeBlobBytes {
		return latency
	}
	return min(latency, maxGapMultiple*g.peak)
}
