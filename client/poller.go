package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Thousands of clients wait at once when a chain fails, and a TLS handshake costs a server as much as
// dozens of appends. So a poller keeps its connections, adds one at a time, and lets the server hold
// each request until there is a newer epoch. See journal/recovery-storm.md.
const (
	// The pause before a server is asked again is a quarter of the poller's age, within these bounds.
	minPollInterval = 25 * time.Millisecond
	maxPollInterval = time.Second
	// While no server listens, the pause is half of that age, within these bounds. See journal/fleet-restart.md.
	minRestartInterval = 400 * time.Millisecond
	maxRestartInterval = 1500 * time.Millisecond
	// A poller waits for a server before it also asks the next. The delay triples with each silent server. It is
	// maxHedgeDelay for one that answers or may hold the request, since that may be cut off from its chain.
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = time.Second
	// probeLimit bounds the connections of the map's poller. Once no server has answered for probeTimeout, it grows by
	// one per probeGrowthInterval up to maxProbeLimit, and the poller asks every server within about sweepDuration.
	probeLimit          = 2
	maxProbeLimit       = 32
	probeGrowthInterval = 250 * time.Millisecond
	sweepDuration       = 5 * time.Second
	// probeTimeout is how long a poller waits before it asks a silent server again.
	probeTimeout = protocol.EpochHoldTime + time.Second
	// A poller whose unanswered dial has made way for another leaves the next abandonedDialDelay to the client's other dials.
	abandonedDialDelay = 5 * time.Second
	// roundLength bounds the servers that a poller tries without a pause.
	roundLength = 6
	// A poller without watchers tries for mapRefreshTimeout to get one answer, or for
	// epochRefreshTimeout to get a newer epoch. That is enough to ask each member.
	mapRefreshTimeout   = time.Second
	epochRefreshTimeout = 5 * time.Second
)

// poller asks a group of servers for their topology, on one task that exists only
// while a caller needs an answer. It is safe for concurrent use.
type poller struct {
	topology *topology
	// chain is nil for the poller of the cluster map.
	chain *chainView

	mutex     sync.Mutex
	isRunning bool
	watchers  signalSet
	// refreshStart is the time of the last refresh that has no result yet, or zero.
	refreshStart time.Time
	outcome      pollOutcome

	// answerDuration is the time that the last answer took, including any handshake and lookupDuration for its server's name.
	answerDuration, lookupDuration atomic.Int64
	// hasFreeDial exempts the next dial from admission by the budget, which the polls of a chain without a server would keep exhausted.
	hasFreeDial atomic.Bool
	// hasDialed is true if a call has waited for a dial since the chain's last successful request. The first is urgent.
	hasDialed atomic.Bool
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

// refresh polls in the background, until it has a result or its timeout has passed.
func (p *poller) refresh() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refreshStart = p.topology.runtime.Now()
	p.startTask()
}

func (p *poller) isPolling() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRunning
}

func (p *poller) finishRefresh() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refreshStart = time.Time{}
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
	p.watchers.notify()
	p.watchers = signalSet{}
	p.refreshStart = time.Time{}
}

func (p *poller) startTask() {
	if !p.isRunning && !p.topology.pool.isClosed.Load() {
		p.isRunning = true
		p.topology.runtime.Go(p.run)
	}
}

func (p *poller) run() {
	runtime := p.topology.runtime
	start := runtime.Now()
	s := &pollSession{poller: p, signal: runtime.NewSignal(), hedgeDelay: minHedgeDelay, startTime: start, silenceStart: start}
	defer s.closeProbes()
	for s.publishOutcome() {
		wakeTime := s.sendDueRequests(runtime.Now())
		p.topology.pool.waitWithGrace(context.Background(), s.signal, wakeTime, wakeTime.Add(maxGrace))
		s.collectResponses()
	}
}
