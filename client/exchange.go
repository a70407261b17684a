package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// The client looks for a newer epoch once a server has been silent or stalled for 1/pollDelayDivisor of the failure
	// timeout. Its chain removes it later, and a mere overload must not make every client connect to the other members.
	pollDelayDivisor = 3
	// A write that cannot move needs its probes only for that poll, so the first waits for 1/fixedProbeDivisor of
	// the poll's delay, and for overloadDelayMultiple times the latest latency of its own chain.
	fixedProbeDivisor = 3
	// firstPollDelay applies while the client knows no epoch, since the server may have been removed long ago.
	firstPollDelay = 200 * time.Millisecond
	// The backoff between attempts in one epoch doubles. A newer epoch ends it at once.
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// request is a message for the head or the tail of a chain.
type request interface {
	// describe returns the frame type, the payload, which may be nil or borrowed, and the number of data
	// bytes in the request or its response.
	describe() (requestType protocol.Type, payload *buffer.Buffer, sizeBytes int)
	// encode returns the body without the payload. It is valid until the next call.
	encode(epoch cluster.EpochID, isRetry bool) []byte
	// accept checks and stores a response, and takes over body.
	accept(body *buffer.Buffer) error
}

// exchange delivers one request to one chain, across failures and epoch changes.
// It never blocks: its owner calls collect and send whenever the operation wakes,
// and close at the end. Once its attempt is late, it sets no further timer: see monitor.
type exchange struct {
	operation *operation
	chain     *chainView
	request   request
	role      role
	sizeBytes int
	breaker   *circuitBreaker
	// window is nil unless the request is a write.
	window *sendWindow
	// An attempt is in flight for probeDelay before its server is probed. That server is suspected
	// for pollDelay before its chain is polled.
	probeDelay, pollDelay time.Duration
	// isWaiter is true while chain.waiters has the operation under class.
	class    waiterClass
	isWaiter bool
	// isSuspended is true while send is not called.
	isSuspended bool
	// isParked is true after an assumed failure that set no timer for a retry.
	isParked bool

	// slot is held during an attempt, and during the backoff after an overload. The write has waited for it since queueTime.
	slot      windowSlot
	queueTime time.Time
	rate      rateMember
	// breakerPosition is set while the exchange waits for a trial of breaker, and isTrial from then until its call.
	breakerPosition *turn
	isTrial         bool
	progress        progressAccount
	// suspicion is the result of the last collect.
	suspicion  suspicion
	memberRead memberRead

	// call is an attempt, or while epoch is zero a request for the first projection.
	call pooledCall
	// late is set once call has been in flight for probeDelay.
	late *lateAttempt
	// callCount counts both kinds of calls, including those that breaker refused.
	callCount int
	// epoch belongs to the last attempt.
	epoch      uint64
	retryTime  time.Time
	backoff    time.Duration
	isWatching bool
	// failureTime is that of the first failure in epoch, or zero.
	failureTime time.Time

	// isDone is true after a response or a failure that a retry cannot fix.
	isDone bool
	// err is the failure of the last call that ended. isLocalError is true if that
	// says nothing about the chain, and isTimeout if this client gave up on a silent server.
	err                     *Error
	isLocalError, isTimeout bool
	// isAmbiguous is true if an attempt that ended may have stored a record.
	isAmbiguous bool
}

// open initializes the zero exchange. Copies of one would double the stack of every waiting call.
func (e *exchange) open(o *operation, chain *chainView, r request) {
	requestType, _, sizeBytes := r.describe()
	e.operation, e.chain, e.request = o, chain, r
	e.role, e.sizeBytes = selectRole(requestType), sizeBytes
	e.breaker = &chain.breakers[e.role]
	timer := o.client.router.getTimer(e.role)
	e.probeDelay = min(timer.SelectProbeDelay(sizeBytes), o.client.router.maxProbeDelay)
	e.pollDelay = o.client.topology.clusterMap.Load().FailureTimeout() / pollDelayDivisor
	if chain.projection.Load() == nil {
		e.pollDelay = firstPollDelay
	}
	if requestType == protocol.TypeWrite {
		e.window = chain.selectWindow(sizeBytes)
	}
}

func (e *exchange) isInFlight() bool { return e.call.Call != nil }

// isQueued reports whether the next attempt waits for the window.
func (e *exchange) isQueued() bool { return e.slot.waiter != nil }

// hasNewerEpoch reports whether the chain is known to have left the epoch of the last attempt.
func (e *exchange) hasNewerEpoch() bool { return e.chain.projection.Load().ID().Number > e.epoch }

