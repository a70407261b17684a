package client

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// recoveryPollInterval is how often a client checks whether a chain that it would
// prefer has regained its members.
const recoveryPollInterval = 2 * time.Second

// avoidanceCause is the reason why an append leaves a chain.
type avoidanceCause int

const (
	causeStall avoidanceCause = iota
	causeFailure
	causeOverload
	causeFull
)

// avoidanceDurations says how long appends avoid a chain, unless it changes its epoch
// or sends a receipt.
var avoidanceDurations = [...]time.Duration{
	causeStall:    time.Second,
	causeFailure:  time.Second,
	causeOverload: 200 * time.Millisecond,
	causeFull:     5 * time.Second,
}

// router holds the state behind one client's placement decisions. It is safe for
// concurrent use.
type router struct {
	topology *topology

	mutex  sync.Mutex
	timer  placement.StallTimer
	budget placement.RetryBudget
	// congestion decides when to leave a chain that answers, but late.
	congestion placement.CongestionDetector
	// ranking caches the result for rankedPrefix and rankedMap, since most clients
	// use one prefix.
	ranking      []uint32
	rankedPrefix string
	rankedMap    *cluster.Map
}

// chainLoad is the router's state for one chain. router.mutex guards it.
type chainLoad struct {
	inFlightBytes int
	lastReceipt   time.Time
	// The chain is avoided until avoidanceEnd, as long as it stays in avoidedEpoch.
	// A receipt resets avoidanceEnd to zero.
	avoidanceEnd     time.Time
	avoidedEpoch     uint64
	nextRecoveryPoll time.Time
	// hasStalledOnce is true if one stall, and nothing else, followed the last receipt.
	hasStalledOnce bool
	congestion     placement.ChainCongestion
}

// rankChains returns the read-only ranking of prefix.
func (r *router) rankChains(m *cluster.Map, prefix string) []uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.rankedMap != m || r.rankedPrefix != prefix {
		r.ranking = placement.Rank(m.Chains, []byte(prefix))
		r.rankedPrefix = prefix
		r.rankedMap = m
	}
	return r.ranking
}

// chooseChain returns the index in ranking of the chain that takes a blob, and adds
// sizeBytes to its load. isExcluded marks indexes that must not be chosen; at least
// one must remain. The caller must end with releaseChain.
func (r *router) chooseChain(ranking []uint32, sizeBytes int, now time.Time, isExcluded func(index int) bool) (index int, chain *chainView) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index = placement.Choose(len(ranking), sizeBytes, func(index int) placement.Condition {
		condition := r.describeChain(r.topology.findChain(ranking[index]), now)
		condition.IsImpaired = condition.IsImpaired || isExcluded(index)
		return condition
	})
	for isExcluded(index) {
		index++ // Every chain is impaired, and Choose returned 0.
	}
	chain = r.topology.findChain(ranking[index])
	chain.load.inFlightBytes += sizeBytes
	return index, chain
}

// describeChain also polls a chain that lacks members: no response would tell a
// client that sends it nothing about its recovery.
func (r *router) describeChain(chain *chainView, now time.Time) placement.Condition {
	projection := chain.projection.Load()
	condition := placement.Condition{IsImpaired: isAvoided(chain, now), IsCongested: chain.load.congestion.IsAvoided(now), InFlightBytes: chain.load.inFlightBytes}
	if projection == nil || len(projection.Members) >= cluster.ReplicaCount {
		return condition
	}
	condition.IsDegraded = true
	condition.IsImpaired = condition.IsImpaired || !projection.IsWritable()
	if now.After(chain.load.nextRecoveryPoll) {
		chain.load.nextRecoveryPoll = now.Add(addJitter(r.topology.runtime, recoveryPollInterval))
		chain.poller.refresh()
	}
	return condition
}

func isAvoided(chain *chainView, now time.Time) bool {
	return now.Before(chain.load.avoidanceEnd) && chain.projection.Load().ID().Number == chain.load.avoidedEpoch
}

func (r *router) releaseChain(chain *chainView, sizeBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	chain.load.inFlightBytes -= sizeBytes
}

// recordReceipt notes that chain answered an attempt that was sent at sendTime, and
// reports whether appends now leave it as congested.
func (r *router) recordReceipt(chain *chainView, sizeBytes int, sendTime, now time.Time) (isLeaving bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if chain.load.hasStalledOnce {
		chain.load.hasStalledOnce = false
		r.timer.ObserveFalseAlarm()
	}
	r.timer.Observe(sizeBytes, now.Sub(sendTime))
	r.budget.Deposit()
	chain.load.lastReceipt = now
	chain.load.avoidanceEnd = time.Time{}
	chain.load.nextRecoveryPoll = now.Add(recoveryPollInterval)
	return r.congestion.Observe(&chain.load.congestion, sizeBytes, now.Sub(sendTime), now, r.topology.runtime.Uint64)
}

func (r *router) recordDiscovery(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer.ObserveDiscovery(latency)
}

func (r *router) computeStallTimeout(sizeBytes int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.timer.Timeout(sizeBytes)
}

// findLastReceipt returns when chain last made progress for this client.
func (r *router) findLastReceipt(chain *chainView) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return chain.load.lastReceipt
}

// avoidChain steers appends away from chain. Unless the chain is full that takes a token
// of the retry budget, which covers every append that leaves the chain meanwhile.
// Without a token it returns false.
func (r *router) avoidChain(chain *chainView, cause avoidanceCause, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAvoided(chain, now) {
		return true
	}
	if cause != causeFull && !r.budget.Withdraw(now) {
		return false
	}
	// A single stall is rarely an epoch change, and may be this client's own overload.
	if isRepeated := !chain.load.avoidanceEnd.IsZero(); cause == causeFailure || cause == causeStall && isRepeated {
		chain.poller.refresh()
	}
	chain.load.hasStalledOnce = cause == causeStall && chain.load.avoidanceEnd.IsZero()
	chain.load.avoidanceEnd = now.Add(addJitter(r.topology.runtime, avoidanceDurations[cause]))
	chain.load.avoidedEpoch = chain.projection.Load().ID().Number
	return true
}
