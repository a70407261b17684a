package client

// This file sends reads, lookups and listings to the members before the tail: the stripes of a long
// read, and whatever a silent, slow or saturated tail would delay. See journal/member-reads.md.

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
	selector placement.MemberSelector
}

// update calls action with the selector of epoch, unless that epoch has ended.
func (r *chainReaders) update(epoch uint64, action func(*placement.MemberSelector)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch > r.epoch {
		r.epoch, r.selector = epoch, placement.MemberSelector{}
	}
	if epoch == r.epoch {
		action(&r.selector)
	}
}

// memberRead asks the members before the tail, once per epoch. It waits for one at a time, unless the tail
// cannot answer. The exchange's own attempts go to the tail. Whichever answers first ends the request.
type memberRead struct {
	// calls is indexed by the rank minus 1.
	calls [placement.ReaderCount - 1]pooledCall
	// rank belongs to the latest call.
	rank  int
	epoch uint64
	// isTried is indexed by rank.
	isTried [placement.ReaderCount]bool
	// tailDelay is positive while a call precedes the first attempt at the tail, which follows once that call is that late.
	tailDelay time.Duration
	// tailStartBytes and preferredStartBytes are placement.PendingRead.StartBytes for the tail and for the call that precedes it.
	tailStartBytes, preferredStartBytes uint64
}

func (m *memberRead) getCall(rank int) *pooledCall { return &m.calls[rank-1] }

func isServedByMembers(requestType protocol.Type) bool {
	return requestType == protocol.TypeRead || requestType == protocol.TypeIndex || requestType == protocol.TypeList || requestType == protocol.TypeOccupancy
}

func (e *exchange) classifyRead() placement.ReadClass {
	switch requestType, _, _ := e.request.describe(); {
	case requestType != protocol.TypeRead:
		return placement.Listing
	case e.sizeBytes <= maxSmallReadBytes && e.findStripeNumber() == 0:
		return placement.SmallRead
	case placement.IsLive(e.operation.ctx):
		return placement.LiveRead
	}
	return placement.LargeRead
}

func (e *exchange) findStripeNumber() uint64 {
	if request, isRead := e.request.(*readRequest); isRead {
		return request.stripeNumber
	}
	return 0
}

// readFromMembers advances e.memberRead, and ends e if a member has decided the request. It returns the time by
// which it must be called again, and whether the tail must not be asked before that.
func (e *exchange) readFromMembers(now time.Time) (wakeTime time.Time, isTailDeferred bool) {
	m, wakeTime := &e.memberRead, noWakeTime
	requestType, _, _ := e.request.describe()
	projection := e.chain.projection.Load()
	if projection == nil || !isServedByMembers(requestType) {
		return wakeTime, false
	}
	for index, call := range m.calls {
		if call.Call != nil && call.IsDone() && !e.isDone {
			e.finishMemberRead(index+1, now)
		}
	}
	if e.isDone {
		e.recordMemberLosses(now)
		return now, true
	}
	if m.epoch != projection.Epoch {
		e.cancelMemberRead()
		*m = memberRead{epoch: projection.Epoch}
		if e.callCount == 0 {
			e.askPreferredMember(projection, now)
		}
	}
	if m.tailDelay > 0 {
		if hedgeTime := e.findHedgeTime(*m.getCall(m.rank), m.rank, m.preferredStartBytes, m.tailDelay, now); now.Before(hedgeTime) {
			return hedgeTime, true
		}
		m.tailDelay = 0
	}
	return e.askNextMember(projection, now), false
}

// findHedgeTime is findLateTime, except that a large read is also late once another member has overtaken it. The result may be only the time of the next check.
func (e *exchange) findHedgeTime(call pooledCall, rank int, startBytes uint64, delay time.Duration, now time.Time) time.Time {
	lateTime := e.findLateTime(call, rank, delay, now)
	if !now.Before(lateTime) || now.Before(call.sendTime.Add(delay)) || !e.classifyRead().IsLarge() {
		return lateTime
	}
	read := placement.PendingRead{Rank: rank, SizeBytes: e.sizeBytes, SendTime: call.sendTime, StartBytes: startBytes}
	e.chain.readers.update(e.memberRead.epoch, func(selector *placement.MemberSelector) {
		if selector.Large.ReviewRead(read, now) {
			lateTime = now
		}
	})
	return earlierTime(lateTime, now.Add(recheckInterval))
}

// findLateTime returns when call to the member at rank will have waited for delay, unless it makes progress. A large read waits
// only while its connection carries no data, and the link does not explain that. So a slow link carries its bytes once.
func (e *exchange) findLateTime(call pooledCall, rank int, delay time.Duration, now time.Time) time.Time {
	lateTime := call.sendTime.Add(delay)
	if now.Before(lateTime) {
		return lateTime
	}
	if class := e.classifyRead(); !class.IsLarge() {
		e.chain.readers.update(e.memberRead.epoch, func(selector *placement.MemberSelector) {
			lateTime = laterTime(lateTime, selector.EstimateQueueEnd(class, rank, call.sendTime))
		})
		return lateTime
	}
	activity := call.MeasureActivity()
	idleStart := laterTime(call.sendTime, activity.LastProgress)
	lateTime = idleStart.Add(delay)
	// A response in the meantime shows that no data is on its way.
	if activity.LastSign.After(idleStart) || call.IsConnecting() {
		return lateTime
	}
	return laterTime(lateTime, now.Add(delay-call.MeasureStall()))
}