// collect ends the attempt in flight if it has a result or its epoch is over. It
// returns the time by which it must be called again.
func (e *exchange) collect(now time.Time) (wakeTime time.Time) {
	e.suspicion = suspicion{}
	if !e.isInFlight() {
		if e.isQueued() || e.rate.position != nil {
			e.reviewQueue(now)
		}
		return noWakeTime
	}
	if e.call.IsDone() || e.hasNewerEpoch() {
		e.finishCall(now)
		return noWakeTime
	}
	if e.late == nil {
		if remaining := e.probeDelay - now.Sub(e.call.sendTime).Abs(); remaining > 0 {
			return now.Add(remaining)
		}
		e.late = e.operation.client.router.addLateAttempt(e, now)
	}
	return e.reviewAttempt(now)
}

func (e *exchange) finishCall(now time.Time) {
	c := e.operation.client
	call := e.call
	if e.late != nil {
		activity := call.MeasureActivity()
		e.progress.transferTime = measureUsefulTime(activity, call.sendTime, activity.LastProgress)
	}
	e.clearCall(now)
	if e.epoch == 0 {
		e.progress.settleFailure(false)
		body, err := c.pool.finish(call, regularIdleTimeout)
		if err == nil {
			err = c.topology.acceptResponse(call.conn.address, body)
		}
		switch {
		case err != nil && !e.hasNewerEpoch():
			e.recordFailure(err, now)
		case err == nil && e.hasNewerEpoch():
			e.progress.settled = max(e.progress.settled, now.Sub(call.sendTime))
			c.router.recordProjection(call.sendTime, now)
		case err == nil:
			e.failureTime = cmp.Or(e.failureTime, now)
		}
		return
	}
	body, err := c.pool.finish(call, regularIdleTimeout)
	if err == nil {
		err = e.request.accept(body)
	}
	if err != nil {
		e.isAmbiguous = e.isAmbiguous || mayHaveStored(err)
		e.recordFailure(err, now)
		// A write keeps its slot if the queued ones would fail too, so that they stay asleep and behind it.
		isOverload := e.err.Code == ErrOverloaded && e.err.RetryAfterMilliseconds == 0
		if e.isSuspended || e.isDone || !isOverload && !e.isTimeout && !e.isLocalError {
			e.window.release(&e.slot, 0, now)
		}
		e.progress.settleFailure(e.hasNewerEpoch())
		return
	}
	latency := max(now.Sub(call.sendTime), time.Nanosecond)
	e.window.release(&e.slot, latency, now)
	e.recordRateReceipt(now)
	c.pool.budget.deposit()
	if e.chain.poller.hasDialed.Load() {
		e.chain.poller.hasDialed.Store(false)
	}
	c.pool.recordTransfer(call.conn.address, e.measureTransferBytes())
	if e.role == roleTail {
		c.router.recordRead(e.sizeBytes, latency)
		e.recordTailLatency(latency, now)
	} else if e.window != nil {
		c.router.recordReceipt(e.chain, e.class, e.sizeBytes, latency, now)
	}
	e.breaker.recordOutcome(e.epoch, nil, now)
	e.isDone = true
	e.err = nil
}

// clearCall takes the call in flight from its monitor.
func (e *exchange) clearCall(now time.Time) {
	if e.late != nil {
		e.operation.client.router.removeLateAttempt(e.chain, e.role, e.late, now)
	}
	e.call, e.late = pooledCall{}, nil
}

func (e *exchange) recordFailure(err error, now time.Time) {
	c := e.operation.client
	e.failureTime = cmp.Or(e.failureTime, now)
	e.err = classifyError(err)
	e.isLocalError = isLocalFailure(err)
	e.isTimeout = isTimeout(err) || errors.Is(err, transport.ErrAbandoned)
	c.topology.observeProjection(e.err.Projection)
	e.isDone = e.isDecisive(e.err)
	// Any other refusal may be specific to this request.
	if _, hasCode := errors.AsType[*Error](err); !e.isDone && !e.isLocalError && !e.isTimeout && (!hasCode || e.err.Code == ErrWrongEpoch) {
		e.breaker.recordOutcome(e.epoch, e.err, now)
	} else {
		e.breaker.recordOutcome(e.epoch, nil, now)
	}
	e.scheduleRetry(now)
}

