package client

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// movablePollDelay is the poll delay of an append that can move instead. Thousands
// of clients of an overloaded head must not all connect to its chain.
const movablePollDelay = 4 * time.Second

// firstEpochWait is how long an append polls a chain whose epoch it could not get, before it polls the next.
const firstEpochWait = 300 * time.Millisecond

// failover delivers an append to whichever chain of its ranking answers first. It leaves a
// chain that refuses it, or whose head is silent or stalled while another chain is not.
//
// Invariant: only the active candidate starts attempts. The others have canceled their
// attempt in flight, and keep waiting for it, since it may already be in a batch.
type failover struct {
	operation *operation
	router    *router
	request   request
	sizeBytes int
	ranking   []uint32

	candidates []candidate
	// active indexes candidates.
	active int
	// activationCalls is the active candidate's callCount when it became active.
	activationCalls int
	activationTime  time.Time
	// standbys is empty unless the active candidate is queued.
	standbys []standby
}

// candidate is the exchange with the chain at ranking[rank].
type candidate struct {
	exchange
	rank int
}

// callRanking delivers r to one of the chains in ranking. isAmbiguous reports whether
// a failed append may still become visible.
func (o *operation) callRanking(ranking []uint32, r request) (isAmbiguous bool, err error) {
	_, _, sizeBytes := r.describe()
	f := failover{operation: o, router: o.client.router, request: r, sizeBytes: sizeBytes, ranking: ranking}
	err = f.run()
	f.releaseStandbys()
	for index := range f.candidates {
		c := &f.candidates[index]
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
		wakeTime := now.Add(maxWait)
		var progressTime time.Duration
		for index := range f.candidates {
			c := &f.candidates[index]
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
		switch active := &f.candidates[f.active]; {
		case !active.isDone && f.router.isInOutage():
			wakeTime = earlierTime(wakeTime, f.leaveIfSuspected(now, true))
		case !f.isRefused(now):
			wakeTime = earlierTime(wakeTime, f.leaveIfLate(now))
			wakeTime = earlierTime(wakeTime, f.leaveIfSuspected(now, false))
		default:
			if active.err == nil || active.err.Code != ErrNoSpace && active.err.Code != ErrOverloaded {
				f.router.recordChainFailure(active.chain, now)
			}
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
	return now.Add(maxWait)
}

// isRefused reports whether the active chain's answer or failure means that the append
// should move on, and makes later appends avoid the chain.
func (f *failover) isRefused(now time.Time) bool {
	c := &f.candidates[f.active]
	projection := c.chain.projection.Load()
	isReadOnly := projection != nil && !projection.IsWritable()
	hasFailed := !c.isInFlight() && !c.isQueued() && c.callCount > f.activationCalls && c.err != nil
	switch {
	case c.isDone:
		return f.router.avoidChain(c.chain, causeFull, now)
	case isReadOnly && !c.isInFlight() && (hasFailed || len(f.candidates) == 1):
		return true
	case projection == nil && !c.isInFlight() && c.callCount > f.activationCalls && c.err == nil:
		// The server answered that the chain has no epoch, as an added chain does until the older ones know it.
		return f.router.avoidChain(c.chain, causeStall, now)
	case projection == nil && !c.isInFlight() && c.isWatching && !c.isLocalError:
		// The exchange only polls from now on, so it has no further failure to report.
		return now.Sub(f.activationTime).Abs() >= firstEpochWait
	case !hasFailed || c.isLocalError || c.isTimeout:
		return false
	case c.err.RetryAfterMilliseconds > 0:
		// A quota applies to every chain, and the other prefixes of this client have no reason to avoid this one.
		return false
	case c.err.Code == ErrOverloaded:
		return f.router.avoidChain(c.chain, causeOverload, now)
	}
	return !c.hasNewerEpoch() && f.router.avoidChain(c.chain, causeFailure, now)
}

// leaveIfSuspected moves the append from a silent or stalled head, once another chain is known
// to do better. A stalled head first gets the time to hand the append back. During an outage, an append without
// an attempt needs such a chain too, and waits for it at its first chain. It returns the time by which it must be called again.
func (f *failover) leaveIfSuspected(now time.Time, isOutage bool) (wakeTime time.Time) {
	c := &f.candidates[f.active]
	suspected := c.suspicion
	isSearching := !c.isQueued() || c.window.claimSearch(&c.slot)
	if suspected.isZero() && c.isQueued() {
		suspected.since = f.router.findAvoidanceStart(c.chain, now)
	}
	isIdle := isOutage && !c.isInFlight() && !c.isQueued()
	if suspected.isZero() && !isIdle {
		return now.Add(maxWait)
	}
	var watcher platform.Signal
	if isSearching {
		watcher = f.operation.signal
	}
	rank, retryTime := f.router.findAlternative(f.ranking, suspected, now, watcher, f.isExcluded)
	switch {
	case rank < 0 && isIdle && !f.isExcluded(0):
		f.activateRank(0, now)
		return retryTime
	case rank < 0 && isSearching:
		return retryTime
	case rank < 0:
		return now.Add(maxWait)
	}
	if !isIdle {
		f.router.avoidChain(c.chain, causeStall, now)
	}
	if c.isInFlight() {
		c.call.Cancel()
		timer := f.router.getTimer(roleHead)
		delay := f.scaleHedgeDelay(timer.HedgeDelay() + c.estimateResendTime())
		hedgeTime := laterTime(suspected.since, c.call.sendTime).Add(delay)
		if !suspected.isSilent && now.Before(hedgeTime) {
			return hedgeTime
		}
	}
	f.activateRank(rank, now)
	return now.Add(maxWait)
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
	return slices.IndexFunc(f.candidates, func(c candidate) bool { return c.rank == rank })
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
	f.candidates[f.active].suspend()
	f.active = index
	f.activationCalls = f.candidates[index].callCount
	f.activationTime = now
}

func (f *failover) addCandidate(now time.Time, isExcluded func(rank int) bool) {
	rank, chain := f.router.chooseChain(f.ranking, f.sizeBytes, now, isExcluded)
	added := candidate{f.operation.newExchange(chain, f.request), rank}
	added.pollDelay = movablePollDelay
	f.candidates = append(f.candidates, added)
}

func (f *failover) countInFlight() (count int) {
	for index := range f.candidates {
		if f.candidates[index].isInFlight() {
			count++
		}
	}
	return count
}

func (f *failover) findIdleCandidate() int {
	for distance := 1; distance < len(f.candidates); distance++ {
		index := (f.active + distance) % len(f.candidates)
		if c := &f.candidates[index]; !c.isDone && !c.isInFlight() {
			return index
		}
	}
	return -1
}

func (f *failover) isEveryChainFull() bool {
	return !slices.ContainsFunc(f.candidates, func(c candidate) bool { return !c.isDone })
}
