package client

// This file orders the writes that a rate quota delays. A head admits whichever write comes first, so
// writes that each retried by themselves would starve one another.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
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
}

// rateMember is a write's part in a rateQueue. The zero value is none.
type rateMember struct {
	queue    *rateQueue
	joinTime time.Time
	// position is set while the write waits for its turn. isAdmitted is true from then until its next refusal.
	position   *turn
	isAdmitted bool
}

// selectQuotaName returns the name of the innermost rate quota that may apply to write, and whether m has it.
func selectQuotaName(m *cluster.Map, write *protocol.WriteRequest) (name string, isKnown bool) {
	name = write.Name
	if write.NamesFile() {
		name, _ = record.SplitFileName(name)
	}
	key := usage.SelectKey(name, write.Kind == record.KindObject)
	if name = key.TopLevel + "/" + key.Instrument; m.FindQuota(name).BytesPerSecond > 0 {
		return name, true
	}
	return key.TopLevel, m.FindQuota(key.TopLevel).BytesPerSecond > 0
}

// joinRateQueue makes a write a member of its quota's queue, which it creates only after a refusal. The caller holds rateQueues.mutex.
func (e *exchange) joinRateQueue(isRefused bool, now time.Time) {
	write, isWrite := e.request.(*writeRequest)
	if !isWrite || e.rate.queue != nil {
		return
	}
	r, t := &e.chain.rateQueues, e.operation.client.topology
	name, isKnown := selectQuotaName(t.clusterMap.Load(), &write.WriteRequest)
	queue := r.queues[name]
	if queue == nil && !isRefused {
		return
	}
	if queue == nil {
		if !isKnown {
			t.refreshMapAfterFailure(now)
		}
		if r.queues == nil {
			r.queues = map[string]*rateQueue{}
		}
		queue = &rateQueue{quotaName: name}
		r.queues[name] = queue
		r.count.Add(1)
	}
	queue.memberCount++
	e.rate = rateMember{queue: queue, joinTime: now}
}

// recordRateRefusal stops the writes under the same quota for delay.
func (e *exchange) recordRateRefusal(delay time.Duration, now time.Time) {
	r := &e.chain.rateQueues
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.joinRateQueue(true, now)
	if queue := e.rate.queue; queue != nil {
		e.rate.isAdmitted = false
		queue.permitCount = 0
		queue.resumeTime = now.Add(delay)
		queue.trialTime = queue.resumeTime
	}
}

func (e *exchange) recordRateReceipt(now time.Time) {
	queue := e.rate.queue
	if queue == nil {
		return
	}
	e.chain.rateQueues.mutex.Lock()
	defer e.chain.rateQueues.mutex.Unlock()
	queue.receiptTime = now
	if !now.Before(queue.resumeTime) {
		queue.permitCount += permitsPerReceipt
		queue.waiting.notifyOldest()
	}
}

// awaitRateTurn returns zero if no quota delays the next attempt. Otherwise it returns the time of the next try, unless the operation is notified first.
func (e *exchange) awaitRateTurn(now time.Time) (retryTime time.Time) {
	r := &e.chain.rateQueues
	if e.window == nil || e.rate.isAdmitted || e.isQueued() || e.slot.isHeld || r.count.Load() == 0 {
		return time.Time{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.joinRateQueue(false, now)
	queue := e.rate.queue
	if queue == nil {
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
