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

// memberRead asks the members before the tail, one at a time and once per epoch. The
// exchange's own attempts go to the tail. Whichever answers first ends the request.
type memberRead struct {
	call pooledCall
	// rank belongs to call.
	rank  int
	epoch uint64
	// isTried is indexed by rank.
	isTried [placement.ReaderCount]bool
	// tailDelay is positive while call precedes the first attempt at the tail, which follows once call is that late.
	tailDelay time.Duration
	// tailStartBytes is placement.TailRead.StartBytes.
	tailStartBytes uint64
}

func isServedByMembers(requestType protocol.Type) bool {
	return requestType == protocol.TypeRead || requestType == protocol.TypeIndex || requestType == protocol.TypeList || requestType == protocol.TypeOccupancy
}

func (e *exchange) classifyRead() placement.ReadClass {
	switch requestType, _, _ := e.request.describe(); {
	case requestType != protocol.TypeRead:
		return placement.Listing
	case e.sizeBytes > maxSmallReadBytes || e.findStripeNumber() != 0:
		return placement.LargeRead
	}
	return placement.SmallRead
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
	if m.call.Call != nil && (m.call.IsDone() || e.isDone) {
		e.finishMemberRead(now)
	}
	if e.isDone {
		return now, true
	}
	if m.epoch != projection.Epoch {
		e.cancelMemberRead()
		*m = memberRead{epoch: projection.Epoch}
		if e.callCount == 0 {
			e.askPreferredMember(projection, now)
		}
	}
	if m.call.Call == nil {
		return earlierTime(wakeTime, e.askNextMember(projection, now)), false
	}
	if m.tailDelay > 0 {
		if lateTime := e.findLateTime(m.call, m.rank, m.tailDelay, now); now.Before(lateTime) {
			return lateTime, true
		}
		m.tailDelay = 0
	}
	return wakeTime, false
}

// findLateTime returns when call to the member at rank will have waited for delay, unless it makes progress. A large read waits
// only while its connection carries no data, and the link does not explain that. So a slow link carries its bytes once.
func (e *exchange) findLateTime(call pooledCall, rank int, delay time.Duration, now time.Time) time.Time {
	lateTime := call.sendTime.Add(delay)
	if now.Before(lateTime) {
		return lateTime
	}
	if class := e.classifyRead(); class != placement.LargeRead {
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
		e.memberRead.tailStartBytes = selector.Large.CountTailBytes()
		if rank = selector.SelectRank(e.operation.ctx, read, now); rank > 0 {
			// A pause of either member has raised its latency, which must not lengthen the next wait.
			e.memberRead.tailDelay = min(selector.SelectHedgeDelay(read.Class, 0), selector.SelectHedgeDelay(read.Class, rank))
		}
	})
	if rank > 0 {
		e.askMember(projection, rank)
	}
}

// askNextMember asks a member that was not tried if the tail has failed, or is silent or late. Otherwise it returns when the tail will be late.
func (e *exchange) askNextMember(projection *cluster.Projection, now time.Time) (wakeTime time.Time) {
	rank, wakeTime := 1, noWakeTime
	if e.epoch != projection.Epoch {
		return wakeTime
	}
	for rank < countReaders(projection) && e.memberRead.isTried[rank] {
		rank++
	}
	if rank >= countReaders(projection) {
		return wakeTime
	}
	isDue := e.suspicion.isSilent || e.err != nil && !e.isLocalError && !e.isInFlight()
	if !isDue && e.isInFlight() {
		delay := maxWait
		e.chain.readers.update(projection.Epoch, func(selector *placement.MemberSelector) { delay = selector.SelectHedgeDelay(e.classifyRead(), rank) })
		wakeTime = e.findLateTime(e.call, 0, delay, now)
		isDue = !now.Before(wakeTime)
		if !isDue && !now.Before(e.call.sendTime.Add(delay)) && e.classifyRead() == placement.LargeRead {
			isDue, wakeTime = e.isTailOvertaken(now), earlierTime(wakeTime, now.Add(recheckInterval))
		}
	}
	if !isDue {
		return wakeTime
	}
	e.askMember(projection, rank)
	return noWakeTime
}

// isTailOvertaken is for a large read that is overdue, although the tail's connection carries data.
func (e *exchange) isTailOvertaken(now time.Time) (isOvertaken bool) {
	read := placement.TailRead{SizeBytes: e.sizeBytes, SendTime: e.call.sendTime, StartBytes: e.memberRead.tailStartBytes}
	e.chain.readers.update(e.epoch, func(selector *placement.MemberSelector) { isOvertaken = selector.Large.ReviewTailRead(read, now) })
	return isOvertaken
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
	class, waitTime := e.classifyRead(), now.Sub(m.call.sendTime)
	m.tailDelay = 0
	if e.isDone {
		e.chain.readers.update(m.epoch, func(selector *placement.MemberSelector) { selector.ObserveLoss(class, m.rank, waitTime, now) })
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
	e.chain.readers.update(m.epoch, func(selector *placement.MemberSelector) {
		if !e.isDone {
			selector.ObserveFailure(class, m.rank, now)
			return
		}
		selector.ObserveResponse(class, m.rank, e.sizeBytes, waitTime, now)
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
	if call := e.memberRead.call; call.Call != nil && e.sizeBytes > maxSmallReadBytes {
		e.progress.member = max(e.progress.member, call.MeasureActivity().LastProgress.Sub(call.sendTime))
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
