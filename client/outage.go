package client

// This file bounds what waiting appends cost while no chain takes them. See journal/fleet-restart.md.

import (
	"slices"
	"time"
)

const (
	// outageChainCount chains that fail without a receipt in between indicate an outage of the cluster.
	outageChainCount = 3
	// During an outage, the probes of the search are an eighth of its age apart, between minPollInterval and maxSearchInterval.
	maxSearchInterval = 400 * time.Millisecond
	// While servers listen and form their epochs, they need their processors. New connections are then half of that age apart, up to maxConnectInterval.
	maxConnectInterval = 4 * time.Second
)

// outage is what a client has seen since its last receipt. router.mutex guards it.
//
// During an outage, a refused append waits at its first chain, and findAlternative examines one chain at a time for all appends.
// Otherwise each append would reach further chains, and a restarted cluster would spend its processors on their handshakes.
type outage struct {
	failedChains []*chainView
	// startTime is zero unless the outage is active.
	startTime time.Time
	// searchedChain is the chain that findAlternative examines. It starts as that of the last receipt, and may be nil.
	searchedChain *chainView
	// The search advances to the chain after searchedRank at probeTime, or at connectTime if that needs a handshake.
	probeTime, connectTime time.Time
	searchedRank           int
}

// recordReceipt ends the outage, if any.
func (o *outage) recordReceipt(chain *chainView) {
	*o = outage{failedChains: o.failedChains[:0], searchedChain: chain}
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

// recordProbe returns the search to a chain that takes writes, since an answer can take longer than the search's interval.
func (o *outage) recordProbe(chain *chainView) {
	if o.isActive() && chain.load.probes[roleHead].acceptsWrites() && hasWritableEpoch(chain) {
		o.searchedChain = chain
	}
}

func (o *outage) start(now time.Time) {
	if !o.isActive() {
		o.startTime = now
		o.probeTime = now.Add(minPollInterval)
		o.connectTime = o.probeTime
	}
}

func (o *outage) isActive() bool { return !o.startTime.IsZero() }

// mayBeRestarting reports whether the head of searchedChain listens, and that chain is not known to lack members.
func (o *outage) mayBeRestarting() bool {
	chain := o.searchedChain
	return chain != nil && !chain.load.probes[roleHead].hasFailed && (chain.projection.Load() == nil || hasWritableEpoch(chain))
}

func hasWritableEpoch(chain *chainView) bool {
	projection := chain.projection.Load()
	return projection != nil && projection.IsWritable()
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

// advanceOutageSearch selects the next searchedChain from ranking, if that is due. It returns when findAlternative
// must be called again. The caller holds mutex.
func (r *router) advanceOutageSearch(ranking []uint32, now time.Time) (retryTime time.Time) {
	o, runtime := &r.outage, r.topology.runtime
	// The appends wait at rank 0, which needs no probe.
	rank := o.searchedRank%(len(ranking)-1) + 1
	chain := r.topology.findChain(ranking[rank])
	dueTime := o.probeTime
	if o.mayBeRestarting() && !r.topology.pool.isConnected(r.topology.locateServer(chain, roleHead)) {
		dueTime = o.connectTime
	}
	// A dueTime beyond every possible interval means that the clock stepped back.
	if delay := dueTime.Sub(now); delay > 0 && delay < 2*maxConnectInterval {
		return now.Add(min(max(delay, minPollInterval), recheckInterval))
	}
	age := now.Sub(o.startTime).Abs()
	o.searchedChain, o.searchedRank = chain, rank
	o.probeTime = now.Add(addJitter(runtime, min(max(age/8, minPollInterval), maxSearchInterval)))
	o.connectTime = now.Add(addJitter(runtime, min(max(age/2, minPollInterval), maxConnectInterval)))
	return now
}
