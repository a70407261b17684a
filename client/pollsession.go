package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// pollSession is the state of a poller's task.
type pollSession struct {
	*poller
	signal    platform.Signal
	startTime time.Time
	// silenceStart is the time of the last answer, or startTime.
	silenceStart time.Time
	// queue holds the rest of one pass over addressCount servers. Its first gets a probe at hedgeTime.
	queue        []string
	addressCount int
	hedgeTime    time.Time
	hedgeDelay   time.Duration
	// probes are in the order of their creation.
	probes   []*probe
	failures pollFailures
	claim    budgetClaim
	// clusterMap is the one that restartIfReplaced last saw, or nil.
	clusterMap *cluster.Map
	// isAwaited is true if a call watches the poller.
	isAwaited bool
}

// pollFailures describes the requests that failed since the last answer.
type pollFailures struct {
	count int
	// addresses are the servers with any failure.
	addresses []string
	// closedAddresses are the servers whose latest failure was a refused or closed connection.
	closedAddresses []string
	// refusedAddresses are the servers with a failure that isCredentialFailure accepts.
	refusedAddresses        []string
	err                     *Error
	isLocal, hasDialFailure bool
}

// probe is the connection to one server, and the request in flight on it, if any.
type probe struct {
	conn *connection
	call *transport.Call
	// sendTime belongs to call. Without one, it is when the next is due.
	sendTime  time.Time
	hasAnswer bool
	// isDialCharged is true if the budget has paid for conn, and not refunded that.
	isDialCharged bool
	// isDialFree is true if conn has used poller.hasFreeDial.
	isDialFree bool
}

func (p *probe) getCall() pooledCall { return pooledCall{p.call, p.conn, p.sendTime} }

// isExpired reports whether the request in flight of p has had probeTimeout on an open connection.
func (s *pollSession) isExpired(p *probe, now time.Time) bool {
	age := now.Sub(p.sendTime).Abs()
	// Without a map, or without an epoch and with a probe at every server, no other request may prove the client's link.
	mayReconnect := s.chain == nil || s.findAwaitedEpoch() == 0 && len(s.probes) >= s.addressCount || s.topology.pool.budget.isLinkProven(now)
	return age >= probeTimeout+platform.MaxLinkDelay || age >= probeTimeout && mayReconnect && p.getCall().isLost(probeTimeout)
}

// isConnecting reports whether p has waited for its connection for less than probeTimeout.
func (p *probe) isConnecting(now time.Time) bool {
	return p.call != nil && p.call.IsConnecting() && now.Sub(p.sendTime).Abs() < probeTimeout
}

// findAwaitedEpoch returns the epoch for which a server may hold a request, or zero if it must answer at once.
func (s *pollSession) findAwaitedEpoch() uint64 {
	if s.chain == nil || s.chain.projection.Load() == nil {
		return 0
	}
	return s.chain.projection.Load().Epoch + 1
}

// publishOutcome reports whether the task must go on, and otherwise marks it as ended.
func (s *pollSession) publishOutcome() bool {
	now := s.topology.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAwaited = len(s.watchers.signals) > 0
	wasFatal := s.outcome.isFatal()
	// One server's failure says little while the next may still answer.
	if failures := &s.failures; failures.err == nil {
		s.outcome = pollOutcome{}
	} else if failures.isLocal || len(failures.addresses) >= min(roundLength, s.addressCount) {
		s.outcome = pollOutcome{failures.err, len(failures.closedAddresses) >= s.addressCount, failures.hasDialFailure}
	}
	if s.outcome.isFatal() && !wasFatal {
		s.watchers.notify()
	}
	refreshTimeout := mapRefreshTimeout
	if s.chain != nil {
		refreshTimeout = epochRefreshTimeout
	}
	if len(s.watchers.signals) == 0 && now.Sub(s.refreshStart).Abs() >= refreshTimeout || s.topology.pool.isClosed.Load() {
		s.isRunning = false
		s.outcome = pollOutcome{}
	}
	return s.isRunning
}

// isDue also accepts a dueTime beyond every possible delay, which means that the clock stepped back.
func isDue(dueTime, now time.Time) bool {
	return !now.Before(dueTime) || dueTime.Sub(now) > abandonedDialDelay
}

