package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Thousands of clients poll at once when a chain fails or their own host is overloaded,
// so a poller uses few connections, and slows down the longer it runs.
const (
	// The pause between rounds is an eighth of the poller's age, within these bounds.
	minPollInterval = 25 * time.Millisecond
	maxPollInterval = 120 * time.Millisecond
	// A poller waits for a server before it also asks the next. The delay triples
	// with each silent server.
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = time.Second
	// probeLimit bounds a poller's connections. Once no server has answered for probeTimeout, it grows by
	// one per probeGrowthInterval up to maxProbeLimit, and the poller asks every server within about sweepDuration.
	probeLimit          = 2
	maxProbeLimit       = 32
	probeGrowthInterval = 250 * time.Millisecond
	sweepDuration       = 5 * time.Second
	// probeTimeout is how long a poller waits before it asks a silent server again.
	probeTimeout = 3 * time.Second
	// roundLength bounds the servers that one round tries.
	roundLength = 6
	// rotationInterval is how long a poller stays with a server that answers, which
	// may be cut off from its chain and out of date.
	rotationInterval = 500 * time.Millisecond
	// refreshTimeout is how long a poller without watchers tries to get one answer.
	refreshTimeout = time.Second
	// maxSlowdown bounds the result of computeSlowdown.
	maxSlowdown = 8
)

// poller asks a group of servers for their topology, on one task that exists only
// while a caller needs an answer. It is safe for concurrent use.
type poller struct {
	topology *topology
	// listAddresses returns the servers in random order.
	listAddresses func() []string

	mutex     sync.Mutex
	isRunning bool
	watchers  signalSet
	outcome   pollOutcome

	// answerDuration is the time that the last answer took, including any name lookup and handshake.
	answerDuration atomic.Int64
}

func (p *poller) getAnswerDuration() time.Duration { return time.Duration(p.answerDuration.Load()) }

// pollOutcome describes the failures of the running task since its last answer.
type pollOutcome struct {
	err *Error
	// isAllRefused is true if every server refused or closed its latest connection.
	isAllRefused bool
	// hasDialFailure is true if some server was not listening, as during a restart.
	hasDialFailure bool
}

// isFatal reports whether the client's credentials were refused.
func (o pollOutcome) isFatal() bool { return o.err != nil && !isRetryable(o.err.Code) }

// refresh polls in the background until one server has answered, or refreshTimeout.
func (p *poller) refresh() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTask()
}

// watch polls until unwatch, or until the topology advances, which notifies signal.
func (p *poller) watch(signal platform.Signal) pollOutcome {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchers.add(signal)
	p.startTask()
	return p.outcome
}

func (p *poller) unwatch(signal platform.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchers.remove(signal)
}

func (p *poller) notifyWatchers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, watcher := range p.watchers.signals {
		watcher.Notify()
	}
	p.watchers = signalSet{}
}

func (p *poller) startTask() {
	if !p.isRunning && !p.topology.pool.isClosed.Load() {
		p.isRunning = true
		p.topology.runtime.Go(p.run)
	}
}

func (p *poller) run() {
	t := p.topology
	t.runningPollers.Add(1)
	defer t.runningPollers.Add(-1)
	start := t.runtime.Now()
	session := &pollSession{poller: p, signal: t.runtime.NewSignal(), hedgeDelay: minHedgeDelay, refreshEnd: start.Add(refreshTimeout), silenceStart: start}
	defer session.closeProbes()
	for session.runRound(); session.publishOutcome(); session.runRound() {
		age := t.runtime.Now().Sub(start)
		if session.failures.err != nil && p != &t.mapPoller && age > probeTimeout {
			t.refreshMapAfterFailure(start.Add(age)) // Every server of the chain may have been replaced.
		}
		session.collectResponses(addJitter(t.runtime, p.computeSlowdown()*min(max(age/8, minPollInterval), maxPollInterval)), nil)
		if !session.publishOutcome() {
			return
		}
	}
}

// computeSlowdown returns the factor for a poller's intervals, so that a client polls
// many failed chains about as often in total as it would poll one.
func (p *poller) computeSlowdown() time.Duration {
	return time.Duration(min(p.topology.runningPollers.Load(), maxSlowdown))
}

// pollSession is the state of a poller's task.
type pollSession struct {
	*poller
	signal     platform.Signal
	hedgeDelay time.Duration
	// refreshEnd is zero once a server has answered.
	refreshEnd time.Time
	// silenceStart is the time of the last answer, or the start of the task.
	silenceStart time.Time
	// queue holds the rest of a random order of addressCount servers. Its first is
	// asked next, until rotationTime if that is set.
	queue        []string
	addressCount int
	rotationTime time.Time
	// probes are in the order of their creation.
	probes      []*probe
	answerCount int
	failures    pollFailures
}

// pollFailures describes the requests that failed since the last answer.
type pollFailures struct {
	// closedAddresses are the servers whose latest failure was a refused or closed connection.
	closedAddresses []string
	// refusedAddresses are the servers with a failure that isCredentialFailure accepts.
	refusedAddresses        []string
	err                     *Error
	isLocal, hasDialFailure bool
}

// probe is the connection to one server, and the request in flight on it, if any.
type probe struct {
	conn     *connection
	call     *transport.Call
	sendTime time.Time
}

// publishOutcome reports whether the task must go on, and otherwise marks it as ended.
func (s *pollSession) publishOutcome() bool {
	now := s.topology.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failures := &s.failures
	s.outcome = pollOutcome{failures.err, len(failures.closedAddresses) >= s.addressCount, failures.hasDialFailure}
	if len(s.watchers.signals) == 0 && now.After(s.refreshEnd) || s.topology.pool.isClosed.Load() {
		s.isRunning = false
		s.outcome = pollOutcome{}
	}
	return s.isRunning
}

