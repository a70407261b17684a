package client

// This file sends reads, lookups and listings to the members before a tail that is silent, slow or saturated.

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxSmallReadBytes is below the pieces of a long read, whose latency on a slow link says nothing about a member.
const maxSmallReadBytes = minPieceBytes / 2

// chainReaders is what a client has measured of the members of one chain. A member's
// rank is its distance from the tail. It is safe for concurrent use.
type chainReaders struct {
	mutex    sync.Mutex
	epoch    uint64
	selector placement.ReaderSelector
}

// update calls action with the selector of epoch, unless that epoch has ended.
func (r *chainReaders) update(epoch uint64, action func(*placement.ReaderSelector)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch > r.epoch {
		r.epoch, r.selector = epoch, placement.ReaderSelector{}
	}
	if epoch == r.epoch {
		action(&r.selector)
	}
}

// memberRead asks the members before the tail, one at a time and once per epoch. The
// exchange's own attempts go to the tail. Whichever answers first ends the request.
type memberRead struct {
	call pooledCall
	// rank belongs to call.
	rank  int
	epoch uint64
	// isTried is indexed by rank.
	isTried [placement.ReaderCount]bool
	// tailTime is when the tail is asked too, if call preceded its first attempt.
	tailTime time.Time
}

func isServedByMembers(requestType protocol.Type) bool {
	return requestType == protocol.TypeRead || requestType == protocol.TypeIndex || requestType == protocol.TypeList || requestType == protocol.TypeOccupancy
}

// isMeasured reports whether the latency of e's request shows the load of a member, and not the size of the response.
func (e *exchange) isMeasured() bool {
	requestType, _, _ := e.request.describe()
	return requestType == protocol.TypeRead && e.sizeBytes <= maxSmallReadBytes
}

// readFromMembers advances e.memberRead, and ends e if a member has decided the request. It returns the time by
// which it must be called again, and whether the tail must not be asked before that.
func (e *exchange) readFromMembers(now time.Time) (wakeTime time.Time, isTailDeferred bool) {
	m, wakeTime := &e.memberRead, now.Add(maxWait)
	requestType, _, _ := e.request.describe()
	projection := e.chain.projection.Load()
	if projection == nil || !isServedByMembers(requestType) {
		return wakeTime, false
	}
	if m.call.Call != nil && (m.call.IsDone() || e.isDone) {
		e.finishMemberRead(now)
	}
	if e.isDone {
		return now, true
	}
	if m.epoch != projection.Epoch {
		e.cancelMemberRead()
		*m = memberRead{epoch: projection.Epoch}
		if e.callCount == 0 && e.sizeBytes <= maxSmallReadBytes {
			e.askPreferredMember(projection, now)
		}
	}
	if m.call.Call == nil {
		return earlierTime(wakeTime, e.askNextMember(projection, now)), false
	}
	if now.Before(m.tailTime) {
		return m.tailTime, true
	}
	return wakeTime, false
}

func countReaders(projection *cluster.Projection) int {
	return min(projection.FindMember(projection.Tail().Name)+1, placement.ReaderCount)
}

// askPreferredMember does nothing if that is the tail.
func (e *exchange) askPreferredMember(projection *cluster.Projection, now time.Time) {
	rank := 0
	e.chain.readers.update(projection.Epoch, func(selector *placement.ReaderSelector) {
		if rank = selector.SelectFor(e.operation.ctx, countReaders(projection)); rank > 0 {
			e.memberRead.tailTime = now.Add(selector.SelectHedgeDelay(0, e.isMeasured()))
		}
	})
	if rank > 0 {
		e.askMember(projection, rank)
	}
}

// askNextMember asks a member that was not tried if the tail has failed, or is silent or late. Otherwise it returns when the tail will be late.
// A large read is never late, since the client's own link may be the cause.
func (e *exchange) askNextMember(projection *cluster.Projection, now time.Time) (wakeTime time.Time) {
	rank, wakeTime := 1, now.Add(maxWait)
	for rank < countReaders(projection) && e.memberRead.isTried[rank] {
		rank++
	}
	if rank >= countReaders(projection) || e.epoch != projection.Epoch {
		return wakeTime
	}
	isDue := e.suspicion.isSilent || e.err != nil && !e.isLocalError && !e.isInFlight()
	if !isDue && e.isInFlight() && e.sizeBytes <= maxSmallReadBytes {
		e.chain.readers.update(projection.Epoch, func(selector *placement.ReaderSelector) {
			wakeTime = e.call.sendTime.Add(selector.SelectHedgeDelay(rank, e.isMeasured()))
		})
		isDue = !now.Before(wakeTime)
	}
	if !isDue {
		return wakeTime
	}
	e.askMember(projection, rank)
	return now.Add(maxWait)
}

func (e *exchange) askMember(projection *cluster.Projection, rank int) {
	o, m := e.operation, &e.memberRead
	m.rank, m.isTried[rank] = rank, true
	requestType, _, _ := e.request.describe()
	member := projection.Members[projection.FindMember(projection.Tail().Name)-rank]
	m.call = o.client.pool.startTagged(admission.ExtractTag(o.ctx), member.Address, requestType, e.request.encode(projection.ID(), false), nil, o.signal)
}

// finishMemberRead ends the call to a member, which has a result unless the tail has decided the request.
func (e *exchange) finishMemberRead(now time.Time) {
	m, c := &e.memberRead, e.operation.client
	waitTime := now.Sub(m.call.sendTime)
	if e.isDone {
		e.chain.readers.update(m.epoch, func(selector *placement.ReaderSelector) { selector.ObserveLoss(m.rank, waitTime) })
		e.cancelMemberRead()
		return
	}
	body, err := c.pool.finish(m.call, regularIdleTimeout)
	m.call = pooledCall{}
	if err == nil {
		err = e.request.accept(body)
	}
	var failure *Error
	if err != nil {
		failure = classifyError(err)
		c.topology.observeProjection(failure.Projection)
	}
	hasTailFailed := e.err != nil && e.epoch == m.epoch
	if e.isDone = failure == nil || e.isDecisive(failure); e.isDone {
		e.err = failure
	}
	e.chain.readers.update(m.epoch, func(selector *placement.ReaderSelector) {
		if !e.isDone {
			selector.ObserveFailure(m.rank)
			return
		}
		if e.isMeasured() {
			selector.ObserveResponse(m.rank, waitTime)
		}
		if e.isInFlight() {
			selector.ObserveLoss(0, now.Sub(e.call.sendTime))
		} else if hasTailFailed {
			selector.ObserveFailure(0)
		}
	})
}

// recordTailLatency records an answer of the tail.
func (e *exchange) recordTailLatency(latency time.Duration) {
	if e.isMeasured() {
		e.chain.readers.update(e.epoch, func(selector *placement.ReaderSelector) { selector.ObserveResponse(0, latency) })
	}
}

func (e *exchange) cancelMemberRead() {
	m := &e.memberRead
	if m.call.Call == nil {
		return
	}
	m.call.Cancel()
	body, _ := e.operation.client.pool.finish(m.call, regularIdleTimeout)
	body.Release()
	m.call = pooledCall{}
}
