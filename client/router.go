package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// recoveryProbeInterval is how often a client checks whether a chain that it would
	// prefer has regained its members.
	recoveryProbeInterval = 2 * time.Second
	// The probes of an avoided chain are a quarter of the avoidance's age apart, up to maxAvoidanceInterval.
	maxAvoidanceInterval = 20 * time.Second
	// A chain that is avoided for stallPollDelay may have an epoch that its old head does not know.
	stallPollDelay = 3 * time.Second
	// Appends that have moved do not need that epoch soon. So their clients poll at a random time within pollSpreadPerConnection
	// times their number, which leaves the next head's processor to the requests that cannot move. A smaller spread is omitted.
	pollSpreadPerConnection      = 10 * time.Millisecond
	minPollSpread, maxPollSpread = 500 * time.Millisecond, 6 * time.Second
	// The appends that wait at an avoided chain are woken together at most once in moveInterval.
	moveInterval = 250 * time.Millisecond
	// A small append that could have moved, and has waited minOverloadLatency for its receipt, indicates that no chain
	// does better. The next ones will be as late, so no head is probed for overloadDelayMultiple times that latency.
	minOverloadLatency    = 500 * time.Millisecond
	overloadDelayMultiple = 2
)

// avoidanceCause is the reason why an append leaves a chain.
type avoidanceCause int

const (
	causeStall avoidanceCause = iota
	causeFailure
	causeOverload
	causeFull
	// causeSkipped marks a chain that a search has examined before it found another. It still gets the appends whose first choice it is.
	causeSkipped
)

// avoidanceRules says how long appends avoid a chain at least, and whether they return only
// after a probe has shown that it recovered. A new epoch ends any avoidance, and so does a receipt unless the head is slow.
var avoidanceRules = [...]struct {
	duration   time.Duration
	needsProbe bool
}{
	causeStall:    {250 * time.Millisecond, true},
	causeFailure:  {time.Second, false},
	causeOverload: {200 * time.Millisecond, false},
	causeFull:     {5 * time.Second, true},
	causeSkipped:  {regularIdleTimeout, false},
}

// router holds the state behind one client's placement decisions. It is safe for
// concurrent use. A task that holds its mutex may take the locks of pollers, windows, waiters, the
// topology and the pool.
type router struct {
	topology      *topology
	maxProbeDelay time.Duration
	// maxHoldTime bounds what a running server that holds a request adds to Config.Timeout.
	maxHoldTime time.Duration
	// lastRanking is a cache, since most clients use one prefix.
	lastRanking atomic.Pointer[prefixRanking]

	mutex  sync.Mutex
	timers [roleCount]placement.ProbeTimer
	// congestion decides when to leave a chain that answers, but late.
	congestion   placement.CongestionDetector
	search       search
	standbyDials placement.StandbyDials
	// No head is probed for overloadDelay after overloadTime.
	overloadTime  time.Time
	overloadDelay time.Duration
	// keyBalancer belongs to balancedMap.
	keyBalancer *placement.KeyBalancer
	balancedMap *cluster.Map
}

// prefixRanking is a result of rankChains with its arguments.
type prefixRanking struct {
	clusterMap *cluster.Map
	prefix     string
	chainIDs   []uint32
}

// chainLoad is the router's state for one chain. router.mutex guards it.
type chainLoad struct {
	inFlightBytes     int
	avoidance         avoidance
	nextRecoveryProbe time.Time
	// pollTime, unless zero, is when the client looks for a successor of pollEpoch.
	pollTime    time.Time
	pollEpoch   uint64
	congestion  placement.ChainCongestion
	receiptGaps placement.ReceiptGaps
	// moveTime is when the waiting appends were last told to move.
	moveTime time.Time
	probes   [roleCount]probeState
	monitors [roleCount]monitor
}

// avoidance keeps appends away from a chain while it stays in epoch. The zero value is none.
type avoidance struct {
	epoch uint64
	cause avoidanceCause
	// If needsProbe is true, endTime is only the time of the next probe.
	startTime, endTime time.Time
	minInterval        time.Duration
	needsProbe         bool
}

func isAvoided(chain *chainView, now time.Time) bool {
	a := &chain.load.avoidance
	return (a.needsProbe || now.Before(a.endTime)) && chain.projection.Load().ID().Number == a.epoch
}

func isAvoidedForFault(chain *chainView, now time.Time) bool {
	return isAvoided(chain, now) && chain.load.avoidance.cause != causeSkipped
}

// rankChains returns the read-only ranking of prefix.
func (r *router) rankChains(m *cluster.Map, prefix string) []uint32 {
	last := r.lastRanking.Load()
	if last == nil || last.clusterMap != m || last.prefix != prefix {
		last = &prefixRanking{m, prefix, placement.Rank(m.Chains, []byte(prefix))}
		r.lastRanking.Store(last)
	}
	return last.chainIDs
}

