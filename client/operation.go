package client

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// recheckInterval is how often an operation without a pending event looks for an
	// ended context, a failed poll or a closed client.
	recheckInterval = 100 * time.Millisecond
	// maxWait is the interval of a check that no event announces.
	maxWait = time.Second

	// A timer that is late by more than minLag is extended by graceFactor times its lag.
	minLag      = 2 * time.Millisecond
	graceFactor = 8
	maxGrace    = time.Second
)

// operation is the timeout and the wake-up signal of one request with its retries.
// It belongs to one task.
type operation struct {
	ctx                 context.Context
	client              *Client
	signal              platform.Signal
	startTime, deadline time.Time
	// isDeadlineFixed is true if the deadline is the context's.
	isDeadlineFixed bool
	// isWrite makes the first discovery outlast a restart of the whole cluster.
	isWrite bool
	// route is set during a call that errRerouted may end.
	route     route
	selection chainSelection
	// waiterIndex is the index in the chainWaiters that has the operation, whose mutex guards it.
	waiterIndex int
	// spareCandidate, unless nil, is unused memory.
	spareCandidate *candidate
}

func (c *Client) startOperation(ctx context.Context) *operation {
	o := &operation{signal: c.runtime.NewSignal()}
	o.start(ctx, c)
	return o
}

// start initializes an operation that has only its signal.
func (o *operation) start(ctx context.Context, c *Client) {
	o.ctx, o.client, o.startTime = ctx, c, c.runtime.Now()
	if o.deadline, o.isDeadlineFixed = ctx.Deadline(); !o.isDeadlineFixed {
		o.deadline = o.startTime.Add(c.timeout)
	}
}

// startOptionalOperation is startOperation for a request that only saves work. It ends after
// Config.Timeout also if ctx has a deadline, and leaves half of the remaining time for that work.
func (c *Client) startOptionalOperation(ctx context.Context) *operation {
	o := c.startOperation(ctx)
	if o.isDeadlineFixed {
		o.deadline = o.startTime.Add(min(c.timeout, o.deadline.Sub(o.startTime)/2))
	}
	return o
}

// extendDeadline keeps progressTime from counting against Config.Timeout, which alone would end at baseDeadline.
func (o *operation) extendDeadline(baseDeadline time.Time, progressTime time.Duration) {
	if !o.isDeadlineFixed {
		o.deadline = baseDeadline.Add(progressTime)
	}
}

// checkExpiry returns the reason why o must stop, if there is one.
func (o *operation) checkExpiry(now time.Time) error {
	cause := o.client.findStopCause(o.ctx)
	if cause == nil && !now.Before(o.deadline) {
		return context.DeadlineExceeded
	}
	return cause
}

// findStopCause returns nil until c is closed or ctx has ended.
func (c *Client) findStopCause(ctx context.Context) error {
	if c.pool.isClosed.Load() {
		return errClientClosed
	}
	return ctx.Err()
}

// checkDelivery fails once a call must stop passing results that it has read ahead to its caller.
func (c *Client) checkDelivery(ctx context.Context) error {
	if cause := c.findStopCause(ctx); cause != nil {
		return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "stopped before the last result"))
	}
	return nil
}

// classifyFailure gives err a code, and adds the reason why o must stop if there is one.
func (o *operation) classifyFailure(err error) error {
	failure := classifyError(err)
	if cause := o.checkExpiry(o.client.runtime.Now()); cause != nil && failure.Code == ErrUnavailable {
		return newExpiryError(cause, failure)
	}
	return failure
}

// wait blocks until a notification, wakeTime, the deadline or the next check of o.ctx.
// It polls the context because selecting on one that thousands of calls share makes
// them all contend for the lock of its channel (journal/client-overload.md).
func (o *operation) wait(wakeTime time.Time) {
	runtime := o.client.runtime
	wakeTime = earlierTime(earlierTime(wakeTime, o.deadline), runtime.Now().Add(recheckInterval))
	o.client.pool.waitWithGrace(context.Background(), o.signal, wakeTime, o.deadline)
}

// waitForEvent is wait for an operation that is notified of every event but the end of its
// context. A long wait selects on that, since polling would wake each slow request several times.
func (o *operation) waitForEvent(wakeTime time.Time, isResponseDue bool) {
	now := o.client.runtime.Now()
	wakeTime = earlierTime(wakeTime, o.deadline)
	ctx, graceLimit := o.ctx, wakeTime
	if wakeTime.Sub(now) <= recheckInterval {
		ctx = context.Background()
	}
	if isResponseDue {
		graceLimit = o.deadline
	}
	o.client.pool.waitWithGraceFrom(ctx, o.signal, now, wakeTime, graceLimit)
}

// pause sleeps for duration, and returns the reason why o must stop, if there is one.
func (o *operation) pause(duration time.Duration) error {
	runtime := o.client.runtime
	for now, end := runtime.Now(), runtime.Now().Add(duration); ; now = runtime.Now() {
		if cause := o.checkExpiry(now); cause != nil || !now.Before(end) {
			return cause
		}
		o.wait(end)
	}
}

// waitWithGrace is signal.Wait until wakeTime. A late timer shows that this process is
// starved of CPU, so that a response may have arrived and not be read yet. The wait then
// goes on, at most until limit, or every timeout would add work to the overload.
func (p *connectionPool) waitWithGrace(ctx context.Context, signal platform.Signal, wakeTime, limit time.Time) bool {
	return p.waitWithGraceFrom(ctx, signal, p.runtime.Now(), wakeTime, limit)
}

// waitWithGraceFrom is waitWithGrace for a caller that has just read the time start.
func (p *connectionPool) waitWithGraceFrom(ctx context.Context, signal platform.Signal, start, wakeTime, limit time.Time) bool {
	if signal.Wait(ctx, max(0, wakeTime.Sub(start))) {
		return true
	}
	now := p.runtime.Now()
	lag := now.Sub(laterTime(start, wakeTime))
	if lag <= minLag {
		return false
	}
	p.budget.recordLag(lag, now)
	return signal.Wait(ctx, max(0, min(graceFactor*lag, maxGrace, limit.Sub(now))))
}

func earlierTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func laterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
