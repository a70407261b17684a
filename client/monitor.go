package client

// A late attempt sleeps. One task for each chain and role probes its server, looks for a newer epoch and
// replaces a lost connection on behalf of all. See journal/client-budget.md.

import (
	"container/list"
	"context"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// monitor is the state of the task that watches one role of a chain. That runs while there is a
// late attempt or a probe. router.mutex guards it.
type monitor struct {
	// signal is nil unless the task runs.
	signal platform.Signal
	// groups has no empty element.
	groups []*attemptGroup
	// suspicion is the result of the review at reviewTime. The next is due at wakeTime.
	suspicion            suspicion
	reviewTime, wakeTime time.Time
}

// attemptGroup holds the late attempts that share an attemptKey. Its first stands for all.
type attemptGroup struct {
	attemptKey
	attempts list.List
	// aliveTime is the last sign of the server that a review saw without a suspicion.
	aliveTime time.Time
}

// attemptKey has the fields of exchange that decide how its attempt is watched.
type attemptKey struct {
	conn      *connection
	window    *sendWindow
	pollDelay time.Duration
}

// lateAttempt is an element of attemptGroup.attempts.
type lateAttempt struct {
	call       pooledCall
	sizeBytes  int
	probeDelay time.Duration
	// reader is set for a read until the first suspicion has woken it, since another member can answer.
	reader  platform.Signal
	group   *attemptGroup
	element *list.Element
}

func getAttempt(element *list.Element) *lateAttempt {
	attempt, _ := element.Value.(*lateAttempt)
	return attempt
}

// addLateAttempt hands the attempt in flight of e to its monitor. The caller must end with removeLateAttempt.
func (r *router) addLateAttempt(e *exchange, now time.Time) *lateAttempt {
	attempt := &lateAttempt{call: e.call, sizeBytes: e.sizeBytes, probeDelay: e.probeDelay}
	if e.role == roleTail {
		attempt.reader = e.operation.signal
	}
	key := attemptKey{e.call.conn, e.window, e.pollDelay}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m := &e.chain.load.monitors[e.role]
	index := slices.IndexFunc(m.groups, func(group *attemptGroup) bool { return group.attemptKey == key })
	if index < 0 {
		index = len(m.groups)
		m.groups = append(m.groups, &attemptGroup{attemptKey: key})
		r.wakeMonitor(e.chain, e.role)
	} else {
		r.wakeMonitorIfOutdated(e.chain, e.role, attempt, now)
	}
	attempt.group = m.groups[index]
	attempt.element = attempt.group.attempts.PushBack(attempt)
	return attempt
}

func (r *router) removeLateAttempt(chain *chainView, serverRole role, attempt *lateAttempt, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, group := &chain.load.monitors[serverRole], attempt.group
	group.attempts.Remove(attempt.element)
	if group.attempts.Len() > 0 {
		r.wakeMonitorIfOutdated(chain, serverRole, attempt, now)
		return
	}
	m.groups = slices.DeleteFunc(m.groups, func(other *attemptGroup) bool { return other == group })
	r.wakeMonitor(chain, serverRole)
}

// wakeMonitorIfOutdated ends a long interval between probes once a receipt has shown that the server's delay is over.
func (r *router) wakeMonitorIfOutdated(chain *chainView, serverRole role, attempt *lateAttempt, now time.Time) {
	m := &chain.load.monitors[serverRole]
	if chain.load.probes[serverRole].receiptTime.After(m.reviewTime) && m.wakeTime.Sub(now) > attempt.probeDelay {
		m.wakeTime = now
		r.wakeMonitor(chain, serverRole)
	}
}

// wakeMonitor starts the task unless it runs, and returns its signal. The caller holds mutex.
func (r *router) wakeMonitor(chain *chainView, serverRole role) platform.Signal {
	m := &chain.load.monitors[serverRole]
	if m.signal != nil {
		m.signal.Notify()
		return m.signal
	}
	signal := r.topology.runtime.NewSignal()
	m.signal = signal
	r.topology.runtime.Go(func() { r.runMonitor(chain, serverRole, signal) })
	return signal
}

func (r *router) runMonitor(chain *chainView, serverRole role, signal platform.Signal) {
	runtime := r.topology.runtime
	defer chain.poller.unwatch(signal)
	for {
		r.collectProbe(chain, serverRole)
		wakeTime := r.reviewServer(chain, serverRole, runtime.Now())
		if wakeTime.IsZero() {
			return
		}
		r.topology.pool.waitWithGrace(context.Background(), signal, wakeTime, wakeTime.Add(maxGrace))
	}
}

// reviewServer returns the time by which it must be called again, or zero if the task must end.
func (r *router) reviewServer(chain *chainView, serverRole role, now time.Time) (wakeTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, state := &chain.load.monitors[serverRole], &chain.load.probes[serverRole]
	if len(m.groups) == 0 && state.pending.Call == nil {
		*m = monitor{}
		return time.Time{}
	}
	wakeTime, pollTime := now.Add(r.maxProbeDelay), noWakeTime
	for _, group := range m.groups {
		groupWakeTime, groupPollTime := r.reviewGroup(chain, serverRole, group, now)
		wakeTime, pollTime = earlierTime(wakeTime, groupWakeTime), earlierTime(pollTime, groupPollTime)
	}
	if now.Before(pollTime) {
		wakeTime = earlierTime(wakeTime, pollTime)
		chain.poller.unwatch(m.signal)
	} else {
		chain.poller.watch(m.signal)
	}
	found, recheckTime := r.assessProbes(state, serverRole, 0, now)
	if !found.isZero() && found != m.suspicion {
		m.announceSuspicion(chain)
	}
	m.suspicion, m.reviewTime = found, now
	m.wakeTime = earlierTime(earlierTime(wakeTime, recheckTime), r.topology.pool.reviewConnection(state.pending, &state.resumption, now))
	return m.wakeTime
}

// reviewGroup probes the server of group if that is due, and records its progress. It also returns when to look for a newer epoch.
func (r *router) reviewGroup(chain *chainView, serverRole role, group *attemptGroup, now time.Time) (wakeTime, pollTime time.Time) {
	first := getAttempt(group.attempts.Front())
	sendTime := first.call.sendTime
	if group.conn.address != r.topology.locateServer(chain, serverRole) {
		return noWakeTime, sendTime.Add(group.pollDelay)
	}
	activity := first.call.MeasureActivity()
	wakeTime = earlierTime(r.probeIfQuiet(chain, serverRole, first, activity, now), r.testIfQuiet(chain, first.call, now))
	found, recheckTime := r.assessAttempt(chain, serverRole, first, activity, now)
	wakeTime = earlierTime(wakeTime, recheckTime)
	if !found.isZero() {
		pollTime = laterTime(laterTime(sendTime, activity.LastProgress), found.since).Add(group.pollDelay)
		if delay := r.measureDialDelay(found.since, placement.MaxLagDelay, now); group.pollDelay == movablePollDelay && delay > 0 {
			pollTime = laterTime(pollTime, now.Add(delay))
		}
		return wakeTime, pollTime
	}
	if progressTime := r.measureProgress(first, activity); group.window != nil && progressTime > 0 {
		group.window.recordProgress(sendTime, sendTime.Add(progressTime))
	}
	// A server that answers its probes reports a newer epoch in them.
	return wakeTime, noWakeTime
}

// assessAttempt is assessProbes for the server of attempt. Without a suspicion, it advances attemptGroup.aliveTime. The caller holds mutex.
func (r *router) assessAttempt(chain *chainView, serverRole role, attempt *lateAttempt, activity transport.Activity, now time.Time) (found suspicion, recheckTime time.Time) {
	recheckTime = noWakeTime
	if state := &chain.load.probes[serverRole]; state.address == attempt.call.conn.address {
		allowance := estimateResendTime(attempt.sizeBytes, activity.LastProgress.Sub(attempt.call.sendTime))
		found, recheckTime = r.assessProbes(state, serverRole, allowance, now)
	}
	if found.isZero() {
		attempt.group.aliveTime = activity.LastSign
	}
	return found, recheckTime
}

// announceSuspicion wakes the calls that can act on it. Waking every call of a large backlog
// could starve the process of CPU, and so cause further suspicions.
func (m *monitor) announceSuspicion(chain *chainView) {
	chain.waiters.notifySearchers()
	for _, group := range m.groups {
		// The attempts that were woken before precede the others.
		for element := group.attempts.Back(); element != nil && getAttempt(element).reader != nil; element = element.Prev() {
			getAttempt(element).reader.Notify()
			getAttempt(element).reader = nil
		}
	}
}

// probeIfQuiet sends a probe if the server of attempt has been quiet for half as long as it has delivered no
// receipt. It returns the time by which it must be called again.
func (r *router) probeIfQuiet(chain *chainView, serverRole role, attempt *lateAttempt, activity transport.Activity, now time.Time) (wakeTime time.Time) {
	state, address := &chain.load.probes[serverRole], attempt.call.conn.address
	if state.address == address && state.pending.Call != nil {
		return noWakeTime
	}
	lastSign := activity.LastSign
	if serverRole == roleHead {
		// A stalled head still answers polls and refuses other writes.
		lastSign = activity.LastProgress
	}
	waitStart := laterTime(attempt.call.sendTime, state.receiptTime)
	quietStart := laterTime(laterTime(waitStart, lastSign), state.answerTime)
	interval := max(attempt.probeDelay, quietStart.Sub(waitStart)/2)
	if state.address == address && state.answerTime.After(state.receiptTime) && serverRole == roleHead {
		interval = max(interval, r.timers[roleHead].LimitIfUrgent(state.computeBackoff()))
	}
	quietTime := now.Sub(quietStart).Abs()
	if serverRole == roleHead {
		interval = max(interval, quietTime+r.measureOverloadDelay(now))
	}
	if interval = min(interval, r.maxProbeDelay); quietTime < interval {
		return now.Add(interval - quietTime)
	}
	// The answers count as progress, so one probe in each maxProbeDelay needs no token.
	if retryTime := r.topology.pool.budget.withdraw(placement.Probe, &budgetClaim{}, now); !retryTime.IsZero() && quietTime < r.maxProbeDelay {
		return retryTime
	}
	r.probeServer(chain, serverRole, address)
	return noWakeTime
}
