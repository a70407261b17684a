package client

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
)

// movablePollDelay is the poll delay of an append that can move instead. Thousands
// of clients of an overloaded head must not all connect to its chain.
const movablePollDelay = 4 * time.Second

// refusedPollDelay is how long such an append looks only for another chain after a refusal.
const refusedPollDelay = 300 * time.Millisecond

// failover delivers an append to whichever chain of its ranking answers first. It leaves a
// chain that is full at once, and one that refuses it or is silent or stalled once the search has found a better one.
//
// Invariant: only the active candidate starts attempts. The others have canceled their
// attempt in flight, and keep waiting for it, since it may already be in a batch.
type failover struct {
	operation *operation
	router    *router
	request   request
	sizeBytes int
	ranking   []uint32

	candidates []*candidate
	// active indexes candidates.
	active int
	// standbys is empty unless the active candidate is queued.
	standbys []standby
	// standbyRetryTime is standbyBackoff after a failed try to add one.
	standbyRetryTime time.Time
	standbyBackoff   time.Duration
}

// candidate is the exchange with the chain at ranking[rank].
type candidate struct {
	exchange
	rank int
	// leaveTime is when it last ceased to be active.
	leaveTime time.Time
}

// callRanking delivers r to one of the chains in ranking. isAmbiguous reports whether
// a failed append may still become visible.
func (o *operation) callRanking(ranking []uint32, r request) (isAmbiguous bool, err error) {
	_, _, sizeBytes := r.describe()
	f := failover{operation: o, router: o.client.router, request: r, sizeBytes: sizeBytes, ranking: ranking}
	err = f.run()
	f.releaseStandbys()
	for _, c := range f.candidates {
		c.close()
		f.router.releaseChain(c.chain, sizeBytes)
		isAmbiguous = isAmbiguous || c.isAmbiguous
	}
	return isAmbiguous, err
}

func (f *failover) run() error {
	o := f.operation
	baseDeadline := o.deadline
	now := o.client.runtime.Now()
	f.activateNext(now)
	for ; ; now = o.client.runtime.Now() {
		wakeTime := noWakeTime
		var progressTime time.Duration
		for _, c := range f.candidates {
			wakeTime = earlierTime(wakeTime, c.collect(now))
			progressTime += c.measureProgressTime()
			switch {
			case c.isDone && c.err == nil:
				return nil
			case c.isDone && c.err.Code != ErrNoSpace:
				return c.err
			case c.isDone:
				wakeTime = earlierTime(wakeTime, c.expireRefusal(now))
			}
		}
		o.extendDeadline(baseDeadline, progressTime)
		if cause := o.checkExpiry(now); cause != nil {
			return newExpiryError(cause, f.candidates[f.active].describeFailure())
		}
		if f.candidates[f.active].shouldReroute(now) {
			return errRerouted
		}
		if active := f.candidates[f.active]; !active.isDone {
			wakeTime = earlierTime(wakeTime, f.leaveIfSuspected(now))
		} else {
			f.router.avoidChain(active.chain, causeFull, now)
			if !f.activateNext(now) && f.isEveryChainFull() {
				return f.candidates[f.active].err
			}
		}
		wakeTime = earlierTime(wakeTime, f.candidates[f.active].send(now))
		wakeTime = earlierTime(wakeTime, f.balanceBacklog(now))
		f.candidates[f.active].wait(wakeTime)
	}
}

// expireRefusal lets a chain that was full take another attempt, once new appends may return to it too: every
// other chain may be down. It returns the time by which it must be called again.
func (c *candidate) expireRefusal(now time.Time) (wakeTime time.Time) {
	if expiryTime := c.retryTime.Add(avoidanceRules[causeFull].duration); now.Before(expiryTime) {
		return expiryTime
	}
	c.isDone = false
	return now
}

// findSuspicion returns the reason for the append to leave its active chain, if any.
func (f *failover) findSuspicion(now time.Time) suspicion {
	c := f.candidates[f.active]
	refusal := suspicion{since: c.failureTime, refusal: causeFailure}
	switch {
	case c.isInFlight():
		return c.suspicion
	case c.isQueued() || c.rate.position != nil:
		if c.suspicion.isZero() {
			return suspicion{since: f.router.findAvoidanceStart(c.chain, now)}
		}
		return c.suspicion
	case c.failureTime.IsZero() || c.isLocalError || c.isTimeout || c.hasNewerEpoch():
		return suspicion{}
	case c.err == nil:
		// The server answered that the chain has no epoch, as an added chain does until the older ones know it.
		return refusal
	case c.err.RetryAfterMilliseconds > 0:
		// A quota applies to every chain, and the other prefixes of this client have no reason to avoid this one.
		return suspicion{}
	case c.err.Code == ErrOverloaded:
		refusal.refusal = causeOverload
	}
	return refusal
}

