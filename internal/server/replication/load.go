package replication

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// See journal/flow-control.md.
const (
	// A chain is stalled once it has committed nothing for minStallTimeout, for meanMultiple
	// times its mean commit interval, and for peakMultiple times its recent peak.
	minStallTimeout = 20 * time.Millisecond
	meanMultiple    = 4
	peakMultiple    = 2
	maxPeakInterval = 50 * time.Millisecond
	// The peak loses 1/peakLifetime with each commit.
	peakLifetime = 1024
	// An interval above faultMultiple times the timeout is a fault, and no peak.
	faultMultiple = 16
	// stallTimePerByte allows for a large batch, at 50 MB/s.
	stallTimePerByte = 20 * time.Nanosecond

	// A head that has had a write within pauseWatchDuration wakes every pauseTickInterval.
	// A tick that is late by another interval shows that the process was paused.
	pauseTickInterval  = 100 * time.Millisecond
	pauseWatchDuration = time.Minute
	// resumeDelay is how long a head builds no batch after a pause. Its sockets then hold
	// writes whose clients have moved on, each followed by its cancellation.
	resumeDelay = 20 * time.Millisecond
)

// stallTimer learns how long a healthy chain takes between commits.
type stallTimer struct{ meanInterval, peakInterval time.Duration }

func (t *stallTimer) computeTimeout() time.Duration {
	return max(minStallTimeout, meanMultiple*t.meanInterval, peakMultiple*t.peakInterval)
}

func (t *stallTimer) recordInterval(interval time.Duration) {
	timeout := t.computeTimeout()
	t.meanInterval += (min(interval, 2*timeout) - t.meanInterval) / 8
	t.peakInterval -= t.peakInterval / peakLifetime
	if interval < faultMultiple*timeout {
		t.peakInterval = min(max(t.peakInterval, interval), maxPeakInterval)
	}
}

// pauseDetector notices that this process did not run. Replica.mutex guards it.
type pauseDetector struct {
	// dueTime is the time of the next tick, or zero while no task ticks.
	dueTime       time.Time
	lastWriteTime time.Time
	resumeTime    time.Time
}

// computeRemainingDelay returns what is left of resumeDelay, or a value that is not positive.
func (d *pauseDetector) computeRemainingDelay(now time.Time) time.Duration {
	if !d.dueTime.IsZero() && now.Sub(d.dueTime) > pauseTickInterval {
		d.dueTime = now
		d.resumeTime = now
	}
	return resumeDelay - now.Sub(d.resumeTime).Abs()
}

// watchForPauses keeps the detector ticking. The caller holds mutex.
func (r *Replica) watchForPauses(now time.Time) {
	r.pauses.lastWriteTime = now
	if r.pauses.dueTime.IsZero() {
		r.pauses.dueTime = now.Add(pauseTickInterval)
		r.Runtime.Go(r.runPauseTicks)
	}
}

func (r *Replica) runPauseTicks() {
	for isWatching := true; isWatching; {
		platform.Sleep(r.Runtime, pauseTickInterval)
		now := r.Runtime.Now()
		r.mutex.Lock()
		r.pauses.computeRemainingDelay(now)
		isWatching = !r.IsSealed() && now.Sub(r.pauses.lastWriteTime).Abs() < pauseWatchDuration
		r.pauses.dueTime = time.Time{}
		if isWatching {
			r.pauses.dueTime = now.Add(pauseTickInterval)
		}
		r.mutex.Unlock()
	}
}

// isStalled reports whether the oldest batch is overdue. A pause of this process does not
// count. The caller holds mutex.
func (r *Replica) isStalled(now time.Time) bool {
	if len(r.window) == 0 {
		return false
	}
	r.pauses.computeRemainingDelay(now)
	timeout := r.stalls.computeTimeout() + time.Duration(min(r.received-r.progress.Watermark, r.groups.limitBytes()+uint64(len(r.window[0].Bytes))))*stallTimePerByte
	return min(now.Sub(r.progress.PendingSince), now.Sub(r.pauses.resumeTime).Abs()) > timeout
}

// MeasureLoad describes the head's queue to a client.
func (r *Replica) MeasureLoad() protocol.Load {
	now := r.Runtime.Now()
	limit := r.findIngestLimit()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	load := protocol.Load{IsStalled: r.isStalled(now) || limit != nil && *limit == 0}
	if len(r.window) > 0 {
		load.QueueDelay = max(0, now.Sub(r.window[0].acceptedAt))
	}
	if next := r.smallWrites.peekNext(); next != nil {
		load.QueueDelay += max(0, now.Sub(next.ArrivalTime))
	}
	return load
}
