package client

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// minPollDelay is how long a request is in flight before the client looks for a
	// newer epoch, unless its recent appends were slow too.
	minPollDelay = 200 * time.Millisecond
	// silenceTimeout is how long a small request is in flight, with no response of
	// any kind on its connection, before the client connects again.
	silenceTimeout = 3 * time.Second
	// The backoff between attempts in one epoch doubles. A newer epoch ends it at once.
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// request is a message for the head or the tail of a chain.
type request interface {
	// describe returns the frame type, the payload or nil, and the number of data
	// bytes in the request or its response.
	describe() (requestType protocol.Type, payload *buffer.Buffer, sizeBytes int)
	// encode returns the body without the payload. It is valid until the next call.
	encode(epoch cluster.EpochID, isRetry bool) []byte
	// accept checks and stores a response, and takes over body.
	accept(body *buffer.Buffer) error
}

// exchange delivers one request to one chain, across failures and epoch changes.
// It never blocks: its owner calls collect and send whenever the operation wakes,
// and close at the end.
type exchange struct {
	operation *operation
	chain     *chainView
	request   request
	breaker   *circuitBreaker
	// idleTimeout is how long the connection stays open afterwards.
	idleTimeout time.Duration
	// pollDelay is how long an attempt is in flight before the chain is polled.
	pollDelay time.Duration

	// call is an attempt, or while epoch is zero a request for the first projection.
	call pooledCall
	// callCount counts both kinds of calls, including those that breaker refused.
	callCount int
	// epoch belongs to the last attempt.
	epoch      uint64
	retryTime  time.Time
	backoff    time.Duration
	isWatching bool

	// isDone is true after a response or a failure that a retry cannot fix.
	isDone bool
	// err is the failure of the last call that ended. isLocalError is true if that
	// says nothing about the chain.
	err          *Error
	isLocalError bool
	// isAmbiguous is true if an attempt that ended may have stored a record.
	isAmbiguous bool
}

func (o *operation) newExchange(chain *chainView, r request) exchange {
	requestType, _, sizeBytes := r.describe()
	breaker := &chain.tailBreaker
	if requestType.IsForHead() {
		breaker = &chain.headBreaker
	}
	pollDelay := max(minPollDelay, o.client.router.computeStallTimeout(sizeBytes))
	return exchange{operation: o, chain: chain, request: r, breaker: breaker, idleTimeout: regularIdleTimeout, pollDelay: pollDelay}
}

func (e *exchange) isInFlight() bool { return e.call.Call != nil }

// hasNewerEpoch reports whether the chain is known to have left the epoch of the last attempt.
func (e *exchange) hasNewerEpoch() bool { return e.chain.projection.Load().ID().Number > e.epoch }

// collect ends the attempt in flight if it has a result or its epoch is over. It
// returns the time by which it must be called again.
func (e *exchange) collect(now time.Time) (wakeTime time.Time) {
	if !e.isInFlight() {
		return e.operation.deadline
	}
	if pollTime := e.call.sendTime.Add(e.pollDelay); now.Before(pollTime) {
		wakeTime = pollTime
	} else if !e.call.IsDone() {
		wakeTime = now.Add(recheckInterval)
		e.watchChain()
		e.disconnectIfSilent(now)
	}
	if e.call.IsDone() || e.hasNewerEpoch() {
		e.finishCall(now)
		return e.operation.deadline
	}
	return wakeTime
}

// disconnectIfSilent is the only cause of a second attempt in the same epoch while
// the first may be alive. Each one gives a large request more time, for slow links.
func (e *exchange) disconnectIfSilent(now time.Time) {
	_, _, sizeBytes := e.request.describe()
	timeout := silenceTimeout + placement.EstimateTransferTime(sizeBytes)<<min(2+e.callCount, 9)
	if now.Sub(e.call.sendTime) >= timeout {
		e.call.conn.DisconnectIfSilent(timeout)
	}
}

func (e *exchange) finishCall(now time.Time) {
	c := e.operation.client
	call := e.call
	e.call = pooledCall{}
	if e.epoch == 0 {
		// The connection stays open briefly, since the request most likely goes there next.
		body, err := c.pool.finish(call, fallbackIdleTimeout)
		if err == nil {
			err = c.topology.acceptResponse(call.conn.address, body)
		}
		if err != nil && !e.hasNewerEpoch() {
			e.recordFailure(err, now)
		}
		return
	}
	body, err := c.pool.finish(call, e.idleTimeout)
	if err == nil {
		err = e.request.accept(body)
	}
	if err != nil {
		e.isAmbiguous = e.isAmbiguous || mayHaveStored(err)
		e.recordFailure(err, now)
		return
	}
	if requestType, _, sizeBytes := e.request.describe(); requestType == protocol.TypeWrite && c.router.recordReceipt(e.chain, sizeBytes, call.sendTime, now) {
		c.pool.expire(call.conn, now)
	}
	e.breaker.recordOutcome(e.epoch, nil, now)
	e.isDone = true
	e.err = nil
}

