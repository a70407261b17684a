package client

import (
	"context"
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
	pending pooledCall
	// sendTime and answerTime belong to the last probe that ended.
	sendTime, answerTime time.Time
	// isInconclusive marks a failure that an overload of either side can cause.
	hasFailed, isInconclusive bool
	// load is nil after a failure, and from a server of the first release.
	load *protocol.Load
	// stallTime is when the head began to report a stall, or zero. A receipt resets it.
	stallTime, receiptTime time.Time
	// silenceStart is the send time of the first of consecutive probes that have timed out, or zero. A receipt resets it.
	silenceStart time.Time
	// watchers are notified when pending ends.
	watchers []platform.Signal
}

// suspicion is the reason to believe that a server does not serve its requests. The zero
// value is none.
type suspicion struct {
	// since is when the unanswered probe was sent, or the stall was first reported.
	since time.Time
	// isSilent is false if the server answers and reports a stall.
	isSilent bool
	// earlierSilence is how long earlier probes had gone unanswered at since. Each timeout starts a new suspicion.
	earlierSilence time.Duration
}

func (s suspicion) isZero() bool { return s.since.IsZero() }

// probeIfQuiet sends a probe to address if interval has passed since quietStart, the last
// receipt and the last probe, and notifies watcher when that ends. It returns the time by
// which it must be called again.
func (r *router) probeIfQuiet(chain *chainView, serverRole role, address string, quietStart time.Time, interval time.Duration, now time.Time, watcher platform.Signal) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &chain.load.probes[serverRole]
	dueTime := laterTime(quietStart, laterTime(state.receiptTime, state.answerTime)).Add(interval)
	if state.address == address && state.answerTime.After(state.receiptTime) && serverRole == roleHead {
		dueTime = laterTime(dueTime, state.answerTime.Add(min(state.computeBackoff(), r.maxProbeDelay)))
	}
	if now.Before(dueTime) {
		return dueTime
	}
	r.probeServer(chain, serverRole, address)
	state.addWatcher(watcher)
	return now.Add(interval)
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
func (s *probeState) computeMoveTime(suspicionStart time.Time, usualDelay time.Duration) time.Time {
	roundTrip := s.answerTime.Sub(s.sendTime)
	var queueDelay time.Duration
	if s.load != nil {
		queueDelay = s.load.QueueDelay
	}
	slowAnswerDelay := min(slowAnswerMultiple*max(roundTrip+queueDelay-usualDelay, 0), maxSlowAnswerDelay)
	return laterTime(s.answerTime.Add(roundTrip), suspicionStart.Add(queueDelay+slowAnswerDelay))
}

// addWatcher ignores nil.
func (s *probeState) addWatcher(watcher platform.Signal) {
	if count := len(s.watchers); watcher != nil && s.pending.Call != nil && (count == 0 || s.watchers[count-1] != watcher) {
		s.watchers = append(s.watchers, watcher)
	}
}

// probeServer sends a probe to address, unless one is in flight.
func (r *router) probeServer(chain *chainView, serverRole role, address string) {
	t := r.topology
	state := &chain.load.probes[serverRole]
	if state.address != address {
		*state = probeState{address: address, watchers: state.watchers}
	}
	if state.pending.Call != nil || t.pool.isClosed.Load() {
		return
	}
	signal := t.runtime.NewSignal()
	call := t.pool.start(address, protocol.TypeTopology, t.encodeRequest(chain.projection.Load().ID().Number, 0), nil, signal)
	state.pending = call
	timeout := r.timers[serverRole].SilenceTimeout()
	t.runtime.Go(func() {
		r.waitForProbe(chain, call, signal, timeout)
		r.finishProbe(chain, serverRole, call)
	})
}

// findQuietStart returns the time from which the lack of an answer to probe counts as silence.
// It may be in the future.
func findQuietStart(probe pooledCall) time.Time {
	activity := probe.MeasureActivity()
	return laterTime(probe.sendTime, laterTime(activity.LastSign, activity.NextNotice))
}