// selectKeyChain returns the chain that should store the blob of a new key. That is owner if the
// chain that the shares select is impaired, congested or short of a member.
func (r *router) selectKeyChain(m *cluster.Map, key []byte, owner uint32, now time.Time) uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.balancedMap != m {
		r.keyBalancer, r.balancedMap = placement.NewKeyBalancer(m), m
	}
	selected := r.keyBalancer.SelectChain(key, owner)
	if selected == owner {
		return owner
	}
	if condition := r.describeChain(r.topology.findChain(selected), now); condition.IsImpaired || condition.IsCongested || condition.IsDegraded {
		return owner
	}
	return selected
}

// chooseChain returns the index in ranking of the chain that takes a blob, and adds
// sizeBytes to its load. isExcluded marks indexes that must not be chosen; at least
// one must remain. The caller must end with releaseChain.
func (r *router) chooseChain(ranking []uint32, sizeBytes int, now time.Time, isExcluded func(index int) bool) (index int, chain *chainView) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index = placement.Choose(len(ranking), sizeBytes, func(index int) placement.Condition {
		if isExcluded(index) {
			return placement.Condition{IsImpaired: true}
		}
		chain := r.topology.findChain(ranking[index])
		if index == 0 && chain.load.avoidance.cause == causeSkipped {
			chain.load.avoidance = avoidance{}
		}
		return r.describeChain(chain, now)
	})
	for isExcluded(index) {
		index++ // Every chain is impaired, and Choose returned 0.
	}
	chain = r.topology.findChain(ranking[index])
	chain.load.inFlightBytes += sizeBytes
	return index, chain
}

func (r *router) describeChain(chain *chainView, now time.Time) placement.Condition {
	condition := placement.Condition{IsImpaired: isAvoided(chain, now), IsCongested: chain.load.congestion.IsAvoided(now), InFlightBytes: chain.load.inFlightBytes}
	if projection := chain.projection.Load(); projection != nil {
		condition.IsDegraded = len(projection.Members) < cluster.ReplicaCount
		condition.IsImpaired = condition.IsImpaired || !projection.IsWritable()
	}
	r.probeRecovery(chain, condition.IsDegraded, now)
	return condition
}

// probeRecovery watches a chain that is avoided or lacks members, since no response would
// tell a client that sends it nothing about its recovery. The probes share one connection.
func (r *router) probeRecovery(chain *chainView, isDegraded bool, now time.Time) {
	load := &chain.load
	r.pollIfDue(chain, now)
	state := &load.probes[roleHead]
	mayBeReplaced := state.hasFailed || state.pending.Call != nil || state.load != nil && state.load.IsStalled
	switch a := &load.avoidance; {
	case a.needsProbe && isAvoided(chain, now):
		if now.Before(a.endTime) {
			return
		}
		age := now.Sub(a.startTime)
		a.endTime = now.Add(addJitter(r.topology.runtime, min(max(a.minInterval, age/4), maxAvoidanceInterval)))
		mayBeReplaced = state.hasFailed && !state.isInconclusive || mayBeReplaced && age >= stallPollDelay
	case isDegraded && now.After(load.nextRecoveryProbe):
		load.nextRecoveryProbe = now.Add(addJitter(r.topology.runtime, recoveryProbeInterval))
	default:
		return
	}
	if mayBeReplaced {
		r.schedulePoll(chain, now)
	}
	r.probeHead(chain, nil, now)
}

// schedulePoll makes the client look for a newer epoch of a chain that its appends avoid.
func (r *router) schedulePoll(chain *chainView, now time.Time) {
	load := &chain.load
	if epoch := chain.projection.Load().ID().Number; load.pollTime.IsZero() || load.pollEpoch != epoch {
		load.pollTime, load.pollEpoch = now.Add(r.topology.pool.drawPollSpread()), epoch
	}
	r.pollIfDue(chain, now)
}

// pollIfDue also accepts a pollTime beyond every possible delay, which means that the clock stepped back.
func (r *router) pollIfDue(chain *chainView, now time.Time) {
	load := &chain.load
	if load.pollTime.IsZero() || now.Before(load.pollTime) && load.pollTime.Sub(now) <= 2*maxPollSpread {
		return
	}
	load.pollTime = time.Time{}
	if chain.projection.Load().ID().Number == load.pollEpoch {
		chain.poller.refresh()
	}
}

func (r *router) releaseChain(chain *chainView, sizeBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	chain.load.inFlightBytes -= sizeBytes
}

func (r *router) measureOverloadDelay(now time.Time) time.Duration {
	return r.overloadDelay - now.Sub(r.overloadTime).Abs()
}

