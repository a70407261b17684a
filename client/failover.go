package client

import (
	"slices"
	"time"
)

// movablePollDelay is the poll delay of an append that can move instead.
const movablePollDelay = time.Second

// failover delivers an append to whichever chain of its ranking answers first.
//
// Invariant: only the active candidate starts attempts. The others keep waiting for
// an attempt in flight, since a slow chain often still answers before the next one.
type failover struct {
	operation *operation
	router    *router
	request   request
	sizeBytes int
	ranking   []uint32

	candidates []candidate
	// active indexes candidates.
	active         int
	activationTime time.Time
	// activationCalls is the active candidate's callCount at activationTime.
	activationCalls int
	stallTimeout    time.Duration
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
	now := o.client.runtime.Now()
	f.activateNext(now)
	for ; ; now = o.client.runtime.Now() {
		wakeTime := o.deadline
		for index := range f.candidates {
			c := &f.candidates[index]
			wakeTime = earlierTime(wakeTime, c.collect(now))
			switch {
			case c.isDone && c.err == nil:
				return nil
			case c.isDone && c.err.Code != ErrNoSpace:
				return c.err
			}
		}
		if cause := o.checkExpiry(now); cause != nil {
			return newExpiryError(cause, f.candidates[f.active].describeFailure())
		}
		if f.mustLeaveActive(now) && !f.activateNext(now) && f.isEveryChainFull() {
			return f.candidates[f.active].err
		}
		wakeTime = earlierTime(wakeTime, f.candidates[f.active].send(now))
		if stallTime := f.computeStallTime(now); stallTime.After(now) {
			wakeTime = earlierTime(wakeTime, stallTime)
		} else {
			wakeTime = earlierTime(wakeTime, now.Add(recheckInterval))
		}
		o.wait(wakeTime)
	}
}

// computeStallTime returns when the active chain counts as stalled. A chain that
// answers this client's other appends is busy, not stalled.
func (f *failover) computeStallTime(now time.Time) time.Time {
	stallTime := f.activationTime.Add(f.stallTimeout)
	if now.Before(stallTime) {
		return stallTime
	}
	return laterTime(stallTime, f.router.findLastReceipt(f.candidates[f.active].chain).Add(f.stallTimeout))
}

// mustLeaveActive reports whether the append should move on, and makes later
// appends avoid the chain.
func (f *failover) mustLeaveActive(now time.Time) bool {
	c := &f.candidates[f.active]
	projection := c.chain.projection.Load()
	isReadOnly := projection != nil && !projection.IsWritable()
	hasFailed := !c.isInFlight() && c.callCount > f.activationCalls && c.err != nil
	switch {
	case c.isDone:
		return f.router.avoidChain(c.chain, causeFull, now)
	case isReadOnly && !c.isInFlight() && (hasFailed || len(f.candidates) == 1):
		return true
	case hasFailed && c.isLocalError:
		return false
	case hasFailed && c.err.Code == ErrOverloaded:
		return f.router.avoidChain(c.chain, causeOverload, now)
	case hasFailed && !c.hasNewerEpoch():
		return f.router.avoidChain(c.chain, causeFailure, now)
	}
	return !now.Before(f.computeStallTime(now)) && f.router.avoidChain(c.chain, causeStall, now)
}

// activateNext makes an untried chain active, or else the next tried one that can
// take another attempt. It returns false if there is none.
func (f *failover) activateNext(now time.Time) bool {
	next := len(f.candidates)
	if next < len(f.ranking) {
		f.addCandidate(now)
	} else if next = f.findIdleCandidate(); next < 0 {
		return false
	}
	f.candidates[f.active].unwatchChain()
	f.active = next
	f.activationTime = now
	f.activationCalls = f.candidates[next].callCount
	return true
}

func (f *failover) addCandidate(now time.Time) {
	rank, chain := f.router.chooseChain(f.ranking, f.sizeBytes, now, func(rank int) bool {
		return slices.ContainsFunc(f.candidates, func(c candidate) bool { return c.rank == rank })
	})
	added := candidate{f.operation.newExchange(chain, f.request), rank}
	added.pollDelay = max(added.pollDelay, movablePollDelay)
	if rank > 0 {
		added.idleTimeout = fallbackIdleTimeout
	}
	// Several chains rarely stall at once, so each further copy waits 4 times as long.
	f.stallTimeout = f.router.computeStallTimeout(f.sizeBytes) << (2 * min(f.countInFlight(), 2))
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
