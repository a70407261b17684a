package client

// This file keeps a subscription's requests at one chain. See journal/subscriptions.md.

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// watchedMemberCount members hold a request each, so that no probe is needed to notice that one has failed.
	watchedMemberCount = 2
	// The head gets one too once neither has answered for headWatchDelay, since the client may reach only that member.
	// So the head, which is the busiest server, sends no answers for a busy prefix.
	headWatchDelay = 250 * time.Millisecond
	// watchTimeout ends a request that a running server would have answered.
	watchTimeout = protocol.WatchHoldTime + 5*time.Second
	// outageRetryDelay separates two operations of a subscription, each of which has its own retries.
	outageRetryDelay = 100 * time.Millisecond
)

// chainUpdate has what one chain has committed in an interval of its logs.
type chainUpdate struct {
	chain    uint32
	interval protocol.LogInterval
	protocol.WatchResponse
}

// updateHandler gets consecutive intervals of a chain, on that chain's task. It may block.
type updateHandler func(ctx context.Context, update *chainUpdate) error

// subscription runs one task for each chain. Its owner must end with close.
type subscription struct {
	client *Client
	ctx    context.Context
	cancel context.CancelFunc
	// query has neither an epoch nor a cursor.
	query protocol.WatchRequest
	// onUnknownCursor, unless nil, replaces the refusal of a cursor in an epoch that a rebuild or a restore has abandoned.
	onUnknownCursor func()
	outages         *outageReporter
	// signal is the owner's. It is notified of a failure, and of a map that may have another chain.
	signal  platform.Signal
	failure atomic.Pointer[error]
	// chainSignals is indexed by chain, and belongs to the owner.
	chainSignals []platform.Signal
}

func (c *Client) newSubscription(ctx context.Context, query protocol.WatchRequest, outages *outageReporter, signal platform.Signal) *subscription {
	ctx, cancel := context.WithCancel(ctx)
	return &subscription{client: c, ctx: ctx, cancel: cancel, query: query, outages: outages, signal: signal}
}

// watchNewChains starts the tasks for the chains that the client's map has gained. prepare runs first, and returns a chain's cursor.
func (s *subscription) watchNewChains(prepare func(ctx context.Context, chain uint32) (protocol.LogCursor, updateHandler, error)) {
	c := s.client
	for id := uint32(len(s.chainSignals)); int(id) < len(c.topology.clusterMap.Load().Chains); id++ {
		w := &chainWatch{subscription: s, chain: c.topology.findChain(id), signal: c.runtime.NewSignal()}
		s.chainSignals = append(s.chainSignals, w.signal)
		c.runtime.Go(func() {
			var err error
			if w.cursor, w.deliver, err = prepare(s.ctx, id); err == nil {
				err = w.run()
			}
			s.failure.CompareAndSwap(nil, &err)
			s.signal.Notify()
		})
	}
}

// checkFailure returns why the subscription must end, if it must.
func (s *subscription) checkFailure() error {
	if cause := s.client.findStopCause(s.ctx); cause != nil {
		return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "stopped waiting for new data"))
	}
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (s *subscription) close() {
	s.cancel()
	for _, signal := range s.chainSignals {
		signal.Notify()
	}
}

// outageReporter lets the operations of a stream or a subscription outlast outages. It is safe for concurrent use.
type outageReporter struct {
	// report may be nil. It is called at most once per Config.Timeout.
	report     func(error)
	reportTime atomic.Pointer[time.Time]
}

// isOutage reports whether err, which may be nil, is a failure of the cluster that can end by itself.
func isOutage(err error) bool {
	_, hasCode := errors.AsType[*Error](err)
	return hasCode && isRetryable(classifyError(err).Code)
}

// waitAfter returns nil once an operation that has failed with err should be repeated, and otherwise the error to end with.
func (r *outageReporter) waitAfter(ctx context.Context, c *Client, err error) error {
	if !isOutage(err) || c.findStopCause(ctx) != nil {
		return err
	}
	r.reportIfDue(c, err)
	return c.sleep(ctx, addJitter(c.runtime, outageRetryDelay))
}

