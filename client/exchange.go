package client

import (
	"encoding/json"
	"time"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/placement"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

const (
	// minPollDelay is how long a request is in flight before the client looks for a
	// newer epoch, unless its recent appends were slow too.
	minPollDelay = 200 * time.Millisecond
	// silenceTimeout is how long a small request is in flight, with no response of
	// any kind on its connection, before the client connects again.
	silenceTimeout = 3 * time.Second
	// maxOverloadBackoff bounds the backoff after ErrOverloaded.
	maxOverloadBackoff = time.Second
)

// request is a message for the head (TypeWrite) or the tail (any other type) of a chain.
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
	// idleTimeout is how long the connection stays open afterwards.
	idleTimeout time.Duration
	// pollDelay is how long an attempt is in flight before the chain is polled.
	pollDelay time.Duration

	call         pooledCall
	attemptCount int
	// epoch and sendTime belong to the last attempt.
	epoch      uint64
	sendTime   time.Time
	retryTime  time.Time
	backoff    time.Duration
	isWatching bool

	// isDone is true after a response or a failure that a retry cannot fix.
	isDone bool
	// err is the failure of the last attempt that ended.
	err *Error
	// isAmbiguous is true if an attempt that ended may have stored a record.
	isAmbiguous bool
}

func (o *operation) newExchange(chain *chainView, r request) exchange {
	_, _, sizeBytes := r.describe()
	return exchange{operation: o, chain: chain, request: r, idleTimeout: regularIdleTimeout, pollDelay: max(minPollDelay, o.client.router.computeStallTimeout(sizeBytes))}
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
	if pollTime := e.sendTime.Add(e.pollDelay); now.Before(pollTime) {
		wakeTime = pollTime
	} else if !e.call.IsDone() {
		wakeTime = now.Add(maxBackoff)
		e.watchChain()
		e.disconnectIfSilent(now)
	}
	if e.call.IsDone() || e.hasNewerEpoch() {
		e.finishAttempt(now)
		return e.operation.deadline
	}
	return wakeTime
}

// disconnectIfSilent is the only cause of a second attempt in the same epoch while
// the first may be alive. Each one gives a large request more time, for slow links.
func (e *exchange) disconnectIfSilent(now time.Time) {
	_, _, sizeBytes := e.request.describe()
	timeout := silenceTimeout + placement.EstimateTransferTime(sizeBytes)<<min(2+e.attemptCount, 9)
	if now.Sub(e.sendTime) >= timeout {
		e.call.conn.DisconnectIfSilent(timeout)
	}
}

func (e *exchange) finishAttempt(now time.Time) {
	c := e.operation.client
	body, err := c.pool.finish(e.call, e.idleTimeout)
	e.call = pooledCall{}
	if err == nil {
		err = e.request.accept(body)
	}
	if err == nil {
		if requestType, _, sizeBytes := e.request.describe(); requestType == protocol.TypeWrite {
			c.router.recordReceipt(e.chain, sizeBytes, e.sendTime, now)
		}
		e.isDone, e.err = true, nil
		return
	}
	e.err, e.isAmbiguous = classifyError(err), e.isAmbiguous || mayHaveStored(err)
	c.topology.observeProjection(e.err.Projection)
	// A listing that names an old cluster map must start again with the new one.
	listing, isListing := e.request.(*listRequest)
	e.isDone = !isRetryable(e.err.Code) || isListing && e.err.MapVersion > listing.MapVersion
	limit := maxBackoff
	if e.err.Code == ErrOverloaded {
		limit = maxOverloadBackoff
	}
	e.backoff = min(max(2*e.backoff, minBackoff), limit)
	e.retryTime = now.Add(addJitter(c.runtime, e.backoff))
}

// send starts an attempt if none is in flight and one is due. It returns the time
// by which collect and send must be called again.
func (e *exchange) send(now time.Time) (wakeTime time.Time) {
	if e.isDone || e.isInFlight() {
		return e.operation.deadline
	}
	projection := e.chain.projection.Load()
	if projection == nil || e.err != nil && e.err.Code != ErrOverloaded && !e.hasNewerEpoch() {
		if outcome := e.watchChain(); projection == nil && outcome.err != nil {
			e.err, e.isDone = outcome.err, outcome.isFatal()
		}
		projection = e.chain.projection.Load() // An update before watchChain sent no notification.
	}
	switch {
	case e.isDone:
		return now
	case projection == nil:
		return now.Add(maxBackoff)
	case projection.Epoch == e.epoch && now.Before(e.retryTime):
		return e.retryTime
	case projection.Epoch > e.epoch:
		e.backoff = 0
		e.unwatchChain()
	}
	requestType, payload, _ := e.request.describe()
	target := projection.Tail()
	if requestType == protocol.TypeWrite {
		target = projection.Head()
	}
	if payload != nil {
		payload.Retain()
	}
	prefix := e.request.encode(projection.ID(), e.attemptCount > 0)
	e.call = e.operation.client.pool.start(target.Address, requestType, prefix, payload, e.operation.signal)
	e.attemptCount++
	e.epoch, e.sendTime = projection.Epoch, now
	return now.Add(e.pollDelay)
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
	// A caller that cancels early says nothing about the health of the connection.
	c := e.operation.client
	isSilent := !e.call.IsDone() && c.runtime.Now().Sub(e.sendTime) >= e.pollDelay
	body, _ := e.call.Finish()
	body.Release()
	if isSilent {
		c.pool.discard(e.call.conn)
	} else {
		c.pool.release(e.call.conn, e.idleTimeout)
	}
	e.call, e.isAmbiguous = pooledCall{}, true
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
		o.wait(now, earlierTime(wakeTime, e.send(now)))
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
		o.wait(now, deadline)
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