func (e *exchange) recordFailure(err error, now time.Time) {
	c := e.operation.client
	e.err = classifyError(err)
	e.isLocalError = isLocalFailure(err)
	c.topology.observeProjection(e.err.Projection)
	// A listing that names an old cluster map must start again with the new one.
	listing, isListing := e.request.(*listRequest)
	e.isDone = !isRetryable(e.err.Code) || isListing && e.err.MapVersion > listing.MapVersion
	// Any other refusal may be specific to this request.
	if _, hasCode := errors.AsType[*Error](err); !e.isDone && !e.isLocalError && (!hasCode || e.err.Code == ErrWrongEpoch) {
		e.breaker.recordOutcome(e.epoch, e.err, now)
	} else {
		e.breaker.recordOutcome(e.epoch, nil, now)
	}
	e.scheduleRetry(now)
}

func (e *exchange) scheduleRetry(now time.Time) {
	e.backoff = min(max(2*e.backoff, minBackoff), maxBackoff)
	if e.isLocalError {
		e.backoff = maxBackoff
	}
	e.retryTime = now.Add(addJitter(e.operation.client.runtime, e.backoff))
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
		return e.operation.deadline
	}
	if e.suspectsNewerEpoch() {
		if outcome := e.watchChain(); e.epoch == 0 && outcome.err != nil {
			e.err = outcome.err
			e.isDone = outcome.isFatal()
		}
	}
	// Watching before loading ensures that no update is missed.
	projection := e.chain.projection.Load()
	switch {
	case e.isDone:
		return now
	case projection.ID().Number > e.epoch:
		e.backoff = 0
		e.unwatchChain()
	case now.Before(e.retryTime):
		return e.retryTime
	case projection == nil && e.isWatching:
		return now.Add(recheckInterval)
	}
	e.callCount++
	if err := e.breaker.admitCall(e.operation.client.runtime, projection.ID().Number, now); err != nil {
		e.epoch = projection.ID().Number
		e.err = err
		e.isLocalError = false
		e.scheduleRetry(now)
		return now
	}
	if projection == nil {
		e.requestProjection()
	} else {
		e.startAttempt(projection)
	}
	return now.Add(e.pollDelay)
}

// requestProjection asks the server that has the request's role in the preferred chain
// order, so that a healthy chain costs no extra connection.
func (e *exchange) requestProjection() {
	c := e.operation.client
	servers := c.topology.clusterMap.Load().Chains[e.chain.id].UsableServers()
	target := servers[len(servers)-1]
	if requestType, _, _ := e.request.describe(); requestType.IsForHead() {
		target = servers[0]
	}
	e.call = c.pool.start(target.Address, protocol.TypeTopology, c.topology.encodeRequest(), nil, e.operation.signal)
}

func (e *exchange) startAttempt(projection *cluster.Projection) {
	requestType, payload, _ := e.request.describe()
	target := projection.Tail()
	if requestType.IsForHead() {
		target = projection.Head()
	}
	if payload != nil {
		payload.Retain()
	}
	prefix := e.request.encode(projection.ID(), e.epoch > 0)
	e.call = e.operation.client.pool.start(target.Address, requestType, prefix, payload, e.operation.signal)
	e.epoch = projection.Epoch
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

// close abandons the attempt in flight, if any.
func (e *exchange) close() {
	e.unwatchChain()
	if !e.isInFlight() {
		return
	}
	body, _ := e.operation.client.pool.finish(e.call, e.idleTimeout)
	body.Release()
	e.call = pooledCall{}
	e.isAmbiguous = e.isAmbiguous || e.epoch > 0
}

// describeFailure returns the most informative error of an exchange that is not done.
func (e *exchange) describeFailure() *Error {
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
	e := o.newExchange(c.topology.findChain(chainID), r)
	err = e.run()
	e.close()
	return e.isAmbiguous, err
}

func (e *exchange) run() error {
	o := e.operation
	for {
		now := o.client.runtime.Now()
		wakeTime := e.collect(now)
		if e.isDone && e.err == nil {
			return nil
		} else if e.isDone {
			return e.err
		}
		if cause := o.checkExpiry(now); cause != nil {
			return newExpiryError(cause, e.describeFailure())
		}
		o.wait(earlierTime(wakeTime, e.send(now)))
	}
}

func (o *operation) callDirect(r request) error {
	requestType, payload, _ := r.describe()
	if payload != nil {
		payload.Retain()
	}
	body, err := o.callServer(o.client.direct.address, requestType, r.encode(o.client.direct.epoch, false), payload, o.deadline)
	if err != nil {
		return classifyError(err)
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
