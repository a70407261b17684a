package client

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// A probe is a topology request on the connection that carries the data. A running server
// answers it at once, however long it holds other requests, or sends notices while the probe
// waits behind them. So a connection that stays quiet after a probe has a server that is
// paused, dead or cut off. See journal/flow-control.md.

// An alternative that answers later than usual is itself short of processors, as the suspected
// server probably is. That one then gets slowAnswerMultiple times the excess, up to maxSlowAnswerDelay.
const (
	slowAnswerMultiple = 6
	maxSlowAnswerDelay = time.Second
)

// The backoff of probes starts at minBusyDelay, and is still short when a head reports a stall, so that it delays no move.
const minBusyDelay = 150 * time.Millisecond

// A head that is short of processors may keep committing, and never be silent for long. A client with a stream takes it for
// slow during slowLifetime after an answer that followed minSlowSilence, or that took minSlowAnswerDelay and reports late timers.
// So it does after one with an overdue queue, since a chain with a slow later member also keeps committing. See journal/follower-lag.md.
const (
	minSlowAnswerDelay = 100 * time.Millisecond
	minSlowSilence     = 200 * time.Millisecond
	slowLifetime       = 2 * time.Second
)

// selectMaxProbeDelay leaves room for several probes within timeout, since their answers count as progress.
func selectMaxProbeDelay(timeout time.Duration) time.Duration {
	return min(max(timeout/4, time.Second), placement.MaxProbeDelay)
}

// role selects a member of a chain.
type role int

const (
	roleHead role = iota
	roleTail
	roleCount
)

func selectRole(requestType protocol.Type) role {
	if requestType.IsForHead() {
		return roleHead
	}
	return roleTail
}

// probeState is what the probes of one role of a chain have shown. router.mutex guards it.
type probeState struct {
	address string
	// pending is the probe in flight, if any.
	pending    pooledCall
	resumption resumption
	// isDialCharged is true if the budget has paid a dial for pending.
	isDialCharged bool
	// sendTime and answerTime belong to the last probe that ended.
	sendTime, answerTime time.Time
	// isInconclusive marks a failure that an overload of either side can cause.
	hasFailed, isInconclusive bool
	// load is nil after a failure, and from a server of the first release.
	load *protocol.Load
	// stallTime is when the head began to report a stall, or zero. A receipt resets it.
	stallTime, receiptTime time.Time
	// slowStart and slowTime are those of the first and the last of the recent answers of a slow head.
	slowStart, slowTime time.Time
	// watchers are notified when pending ends.
	watchers signalSet
}

// suspicion is the reason to believe that a server does not serve its requests. The zero
// value is none.
type suspicion struct {
	// since is when the unanswered probe was sent, or the stall was first reported.
	since time.Time
	// isSilent is false if the server answers and reports a stall.
	isSilent bool
	// isSlow is true if it reports none, and is only slow.
	isSlow bool
	// refusal is causeStall unless the chain has refused an attempt.
	refusal avoidanceCause
}

func (s suspicion) isZero() bool { return s.since.IsZero() }

func (s *probeState) isSlow(now time.Time) bool { return now.Sub(s.slowTime).Abs() < slowLifetime }

// recordSlowness follows an answer before which the connection was quiet for quietTime.
func (s *probeState) recordSlowness(timer *placement.ProbeTimer, quietTime time.Duration, now time.Time) {
	if quietTime < minSlowSilence && !timer.IsOverdue(s.load.QueueDelay) && (!s.load.IsStarved || now.Sub(s.sendTime) < minSlowAnswerDelay) {
		return
	}
	if !s.isSlow(now) {
		s.slowStart = s.sendTime
	}
	s.slowTime = now
}

// computeBackoff returns the time without a probe that the last answer calls for. The probes
// of thousands of clients would otherwise take the CPU that a busy head needs for their writes.
func (s *probeState) computeBackoff() time.Duration {
	return 2 * max(s.measureDelay()-minBusyDelay, 0)
}

// measureDelay returns how long a small write would take by the last answer, or zero if that is unknown.
func (s *probeState) measureDelay() time.Duration {
	if s.load == nil {
		return 0
	}
	return s.load.QueueDelay + s.answerTime.Sub(s.sendTime)
}

// computeMoveTime returns when the last answer shows that this chain does better than one that has
// been suspected since suspicionStart. The suspicion must outlast its round trip and its queue.
func (s *probeState) computeMoveTime(suspicionStart time.Time, timer *placement.ProbeTimer) time.Time {
	roundTrip := s.answerTime.Sub(s.sendTime)
	var queueDelay time.Duration
	if s.load != nil {
		queueDelay = s.load.QueueDelay
	}
	slowAnswerDelay := min(slowAnswerMultiple*max(roundTrip+queueDelay-timer.ProbeDelay(), 0), maxSlowAnswerDelay)
	return laterTime(s.answerTime.Add(roundTrip), suspicionStart.Add(queueDelay+timer.LimitIfUrgent(slowAnswerDelay)))
}

func (s *probeState) addWatcher(watcher platform.Signal) {
	if s.pending.Call != nil {
		s.watchers.add(watcher)
	}
}

// probeHead probes a head at which the client has no attempt, if the budget admits that. It returns zero
// if a probe is in flight, and otherwise the time for the next try. claim is nil for background work. The caller holds mutex.
func (r *router) probeHead(chain *chainView, claim *budgetClaim, now time.Time) (retryTime time.Time) {
	pool, state := r.topology.pool, &chain.load.probes[roleHead]
	address := r.topology.locateServer(chain, roleHead)
	if state.address == address && state.pending.Call != nil {
		return time.Time{}
	}
	expense := placement.Dial
	if pool.hasSession(address) {
		expense = placement.Trial
		if claim != nil && r.timers[roleHead].IsUrgent() {
			expense = placement.Probe
		}
	}
	if retryTime = pool.budget.withdraw(expense, claim, now); retryTime.IsZero() {
		r.probeServer(chain, roleHead, address)
		if state.isDialCharged = expense == placement.Dial && state.pending.Call != nil; state.isDialCharged {
			pool.trackDial(state.pending)
		}
	}
	return retryTime
}

