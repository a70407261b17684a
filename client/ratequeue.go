package client

// This file orders the writes that a rate quota delays. A head admits whichever write comes first, so
// writes that each retried by themselves would starve one another.

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Each receipt lets permitsPerReceipt further writes start, so their rate doubles with each round trip until the next refusal.
	permitsPerReceipt = 2
	// Without a permit, one write starts in each maxRateWait, since those in flight may wait for another reason.
	maxRateWait = time.Second
)

// rateQueues holds a rateQueue for each quota that delays writes to one chain. It is safe for concurrent use.
type rateQueues struct {
	// count is the length of queues.
	count  atomic.Int64
	mutex  sync.Mutex
	queues map[string]*rateQueue
}

// rateQueue exists from a refusal until its last member has ended. rateQueues.mutex guards it.
type rateQueue struct {
	quotaName   string
	memberCount int
	waiting     turnQueue
	permitCount int
	// No write starts before resumeTime, and none without a permit before trialTime.
	resumeTime, trialTime time.Time
	receiptTime           time.Time
	// repeatCheckEpoch is one whose head accepts WriteRequest.IsRepeatOnly.
	repeatCheckEpoch uint64
}

// rateMember is a write's part in a rateQueue. The zero value is none.
type rateMember struct {
	queue    *rateQueue
	joinTime time.Time
	// position is set while the write waits for its turn. isAdmitted is true from then until its next refusal.
	position   *turn
	isAdmitted bool
	// isRepeatCheck is true if the last attempt had IsRepeatOnly, and isNew after any refusal.
	isRepeatCheck, isNew bool
}

// listQuotaNames returns those that may limit write, the innermost first.
func listQuotaNames(write *protocol.WriteRequest) [2]string {
	name := write.Name
	if write.NamesFile() {
		name, _ = record.SplitFileName(name)
	}
	key := usage.SelectKey(name, write.Kind == record.KindObject)
	return [2]string{key.TopLevel + "/" + key.Instrument, key.TopLevel}
}

// join makes a write a member of queue, unless that is nil. The caller holds rateQueues.mutex.
func (m *rateMember) join(queue *rateQueue, now time.Time) {
	if queue != nil && m.queue == nil {
		queue.memberCount++
		*m = rateMember{queue: queue, joinTime: now}
	}
}

// recordRateRefusal stops the writes under the quota of e.err for its delay.
func (e *exchange) recordRateRefusal(now time.Time) {
	write, isWrite := e.request.(*writeRequest)
	if e.rate.isNew = true; !isWrite || e.rate.isRepeatCheck {
		return
	}
	// The writes of one instrument share all of their quotas, so that name suits a refusal without one.
	name := cmp.Or(e.err.QuotaName, listQuotaNames(&write.WriteRequest)[0])
	if e.rate.queue != nil && e.rate.queue.quotaName != name {
		e.leaveRateQueue()
	}
	r := &e.chain.rateQueues
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[name]
	if queue == nil {
		if r.queues == nil {
			r.queues = map[string]*rateQueue{}
		}
		queue = &rateQueue{quotaName: name}
		r.queues[name] = queue
		r.count.Add(1)
	}
	e.rate.join(queue, now)
	e.rate.isAdmitted, e.rate.isNew = false, true
	queue.permitCount = 0
	queue.resumeTime = now.Add(time.Duration(e.err.RetryAfterMilliseconds) * time.Millisecond)
	queue.trialTime = queue.resumeTime
	if e.err.QuotaName != "" && e.epoch > queue.repeatCheckEpoch {
		queue.repeatCheckEpoch = e.epoch
		// Those that have joined since the epoch's start have made no check yet.
		for _, waiting := range queue.waiting.turns {
			waiting.operation.signal.Notify()
		}
	}
}

// needsRepeatCheck reports whether a member of a queue first asks if it is stored already, since no quota delays such
// a repeat. That attempt cannot overtake the older writes. The caller holds rateQueues.mutex.
func (e *exchange) needsRepeatCheck(write *writeRequest, epoch uint64) bool {
	mayBeStored := e.isAmbiguous || write.wasAmbiguous || write.Key != record.Digest{} || write.Kind == record.KindWrite || write.Kind == record.KindObject
	return mayBeStored && !e.rate.isNew && !e.rate.isAdmitted && e.rate.queue.repeatCheckEpoch == epoch
}

// markRepeatCheck precedes each attempt in epoch.
func (e *exchange) markRepeatCheck(epoch uint64) {
	write, isWrite := e.request.(*writeRequest)
	if !isWrite {
		return
	}
	if e.rate.queue != nil {
		e.chain.rateQueues.mutex.Lock()
		defer e.chain.rateQueues.mutex.Unlock()
		e.rate.isRepeatCheck = e.needsRepeatCheck(write, epoch)
	}
	write.IsRepeatOnly = e.rate.isRepeatCheck
}

// recordRateReceipt advances the queue of each quota that has admitted the write, which may have waited in several.
func (e *exchange) recordRateReceipt(now time.Time) {
	if e.rate.queue == nil || e.rate.isRepeatCheck {
		return
	}
	r := &e.chain.rateQueues
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range listQuotaNames(&e.request.(*writeRequest).WriteRequest) {
		queue := r.queues[name]
		if queue == nil {
			continue
		}
		if queue.receiptTime = now; !now.Before(queue.resumeTime) {
			queue.permitCount += permitsPerReceipt
			queue.waiting.notifyOldest()
		}
	}
}

// awaitRateTurn returns zero if no quota delays the next attempt. Otherwise it returns the time of the next try, unless the operation is notified first.
func (e *exchange) awaitRateTurn(epoch uint64, now time.Time) (retryTime time.Time) {
	r := &e.chain.rateQueues
	if e.window == nil || e.rate.isAdmitted || e.isQueued() || e.slot.isHeld || r.count.Load() == 0 {
		return time.Time{}
	}
	write, isWrite := e.request.(*writeRequest)
	// No quota applies to a redirect.
	if !isWrite || write.Kind == record.KindRedirect {
		return time.Time{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range listQuotaNames(&write.WriteRequest) {
		e.rate.join(r.queues[name], now)
	}
	queue := e.rate.queue
	if queue == nil {
		return time.Time{}
	}
	if e.needsRepeatCheck(write, epoch) {
		queue.waiting.leave(&e.rate.position)
		return time.Time{}
	}
	if !queue.waiting.join(&e.rate.position, e.operation) {
		return noWakeTime
	}
	if queue.permitCount > 0 {
		queue.permitCount--
	} else if !isDue(queue.trialTime, now) {
		return queue.trialTime
	}
	queue.trialTime = now.Add(maxRateWait)
	queue.waiting.leave(&e.rate.position)
	e.rate.isAdmitted = true
	return time.Time{}
}

// measureRateProgress returns how long the write's rateQueue has advanced since it joined.
func (e *exchange) measureRateProgress() time.Duration {
	if e.rate.queue == nil {
		return 0
	}
	e.chain.rateQueues.mutex.Lock()
	defer e.chain.rateQueues.mutex.Unlock()
	return max(0, e.rate.queue.receiptTime.Sub(e.rate.joinTime))
}

func (e *exchange) leaveRateQueue() {
	r, queue := &e.chain.rateQueues, e.rate.queue
	if queue == nil {
		return
	}
	e.progress.rate += e.measureRateProgress()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue.waiting.leave(&e.rate.position)
	e.rate = rateMember{}
	queue.memberCount--
	if queue.memberCount == 0 {
		delete(r.queues, queue.quotaName)
		r.count.Add(-1)
	}
}