// runRound asks servers in turn until one answers.
func (s *pollSession) runRound() {
	t := s.topology
	answerCount := s.answerCount
	for tried := 1; ; tried++ {
		now := t.runtime.Now()
		if !s.rotationTime.IsZero() && now.After(s.rotationTime) {
			s.rotate()
		}
		if len(s.queue) == 0 {
			s.queue = s.listAddresses()
			s.addressCount = len(s.queue)
		}
		sent := s.sendProbe(s.queue[0], now)
		if sent != nil {
			s.collectResponses(s.computeHedgeDelay(now), sent)
		}
		if s.answerCount > answerCount {
			if s.rotationTime.IsZero() {
				s.rotationTime = now.Add(s.computeSlowdown() * rotationInterval)
			}
			return
		}
		if sent != nil && sent.call != nil {
			s.hedgeDelay = min(3*s.hedgeDelay, maxHedgeDelay)
			s.recordFailure(sent.conn.address, protocol.Errorf(ErrUnavailable, "no response from server %s", sent.conn.address))
		}
		s.rotate()
		if tried >= min(roundLength, s.addressCount) || s.failures.isLocal || t.pool.isClosed.Load() {
			return
		}
	}
}

func (s *pollSession) computeHedgeDelay(now time.Time) time.Duration {
	delay := s.hedgeDelay
	if now.Sub(s.silenceStart) >= probeTimeout {
		delay = min(delay, sweepDuration/time.Duration(s.addressCount))
	}
	return min(s.computeSlowdown()*delay, 2*maxHedgeDelay)
}

func (s *pollSession) computeProbeLimit(now time.Time) int {
	addedCount := max(now.Sub(s.silenceStart)-probeTimeout, 0) / probeGrowthInterval
	return min(probeLimit+int(addedCount), maxProbeLimit)
}

// isExpired reports whether the request in flight has had probeTimeout on an open connection.
func (p *probe) isExpired(now time.Time) bool {
	age := now.Sub(p.sendTime)
	return age >= probeTimeout+platform.MaxLinkDelay || age >= probeTimeout && p.call.MeasureStall() >= probeTimeout
}

func (s *pollSession) rotate() {
	s.queue = s.queue[1:]
	s.rotationTime = time.Time{}
}

// sendProbe returns nil if a recent request to address is still in flight.
func (s *pollSession) sendProbe(address string, now time.Time) *probe {
	t := s.topology
	index := slices.IndexFunc(s.probes, func(p *probe) bool { return p.conn.address == address })
	if index >= 0 && s.probes[index].call != nil {
		if !s.probes[index].isExpired(now) {
			return nil
		}
		s.closeProbe(index)
		index = -1
	}
	if index < 0 {
		// A silent probe stays if it can, so that its server is not waited for again.
		if idle := slices.IndexFunc(s.probes, func(p *probe) bool { return p.call == nil }); idle >= 0 {
			s.closeProbe(idle)
		}
		for len(s.probes) >= s.computeProbeLimit(now) {
			// The oldest probe stays until it expires, or none would last long enough for a slow link.
			if oldest := s.probes[0]; oldest.call == nil || oldest.isExpired(now) {
				s.closeProbe(0)
			} else {
				s.closeProbe(1)
			}
		}
		index = len(s.probes)
		s.probes = append(s.probes, &probe{conn: t.pool.acquire(address)})
	}
	p := s.probes[index]
	p.call = p.conn.Start(protocol.TypeTopology, t.encodeRequest(0), nil, s.signal)
	p.sendTime = now
	return p
}

// collectResponses handles responses until timeout, until any server answers, or until
// awaited, which may be nil, fails.
func (s *pollSession) collectResponses(timeout time.Duration, awaited *probe) {
	runtime := s.topology.runtime
	answerCount := s.answerCount
	for deadline := runtime.Now().Add(timeout); waitWithGrace(context.Background(), runtime, s.signal, deadline, deadline.Add(maxGrace)); {
		for _, p := range s.probes {
			if p.call != nil && p.call.IsDone() {
				s.handleResponse(p)
			}
		}
		if s.answerCount > answerCount || awaited != nil && awaited.call == nil {
			return
		}
	}
}

func (s *pollSession) handleResponse(p *probe) {
	body, err := p.call.Finish()
	p.call = nil
	now := s.topology.runtime.Now()
	if err == nil {
		s.answerDuration.Store(int64(min(max(now.Sub(p.sendTime), 0), platform.MaxLinkDelay)))
		err = s.topology.acceptResponse(p.conn.address, body)
	}
	if err != nil {
		s.recordFailure(p.conn.address, err)
		return
	}
	s.answerCount++
	s.failures = pollFailures{}
	s.refreshEnd = time.Time{}
	s.silenceStart = now
	s.hedgeDelay = min(max(minHedgeDelay, 2*now.Sub(p.sendTime)), maxHedgeDelay)
}

func (s *pollSession) recordFailure(address string, err error) {
	failures := &s.failures
	failure := classifyError(err)
	failures.closedAddresses = slices.DeleteFunc(failures.closedAddresses, func(closed string) bool { return closed == address })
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
		s.closeProbe(0)
	}
}

func (s *pollSession) closeProbe(index int) {
	if p := s.probes[index]; p.call != nil {
		body, _ := s.topology.pool.finish(pooledCall{p.call, p.conn, p.sendTime}, discoveryIdleTimeout)
		body.Release()
	} else {
		s.topology.pool.release(p.conn, discoveryIdleTimeout)
	}
	s.probes = slices.Delete(s.probes, index, index+1)
}
