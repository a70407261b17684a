package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/platform"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/transport"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 100 * time.Millisecond
	// hedgeDelay is how long a poller waits for one server before it also asks the next.
	hedgeDelay = 75 * time.Millisecond
	// probeTimeout is how long a poller waits before it asks a silent server again.
	probeTimeout = 3 * time.Second
	// minPollInterval is the first pause between rounds. It doubles up to maxBackoff.
	minPollInterval = 25 * time.Millisecond
	// refreshTimeout is how long a poller without watchers tries to get one answer.
	refreshTimeout = time.Second
)

// poller asks a group of servers for their topology, on one task that exists only
// while somebody needs an answer. It is safe for concurrent use.
type poller struct {
	topology      *topology
	listAddresses func() []string
	// probeLimit bounds the open connections, and the responses of one round.
	probeLimit int

	mutex     sync.Mutex
	isRunning bool
	watchers  []platform.Signal
	outcome   pollOutcome
}

// pollOutcome describes the last round of the running task.
type pollOutcome struct {
	// err is nil if a server answered.
	err          *Error
	isAllRefused bool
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
	if !slices.Contains(p.watchers, signal) {
		p.watchers = append(p.watchers, signal)
	}
	p.startTask()
	return p.outcome
}

func (p *poller) unwatch(signal platform.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.watchers, signal); index >= 0 {
		p.watchers = slices.Delete(p.watchers, index, index+1)
	}
}

func (p *poller) notifyWatchers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, watcher := range p.watchers {
		watcher.Notify()
	}
	p.watchers = nil
}

func (p *poller) hasWatchers() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.watchers) > 0
}

func (p *poller) startTask() {
	if !p.isRunning && !p.topology.pool.isClosed.Load() {
		p.isRunning = true
		p.topology.runtime.Go(p.run)
	}
}

func (p *poller) run() {
	t := p.topology
	session := &pollSession{poller: p, signal: t.runtime.NewSignal(), hedgeDelay: hedgeDelay}
	defer session.closeProbes(0)
	refreshEnd := t.runtime.Now().Add(refreshTimeout)
	for interval := minPollInterval; ; interval = min(2*interval, maxBackoff) {
		outcome := session.runRound()
		if outcome.err == nil || outcome.isFatal() {
			refreshEnd = time.Time{}
		} else if p != &t.mapPoller && interval == maxBackoff {
			t.mapPoller.refresh() // Every server of the chain may have been replaced.
		}
		if !p.publishOutcome(outcome, refreshEnd) {
			return
		}
		session.collectResponses(addJitter(t.runtime, interval), nil)
		if session.round.answerCount > 0 {
			outcome, refreshEnd = pollOutcome{}, time.Time{}
		}
		if !p.publishOutcome(outcome, refreshEnd) {
			return
		}
	}
}

// publishOutcome reports whether the task must go on, and otherwise marks it as ended.
func (p *poller) publishOutcome(outcome pollOutcome, refreshEnd time.Time) bool {
	now := p.topology.runtime.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outcome = outcome
	if len(p.watchers) == 0 && now.After(refreshEnd) || p.topology.pool.isClosed.Load() {
		p.isRunning, p.outcome = false, pollOutcome{}
	}
	return p.isRunning
}

// pollSession is the state of a poller's task.
type pollSession struct {
	*poller
	signal     platform.Signal
	hedgeDelay time.Duration
	// probes are in the order of their creation.
	probes []*probe
	round  roundResults
}

// probe is the connection to one server, and the request in flight on it, if any.
type probe struct {
	conn     *connection
	call     *transport.Call
	sendTime time.Time
}

type roundResults struct {
	answerCount, rejectionCount, refusalCount int
	err                                       *Error
}

// runRound asks the servers in turn. It moves on when one responds or stays silent
// for the hedge delay, since a server that answers may itself be out of date.
func (s *pollSession) runRound() pollOutcome {
	defer func() { s.round = roundResults{} }() // A late response counts toward the next round.
	addresses := s.listAddresses()
	for _, address := range addresses {
		if sent := s.sendProbe(address); sent != nil {
			s.collectResponses(s.hedgeDelay, sent)
		}
		isSatisfied := s.round.answerCount > 0 && !s.hasWatchers()
		if isSatisfied || s.round.answerCount+s.round.rejectionCount >= s.probeLimit || s.topology.pool.isClosed.Load() {
			break
		}
	}
	switch {
	case s.round.answerCount > 0:
		return pollOutcome{}
	case s.round.err == nil:
		return pollOutcome{err: protocol.Errorf(ErrUnavailable, "no response from server %s or any other that was asked", addresses[0])}
	}
	return pollOutcome{s.round.err, s.round.refusalCount >= len(addresses)}
}

// sendProbe returns nil if a recent request to address is still in flight.
func (s *pollSession) sendProbe(address string) *probe {
	t := s.topology
	now := t.runtime.Now()
	index := slices.IndexFunc(s.probes, func(p *probe) bool { return p.conn.address == address })
	if index >= 0 && s.probes[index].call != nil {
		if now.Sub(s.probes[index].sendTime) < probeTimeout {
			return nil
		}
		s.closeProbe(index)
		index = -1
	}
	if index < 0 {
		if len(s.probes) >= s.probeLimit && s.probes[0].call != nil {
			// A slow network must not have every probe closed before its response.
			s.hedgeDelay = min(2*s.hedgeDelay, time.Second)
		}
		s.closeProbes(s.probeLimit - 1)
		index, s.probes = len(s.probes), append(s.probes, &probe{conn: t.pool.acquire(address)})
	}
	p := s.probes[index]
	p.call, p.sendTime = p.conn.Start(protocol.TypeTopology, transport.EncodeJSON(t.newRequest()), nil, s.signal), now
	return p
}

// collectResponses handles responses until timeout, until awaited has one, or until
// no watcher is left after an answer. awaited may be nil.
func (s *pollSession) collectResponses(timeout time.Duration, awaited *probe) {
	runtime := s.topology.runtime
	for deadline := runtime.Now().Add(timeout); s.signal.Wait(context.Background(), max(0, deadline.Sub(runtime.Now()))); {
		for _, p := range s.probes {
			if p.call != nil && p.call.IsDone() {
				s.handleResponse(p)
			}
		}
		if awaited != nil && awaited.call == nil || s.round.answerCount > 0 && !s.hasWatchers() {
			return
		}
	}
}

func (s *pollSession) handleResponse(p *probe) {
	var response protocol.TopologyResponse
	body, err := p.call.Finish()
	p.call = nil
	if err == nil {
		err = decodeJSON(body, &response)
	}
	if err == nil {
		err = s.topology.observeResponse(p.conn.address, &response)
	}
	if err == nil {
		s.round.answerCount++
		return
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		s.round.refusalCount++
	}
	failure := classifyError(err)
	if !isRetryable(failure.Code) {
		s.round.rejectionCount++
		s.round.err = failure
	} else if s.round.rejectionCount == 0 {
		s.round.err = failure
	}
}

// closeProbes closes the oldest probes until at most limit remain.
func (s *pollSession) closeProbes(limit int) {
	for len(s.probes) > limit {
		s.closeProbe(0)
	}
}

func (s *pollSession) closeProbe(index int) {
	if p := s.probes[index]; p.call != nil {
		body, _ := s.topology.pool.finish(pooledCall{p.call, p.conn}, discoveryIdleTimeout)
		body.Release()
	} else {
		s.topology.pool.release(p.conn, discoveryIdleTimeout)
	}
	s.probes = slices.Delete(s.probes, index, index+1)
}