// leaveIfSuspected moves the append once another chain is known to do better. A stalled head first gets
// the time to hand the append back. It returns the time by which it must be called again.
func (f *failover) leaveIfSuspected(now time.Time) (wakeTime time.Time) {
	c := f.candidates[f.active]
	suspected := f.findSuspicion(now)
	if suspected.isZero() {
		return noWakeTime
	}
	// Two chains that answer probes and refuse writes must not pass the append back and forth without a pause.
	request := searchRequest{ranking: f.ranking, suspected: suspected, isExcluded: func(rank int) bool {
		index := f.findCandidate(rank)
		return f.isExcluded(rank) || index >= 0 && now.Sub(f.candidates[index].leaveTime).Abs() < moveInterval
	}}
	// The searcher may be queued behind refused attempts, and then has no suspicion.
	if suspected.refusal != causeStall && !c.isParked || c.chain.waiters.isSearcher(c.class, f.operation) {
		request.searcher = f.operation.signal
	}
	rank, retryTime := f.router.findAlternative(request, now)
	if rank < 0 {
		return retryTime
	}
	if retryTime := f.router.admitMove(c.chain, suspected.refusal, now); !retryTime.IsZero() {
		return retryTime
	}
	if c.isInFlight() {
		c.call.Cancel()
		timer, start := f.router.getTimer(roleHead), laterTime(suspected.since, c.call.sendTime)
		delay := timer.SelectHedgeDelay(start.Sub(c.call.sendTime))
		resendTime := estimateResendTime(c.sizeBytes, c.progress.transferTime)
		if suspected.isSlow {
			// The transfer shows the rate of that chain, not of the client's link, and the wait so far counts.
			resendTime = max(estimateResendTime(c.sizeBytes, 0)-start.Sub(c.call.sendTime), 0)
		}
		hedgeTime := start.Add(f.scaleHedgeDelay(delay + resendTime))
		if !suspected.isSilent && now.Before(hedgeTime) {
			return hedgeTime
		}
	}
	f.activateRank(rank, now)
	return noWakeTime
}

// scaleHedgeDelay makes each further copy wait 4 times as long, since several chains rarely stall at once.
func (f *failover) scaleHedgeDelay(delay time.Duration) time.Duration {
	return delay << (2 * min(f.countInFlight()-1, 2))
}

// isExcluded reports whether the append cannot move to the chain at rank.
func (f *failover) isExcluded(rank int) bool {
	index := f.findCandidate(rank)
	return index == f.active || index >= 0 && (f.candidates[index].isDone || f.candidates[index].isInFlight())
}

func (f *failover) activateRank(rank int, now time.Time) {
	if f.findCandidate(rank) < 0 {
		f.addCandidate(now, func(other int) bool { return other != rank })
	}
	f.activate(f.findCandidate(rank), now)
}

func (f *failover) findCandidate(rank int) (index int) {
	return slices.IndexFunc(f.candidates, func(c *candidate) bool { return c.rank == rank })
}

// activateNext makes an untried chain active, or else the next tried one that can
// take another attempt. It returns false if there is none.
func (f *failover) activateNext(now time.Time) bool {
	next := len(f.candidates)
	if next < len(f.ranking) {
		f.addCandidate(now, func(rank int) bool { return f.findCandidate(rank) >= 0 })
	} else if next = f.findIdleCandidate(); next < 0 {
		return false
	}
	f.activate(next, now)
	return true
}

func (f *failover) activate(index int, now time.Time) {
	f.releaseStandbys()
	if index != f.active {
		f.candidates[f.active].suspend()
		f.candidates[f.active].leaveTime = now
	}
	f.candidates[index].isSuspended = false
	f.active = index
}

func (f *failover) addCandidate(now time.Time, isExcluded func(rank int) bool) {
	rank, chain := f.router.chooseChain(f.ranking, f.sizeBytes, now, isExcluded)
	added := f.operation.spareCandidate
	if added == nil {
		added = &candidate{}
	}
	f.operation.spareCandidate = nil
	added.rank = rank
	added.open(f.operation, chain, f.request)
	added.pollDelay = movablePollDelay
	added.class = classSmallMovable
	if f.sizeBytes >= placement.LargeBlobBytes {
		added.class = classLargeMovable
	}
	f.candidates = append(f.candidates, added)
}

func (f *failover) countInFlight() (count int) {
	for _, c := range f.candidates {
		if c.isInFlight() {
			count++
		}
	}
	return count
}

func (f *failover) findIdleCandidate() int {
	for distance := 1; distance < len(f.candidates); distance++ {
		index := (f.active + distance) % len(f.candidates)
		if c := f.candidates[index]; !c.isDone && !c.isInFlight() {
			return index
		}
	}
	return -1
}

func (f *failover) isEveryChainFull() bool {
	return !slices.ContainsFunc(f.candidates, func(c *candidate) bool { return !c.isDone })
}
