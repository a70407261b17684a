package client

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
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
	// rate belongs to the rate queues that the write has left. It overlaps the other times.
	rate time.Duration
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
	return max(e.progress.settled+e.progress.current+e.progress.member, e.progress.rate+e.measureRateProgress())
}

// estimateResendTime returns what a second copy of sizeBytes would cost, if the first has moved for
// transferTime. Waiting as long for the first one at most doubles the delay.
func estimateResendTime(sizeBytes int, transferTime time.Duration) time.Duration {
	if sizeBytes < placement.LargeBlobBytes {
		return 0
	}
	return max(placement.EstimateTransferTime(sizeBytes), transferTime)
}

// measureUsefulTime returns the time from sendTime to end, which is a sign of a running server. Once that has answered only
// that it is unavailable, its notices and answers to probes promise nothing, so the time ends with its last service.
func measureUsefulTime(activity transport.Activity, sendTime, end time.Time) time.Duration {
	if activity.LastUnavailable.After(activity.LastService) && !activity.LastUnavailable.Before(sendTime) {
		end = earlierTime(end, activity.LastService)
	}
	return max(0, end.Sub(sendTime))
}

// measureProgress returns how long bytes have moved for attempt, or a running server has held it. The caller holds mutex.
func (r *router) measureProgress(attempt *lateAttempt, activity transport.Activity) time.Duration {
	sendTime := attempt.call.sendTime
	holdTime := min(measureUsefulTime(activity, sendTime, attempt.group.aliveTime), r.maxHoldTime)
	return max(holdTime, measureUsefulTime(activity, sendTime, activity.LastProgress))
}

// reviewAttempt updates e.suspicion and e.progress for a late attempt. It returns the time by which it must be called again.
func (e *exchange) reviewAttempt(now time.Time) (wakeTime time.Time) {
	r := e.operation.client.router
	activity := e.call.MeasureActivity()
	e.progress.transferTime = measureUsefulTime(activity, e.call.sendTime, activity.LastProgress)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.suspicion, wakeTime = r.assessAttempt(e.chain, e.role, e.late, activity, now)
	e.progress.current = r.measureProgress(e.late, activity)
	if !e.chain.load.monitors[e.role].suspicion.isSilent {
		return noWakeTime // Only a large attempt suspects its server later than the monitor does.
	}
	return wakeTime
}

// reviewQueue updates e.suspicion and e.progress for a write that waits for its window or its quota.
func (e *exchange) reviewQueue(now time.Time) {
	if e.isQueued() {
		e.progress.current = e.window.measureQueueProgress(&e.slot, e.queueTime)
	}
	r := e.operation.client.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := &e.chain.load.probes[roleHead]; state.address == r.topology.locateServer(e.chain, roleHead) {
		e.suspicion, _ = r.assessProbes(state, roleHead, 0, now)
	}
}

// acquireWindow reports whether an attempt may start. A write that has waited fails instead
// if its receipt would arrive after its context's deadline, since it would take the capacity
// of one that can succeed, and leave a copy without a receipt.
func (e *exchange) acquireWindow(now time.Time) bool {
	if e.window == nil || e.slot.isHeld {
		return true
	}
	o := e.operation
	wasQueued := e.isQueued()
	if !wasQueued {
		e.slot.isMovable = e.class != classFixed
	}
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