// probeServer sends a probe to address, and abandons one to a former server of the role. The caller holds mutex.
func (r *router) probeServer(chain *chainView, serverRole role, address string) {
	t := r.topology
	state := &chain.load.probes[serverRole]
	if state.address != address {
		if state.pending.Call != nil {
			body, _ := t.pool.finish(state.pending, regularIdleTimeout)
			body.Release()
			t.pool.endResumption(state.pending, &state.resumption, false)
		}
		*state = probeState{address: address, watchers: state.watchers, receiptTime: state.receiptTime}
	}
	if !t.pool.isClosed.Load() {
		state.isDialCharged = false
		state.pending = t.pool.start(address, protocol.TypeTopology, t.encodeRequest(chain.projection.Load().ID().Number, 0), nil, r.wakeMonitor(chain, serverRole))
	}
}

// findQuietStart returns the time from which the lack of an answer to probe counts as silence.
// It may be in the future.
func findQuietStart(probe pooledCall) time.Time {
	activity := probe.MeasureActivity()
	return laterTime(probe.sendTime, laterTime(activity.LastSign, activity.NextNotice))
}

// measureQuietTime returns the time since findQuietStart, which may be negative.
func measureQuietTime(probe pooledCall, now time.Time) time.Duration {
	quietTime := now.Sub(findQuietStart(probe))
	if quietTime < -disconnectTimeout {
		return -quietTime // The clock has stepped back.
	}
	return quietTime
}

// collectProbe applies the result of the probe in flight, if it has one.
func (r *router) collectProbe(chain *chainView, serverRole role) {
	t, state := r.topology, &chain.load.probes[serverRole]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call := state.pending
	if call.Call == nil || !call.IsDone() {
		return
	}
	quietStart := laterTime(call.sendTime, call.MeasureActivity().LastProgress)
	var response protocol.TopologyResponse
	body, err := t.pool.finish(call, regularIdleTimeout)
	if err == nil {
		err = decodeJSON(body, &response)
	}
	if err == nil {
		err = t.observeResponse(call.conn.address, &response)
	}
	now := t.runtime.Now()
	state.watchers.notify()
	state.watchers = signalSet{}
	state.pending = pooledCall{}
	t.pool.endResumption(call, &state.resumption, err == nil)
	if errors.Is(err, transport.ErrAbandoned) {
		return
	}
	state.sendTime = call.sendTime
	state.answerTime = now
	state.hasFailed = err != nil
	state.isInconclusive = isTimeout(err) || isLocalFailure(err)
	state.load = response.Load
	if err == nil {
		r.timers[serverRole].ObserveSilence(now.Sub(quietStart))
	}
	if r.timers[serverRole].HasStream && state.load != nil {
		state.recordSlowness(&r.timers[serverRole], now.Sub(quietStart), now)
	}
	// A chain that lacks members is not restarting, so its handshake delays no epoch.
	isReadOnly := err == nil && chain.projection.Load() != nil && !hasWritableEpoch(chain)
	if state.isDialCharged && (isReadOnly || isRefusedDial(err)) {
		t.pool.budget.refund()
	} else if state.isDialCharged && state.load != nil && state.load.IsStalled {
		r.search.stalledDialTime = now
	}
	if serverRole == roleHead {
		r.applyHeadProbe(chain, now)
	}
}

// applyHeadProbe updates the chain's stall and avoidance from the probe that has just ended.
func (r *router) applyHeadProbe(chain *chainView, now time.Time) {
	state := &chain.load.probes[roleHead]
	r.search.recordProbe(chain)
	// A head of the first release does not say whether its chain commits.
	mayBeStalled := !state.hasFailed && (state.load == nil || state.load.IsStalled || r.timers[roleHead].IsOverdue(state.load.QueueDelay))
	if !mayBeStalled {
		state.stallTime = time.Time{}
	} else if state.stallTime.IsZero() {
		state.stallTime = now
	}
	switch a := &chain.load.avoidance; {
	case state.hasFailed:
	case state.load != nil && state.load.IsFull:
		r.startAvoidance(chain, causeFull, now)
	case state.acceptsWrites() && !state.isSlow(now) && (a.needsProbe || a.cause == causeSkipped):
		*a = avoidance{}
	}
}

func (s *probeState) acceptsWrites() bool {
	return !s.hasFailed && (s.load == nil || !s.load.IsStalled && !s.load.IsFull)
}

// assessProbes reports whether the server of state is silent or stalled. A probe counts as unanswered allowance later
// than usual. recheckTime is when it will be, or noWakeTime. The caller holds mutex.
func (r *router) assessProbes(state *probeState, serverRole role, allowance time.Duration, now time.Time) (found suspicion, recheckTime time.Time) {
	recheckTime = noWakeTime
	if probe := state.pending; probe.Call != nil && !probe.IsDone() {
		remaining := r.timers[serverRole].SilenceTimeout() + allowance - measureQuietTime(probe, now)
		if remaining <= 0 {
			return suspicion{since: findQuietStart(probe), isSilent: true}, noWakeTime
		}
		recheckTime = now.Add(remaining)
	}
	if now.Sub(state.answerTime) < 2*r.maxProbeDelay {
		found.since = state.stallTime
	}
	if state.isSlow(now) {
		found = suspicion{since: state.slowStart, isSlow: true}
	}
	return found, recheckTime
}
