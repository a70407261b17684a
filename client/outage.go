package client

// This file bounds what waiting appends cost while no chain takes them. See journal/fleet-restart.md.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// outageChainCount chains that fail without a receipt in between indicate an outage of the cluster.
	outageChainCount = 3
	// The probes of an outage's search are an eighth of its age apart, between minPollInterval and maxSearchInterval.
	maxSearchInterval = 400 * time.Millisecond
	// While servers listen and form their epochs, they need their processors. New connections are then half of that age apart, up to maxConnectInterval.
	maxConnectInterval = 4 * time.Second
)

// outage is what a client has seen since its last receipt. router.mutex guards it.
//
// During an outage, appends wait at their first chain, and the client probes one other chain at a time.
// Otherwise each append would reach further chains, and a restarted cluster would spend its processors on their handshakes.
type outage struct {
	failedChains []*chainView
	// startTime is zero unless the outage is active.
	startTime time.Time
	// probedChains are those of the search's latest probes. It starts with the chain of the last receipt.
	// The next probe is due at probeTime, or at connectTime if it needs a handshake, for the chain after probedRank.
	probedChains           []*chainView
	probeTime, connectTime time.Time
	probedRank             int
}

// recordReceipt ends the outage, if any.
func (o *outage) recordReceipt(chain *chainView) {
	*o = outage{failedChains: o.failedChains[:0], probedChains: append(o.probedChains[:0], chain)}
}

func (o *outage) recordFailure(chain *chainView, now time.Time) {
	if o.isActive() || slices.Contains(o.failedChains, chain) {
		return
	}
	o.failedChains = append(o.failedChains, chain)
	if len(o.failedChains) == outageChainCount {
		o.start(now)
	}
}

func (o *outage) start(now time.Time) {
	if !o.isActive() {
		o.startTime = now
	}
}

func (o *outage) isActive() bool { return !o.startTime.IsZero() }

// mayBeRestarting reports whether the chain of the last probe listens, and is not known to lack members.
func (o *outage) mayBeRestarting() bool {
	if len(o.probedChains) == 0 {
		return false
	}
	chain := o.probedChains[len(o.probedChains)-1]
	projection := chain.projection.Load()
	return !chain.load.probes[roleHead].hasFailed && (projection == nil || projection.IsWritable())
}

func (r *router) recordChainFailure(chain *chainView, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outage.recordFailure(chain, now)
}

func (r *router) isInOutage() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outage.isActive()
}

// searchChain returns the index in ranking of a chain whose head has just answered that it takes writes.
// If there is none it returns -1, and the caller tries again at retryTime or when watcher is notified.
func (r *router) searchChain(ranking []uint32, now time.Time, watcher platform.Signal) (index int, retryTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	o := &r.outage
	for _, chain := range o.probedChains {
		state, projection := &chain.load.probes[roleHead], chain.projection.Load()
		isFresh := !state.answerTime.Before(o.startTime) && now.Sub(state.answerTime).Abs() < alternativeLifetime
		if index := slices.Index(ranking, chain.id); index >= 0 && isFresh && state.acceptsWrites() && projection != nil && projection.IsWritable() {
			return index, now
		}
	}
	rank, chain := r.selectProbedChain(ranking)
	address := r.topology.locateServer(chain, roleHead)
	dueTime := o.probeTime
	if o.mayBeRestarting() && !r.topology.pool.isConnected(address) {
		dueTime = o.connectTime
	}
	// A dueTime beyond every possible interval means that the clock stepped back.
	if delay := dueTime.Sub(now); delay > 0 && delay < 2*maxConnectInterval {
		return -1, earlierTime(dueTime, now.Add(recheckInterval))
	}
	// An answer can take longer than the interval, so earlier probes still count.
	o.probedChains = slices.DeleteFunc(o.probedChains, func(other *chainView) bool {
		return other == chain || other.load.probes[roleHead].pending.Call == nil
	})
	o.probedChains, o.probedRank = append(o.probedChains, chain), rank
	r.probeServer(chain, roleHead, address)
	chain.load.probes[roleHead].addWatcher(watcher)
	age := now.Sub(o.startTime).Abs()
	o.probeTime = now.Add(addJitter(r.topology.runtime, min(max(age/8, minPollInterval), maxSearchInterval)))
	o.connectTime = now.Add(addJitter(r.topology.runtime, min(max(age/2, minPollInterval), maxConnectInterval)))
	return -1, o.probeTime
}

// selectProbedChain returns the chain of the search's next probe. The caller holds mutex.
func (r *router) selectProbedChain(ranking []uint32) (rank int, chain *chainView) {
	o := &r.outage
	if o.probeTime.IsZero() && len(o.probedChains) > 0 {
		return 0, o.probedChains[0]
	}
	// The appends wait at rank 0, which needs no probe.
	rank = o.probedRank%(len(ranking)-1) + 1
	return rank, r.topology.findChain(ranking[rank])
}

// placeDuringOutage moves the append to a chain that is known to take writes, or else to its first chain.
// It returns the time by which it must be called again.
func (f *failover) placeDuringOutage(now time.Time) (wakeTime time.Time) {
	c := &f.candidates[f.active]
	if c.suspicion.isZero() && (c.isInFlight() || c.isQueued()) {
		return now.Add(maxWait)
	}
	rank, retryTime := f.router.searchChain(f.ranking, now, f.operation.signal)
	switch {
	case rank >= 0 && f.isExcluded(rank):
		return now.Add(recheckInterval)
	case rank >= 0:
		if c.isInFlight() {
			c.call.Cancel()
		}
		f.activateRank(rank, now)
	case !c.isInFlight() && !f.isExcluded(0):
		f.activateRank(0, now)
	}
	return laterTime(retryTime, now.Add(minPollInterval))
}