// sendDueRequests returns the time by which it must be called again.
func (s *pollSession) sendDueRequests(now time.Time) (wakeTime time.Time) {
	if s.chain != nil && now.Sub(s.silenceStart).Abs() > probeTimeout {
		s.topology.refreshMapAfterFailure(now) // Every server of the chain may have been replaced.
	}
	if s.chain != nil {
		s.restartIfReplaced(now)
	}
	if isDue(s.hedgeTime, now) {
		s.addProbe(now)
	}
	// No event announces a newer map, and a refresh takes up to mapRefreshTimeout.
	wakeTime = earlierTime(s.hedgeTime, now.Add(mapRefreshTimeout))
	for _, p := range s.probes {
		if p.call == nil && isDue(p.sendTime, now) {
			p.call = p.conn.Start(protocol.TypeTopology, s.topology.encodeRequest(0, s.findAwaitedEpoch()), nil, s.signal)
			p.sendTime = now
			if (p.isDialCharged || p.isDialFree) && !p.hasAnswer {
				s.topology.pool.trackDial(p.getCall())
			}
		} else if p.call == nil {
			wakeTime = earlierTime(wakeTime, p.sendTime)
		}
	}
	return wakeTime
}

// restartIfReplaced starts a new pass once the cluster map names other servers for the chain, and closes the probes of the former ones.
func (s *pollSession) restartIfReplaced(now time.Time) {
	m := s.topology.clusterMap.Load()
	previous := cmp.Or(s.clusterMap, m)
	s.clusterMap = m
	if previous == m {
		return
	}
	addresses := listAddresses(m.Chains[s.chain.id].UsableServers())
	if slices.Equal(addresses, listAddresses(previous.Chains[s.chain.id].UsableServers())) {
		return
	}
	for _, p := range slices.Clone(s.probes) {
		if !slices.Contains(addresses, p.conn.address) {
			s.closeProbe(p)
		}
	}
	s.queue, s.hedgeTime = nil, now
}

func (s *pollSession) drawPollInterval(now time.Time) time.Duration {
	return addJitter(s.topology.runtime, min(max(now.Sub(s.startTime).Abs()/4, minPollInterval), maxPollInterval))
}

// addProbe gives the next server a probe, unless each has one, and sets hedgeTime.
func (s *pollSession) addProbe(now time.Time) {
	t := s.topology
	mayBeHeld := s.findAwaitedEpoch() > 0
	for _, p := range slices.Clone(s.probes) {
		if p.call != nil && !mayBeHeld && now.Sub(p.sendTime) >= minHedgeDelay/2 {
			s.recordFailure(p.conn.address, protocol.Errorf(ErrUnavailable, "no response from server %s", p.conn.address))
		}
		if p.call != nil && s.isExpired(p, now) {
			s.closeProbe(p)
		}
	}
	// A handshake that waits in a server's queue is no reason to start another.
	if mayBeHeld && slices.ContainsFunc(s.probes, func(p *probe) bool { return p.isConnecting(now) }) {
		s.hedgeTime = now.Add(addJitter(t.runtime, maxHedgeDelay/2))
		return
	}
	if len(s.queue) == 0 {
		s.fillQueue()
	}
	isDialFree := s.hasFreeDial.Swap(false)
	isDialCharged, retryTime := s.chargeDial(isDialFree, now)
	if !retryTime.IsZero() {
		// Pollers that all tried again at once would get one dial between them.
		s.hedgeTime = now.Add(addJitter(t.runtime, retryTime.Sub(now)*4/5) + time.Millisecond)
		return
	}
	if mayBeHeld || len(s.queue) == 0 {
		s.hedgeTime = now.Add(addJitter(t.runtime, maxHedgeDelay))
	} else {
		s.hedgeTime = now.Add(s.advanceHedgeDelay(now))
	}
	if len(s.queue) == 0 {
		return
	}
	for len(s.probes) >= s.computeProbeLimit(now) {
		// The oldest silent probe stays until it expires, or none would last long enough for a slow link.
		index := slices.IndexFunc(s.probes, func(p *probe) bool { return p.call == nil })
		if index < 0 {
			index = 1
		}
		s.closeProbe(s.probes[index])
	}
	s.probes = append(s.probes, &probe{conn: t.pool.acquire(s.queue[0]), isDialCharged: isDialCharged, isDialFree: isDialFree})
	s.queue = s.queue[1:]
}

