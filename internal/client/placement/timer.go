package placement

import "time"

// See journal/flow-control.md.
const (
	// Both the probe delay and the silence timeout are latencyMultiple times the mean
	// latency of small requests, within these bounds.
	latencyMultiple                      = 2
	minProbeDelay, MaxProbeDelay         = 15 * time.Millisecond, 3 * time.Second
	minSilenceTimeout, maxSilenceTimeout = 10 * time.Millisecond, 3 * time.Second
	// A large request's probe delay follows the latency of large requests, up to maxLargeProbeDelay.
	maxLargeProbeDelay = 100 * time.Millisecond
	// coldSilenceTimeout is the minimum until warmUpCount responses have arrived.
	coldSilenceTimeout = 70 * time.Millisecond
	warmUpCount        = 8
	// The silence timeout is also peakMultiple times the longest recent wait for a probe's
	// answer. That peak loses 1/peakLifetime with each response.
	peakMultiple = 2
	peakLifetime = 256
	// The end of a server's pause looks like such a wait too, so the peak is bounded. The mean latency covers an overload.
	maxPeakSilence = 125 * time.Millisecond
	// A wait beyond both minFaultDuration and faultMultiple times the latency is a fault, and no peak.
	minFaultDuration = time.Second
	faultMultiple    = 16
	// baseHedgeDelay outlasts most slow syncs.
	baseHedgeDelay = 60 * time.Millisecond
	// hedgeAge leaves a frame of a stream time for two appends within a second.
	hedgeAge = 250 * time.Millisecond
	// maxUrgentDelay bounds each step of an urgent client's move, since a frame may need several appends before and after it.
	maxUrgentDelay = 75 * time.Millisecond
)

// EstimateTransferTime returns the time that sizeBytes take at 50 MB/s.
func EstimateTransferTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * 20 * time.Nanosecond
}

// ProbeTimer estimates when to ask a quiet server whether it is running, and how long the
// answer may take. The zero value is ready for use. It is not safe for concurrent use.
type ProbeTimer struct {
	meanLatency, meanLargeLatency, peakSilence time.Duration
	responseCount                              int
	// meanMixedLatency covers requests of every size.
	meanMixedLatency time.Duration
	// HasStream is true if one late request delays the acknowledgments of all later ones.
	HasStream bool
}

// IsUrgent reports whether an early move is worth further probes and dials. It is not once the usual latency shows an overload.
func (t *ProbeTimer) IsUrgent() bool { return t.HasStream && t.meanMixedLatency <= hedgeAge }

// IsOverdue reports whether an urgent client takes a head whose queue has queueDelay for stalled, even if that head does not.
func (t *ProbeTimer) IsOverdue(queueDelay time.Duration) bool {
	return t.IsUrgent() && queueDelay > max(hedgeAge, latencyMultiple*t.meanMixedLatency)
}

// LimitIfUrgent bounds a delay that only protects overloaded servers from probes and moves.
func (t *ProbeTimer) LimitIfUrgent(delay time.Duration) time.Duration {
	if t.IsUrgent() {
		return min(delay, maxUrgentDelay)
	}
	return delay
}

// ProbeDelay returns how long a connection with a request in flight is quiet before it is probed.
func (t *ProbeTimer) ProbeDelay() time.Duration {
	return min(max(latencyMultiple*t.meanLatency, minProbeDelay), MaxProbeDelay)
}

// SelectProbeDelay is ProbeDelay for a request of sizeBytes. With the delay of small requests,
// a busy server would get several probes for each large one.
func (t *ProbeTimer) SelectProbeDelay(sizeBytes int) time.Duration {
	if sizeBytes < LargeBlobBytes {
		return t.LimitIfUrgent(t.ProbeDelay())
	}
	return max(t.LimitIfUrgent(t.ProbeDelay()), min(latencyMultiple*t.meanLargeLatency, maxLargeProbeDelay))
}

// SilenceTimeout returns how long after a probe a quiet server counts as silent.
func (t *ProbeTimer) SilenceTimeout() time.Duration {
	minimum := minSilenceTimeout
	if t.responseCount < warmUpCount {
		minimum = coldSilenceTimeout
	}
	return min(max(minimum, t.LimitIfUrgent(latencyMultiple*t.meanLatency), peakMultiple*t.peakSilence), maxSilenceTimeout)
}

// HedgeDelay returns how long a head reports a stall before an append that it cannot
// hand back is sent to a second chain.
func (t *ProbeTimer) HedgeDelay() time.Duration { return baseHedgeDelay + 2*t.ProbeDelay() }

// SelectHedgeDelay is HedgeDelay for an attempt that had waited for age when the stall was reported. Unless the
// usual latency shows an overload, the hedge follows by hedgeAge, or else by baseHedgeDelay after the report.
func (t *ProbeTimer) SelectHedgeDelay(age time.Duration) time.Duration {
	if t.meanLatency > hedgeAge {
		return t.HedgeDelay()
	}
	return min(t.HedgeDelay(), max(hedgeAge-age, baseHedgeDelay))
}

func (t *ProbeTimer) computeTotal() time.Duration { return t.ProbeDelay() + t.SilenceTimeout() }

// ObserveDiscovery takes the duration of a client's first request as a first estimate, so
// that thousands of clients that start at once do not all suspect their servers.
func (t *ProbeTimer) ObserveDiscovery(latency time.Duration) {
	t.meanLatency = max(t.meanLatency, min(latency, maxSilenceTimeout)/2)
}

// ObserveResponse records the latency of a successful request. One above the sum of the
// timeouts has twice the weight, but counts for at most twice that sum, so that one pause
// does not hide the next.
func (t *ProbeTimer) ObserveResponse(sizeBytes int, latency time.Duration) {
	t.responseCount++
	t.meanMixedLatency += (min(latency, 2*hedgeAge) - t.meanMixedLatency) / warmUpCount
	t.peakSilence -= t.peakSilence / peakLifetime
	switch total := t.computeTotal(); {
	case sizeBytes >= LargeBlobBytes:
		t.meanLargeLatency += (min(latency, maxLargeProbeDelay) - t.meanLargeLatency) / 4
	case latency > total:
		t.meanLatency += (min(latency, 2*total) - t.meanLatency) / 4
	default:
		// The first responses replace the estimate of ObserveDiscovery, which may include the start of a server.
		t.meanLatency += (latency - t.meanLatency) / time.Duration(min(t.responseCount, warmUpCount))
	}
}

// ObserveSilence records how long a server was quiet before it answered a probe.
func (t *ProbeTimer) ObserveSilence(duration time.Duration) {
	if duration < max(minFaultDuration, faultMultiple*t.meanLatency) {
		t.peakSilence = max(t.peakSilence, min(duration, t.computeTotal(), maxPeakSilence))
	}
}
