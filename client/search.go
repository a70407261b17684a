package client

// This file searches for a chain that takes the appends whose own chain does not. See journal/client-budget.md.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
)

const (
	// alternativeLifetime is how long a probe's answer shows that a chain takes appends.
	alternativeLifetime = time.Second
	// The search waits for a silent chain for placement.DialInterval, and for visitTimeoutMultiple silence timeouts.
	visitTimeoutMultiple = 4
	// A lasting overload delays the search's dials for up to maxSearchDelay. The polls find a failed head's successor much earlier.
	maxSearchDelay = 20 * time.Second
	// After a new connection to a stalled head, the next waits for half of the search's age, up to maxStalledDialInterval.
	maxStalledDialInterval = 4 * time.Second
	// A head whose queue is longer than maxAlternativeDelay is an alternative only if the search finds no other.
	maxAlternativeDelay = 100 * time.Millisecond
)

// search examines one chain at a time for all appends of a client. It continues until a receipt, so
// that a few silent chains hide no later one. router.mutex guards it.
type search struct {
	searchPass
	// The last receipt came from receiptChain, which may be nil.
	receiptChain *chainView
	receiptTime  time.Time
	claim        budgetClaim
}

// searchPass is the part of a search that starts anew after a receipt.
type searchPass struct {
	startTime time.Time
	// chain is being examined, and may be nil. hasProbe is true once this visit has sent or found a probe.
	chain    *chainView
	hasProbe bool
	// visitCount is the index in the ranking of the next chain, modulo its length.
	visitCount int
	skipped    []*chainView
	// stalledDialTime is when a new connection last found a stalled head.
	stalledDialTime time.Time
}

// searchRequest is one append's view of the search.
type searchRequest struct {
	ranking   []uint32
	suspected suspicion
	// isExcluded marks the indexes in ranking that the append cannot move to.
	isExcluded func(index int) bool
	// searcher is nil for an append that only uses what another one has found.
	searcher platform.Signal
}

// recordProbe returns the search to a skipped chain that takes writes, since an answer can outlast its visit.
func (s *search) recordProbe(chain *chainView) {
	if isUsable(chain) && slices.Contains(s.skipped, chain) && !isUsable(s.chain) {
		s.chain, s.hasProbe = chain, true
	}
}

func hasWritableEpoch(chain *chainView) bool {
	projection := chain.projection.Load()
	return projection != nil && projection.IsWritable()
}

// isUsable reports whether the last probe of chain has ended, and has shown that it takes writes. chain may be nil.
func isUsable(chain *chainView) bool {
	if chain == nil {
		return false
	}
	state := &chain.load.probes[roleHead]
	return state.pending.Call == nil && !state.answerTime.IsZero() && state.acceptsWrites() && hasWritableEpoch(chain)
}

// findAlternative returns the index in the ranking of a chain that does better than the suspected one. If there
// is none yet it returns -1, and the caller tries again at retryTime or when it is notified.
//
// The evidence is the answer to a probe that was sent during the suspicion. It counts only
// from computeMoveTime on. So nothing moves if every server is paused or overloaded, or if this
// client's own link or processor is.
func (r *router) findAlternative(request searchRequest, now time.Time) (index int, retryTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := &r.search
	if index = s.findRank(request); index >= 0 && !now.Before(r.findMoveTime(s.chain, request.suspected, now)) {
		for _, skipped := range s.skipped {
			if skipped != s.chain {
				r.startAvoidance(skipped, causeSkipped, now)
			}
		}
		s.skipped = nil
		return index, now
	}
	if request.searcher == nil {
		return -1, noWakeTime
	}
	if s.startTime.Before(request.suspected.since) && !s.receiptTime.Before(s.startTime) {
		// The chain of the last receipt needs no new connection.
		s.searchPass = searchPass{startTime: now, chain: s.receiptChain}
		s.claim = budgetClaim{}
	}
	for range 2 * len(request.ranking) {
		if s.findRank(request) >= 0 {
			if retryTime = r.visitChain(request, now); !retryTime.IsZero() {
				return -1, retryTime
			}
			if !slices.Contains(s.skipped, s.chain) {
				s.skipped = append(s.skipped, s.chain)
			}
			if s.chain.load.probes[roleHead].pending.Call != nil {
				if known := r.findKnownChain(request, now); known != nil {
					s.chain, s.hasProbe = known, false
					continue
				}
			}
		}
		s.chain, s.hasProbe = r.topology.findChain(request.ranking[s.visitCount%len(request.ranking)]), false
		// The first pass omits the chains that are known to be impaired.
		if s.visitCount < len(request.ranking) && (isAvoided(s.chain, now) || isReadOnly(s.chain)) {
			s.chain = nil
		}
		s.visitCount++
	}
	if r.timers[roleHead].IsUrgent() {
		// A chain that the append has left may be about to become a candidate again.
		return -1, now.Add(recheckInterval)
	}
	return -1, now.Add(moveInterval)
}