// isDecisive reports whether no retry can change failure. A listing that names an old cluster map must start again with the new one.
func (e *exchange) isDecisive(failure *Error) bool {
	listing, isListing := e.request.(*listRequest)
	return !isRetryable(failure.Code) || isListing && failure.MapVersion > listing.MapVersion
}

func (e *exchange) scheduleRetry(now time.Time) {
	e.backoff = min(max(2*e.backoff, minBackoff), maxBackoff)
	if e.isLocalError {
		e.backoff = maxBackoff
	}
	delay := e.backoff
	if e.err.RetryAfterMilliseconds > 0 && !e.isSuspended {
		e.recordRateRefusal(now)
		e.backoff, delay = 0, 0
	}
	e.retryTime = now.Add(addJitter(e.operation.client.runtime, delay))
}

// suspectsNewerEpoch reports whether an epoch that the client does not know yet could
// explain why there is no result.
func (e *exchange) suspectsNewerEpoch() bool {
	if e.err == nil {
		return e.callCount > 0 && !e.hasNewerEpoch()
	}
	return e.err.Code != ErrOverloaded && !e.isLocalError && !e.hasNewerEpoch()
}

// send starts a call if none is in flight and one is due. It returns the time by which
// collect and send must be called again.
func (e *exchange) send(now time.Time) (wakeTime time.Time) {
	if e.isDone || e.isInFlight() {
		return noWakeTime
	}
	wakeTime = e.watchIfRefused(now)
	e.isParked = false
	// Watching before loading ensures that no update is missed.
	projection := e.chain.projection.Load()
	isReadOnly := e.class != classFixed && !e.isAmbiguous && projection != nil && !projection.IsWritable()
	switch {
	case e.isDone:
		return now
	case projection.ID().Number > e.epoch && isReadOnly:
		e.assumeFailure(protocol.Errorf(ErrUnavailable, "epoch %d has one member, and takes no writes", projection.Epoch), projection.Epoch, now)
		e.isParked = true
		return now
	case projection.ID().Number > e.epoch:
		e.backoff = 0
		e.failureTime = time.Time{}
		e.unwatchChain()
	case now.Before(e.retryTime):
		return earlierTime(wakeTime, e.retryTime)
	case isReadOnly, projection == nil && e.isWatching:
		e.isParked = true
		return wakeTime
	}
	if retryTime := e.awaitAdmission(projection, now); !retryTime.IsZero() {
		return earlierTime(wakeTime, retryTime)
	}
	e.isTrial = false
	e.callCount++
	if projection == nil {
		e.requestProjection()
	} else {
		e.startAttempt(projection)
	}
	return now.Add(e.probeDelay)
}

// awaitAdmission returns zero once the breaker, the rate quota and the window admit a call.
// Otherwise it returns the time for the next try, unless the operation is notified first.
func (e *exchange) awaitAdmission(projection *cluster.Projection, now time.Time) (retryTime time.Time) {
	if e.isQueued() && !e.acquireWindow(now) {
		return e.selectQueuedWakeTime(now)
	}
	if epoch := projection.ID().Number; !e.isTrial {
		wasRefused := e.breakerPosition != nil && e.epoch == epoch
		var failure *Error
		if e.isTrial, failure, retryTime = e.breaker.admitCall(&e.breakerPosition, e.operation, epoch, now); failure != nil {
			e.assumeFailure(failure, epoch, now)
			e.isParked = retryTime.Equal(noWakeTime)
			if !wasRefused {
				return now
			}
			return retryTime
		}
	}
	if retryTime = e.awaitRateTurn(projection.ID().Number, now); retryTime.IsZero() && projection != nil && !e.acquireWindow(now) {
		return e.selectQueuedWakeTime(now)
	}
	return retryTime
}

// selectQueuedWakeTime returns the wake time of a write that acquireWindow has queued or ended.
func (e *exchange) selectQueuedWakeTime(now time.Time) (wakeTime time.Time) {
	if e.isDone {
		return now
	}
	return noWakeTime
}

// assumeFailure stands for an attempt in epoch that would have failed with err.
func (e *exchange) assumeFailure(err *Error, epoch uint64, now time.Time) {
	e.window.release(&e.slot, 0, now)
	e.callCount++
	e.epoch = epoch
	e.err = err
	e.isLocalError = false
	e.isTimeout = false
	e.failureTime = cmp.Or(e.failureTime, now)
}