// chargeDial returns a retryTime unless the budget admits the next server. A call that needs a cluster map can do nothing else, so its dials are free.
func (s *pollSession) chargeDial(isFree bool, now time.Time) (isCharged bool, retryTime time.Time) {
	pool := s.topology.pool
	if isFree || len(s.queue) == 0 || s.chain == nil && s.isAwaited || pool.hasSession(s.queue[0]) {
		return false, time.Time{}
	}
	// A delay beyond every possible one means that the clock stepped back.
	if delay := pool.findPollDialTime().Sub(now); delay > 0 && delay < 2*maxPollSpread {
		return false, now.Add(min(delay, maxHedgeDelay))
	}
	var claim *budgetClaim
	if s.isAwaited {
		claim = &s.claim
		if claim.waitStart.IsZero() && !s.hasDialed.Load() {
			*claim = newUrgentClaim(now)
		}
	}
	if retryTime = pool.budget.withdraw(placement.Dial, claim, now); retryTime.IsZero() && claim != nil {
		s.hasDialed.Store(true)
	}
	return retryTime.IsZero(), retryTime
}

// refundDial does nothing unless the budget has paid for the connection of p.
func (s *pollSession) refundDial(p *probe) {
	if p.isDialCharged {
		p.isDialCharged = false
		s.topology.pool.budget.refund()
	}
}

// fillQueue starts a pass over the servers that have no probe.
func (s *pollSession) fillQueue() {
	if s.chain == nil {
		s.queue = s.topology.listMapSources()
	} else {
		s.queue = s.topology.listChainAddresses(s.chain)
	}
	s.addressCount = len(s.queue)
	s.queue = slices.DeleteFunc(s.queue, func(address string) bool {
		return slices.ContainsFunc(s.probes, func(p *probe) bool { return p.conn.address == address })
	})
}

// advanceHedgeDelay returns how long to wait for the next server.
func (s *pollSession) advanceHedgeDelay(now time.Time) time.Duration {
	if slices.ContainsFunc(s.probes, func(p *probe) bool { return p.call != nil }) {
		s.hedgeDelay = min(3*s.hedgeDelay, maxHedgeDelay)
	}
	if now.Sub(s.silenceStart) >= probeTimeout {
		return min(s.hedgeDelay, sweepDuration/time.Duration(s.addressCount))
	}
	return s.hedgeDelay
}

func (s *pollSession) computeProbeLimit(now time.Time) int {
	if s.chain != nil {
		return maxProbeLimit
	}
	addedCount := max(now.Sub(s.silenceStart)-probeTimeout, 0) / probeGrowthInterval
	return min(probeLimit+int(addedCount), maxProbeLimit)
}

func (s *pollSession) collectResponses() {
	for _, p := range slices.Clone(s.probes) {
		if p.call != nil && p.call.IsDone() {
			s.handleResponse(p)
		}
	}
}

func (s *pollSession) handleResponse(p *probe) {
	body, err := p.call.Finish()
	lookupDuration := p.call.MeasureLookup(p.sendTime)
	p.call = nil
	now := s.topology.runtime.Now()
	s.topology.pool.budget.recordResult(err, now)
	awaitedEpoch := s.findAwaitedEpoch()
	if err == nil {
		s.answerDuration.Store(int64(min(max(now.Sub(p.sendTime), 0), platform.MaxLinkDelay)))
		s.lookupDuration.Store(int64(lookupDuration))
		err = s.topology.acceptResponse(p.conn.address, body)
	}
	if isRefusedDial(err) || s.findAwaitedEpoch() != awaitedEpoch {
		s.refundDial(p)
	}
	if err != nil {
		s.handleFailure(p, err, now)
		return
	}
	if s.chain == nil {
		s.finishRefresh()
	}
	if p.isDialFree && !p.hasAnswer {
		s.topology.pool.budget.chargeDial()
	}
	if !p.hasAnswer {
		s.hedgeTime = laterTime(s.hedgeTime, p.sendTime.Add(maxHedgeDelay))
	}
	s.failures = pollFailures{}
	s.silenceStart = now
	s.hedgeDelay = min(max(minHedgeDelay, 2*now.Sub(p.sendTime)), maxHedgeDelay)
	p.hasAnswer = true
	p.sendTime = p.sendTime.Add(s.drawPollInterval(now))
}

