package client

// This file moves an append from a chain that answers its probes and commits, but far later than another.
// See journal/slow-members.md.

import (
	"cmp"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
)

const (
	// An attempt is late once it has taken minLateAge, and lateAgeMultiple times what another chain would.
	// A small one also needs a probe of its own head that shows starvation or minLateQueueDelay.
	minLateAge        = 400 * time.Millisecond
	lateAgeMultiple   = 3
	minLateQueueDelay = 100 * time.Millisecond
	// It must also have taken peakLatencyMultiple times the other chain's recent peak, since a head does not see the backlog in its sockets.
	peakLatencyMultiple = 2
	peakDiscountDivisor = 2
	// A probe's answer predicts the latency for delayLifetimeMultiple times the delay that it shows, and at least for minLateAge.
	delayLifetimeMultiple = 4
	// latencyLifetime is how long a receipt predicts the latency.
	latencyLifetime = 5 * time.Second
	// A large blob that would take longer than maxResendLatency stays, since a second copy would cost too much of a slow link.
	maxResendLatency = 500 * time.Millisecond
)

// latencyPeak is the highest recent latency of a head's probes and small writes. It falls by half of the time that passes.
type latencyPeak struct {
	latency time.Duration
	time    time.Time
}

func (p *latencyPeak) measure(now time.Time) time.Duration {
	return max(p.latency-now.Sub(p.time).Abs()/2, 0)
}

func (p *latencyPeak) observe(latency time.Duration, now time.Time) {
	if latency >= p.measure(now) {
		*p = latencyPeak{latency, now}
	}
}

// discount lowers the peak after a write that was sent later has had a far lower latency. Unlike a probe, that has passed every queue.
func (p *latencyPeak) discount(latency time.Duration, now time.Time) {
	if lowered := p.measure(now) / peakDiscountDivisor; latency < lowered && latency < now.Sub(p.time) {
		*p = latencyPeak{lowered, now.Add(-latency)}
	}
}

// leaveIfLate moves an attempt to a much faster chain. It returns the time by which it must be called again.
func (f *failover) leaveIfLate(now time.Time) (wakeTime time.Time) {
	c := &f.candidates[f.active]
	if !c.isInFlight() {
		return now.Add(maxWait)
	}
	age := now.Sub(c.call.sendTime)
	if lateAge := f.scaleHedgeDelay(minLateAge); age < lateAge {
		return c.call.sendTime.Add(lateAge)
	}
	rank := f.findFasterChain(age, now)
	if rank < 0 || !f.router.avoidChain(c.chain, causeLatency, now) {
		return now.Add(age / 4)
	}
	c.call.Cancel()
	f.activateRank(rank, now)
	return now.Add(maxWait)
}

// isHeadLate reports whether call is late for this client, and its head reports a cause. A delay in the network or behind this client's
// own backlog is none: the write would arrive before its cancellation, and an overload would get copies to store as well.
// Receipts suppress the usual probes, so it sends one unless it has a recent answer, and notifies watcher when that ends.
// The caller holds mutex.
func (r *router) isHeadLate(chain *chainView, call pooledCall, now time.Time, watcher platform.Signal) bool {
	if now.Sub(call.sendTime) < r.timers[roleHead].ProbeDelay() {
		return false
	}
	state := &chain.load.probes[roleHead]
	isLate := state.load != nil && state.address == call.conn.address &&
		(state.load.IsStarved || state.load.QueueDelay >= minLateQueueDelay && !chain.smallWindow.hasWaiters())
	if isLate && state.predictsLatency(call.conn.address, now) {
		return true
	}
	if state.address != call.conn.address || now.Sub(state.answerTime).Abs() >= max(minLateAge/2, state.computeBackoff()) {
		r.probeServer(chain, roleHead, call.conn.address)
		state.addWatcher(watcher)
	}
	return isLate && now.Sub(state.answerTime).Abs() < latencyLifetime
}

func (s *probeState) predictsLatency(address string, now time.Time) bool {
	return s.address == address && now.Sub(s.answerTime).Abs() < max(minLateAge, delayLifetimeMultiple*s.measureDelay())
}

// findFasterChain returns the index in ranking of the first usable chain, if that would answer in a fraction of the active attempt's age.
// Otherwise it returns -1. The operation is notified when a probe ends that may change the result.
func (f *failover) findFasterChain(age time.Duration, now time.Time) (index int) {
	r, active, maxLatency := f.router, &f.candidates[f.active], age/lateAgeMultiple
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, id := range f.ranking {
		chain := r.topology.findChain(id)
		if f.isExcluded(index) || r.describeChain(chain, now).IsImpaired {
			continue
		}
		// Two slow chains indicate a general overload, so no third is tried.
		if age < peakLatencyMultiple*chain.load.peakLatency.measure(now) {
			break
		}
		if f.sizeBytes < placement.LargeBlobBytes && !r.isHeadLate(active.chain, active.call, now, f.operation.signal) {
			break
		}
		if f.sizeBytes >= placement.LargeBlobBytes {
			// Only receipts show what this client's own link does to a large blob. Those of the active chain precede its delay.
			latency := cmp.Or(chain.largeWindow.predictLatency(f.sizeBytes, now), active.window.predictLatency(f.sizeBytes, now))
			if latency == 0 || latency > min(maxLatency, maxResendLatency) {
				continue
			}
		}
		state, address := &chain.load.probes[roleHead], r.topology.locateServer(chain, roleHead)
		switch {
		case !state.predictsLatency(address, now):
			r.probeServer(chain, roleHead, address)
			state.addWatcher(f.operation.signal)
			return -1
		case !state.acceptsWrites():
		case state.measureDelay() > maxLatency:
			return -1
		default:
			return index
		}
	}
	return -1
}

func (w *sendWindow) hasWaiters() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.waiters) > 0
}

// predictLatency returns the latency of a write of sizeBytes, or zero if no write has advanced within latencyLifetime.
func (w *sendWindow) predictLatency(sizeBytes int, now time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.lastAdvance).Abs() >= latencyLifetime {
		return 0
	}
	return time.Duration(w.meanByteSeconds * float64(sizeBytes) * float64(time.Second))
}