// watchIfRefused looks for a newer epoch if that could explain the last failure. It returns the time by which it must be called again.
func (e *exchange) watchIfRefused(now time.Time) (wakeTime time.Time) {
	// The writes in flight watch the chain for the queued ones.
	if e.isQueued() || e.rate.position != nil || !e.suspectsNewerEpoch() {
		e.unwatchChain()
		return noWakeTime
	}
	if remaining := refusedPollDelay - now.Sub(e.failureTime).Abs(); e.class != classFixed && remaining > 0 {
		return now.Add(remaining)
	}
	if outcome := e.watchChain(); e.epoch == 0 && outcome.err != nil {
		e.err = outcome.err
		e.isDone = outcome.isFatal()
	}
	return noWakeTime
}

// wait blocks the owner of e until wakeTime or a notification. An exchange that waits for more than a
// prompt response first joins the waiters of its chain, and returns at once, so that it misses no event.
func (e *exchange) wait(wakeTime time.Time) {
	o := e.operation
	isPrompt := e.isInFlight() && e.late == nil || e.memberRead.tailDelay > 0
	if !isPrompt && !e.isWaiter {
		e.isWaiter = true
		e.chain.waiters.add(e.class, o)
		return
	}
	o.waitForEvent(earlierTime(wakeTime, o.findRerouteTime()), e.isInFlight())
}

func (e *exchange) stopWaiting() {
	if e.isWaiter {
		e.isWaiter = false
		e.chain.waiters.remove(e.class, e.operation)
	}
}

// requestProjection asks the server that most likely has the request's role, so that a
// healthy chain costs no extra connection.
func (e *exchange) requestProjection() {
	c := e.operation.client
	e.call = c.pool.start(c.topology.locateServer(e.chain, e.role), protocol.TypeTopology, c.topology.encodeRequest(0, 0), nil, e.operation.signal)
}

// startAttempt marks a write as a retry only if an earlier attempt may have been stored,
// because the head has to look a retry up.
func (e *exchange) startAttempt(projection *cluster.Projection) {
	o := e.operation
	requestType, payload, _ := e.request.describe()
	e.markRepeatCheck(projection.Epoch)
	prefix := e.request.encode(projection.ID(), e.isAmbiguous)
	conn := o.client.pool.acquireForTransfer(selectMember(projection, e.role).Address, e.measureTransferBytes())
	e.call = o.client.pool.startOn(conn, admission.ExtractTag(o.ctx), requestType, prefix, payload.Share(), o.signal)
	e.epoch = projection.Epoch
	if e.class == classFixed && e.window != nil {
		delay := max(e.probeDelay, e.pollDelay/fixedProbeDivisor, overloadDelayMultiple*e.window.findRecentLatency(e.call.sendTime))
		e.probeDelay = min(delay, o.client.router.maxProbeDelay)
	}
}

func (e *exchange) watchChain() pollOutcome {
	e.isWatching = true
	return e.chain.poller.watch(e.operation.signal)
}

func (e *exchange) unwatchChain() {
	if e.isWatching {
		e.isWatching = false
		e.chain.poller.unwatch(e.operation.signal)
	}
}

// suspend is for an exchange on which send is not called for a while.
func (e *exchange) suspend() {
	e.isSuspended = true
	e.unwatchChain()
	e.breaker.leave(&e.breakerPosition)
	e.isTrial = false
	e.stopWaiting()
	e.leaveRateQueue()
	if e.isQueued() {
		e.progress.settle()
	}
	if !e.isInFlight() {
		e.window.release(&e.slot, 0, time.Time{})
	}
}

// close cancels and abandons the attempt in flight, if any.
func (e *exchange) close() {
	// The search for a newer epoch must outlast an operation with a short timeout, or each one would start it over.
	if o := e.operation; !e.isDone && (e.isWatching || !e.suspicion.isZero()) && !e.hasNewerEpoch() && !o.client.runtime.Now().Before(o.deadline) {
		e.chain.poller.refresh()
	}
	e.suspend()
	e.cancelMemberRead()
	if !e.isInFlight() {
		return
	}
	e.call.Cancel()
	body, err := e.operation.client.pool.finish(e.call, regularIdleTimeout)
	body.Release()
	e.clearCall(e.operation.client.runtime.Now())
	e.window.release(&e.slot, 0, time.Time{})
	e.isAmbiguous = e.isAmbiguous || e.epoch > 0 && (err == nil || !errors.Is(err, ErrOverloaded))
}

