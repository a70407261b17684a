package client

// This file searches for a chain that takes an append whose own chain does not.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// alternativeLifetime is how long a probe's answer shows that a chain takes appends.
	alternativeLifetime = time.Second
	// Several chains rarely fail at once, and a pause of all must not multiply connections.
	// So a search probes a second chain after secondProbeMultiple silence timeouts, and one
	// more for each searchInterval.
	secondProbeMultiple = 6
	searchInterval      = 1500 * time.Millisecond
)

// searchScope is what one call of findAlternative examines: rankCount ranks from startRank, modulo
// the length of the ranking. It ends at probeLimit chains that may still take writes.
type searchScope struct {
	startRank, rankCount, probeLimit int
}

// selectScope also returns when the scope grows. The caller holds mutex.
func (r *router) selectScope(ranking []uint32, suspected suspicion, now time.Time) (scope searchScope, growthTime time.Time) {
	if o := &r.outage; o.isActive() {
		if o.searchedChain != nil {
			if rank := slices.Index(ranking, o.searchedChain.id); rank >= 0 {
				scope = searchScope{rank, 1, 1}
			}
		}
		return scope, now.Add(recheckInterval)
	}
	// A search continues where that of the earlier suspicions ended. Otherwise a few silent chains would hide all later ones.
	scope = searchScope{int(suspected.earlierSilence / searchInterval), len(ranking), 1 + int(now.Sub(suspected.since)/searchInterval)}
	growthTime = suspected.since.Add(secondProbeMultiple * r.timers[roleHead].SilenceTimeout())
	if !now.Before(growthTime) {
		scope.probeLimit++
		growthTime = now.Add(recheckInterval)
	}
	return scope, growthTime
}

// findAlternative returns the index in ranking of a chain that does better than one that has
// been suspected. isExcluded marks the indexes to skip. If there is
// none yet it returns -1, and the caller tries again at retryTime or when watcher is notified.
//
// The evidence is the answer to a probe that was sent during the suspicion. It counts only
// from computeMoveTime on. So nothing moves if every server is paused or overloaded, or if this
// client's own link or processor is.
//
// An outage is one suspicion of all appends, whose evidence counts at once. The search then neither
// reads nor starts an avoidance, since each avoided chain costs further probes and polls.
func (r *router) findAlternative(ranking []uint32, suspected suspicion, now time.Time, watcher platform.Signal, isExcluded func(index int) bool) (index int, retryTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isOutage := r.outage.isActive()
	if isOutage {
		suspected = suspicion{since: r.outage.startTime, isSilent: true}
	}
	suspicionStart := suspected.since
	age := now.Sub(suspicionStart)
	scope, retryTime := r.selectScope(ranking, suspected, now)
	var unusable []*chainView
	for offset := 0; offset < scope.rankCount && scope.probeLimit > 0; offset++ {
		index := (scope.startRank + offset) % len(ranking)
		chain := r.topology.findChain(ranking[index])
		if isExcluded(index) {
			continue
		}
		state := &chain.load.probes[roleHead]
		address := r.topology.locateServer(chain, roleHead)
		if !isOutage && r.describeChain(chain, now).IsImpaired {
			// The next regular probe of a chain that was slow may be seconds away.
			if chain.load.avoidance.cause == causeLatency && isAvoided(chain, now) && state.sendTime.Before(suspicionStart) {
				r.probeServer(chain, roleHead, address)
				state.addWatcher(watcher)
			}
			continue
		}
		lifetime := alternativeLifetime
		if !isOutage && state.load != nil && state.load.IsStalled {
			// Most stalls are one slow sync.
			lifetime = min(max(age/2, recheckInterval, state.computeBackoff()), lifetime)
		}
		isFresh := state.address == address && !state.sendTime.Before(suspicionStart) && now.Sub(state.answerTime) < lifetime
		switch {
		case !suspected.isSilent && age < chain.load.peakLatency.measure(now)-minLateAge:
			// Overloaded heads report stalls in turn, and a move would only send the write again.
			retryTime = earlierTime(retryTime, now.Add(minLateAge))
		case !isFresh:
			r.probeServer(chain, roleHead, address)
			state.addWatcher(watcher)
			unusable = append(unusable, chain)
		case isOutage:
			if state.acceptsWrites() && hasWritableEpoch(chain) {
				return index, now
			}
		case state.hasFailed && !state.isInconclusive:
			r.startAvoidance(chain, causeFailure, now)
			r.outage.recordFailure(chain, now)
			continue
		case !state.acceptsWrites():
			retryTime = earlierTime(retryTime, state.answerTime.Add(lifetime))
			unusable = append(unusable, chain)
		default:
			readyTime := state.computeMoveTime(suspicionStart, r.timers[roleHead].ProbeDelay())
			if !now.Before(readyTime) {
				for _, skipped := range unusable {
					r.startAvoidance(skipped, causeStall, now)
				}
				return index, now
			}
			retryTime = earlierTime(retryTime, readyTime)
		}
		scope.probeLimit--
	}
	if isOutage {
		return -1, r.advanceOutageSearch(ranking, now)
	}
	return -1, retryTime
}