func countReaders(projection *cluster.Projection) int {
	return min(projection.FindMember(projection.Tail().Name)+1, placement.ReaderCount)
}

// askPreferredMember does nothing if that is the tail.
func (e *exchange) askPreferredMember(projection *cluster.Projection, now time.Time) {
	read := placement.Read{Class: e.classifyRead(), MemberCount: countReaders(projection), StripeNumber: e.findStripeNumber()}
	rank := 0
	e.chain.readers.update(projection.Epoch, func(selector *placement.MemberSelector) {
		e.memberRead.tailStartBytes = selector.Large.CountResponseBytes(0)
		if rank = selector.SelectRank(e.operation.ctx, read, now); rank > 0 {
			e.memberRead.preferredStartBytes = selector.Large.CountResponseBytes(rank)
			// A pause of either member has raised its latency, which must not lengthen the next wait.
			e.memberRead.tailDelay = min(selector.SelectHedgeDelay(read.Class, 0), selector.SelectHedgeDelay(read.Class, rank))
		}
	})
	if rank > 0 {
		e.askMember(projection, rank)
	}
}

// askNextMember asks a member that was not tried if the tail has failed, or is silent or late. While the previous
// member has the request, that must be late, and the tail silent or failed. It returns the time by which it must be called again.
func (e *exchange) askNextMember(projection *cluster.Projection, now time.Time) (wakeTime time.Time) {
	m, rank, delay := &e.memberRead, 0, maxWait
	if e.epoch != projection.Epoch {
		return noWakeTime
	}
	e.chain.readers.update(projection.Epoch, func(selector *placement.MemberSelector) {
		rank = selector.SelectFallback(e.classifyRead(), m.isTried[:countReaders(projection)])
		delay = selector.SelectHedgeDelay(e.classifyRead(), rank)
	})
	if rank == 0 {
		return noWakeTime
	}
	hasTailFailed := e.suspicion.isSilent || e.err != nil && !e.isLocalError && !e.isInFlight()
	hasMemberCall := m.rank > 0 && m.getCall(m.rank).Call != nil
	switch {
	case hasTailFailed && hasMemberCall:
		wakeTime = e.findLateTime(*m.getCall(m.rank), m.rank, delay, now)
	case hasTailFailed:
	case hasMemberCall || !e.isInFlight():
		return noWakeTime
	default:
		wakeTime = e.findHedgeTime(e.call, 0, m.tailStartBytes, delay, now)
	}
	if now.Before(wakeTime) {
		return wakeTime
	}
	e.askMember(projection, rank)
	return now.Add(delay)
}

func (e *exchange) askMember(projection *cluster.Projection, rank int) {
	o, m := e.operation, &e.memberRead
	m.rank, m.isTried[rank] = rank, true
	requestType, _, _ := e.request.describe()
	member := projection.Members[projection.FindMember(projection.Tail().Name)-rank]
	*m.getCall(rank) = o.client.pool.startTagged(admission.ExtractTag(o.ctx), member.Address, requestType, e.request.encode(projection.ID(), false), nil, o.signal)
}

// recordMemberLosses follows the answer that has decided the request.
func (e *exchange) recordMemberLosses(now time.Time) {
	for index, call := range e.memberRead.calls {
		if call.Call != nil {
			e.chain.readers.update(e.memberRead.epoch, func(selector *placement.MemberSelector) {
				selector.ObserveLoss(e.classifyRead(), index+1, now.Sub(call.sendTime), now)
			})
		}
	}
}

// finishMemberRead ends the call to the member at rank, which has a result.
func (e *exchange) finishMemberRead(rank int, now time.Time) {
	m, c := &e.memberRead, e.operation.client
	call := m.getCall(rank)
	class, waitTime := e.classifyRead(), now.Sub(call.sendTime)
	m.tailDelay = 0
	body, err := c.pool.finish(*call, regularIdleTimeout)
	*call = pooledCall{}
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
	e.chain.readers.update(m.epoch, func(selector *placement.MemberSelector) {
		if !e.isDone {
			selector.ObserveFailure(class, rank, now)
			return
		}
		selector.ObserveResponse(class, rank, e.sizeBytes, waitTime, now)
		if e.isInFlight() {
			selector.ObserveLoss(class, 0, now.Sub(e.call.sendTime), now)
		}
		if hasTailFailed || e.suspicion.isSilent {
			selector.ObserveFailure(class, 0, now)
		}
	})
}

// recordTailLatency records an answer of the tail.
func (e *exchange) recordTailLatency(latency time.Duration, now time.Time) {
	e.chain.readers.update(e.epoch, func(selector *placement.MemberSelector) {
		selector.ObserveResponse(e.classifyRead(), 0, e.sizeBytes, latency, now)
	})
}

// creditMemberTransfer keeps the time in which a member's connection carries data from counting against Config.Timeout.
func (e *exchange) creditMemberTransfer() {
	for _, call := range e.memberRead.calls {
		if call.Call != nil && e.sizeBytes > maxSmallReadBytes {
			e.progress.member = max(e.progress.member, call.MeasureActivity().LastProgress.Sub(call.sendTime))
		}
	}
}

func (e *exchange) cancelMemberRead() {
	for index := range e.memberRead.calls {
		e.operation.client.pool.abandonCall(&e.memberRead.calls[index])
	}
}

// abandonCall cancels and clears *call, unless that is zero.
func (p *connectionPool) abandonCall(call *pooledCall) {
	if call.Call != nil {
		call.Cancel()
		body, _ := p.finish(*call, regularIdleTimeout)
		body.Release()
		*call = pooledCall{}
	}
}