func (r *outageReporter) reportIfDue(c *Client, err error) {
	now := c.runtime.Now()
	if last := r.reportTime.Load(); r.report != nil && (last == nil || now.Sub(*last).Abs() >= c.timeout) && r.reportTime.CompareAndSwap(last, &now) {
		r.report(err)
	}
}

// repeat calls operation until it succeeds, is refused permanently, or ctx ends.
func (r *outageReporter) repeat(ctx context.Context, c *Client, operation func() error) error {
	for {
		err := operation()
		if err == nil {
			return nil
		}
		if err := r.waitAfter(ctx, c, err); err != nil {
			return err
		}
	}
}

// chainWatch asks the tail and the members before it, and delivers whichever answer comes first.
type chainWatch struct {
	*subscription
	chain   *chainView
	signal  platform.Signal
	deliver updateHandler
	// coveredEpoch is the latest for which the client's map is known to have every chain.
	coveredEpoch cluster.EpochID
	// Everything up to cursor is delivered. That has had no record since quietStart.
	cursor, quietStart protocol.LogCursor
	// outageStart is zero unless every member has failed since the last response, or none is known.
	outageStart time.Time
	// members is indexed by the distance from the tail.
	members [placement.ReaderCount]memberWatch
	// answerTime is that of the last response of the first watchedMemberCount members, or of the start.
	answerTime time.Time
}

// memberWatch is the request at one member.
type memberWatch struct {
	call pooledCall
	// epoch and after belong to the last request.
	epoch cluster.EpochID
	after protocol.LogCursor
	// backoff is zero unless that has failed.
	backoff   time.Duration
	retryTime time.Time
}

// run returns only an error.
func (w *chainWatch) run() error {
	c := w.client
	w.quietStart, w.answerTime = w.cursor, c.runtime.Now()
	defer w.chain.poller.unwatch(w.signal)
	for index := range w.members {
		defer c.pool.abandonCall(&w.members[index].call)
	}
	for {
		if err := w.checkFailure(); err != nil {
			return err
		}
		for index := range w.members {
			if err := w.collectResponse(index); err != nil {
				return err
			}
		}
		// Watching before loading ensures that no update is missed.
		if !w.needsNewerEpoch() {
			w.chain.poller.unwatch(w.signal)
		} else if outcome := w.chain.poller.watch(w.signal); outcome.isFatal() {
			return outcome.err
		} else if w.chain.projection.Load() == nil {
			w.recordOutage(cmp.Or(outcome.err, protocol.Errorf(ErrUnavailable, "its epoch is unknown")))
		}
		projection := w.chain.projection.Load()
		if err := w.waitForAddedChains(projection); err != nil {
			return err
		}
		now := c.runtime.Now()
		w.signal.Wait(w.ctx, min(w.sendRequests(projection, now).Sub(now), watchTimeout))
	}
}

// waitForAddedChains precedes the first request in the epoch of projection, which may be nil. A chain starts only after
// every other one has an epoch that names its map, so a subscription that has this map misses no chain.
func (w *chainWatch) waitForAddedChains(projection *cluster.Projection) error {
	if projection.ID() == w.coveredEpoch {
		return nil
	}
	c := w.client
	checkMap := func(m *cluster.Map) error {
		if m.ChainsVersion >= projection.MapVersion {
			return nil
		}
		refusal := protocol.Errorf(ErrWrongEpoch, "version %d of the cluster map added a chain", projection.MapVersion)
		refusal.MapVersion = projection.MapVersion
		return refusal
	}
	w.coveredEpoch = projection.ID()
	defer w.subscription.signal.Notify()
	return w.outages.repeat(w.ctx, c, func() error { return c.runWithCurrentMap(w.ctx, checkMap) })
}

// needsNewerEpoch reports whether no member that would announce the next epoch has answered its last request.
func (w *chainWatch) needsNewerEpoch() bool {
	projection := w.chain.projection.Load()
	if projection == nil {
		return true
	}
	for _, m := range w.members[:min(countReaders(projection), watchedMemberCount)] {
		if m.backoff == 0 || m.epoch != projection.ID() {
			return false
		}
	}
	return true
}