// measureDialDelay returns how much longer a dial must wait, because an overload of the servers or of this
// process explains the delay that calls for it. That ends maxDelay after since. The caller holds mutex.
func (r *router) measureDialDelay(since time.Time, maxDelay time.Duration, now time.Time) time.Duration {
	delay := r.measureOverloadDelay(now)
	if !r.timers[roleHead].IsUrgent() {
		delay = max(delay, r.topology.pool.budget.measureLagDelay(now))
	}
	return min(delay, maxDelay-now.Sub(since).Abs())
}

// recordReceipt notes that chain answered a write of class after latency.
func (r *router) recordReceipt(chain *chainView, class waiterClass, sizeBytes int, latency time.Duration, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	serverLatency := chain.load.receiptGaps.Observe(sizeBytes, latency, now)
	if class == classSmallMovable && serverLatency >= minOverloadLatency {
		r.overloadTime, r.overloadDelay = now, max(r.measureOverloadDelay(now), min(overloadDelayMultiple*serverLatency, placement.MaxLagDelay))
	}
	r.timers[roleHead].ObserveResponse(sizeBytes, serverLatency)
	r.search.receiptChain, r.search.receiptTime = chain, now
	r.standbyDials.RecordReceipt(sizeBytes + writeOverheadBytes)
	if !chain.load.probes[roleHead].isSlow(now) {
		chain.load.avoidance = avoidance{}
	}
	chain.load.probes[roleHead].stallTime = time.Time{}
	chain.load.probes[roleHead].receiptTime = now
	chain.load.nextRecoveryProbe = now.Add(recoveryProbeInterval)
	// A backlog spreads over the chains by itself. Moves would only lengthen the interval until
	// the next one, which the client needs once the backlog is gone. Other clients' backlogs keep every chain late a little longer.
	if chain.smallWindow.hasBacklog() || r.standbyDials.HadBacklog(now) || !r.congestion.Observe(&chain.load.congestion, sizeBytes, latency, now, r.topology.runtime.Uint64) {
		return
	}
	// The next chain is likely to need a connection.
	if !r.topology.pool.budget.withdraw(placement.Dial, nil, now).IsZero() {
		chain.load.congestion = placement.ChainCongestion{}
	}
}

// recordProjection follows the answer to a request for a chain's first projection. A late one shows that an overload goes on.
func (r *router) recordProjection(sendTime, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.measureOverloadDelay(sendTime) > 0 && now.Sub(sendTime) >= minOverloadLatency {
		r.overloadTime = now
	}
}

func (r *router) recordRead(sizeBytes int, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timers[roleTail].ObserveResponse(sizeBytes, latency)
}

func (r *router) recordDiscovery(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.timers {
		r.timers[index].ObserveDiscovery(latency)
	}
}

func (r *router) recordStream() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timers[roleHead].HasStream = true
}

func (r *router) getTimer(serverRole role) placement.ProbeTimer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.timers[serverRole]
}

func (r *router) isImpaired(chain *chainView, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.describeChain(chain, now).IsImpaired
}

// findAvoidanceStart returns when appends began to avoid chain, or zero if they do not.
func (r *router) findAvoidanceStart(chain *chainView, now time.Time) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isAvoided(chain, now) {
		return time.Time{}
	}
	return chain.load.avoidance.startTime
}

// avoidChain steers appends away from chain.
func (r *router) avoidChain(chain *chainView, cause avoidanceCause, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startAvoidance(chain, cause, now)
}

// admitMove is avoidChain for an append that has found another chain. One token of the budget covers every append
// that leaves while chain is avoided. It returns zero if the append may move, and otherwise the time for the next try.
func (r *router) admitMove(chain *chainView, cause avoidanceCause, now time.Time) (retryTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isAvoidedForFault(chain, now) {
		if retryTime = r.topology.pool.budget.withdraw(placement.Move, &budgetClaim{}, now); retryTime.IsZero() {
			r.startAvoidance(chain, cause, now)
		}
	} else if now.Sub(chain.load.moveTime).Abs() >= moveInterval {
		chain.load.moveTime = now
		chain.waiters.notifyMovable()
	}
	return retryTime
}

func (r *router) startAvoidance(chain *chainView, cause avoidanceCause, now time.Time) {
	if isAvoidedForFault(chain, now) {
		return
	}
	if cause == causeFailure {
		r.schedulePoll(chain, now)
	}
	rule := avoidanceRules[cause]
	chain.load.avoidance = avoidance{
		epoch: chain.projection.Load().ID().Number, cause: cause, startTime: now, endTime: now.Add(addJitter(r.topology.runtime, rule.duration)),
		minInterval: rule.duration, needsProbe: rule.needsProbe,
	}
	chain.load.moveTime = now
	chain.waiters.notifyMovable()
}