// handleFailure moves on to the next server, after a pause if a round has ended.
func (s *pollSession) handleFailure(p *probe, err error, now time.Time) {
	s.recordFailure(p.conn.address, err)
	s.closeProbe(p)
	if p.isDialFree && isRefusedDial(err) && s.failures.count < roundLength {
		s.hasFreeDial.Store(true)
	}
	// A server that refuses by a response has cost a connection, whose port stays in use for a minute.
	_, isResponse := errors.AsType[*Error](err)
	switch {
	case p.isDialCharged && errors.Is(err, transport.ErrTimeout):
		s.hedgeTime = now.Add(abandonedDialDelay)
	case isResponse && s.chain == nil && s.failures.count > roundLength:
		s.hedgeTime = now.Add(s.drawPollInterval(now))
	case len(s.queue)%roundLength > 0 && !s.failures.isLocal:
		s.hedgeTime = now
	case s.failures.hasDialFailure && len(s.probes) == 0 && s.topology.clusterMap.Load() != nil:
		// No server of the round listens, so only a caller that waits justifies another.
		s.finishRefresh()
		s.hedgeTime = now.Add(addJitter(s.topology.runtime, min(max(now.Sub(s.startTime).Abs()/2, minRestartInterval), maxRestartInterval)))
	case len(s.probes) == 0 || len(s.queue) > 0:
		s.hedgeTime = now.Add(s.drawPollInterval(now))
	}
}

func (s *pollSession) recordFailure(address string, err error) {
	failures := &s.failures
	failures.count++
	failure := classifyError(err)
	failures.closedAddresses = slices.DeleteFunc(failures.closedAddresses, func(closed string) bool { return closed == address })
	if !slices.Contains(failures.addresses, address) {
		failures.addresses = append(failures.addresses, address)
	}
	failures.isLocal = isLocalFailure(err)
	if _, hasCode := errors.AsType[*Error](err); !hasCode && !failures.isLocal && !isTimeout(err) {
		failures.closedAddresses = append(failures.closedAddresses, address)
		if isDialFailure(err) {
			failures.hasDialFailure = true
		} else {
			failure.Message += " (check the port and the TLS settings)"
		}
	}
	if isCredentialFailure(err) && !slices.Contains(failures.refusedAddresses, address) {
		failures.refusedAddresses = append(failures.refusedAddresses, address)
	}
	// The client's settings are at fault only if no server has ever accepted them, and none does now.
	if s.topology.clusterMap.Load() == nil && len(failures.refusedAddresses) >= s.addressCount {
		failure = protocol.Errorf(ErrUnauthenticated, "%s", failure.Message)
	}
	if failures.err == nil || isRetryable(failures.err.Code) {
		failures.err = failure
	}
}

func (s *pollSession) closeProbes() {
	for len(s.probes) > 0 {
		s.closeProbe(s.probes[0])
	}
}

// closeProbe keeps the connection to a chain's server, which is likely to get the next request.
func (s *pollSession) closeProbe(p *probe) {
	timeout := regularIdleTimeout
	if s.chain == nil {
		timeout = discoveryIdleTimeout
	}
	switch pool := s.topology.pool; {
	case p.call == nil:
		pool.release(p.conn, timeout)
	case pool.isShared(p.conn):
		// The other users decide whether their connection is lost, since a new one would repeat their requests.
		body, _ := p.call.Finish()
		body.Release()
		pool.release(p.conn, timeout)
	default:
		body, _ := pool.finish(p.getCall(), timeout)
		body.Release()
	}
	s.probes = slices.DeleteFunc(s.probes, func(other *probe) bool { return other == p })
}