// findKnownChain returns the first chain that has reported its epoch to this client and that the search has not
// examined, or nil. After a silent chain that is the likeliest to be reachable, as that of the client's endpoint is.
func (r *router) findKnownChain(request searchRequest, now time.Time) *chainView {
	for index, id := range request.ranking {
		chain := r.topology.findChain(id)
		if hasWritableEpoch(chain) && !isAvoided(chain, now) && !request.isExcluded(index) && !slices.Contains(r.search.skipped, chain) {
			return chain
		}
	}
	return nil
}

func isReadOnly(chain *chainView) bool {
	return chain.projection.Load() != nil && !hasWritableEpoch(chain)
}

// findRank returns the index of chain in the ranking, or -1 if the append cannot move there.
func (s *search) findRank(request searchRequest) (index int) {
	if s.chain == nil {
		return -1
	}
	if index = slices.Index(request.ranking, s.chain.id); index >= 0 && request.isExcluded(index) {
		return -1
	}
	return index
}

// findExpiryTime returns when the last answer of chain stops being evidence. It is in the past if there is none.
func (r *router) findExpiryTime(chain *chainView, suspected suspicion, now time.Time) time.Time {
	state := &chain.load.probes[roleHead]
	isBeforeSuspicion := suspected.refusal == causeStall && state.sendTime.Before(suspected.since)
	if isBeforeSuspicion || state.answerTime.After(now) || state.address != r.topology.locateServer(chain, roleHead) {
		return time.Time{}
	}
	lifetime := alternativeLifetime
	if state.load != nil && state.load.IsStalled {
		// Most stalls are one slow sync.
		if r.timers[roleHead].IsUrgent() && now.Sub(suspected.since) < lifetime {
			return state.answerTime.Add(recheckInterval)
		}
		lifetime = min(max(now.Sub(suspected.since)/2, recheckInterval, state.computeBackoff()), lifetime)
	}
	// The searcher of a starved process wakes late, and must still find the answer.
	return state.answerTime.Add(lifetime + min(r.topology.pool.budget.measureLagDelay(now), 2*maxGrace))
}

// findMoveTime returns when the last answer of chain lets a suspected append move there, or noWakeTime.
func (r *router) findMoveTime(chain *chainView, suspected suspicion, now time.Time) time.Time {
	switch state := &chain.load.probes[roleHead]; {
	case !now.Before(r.findExpiryTime(chain, suspected, now)) || !state.acceptsWrites() || !hasWritableEpoch(chain):
		return noWakeTime
	case suspected.isSlow && state.isSlow(now):
		return noWakeTime
	case suspected.refusal != causeStall:
		return now
	default:
		return state.computeMoveTime(suspected.since, &r.timers[roleHead])
	}
}

// visitChain probes search.chain if that is due. It returns when it must be called again, or zero if the search must advance.
//
// Only a prompt answer or a failure ends a visit early. A late answer indicates an overload, to which further connections would add.
func (r *router) visitChain(request searchRequest, now time.Time) (retryTime time.Time) {
	s := &r.search
	state := &s.chain.load.probes[roleHead]
	silenceTimeout := r.timers[roleHead].SilenceTimeout()
	visitTimeout := max(placement.DialInterval, visitTimeoutMultiple*silenceTimeout)
	if state.pending.Call == nil || state.address != r.topology.locateServer(s.chain, roleHead) {
		moveTime, expiryTime := r.findMoveTime(s.chain, request.suspected, now), r.findExpiryTime(s.chain, request.suspected, now)
		isPrompt := state.answerTime.Sub(state.sendTime) < max(silenceTimeout, maxAlternativeDelay)
		isQueued := state.load != nil && state.load.QueueDelay > maxAlternativeDelay && moveTime.After(now)
		switch {
		case !s.hasProbe:
		case state.hasFailed:
			return time.Time{}
		case !isUsable(s.chain) && (isPrompt || !now.Before(expiryTime)), isQueued && isPrompt:
			return time.Time{}
		}
		if now.Before(expiryTime) {
			return earlierTime(moveTime, expiryTime)
		}
		if delay := r.measureDialDelay(earlierTime(s.startTime, request.suspected.since), maxSearchDelay, now); delay > 0 && request.suspected.refusal == causeStall && !r.topology.pool.hasSession(r.topology.locateServer(s.chain, roleHead)) {
			return now.Add(delay)
		}
		// Servers that are forming their epochs need their processors.
		interval := min(s.stalledDialTime.Sub(s.startTime).Abs()/2, maxStalledDialInterval)
		if delay := interval - now.Sub(s.stalledDialTime).Abs(); delay > 0 && !r.topology.pool.hasSession(r.topology.locateServer(s.chain, roleHead)) {
			return now.Add(delay)
		}
		if retryTime = r.probeHead(s.chain, &s.claim, now); !retryTime.IsZero() {
			return retryTime
		}
	}
	s.hasProbe = true
	state.addWatcher(request.searcher)
	if remaining := visitTimeout - now.Sub(state.pending.sendTime).Abs(); remaining > 0 {
		return now.Add(remaining)
	}
	return time.Time{}
}
