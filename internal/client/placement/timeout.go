package placement

import "time"

const (
	minStallTimeout = 25 * time.Millisecond
	maxStallTimeout = 3 * time.Second
	// baseStallTimeout is the minimum for large blobs, whose copies are expensive, and
	// until warmUpCount receipts of small ones have arrived.
	baseStallTimeout = 100 * time.Millisecond
	warmUpCount      = 8
	// Below baseStallTimeout, the timeout is peakMultiple times the recent peak latency.
	// The peak loses 1/peakLifetime with each receipt and a false alarm raises it to the
	// timeout, so false alarms settle below 1 in 350 appends. See journal/stall-timeout.md.
	peakMultiple = 2
	peakLifetime = 512
	// latencyMultiple keeps the timeout above the latency tail of a saturated chain.
	latencyMultiple = 4
)

// EstimateTransferTime returns the time that sizeBytes take at 50 MB/s.
func EstimateTransferTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * 20 * time.Nanosecond
}

// StallTimer estimates how long an append may take before its chain counts as
// stalled. The zero value is ready for use. It is not safe for concurrent use.
type StallTimer struct {
	// smallLatency and largeLatency are moving averages.
	smallLatency, largeLatency time.Duration
	// peakLatency and receiptCount cover small blobs.
	peakLatency  time.Duration
	receiptCount int
}

func (t *StallTimer) selectAverage(sizeBytes int) *time.Duration {
	if sizeBytes >= LargeBlobBytes {
		return &t.largeLatency
	}
	return &t.smallLatency
}

// Timeout returns the stall timeout for a blob of sizeBytes.
func (t *StallTimer) Timeout(sizeBytes int) time.Duration {
	adaptive := latencyMultiple * max(t.smallLatency, *t.selectAverage(sizeBytes))
	return min(max(adaptive, t.computeMinimum(sizeBytes)), maxStallTimeout) + EstimateTransferTime(sizeBytes)
}

func (t *StallTimer) computeMinimum(sizeBytes int) time.Duration {
	if sizeBytes >= LargeBlobBytes || t.receiptCount < warmUpCount {
		return baseStallTimeout
	}
	return min(max(peakMultiple*t.peakLatency, minStallTimeout), baseStallTimeout)
}

// ObserveFalseAlarm records that a chain exceeded the timeout once and then answered. Another
// chain usually answers first, so Observe never sees the latency of the late attempt.
func (t *StallTimer) ObserveFalseAlarm() {
	if t.receiptCount >= warmUpCount {
		t.raisePeak(t.computeMinimum(0))
	}
}

func (t *StallTimer) raisePeak(latency time.Duration) {
	t.peakLatency = min(max(t.peakLatency, latency), baseStallTimeout/peakMultiple)
}

// ObserveDiscovery takes the duration of a client's first request as a first estimate, so
// that thousands of clients that start at once do not all see a stall.
func (t *StallTimer) ObserveDiscovery(latency time.Duration) { t.updateAverage(0, latency) }

// Observe records the latency of a successful attempt.
func (t *StallTimer) Observe(sizeBytes int, latency time.Duration) {
	t.updateAverage(sizeBytes, latency)
	if sizeBytes < LargeBlobBytes {
		t.peakLatency -= t.peakLatency / peakLifetime
		// Clients often start together, so their first receipts are not typical.
		t.receiptCount++
		if t.receiptCount > warmUpCount/2 {
			t.raisePeak(latency)
		}
	}
}

// updateAverage gives twice the weight to a latency above the timeout, which shows that
// the timeout is too short. It counts for at most twice the timeout, so that one pause
// does not hide the next.
func (t *StallTimer) updateAverage(sizeBytes int, latency time.Duration) {
	timeout := t.Timeout(sizeBytes)
	average := t.selectAverage(sizeBytes)
	if latency > timeout {
		*average += (min(latency, 2*timeout) - *average) / 4
	} else {
		*average += (latency - *average) / 8
	}
}

const (
	budgetCapacity = 8
	// Sustained moves are limited to one per 10 receipts and one per 2 seconds.
	tokensPerReceipt = 0.1
	tokensPerSecond  = 0.5
)

// RetryBudget limits how often a client leaves a slow or overloaded chain, so
// that overload cannot amplify itself. The zero value is a full budget. It is not
// safe for concurrent use.
type RetryBudget struct {
	spentTokens float64
	refillTime  time.Time
}

// Deposit credits one receipt.
func (b *RetryBudget) Deposit() { b.spentTokens = max(0, b.spentTokens-tokensPerReceipt) }

// Withdraw takes one token, or returns false if there is none.
func (b *RetryBudget) Withdraw(now time.Time) bool {
	b.spentTokens = max(0, b.spentTokens-tokensPerSecond*max(0, now.Sub(b.refillTime).Seconds()))
	b.refillTime = now
	if b.spentTokens+1 > budgetCapacity {
		return false
	}
	b.spentTokens++
	return true
}
