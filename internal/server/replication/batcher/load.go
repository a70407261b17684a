package batcher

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

	// maxLoadAge is how long a result of MeasureLoad may be repeated. No stall is shorter.
	maxLoadAge = minStallTimeout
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

// pauseDetector notices that this process did not run. Batcher.mutex guards it.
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
func (b *Batcher) watchForPauses(now time.Time) {
	b.pauses.lastWriteTime = now
	if b.pauses.dueTime.IsZero() {
		b.pauses.dueTime = now.Add(pauseTickInterval)
		b.config.Runtime.Go(b.runPauseTicks)
	}
}

func (b *Batcher) runPauseTicks() {
	for isWatching := true; isWatching; {
		platform.Sleep(b.config.Runtime, pauseTickInterval)
		now := b.config.Runtime.Now()
		b.mutex.Lock()
		b.pauses.computeRemainingDelay(now)
		isWatching = !b.config.Log.IsSealed() && now.Sub(b.pauses.lastWriteTime).Abs() < pauseWatchDuration
		b.pauses.dueTime = time.Time{}
		if isWatching {
			b.pauses.dueTime = now.Add(pauseTickInterval)
		}
		b.mutex.Unlock()
	}
}

// isStalled reports whether the oldest batch is overdue. A pause of this process does not
// count. The caller holds mutex.
func (b *Batcher) isStalled(now time.Time) bool {
	if len(b.window) == 0 {
		return false
	}
	b.pauses.computeRemainingDelay(now)
	timeout := b.stalls.computeTimeout() + time.Duration(min(b.uncommittedBytes, b.config.Log.GroupSize().LimitBytes+uint64(len(b.window[0].Bytes))))*stallTimePerByte
	return min(now.Sub(b.pendingSince), now.Sub(b.pauses.resumeTime).Abs()) > timeout
}

// measuredLoad is a result of MeasureLoad.
type measuredLoad struct {
	protocol.Load
	time time.Time
}

// MeasureLoad describes the head's queue to a client. Behind a backlog thousands of clients ask, and
// would queue for mutex ahead of the builder. So while that is held, they share a recent result.
func (b *Batcher) MeasureLoad() protocol.Load {
	now := b.config.Runtime.Now()
	limit := b.findIngestLimit()
	if !b.mutex.TryLock() {
		if last := b.lastLoad.Load(); last != nil && now.Sub(last.time).Abs() < maxLoadAge {
			return last.Load
		}
		b.mutex.Lock()
	}
	defer b.mutex.Unlock()
	b.drainInbox()
	load := protocol.Load{IsStalled: b.isStalled(now) || limit != nil && *limit == 0}
	if len(b.window) > 0 {
		load.QueueDelay = max(0, now.Sub(b.window[0].acceptedAt))
	}
	if next := b.smallWrites.peekNext(); next != nil {
		load.QueueDelay += max(0, now.Sub(next.ArrivalTime))
	}
	b.lastLoad.Store(&measuredLoad{load, now})
	return load
}