// waitForProbe returns once call has ended. It closes a connection that stays silent, since
// a new one recovers from a partition at once, whereas TCP's retransmissions back off.
func (r *router) waitForProbe(chain *chainView, call pooledCall, signal platform.Signal, timeout time.Duration) {
	runtime := r.topology.runtime
	for wasSilent := false; !call.IsDone(); {
		now := runtime.Now()
		quietTime := now.Sub(findQuietStart(call))
		if quietTime < -disconnectTimeout {
			quietTime = -quietTime // The clock has stepped back.
		}
		isSilent := quietTime >= timeout
		if isSilent && !wasSilent {
			chain.forEachWindow((*sendWindow).notifySearcher)
		}
		wasSilent = isSilent
		wakeTime := now.Add(timeout - quietTime)
		if isSilent {
			wakeTime = now.Add(min(disconnectTimeout-quietTime, time.Second))
		}
		if quietTime >= disconnectTimeout {
			call.DisconnectIfStalled(disconnectTimeout)
			wakeTime = now.Add(recheckInterval)
		}
		waitWithGrace(context.Background(), runtime, signal, wakeTime, wakeTime.Add(maxGrace))
	}
}

func (r *router) finishProbe(chain *chainView, serverRole role, call pooledCall) {
	t := r.topology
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &chain.load.probes[serverRole]
	if state.pending.Call != call.Call {
		return // Another server has the role.
	}
	for _, watcher := range state.watchers {
		watcher.Notify()
	}
	state.watchers = nil
	state.pending = pooledCall{}
	if errors.Is(err, transport.ErrAbandoned) {
		return
	}
	state.sendTime = call.sendTime
	state.answerTime = now
	state.hasFailed = err != nil
	state.isInconclusive = isTimeout(err) || isLocalFailure(err)
	state.load = response.Load
	if !isTimeout(err) {
		state.silenceStart = time.Time{}
	} else if state.silenceStart.IsZero() {
		state.silenceStart = call.sendTime
	}
	if err == nil {
		r.timers[serverRole].ObserveSilence(now.Sub(quietStart))
	}
	if serverRole == roleHead {
		r.applyHeadProbe(chain, now)
	}
}

// applyHeadProbe updates the chain's stall and avoidance from the probe that has just ended.
func (r *router) applyHeadProbe(chain *chainView, now time.Time) {
	state := &chain.load.probes[roleHead]
	observePeakLatency(chain, state.measureDelay(), now)
	r.outage.recordProbe(chain)
	// A head of the first release does not say whether its chain commits.
	mayBeStalled := !state.hasFailed && (state.load == nil || state.load.IsStalled)
	if !mayBeStalled {
		state.stallTime = time.Time{}
	} else if state.stallTime.IsZero() {
		state.stallTime = now
		chain.forEachWindow((*sendWindow).notifySearcher)
	}
	switch {
	case state.hasFailed:
	case state.load != nil && state.load.IsFull:
		r.startAvoidance(chain, causeFull, now)
	case r.mayStillBeSlow(chain, now):
	case state.acceptsWrites() && chain.load.avoidance.needsProbe:
		chain.load.avoidance = avoidance{}
	}
}

// mayStillBeSlow reports whether appends should keep avoiding a chain whose head has just answered a probe. A starved head
// answers at once while it is idle, so only its own report counts. Once the other chains are late too, its capacity is needed.
func (r *router) mayStillBeSlow(chain *chainView, now time.Time) bool {
	a, load := &chain.load.avoidance, chain.load.probes[roleHead].load
	isStarved := load != nil && load.IsStarved && r.timers[roleHead].ProbeDelay() < minLateAge
	return isStarved || a.cause == causeLatency && now.Sub(a.startTime).Abs() < a.minInterval/2
}

func (s *probeState) acceptsWrites() bool {
	return !s.hasFailed && (s.load == nil || !s.load.IsStalled && !s.load.IsFull)
}

// assessServer reports whether the server at address is silent or stalled. A probe counts
// as unanswered allowance later than usual. Without a suspicion, recheckTime is when one
// may arise without a notification, or zero.
func (r *router) assessServer(chain *chainView, serverRole role, address string, allowance time.Duration, now time.Time) (found suspicion, recheckTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &chain.load.probes[serverRole]
	if state.address != address {
		return suspicion{}, time.Time{}
	}
	if probe := state.pending; probe.Call != nil {
		quietStart := findQuietStart(probe)
		recheckTime = quietStart.Add(r.timers[serverRole].SilenceTimeout() + allowance)
		if !now.Before(recheckTime) && !probe.IsDone() {
			found = suspicion{since: quietStart, isSilent: true}
			if !state.silenceStart.IsZero() {
				found.earlierSilence = quietStart.Sub(state.silenceStart).Abs()
			}
			return found, time.Time{}
		}
	}
	if now.Sub(state.answerTime) < 2*r.maxProbeDelay {
		found.since = state.stallTime
	}
	return found, recheckTime
}
