package placement

import "time"

const (
	// A receipt is late if it took congestionFactor times the client's usual latency, within these bounds.
	congestionFactor                         = 2
	minCongestedLatency, maxCongestedLatency = 30 * time.Millisecond, 150 * time.Millisecond
	// usualLatencyWindow is the number of receipts that the usual latency averages.
	usualLatencyWindow = 128
	// After lateReceiptLimit consecutive late receipts a client may leave. It does so at a
	// mean rate of once per second for each excessPerMove by which they were late.
	lateReceiptLimit = 3
	excessPerMove    = 50 * time.Millisecond
	// The interval between two moves triples within these bounds, because moving only adds
	// work when every chain, or the client itself, is overloaded. It resets after
	// timelyReceiptLimit consecutive receipts within half of the congested latency.
	minMoveInterval    = 500 * time.Millisecond
	maxMoveInterval    = time.Minute
	timelyReceiptLimit = 3
	// A client avoids the chain that it left for a random duration within these bounds.
	minAvoidance, maxAvoidance = 5 * time.Second, time.Minute
)

// CongestionDetector tells a client when to leave a chain that is offered more than it
// can commit. Such a chain never stalls: its queue and the stall timeout grow together.
//
// All clients of a chain see the same latency, so each leaves and returns at a random
// time, and none leaves while the queue drains. The chain thus sheds only its excess load.
// The zero value is ready for use. It is not safe for concurrent use.
type CongestionDetector struct {
	usualLatency              time.Duration
	receiptCount, timelyCount int
	moveInterval              time.Duration
	lastMove                  time.Time
}

// ChainCongestion is a CongestionDetector's state for one chain. The zero value is not congested.
type ChainCongestion struct {
	lateCount    int
	lastLatency  time.Duration
	lastReceipt  time.Time
	avoidanceEnd time.Time
}

// IsAvoided reports whether appends should go to another chain.
func (c *ChainCongestion) IsAvoided(now time.Time) bool { return now.Before(c.avoidanceEnd) }

// Observe records the latency of a receipt from chain, and reports whether chain became
// avoided. drawBits returns uniformly random bits.
func (d *CongestionDetector) Observe(chain *ChainCongestion, sizeBytes int, latency time.Duration, now time.Time, drawBits func() uint64) bool {
	if sizeBytes >= LargeBlobBytes || chain.IsAvoided(now) {
		return false
	}
	excess := d.recordLatency(latency)
	previous := *chain
	*chain = ChainCongestion{lastLatency: latency, lastReceipt: now}
	if excess <= 0 {
		return false
	}
	chain.lateCount = previous.lateCount + 1
	if chain.lateCount < lateReceiptLimit || latency < previous.lastLatency || now.Sub(d.lastMove).Abs() < d.moveInterval {
		return false
	}
	probability := now.Sub(previous.lastReceipt).Seconds() * float64(excess) / float64(excessPerMove)
	if drawFraction(drawBits) >= probability {
		return false
	}
	d.lastMove = now
	d.moveInterval = min(max(3*d.moveInterval, minMoveInterval), maxMoveInterval)
	*chain = ChainCongestion{avoidanceEnd: now.Add(minAvoidance + time.Duration(drawBits()%uint64(maxAvoidance-minAvoidance)))}
	return true
}

// recordLatency returns by how much a receipt was late.
func (d *CongestionDetector) recordLatency(latency time.Duration) (excess time.Duration) {
	limit := min(max(congestionFactor*d.usualLatency, minCongestedLatency), maxCongestedLatency)
	d.receiptCount = min(d.receiptCount+1, usualLatencyWindow)
	d.usualLatency += (min(latency, limit) - d.usualLatency) / time.Duration(d.receiptCount)
	d.timelyCount++
	if latency > limit/2 {
		d.timelyCount = 0
	} else if d.timelyCount >= timelyReceiptLimit {
		d.moveInterval = 0
	}
	return latency - limit
}

// drawFraction returns a uniform value from 0 to below 1.
func drawFraction(drawBits func() uint64) float64 { return float64(drawBits()>>11) / (1 << 53) }