// sendRequests returns the time by which it must be called again.
func (w *chainWatch) sendRequests(projection *cluster.Projection, now time.Time) (wakeTime time.Time) {
	wakeTime = now.Add(watchTimeout)
	if projection == nil {
		return now.Add(maxWait)
	}
	for rank := range countReaders(projection) {
		m := &w.members[rank]
		if m.epoch != projection.ID() {
			w.client.pool.abandonCall(&m.call)
			*m = memberWatch{epoch: projection.ID()}
		}
		if delay := headWatchDelay - now.Sub(w.answerTime).Abs(); m.call.Call == nil && rank >= watchedMemberCount && delay > 0 {
			wakeTime = earlierTime(wakeTime, now.Add(delay))
			continue
		}
		if m.call.Call == nil && now.Before(m.retryTime) && m.retryTime.Sub(now) <= 2*maxBackoff {
			wakeTime = earlierTime(wakeTime, m.retryTime)
			continue
		}
		if m.call.Call == nil {
			request := w.query
			request.Epoch, request.After, m.after = m.epoch, w.cursor, w.cursor
			address := projection.Members[projection.FindMember(projection.Tail().Name)-rank].Address
			m.call = w.client.pool.startTagged(admission.ExtractTag(w.ctx), address, protocol.TypeWatch, transport.EncodeJSON(request), nil, w.signal)
		}
		wakeTime = earlierTime(wakeTime, m.call.sendTime.Add(watchTimeout))
	}
	return wakeTime
}

// collectResponse ends the request at rank if it has a result or is overdue.
func (w *chainWatch) collectResponse(rank int) error {
	c, m := w.client, &w.members[rank]
	if m.call.Call == nil || !m.call.IsDone() && c.runtime.Now().Sub(m.call.sendTime).Abs() < watchTimeout {
		return nil
	}
	body, err := c.pool.finish(m.call, regularIdleTimeout)
	m.call = pooledCall{}
	update := &chainUpdate{chain: w.chain.id}
	if err == nil {
		err = update.Decode(body.Bytes)
		body.Release()
	}
	if err != nil {
		return w.recordFailure(m, classifyError(err))
	}
	m.backoff, w.outageStart = 0, time.Time{}
	if rank < watchedMemberCount {
		w.answerTime = c.runtime.Now()
	}
	update.interval = protocol.LogInterval{Start: w.cursor, End: protocol.LogCursor{Log: m.epoch, Offset: update.EndOffset}}
	// The other member may have delivered some of these records. This one is then asked for the rest.
	if m.after.Compare(w.quietStart) < 0 || update.interval.End.Compare(w.cursor) <= 0 {
		return nil
	}
	w.cursor = update.interval.End
	if update.NeedsListing || len(update.Entries) > 0 {
		w.quietStart = w.cursor
	}
	return w.deliver(w.ctx, update)
}

func (w *chainWatch) recordFailure(m *memberWatch, failure *Error) error {
	c := w.client
	c.topology.observeProjection(failure.Projection)
	if failure.Code == ErrInvalidArgument && w.onUnknownCursor != nil {
		w.onUnknownCursor()
	} else if !isRetryable(failure.Code) {
		return failure
	}
	m.backoff = min(max(2*m.backoff, minBackoff), maxBackoff)
	m.retryTime = c.runtime.Now().Add(addJitter(c.runtime, m.backoff))
	if isRetryable(failure.Code) && w.needsNewerEpoch() {
		w.recordOutage(failure)
	}
	return nil
}

func (w *chainWatch) recordOutage(failure *Error) {
	c := w.client
	if now := c.runtime.Now(); w.outageStart.IsZero() {
		w.outageStart = now
	} else if now.Sub(w.outageStart).Abs() >= c.timeout {
		w.outages.reportIfDue(c, protocol.Errorf(failure.Code, "no member of chain %d answers: %s", w.chain.id, failure.Message))
	}
}