// describeFailure returns the most informative error of an exchange that is not done.
func (e *exchange) describeFailure() *Error {
	c := e.operation.client
	if e.isQueued() && e.progress.current > 0 && e.suspicion.isZero() && e.window.isAdvancing(c.timeout/2, c.runtime.Now()) {
		return protocol.Errorf(ErrOverloaded, "the write was still waiting behind earlier ones to chain %d", e.chain.id)
	}
	if e.rate.position != nil && e.suspicion.isZero() && (e.err == nil || e.err.RetryAfterMilliseconds == 0) {
		return protocol.Errorf(ErrOverloaded, "the write was still waiting for the rate quota of %q at chain %d", e.rate.queue.quotaName, e.chain.id)
	}
	if (e.isQueued() || e.rate.position != nil) && e.err == nil {
		return protocol.Errorf(ErrUnavailable, "no response from chain %d to earlier writes", e.chain.id)
	}
	if e.isInFlight() && e.err == nil {
		return protocol.Errorf(ErrUnavailable, "no response from server %s of chain %d in epoch %d", e.call.conn.address, e.chain.id, e.epoch)
	}
	if e.err == nil {
		return protocol.Errorf(ErrUnavailable, "no server of chain %d reported an epoch", e.chain.id)
	}
	return protocol.Errorf(e.err.Code, "chain %d: %s", e.chain.id, e.err.Message)
}

// callChain delivers r to one chain, and waits out failures until the deadline.
// isAmbiguous reports whether a failed write may still become visible.
func (o *operation) callChain(chainID uint32, r request) (isAmbiguous bool, err error) {
	c := o.client
	if c.direct != nil {
		return false, o.callDirect(r)
	}
	if _, err := o.findMapWithChain(uint64(chainID)); err != nil {
		return false, err
	}
	if read, isRead := r.(*readRequest); isRead {
		if isAnswered, err := o.tryLocalRead(chainID, read); isAnswered {
			return false, err
		}
	}
	var e exchange
	e.open(o, c.topology.findChain(chainID), r)
	err = e.run()
	e.close()
	isFenced := e.err != nil && e.err.IsFenced
	return e.isAmbiguous && !isFenced, err
}

func (e *exchange) run() error {
	o := e.operation
	for baseDeadline := o.deadline; ; {
		now := o.client.runtime.Now()
		wakeTime := e.collect(now)
		e.creditMemberTransfer()
		o.extendDeadline(baseDeadline, e.measureProgressTime())
		memberWakeTime, isTailDeferred := e.readFromMembers(now)
		if e.isDone && e.err == nil {
			return nil
		} else if e.isDone {
			return e.err
		}
		if cause := o.checkExpiry(now); cause != nil {
			return newExpiryError(cause, e.describeFailure())
		}
		if e.err != nil && !e.isInFlight() {
			if timeout, isSet := protocol.ExtractRetryTimeout(o.ctx); isSet {
				if now.Sub(o.startTime) >= timeout {
					return e.describeFailure()
				}
				wakeTime = earlierTime(wakeTime, o.startTime.Add(timeout))
			}
		}
		if e.shouldReroute(now) {
			return errRerouted
		}
		if !isTailDeferred {
			wakeTime = earlierTime(wakeTime, e.send(now))
		}
		e.wait(earlierTime(wakeTime, memberWakeTime))
	}
}

func (o *operation) callDirect(r request) error {
	if err := o.checkDirectCluster(); err != nil {
		return err
	}
	requestType, payload, _ := r.describe()
	body, err := o.callServer(o.client.direct.address, requestType, r.encode(o.client.direct.epoch, false), payload.Share(), o.deadline)
	if err != nil {
		return o.classifyFailure(err)
	}
	return r.accept(body)
}

// callServer sends one request and waits for its response until deadline. It takes
// over one reference to payload, which may be nil. A transport failure has no code.
func (o *operation) callServer(address string, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, deadline time.Time) (*buffer.Buffer, error) {
	c := o.client
	if cause := o.checkExpiry(c.runtime.Now()); cause != nil {
		payload.Release()
		return nil, newExpiryError(cause, nil)
	}
	call := c.pool.start(address, requestType, prefix, payload, o.signal)
	for now := c.runtime.Now(); !call.IsDone() && now.Before(deadline) && o.checkExpiry(now) == nil; now = c.runtime.Now() {
		o.wait(deadline)
	}
	return c.pool.finish(call, regularIdleTimeout)
}

// decodeJSON decodes and releases the body of a response.
func decodeJSON(body *buffer.Buffer, value any) error {
	defer body.Release()
	if err := json.Unmarshal(body.Bytes, value); err != nil {
		return protocol.Errorf(ErrUnavailable, "malformed response: %v", err)
	}
	return nil
}
