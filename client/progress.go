package client

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A request that a running server holds gets at most maxHoldMultiple times Config.Timeout.
	maxHoldMultiple = 10
	// The transfer time of maxLongFailures failed attempts, of minLongTransfer or more, does
	// not count against the timeout either.
	maxLongFailures = 3
	minLongTransfer = time.Second
	// Attempts that a newer epoch ends have their own limit, since a rolling restart takes up to 9 epochs.
	maxEpochFailures = 32
	// A queued write is sent only if deadlineMarginMultiple times the mean latency remains until
	// its deadline, or two thirds of its time.
	deadlineMarginMultiple = 3
)

// progressAccount is the time of an exchange that does not count against Config.Timeout.
type progressAccount struct {
	// settled belongs to the attempts and waits that have ended, and current to the one that has not.
	settled, current time.Duration
	// member is the longest transfer from a member before the tail.
	member time.Duration
	// transferTime is how long bytes have moved on the connection of the attempt in flight.
	transferTime                        time.Duration
	longFailureCount, epochFailureCount int
}

func (a *progressAccount) settle() {
	a.settled += a.current
	a.current = 0
	a.transferTime = 0
}

// settleFailure keeps only the transfer time, so that endless failures still end in a timeout.
func (a *progressAccount) settleFailure(hasNewerEpoch bool) {
	a.current = 0
	switch {
	case a.transferTime < minLongTransfer:
	case hasNewerEpoch && a.epochFailureCount < maxEpochFailures:
		a.epochFailureCount++
		a.current = a.transferTime
	case a.longFailureCount < maxLongFailures:
		a.longFailureCount++
		a.current = a.transferTime
	}
	a.settle()
}

func (e *exchange) measureProgressTime() time.Duration {
	return e.progress.settled + e.progress.current + e.progress.member
}

// estimateResendTime returns what a second copy would cost. Waiting as long for the first
// one at most doubles the delay.
func (e *exchange) estimateResendTime() time.Duration {
	if e.sizeBytes < placement.LargeBlobBytes {
		return 0
	}
	return max(placement.EstimateTransferTime(e.sizeBytes), e.progress.transferTime)
}

// monitorCall probes the server of a call that is late, and updates e.suspicion and
// e.progress. It returns the time by which it must be called again.
func (e *exchange) monitorCall(now time.Time) (wakeTime time.Time) {
	c := e.operation.client
	sendTime := e.call.sendTime
	address := e.call.conn.address
	activity := e.call.MeasureActivity()
	e.progress.transferTime = max(0, activity.LastProgress.Sub(sendTime))

	interval := min(max(e.probeDelay, now.Sub(sendTime)/4), c.router.maxProbeDelay)
	quietStart := laterTime(sendTime, activity.LastSign)
	if e.role == roleHead {
		// A stalled head still answers polls and refuses other writes.
		quietStart = laterTime(sendTime, activity.LastProgress)
	}
	wakeTime = c.router.probeIfQuiet(e.chain, e.role, address, quietStart, interval, now, e.operation.signal)
	wakeTime = earlierTime(wakeTime, c.router.testIfQuiet(e.chain, e.call, now))
	var recheckTime time.Time
	e.suspicion, recheckTime = c.router.assessServer(e.chain, e.role, address, e.estimateResendTime(), now)
	if recheckTime.After(now) {
		wakeTime = earlierTime(wakeTime, recheckTime)
	}

	e.progress.current = max(e.progress.current, e.progress.transferTime)
	if e.suspicion.isZero() {
		holdTime := min(activity.LastSign.Sub(sendTime), (maxHoldMultiple-1)*c.timeout)
		e.progress.current = max(e.progress.current, holdTime)
	}
	if e.window != nil && e.progress.current > 0 && e.suspicion.isZero() {
		e.window.recordProgress(sendTime, sendTime.Add(e.progress.current))
	}

	// A server that answers its probes reports a newer epoch in them.
	pollTime := laterTime(laterTime(sendTime, activity.LastProgress), e.suspicion.since).Add(e.pollDelay)
	switch {
	case e.suspicion.isZero() && activity.LastSign.After(sendTime):
		e.unwatchChain()
	case e.suspicion.isZero():
	case now.Before(pollTime):
		wakeTime = earlierTime(wakeTime, pollTime)
	default:
		e.watchChain()
	}
	return wakeTime
}

// monitorQueue updates e.suspicion and e.progress for a write that waits for its window.
func (e *exchange) monitorQueue(now time.Time) {
	c := e.operation.client
	e.progress.current = e.window.measureQueueProgress(&e.slot, e.queueTime)
	e.suspicion, _ = c.router.assessServer(e.chain, roleHead, c.topology.locateServer(e.chain, roleHead), 0, now)
}

// acquireWindow reports whether an attempt may start. A write that has waited fails instead
// if its receipt would arrive after its context's deadline, since it would take the capacity
// of one that can succeed, and leave a copy without a receipt.
func (e *exchange) acquireWindow(now time.Time) bool {
	if e.window == nil {
		return true
	}
	o := e.operation
	wasQueued := e.isQueued()
	if !e.window.acquire(&e.slot, o, e.sizeBytes, now) {
		if !wasQueued {
			e.queueTime = now
		}
		return false
	}
	if !wasQueued {
		return true
	}
	e.progress.settle()
	meanLatency := e.window.getMeanLatency()
	if o.isTooLateToSend(now, meanLatency) {
		e.window.release(&e.slot, 0, now)
		e.isDone = true
		e.err = protocol.Errorf(ErrOverloaded, "chain %d answers after %v, and the deadline is in %v", e.chain.id, meanLatency, o.deadline.Sub(now))
	}
	return !e.isDone
}

// isTooLateToSend reports whether a receipt is unlikely before the context's deadline. Any task may call it.
func (o *operation) isTooLateToSend(now time.Time, meanLatency time.Duration) bool {
	return o.isDeadlineFixed && o.deadline.Sub(now) < min(deadlineMarginMultiple*meanLatency, o.deadline.Sub(o.startTime)*2/3)
}
