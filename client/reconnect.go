package client

// This file lets a silent connection resume, or replaces it. See journal/backlog-time.md.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
)

const (
	// reconnectCheckInterval is how often a connection that has been silent for disconnectTimeout is examined.
	reconnectCheckInterval = 250 * time.Millisecond
	// A connection that has been unacknowledged for retransmissionLimit retransmits at that interval, which is the least
	// that Linux accepts. It then resumes about when a dial would succeed, and needs neither a handshake nor retries of its writes.
	retransmissionLimit = time.Second
	// maxRetransmissionDelay includes the error of the kernel's timers, and the answer of a busy server.
	maxRetransmissionDelay = retransmissionLimit * 3 / 2
)

// resumption is the state of the connection of an unanswered probe.
type resumption struct {
	// isLimited is true while retransmissionLimit applies. Without it, TCP's backoff grows to minutes.
	isLimited bool
	// cutTime is the last time at which no server answered, or zero. The connection's timeout starts then.
	cutTime time.Time
}

// reviewConnection closes a connection that stays silent after probe, if a new one
// can do better. It returns the time by which it must be called again.
func (p *connectionPool) reviewConnection(probe pooledCall, state *resumption, now time.Time) (wakeTime time.Time) {
	if probe.Call == nil {
		return noWakeTime
	}
	quietTime := measureQuietTime(probe, now)
	if quietTime < retransmissionLimit {
		return now.Add(retransmissionLimit - quietTime)
	}
	isAcknowledged, isLinkProven := probe.IsAcknowledged(), p.budget.isLinkProven(now)
	if !state.isLimited && !isAcknowledged && probe.LimitRetransmissionTimeout(retransmissionLimit) {
		state.isLimited = true
		p.setResumingProbe(probe)
	}
	if quietTime < disconnectTimeout {
		return now.Add(disconnectTimeout - quietTime)
	}
	// Neither the time before probe nor that of a cut shows anything about the connection.
	stall := min(probe.MeasureStall(), quietTime)
	if !isLinkProven && (isAcknowledged || state.isLimited) {
		state.cutTime = now
		stall = min(stall, p.budget.measureSilence(now))
	} else if sinceCut := now.Sub(state.cutTime).Abs(); isAcknowledged || stall < maxSilence || sinceCut < maxRetransmissionDelay {
		// A long silence counts again once a retransmission over a working link has gone unacknowledged.
		stall = min(stall, sinceCut)
	}
	// A new connection would wait for the same process, or for the client's own link.
	timeout := disconnectTimeout
	if isAcknowledged || !isLinkProven {
		timeout = maxSilence
	}
	if isAcknowledged && stall < timeout {
		return now.Add(timeout - stall)
	}
	if !probe.IsDone() && stall >= timeout {
		// No dial replaces the connection of a chain that only a search has examined.
		if timeout == disconnectTimeout && p.isShared(probe.conn) {
			p.budget.delayDials(now)
		}
		probe.Disconnect()
	}
	return now.Add(reconnectCheckInterval)
}

// endResumption follows the end of probe. Once its connection has resumed, the search for another chain needs no dial.
func (p *connectionPool) endResumption(probe pooledCall, state *resumption, isAnswered bool) {
	if state.isLimited {
		probe.LimitRetransmissionTimeout(platform.DefaultRetransmissionLimit)
		if isAnswered && p.areHandshakesScarce() {
			p.abandonDials(0)
			if !state.cutTime.IsZero() {
				p.delayPolls()
			}
		}
	}
	*state = resumption{}
}

// delayPolls follows a cut of the client's own link, which explains the silence of every other chain. Their
// connections resume within maxRetransmissionDelay, and their heads then have the backlogs of all clients to read.
func (p *connectionPool) delayPolls() {
	endTime := p.runtime.Now().Add(maxRetransmissionDelay + p.drawPollSpread())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pollDialTime = endTime
}

// findPollDialTime returns the time before which a poll opens no connection.
func (p *connectionPool) findPollDialTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pollDialTime
}

// drawPollSpread returns a random delay whose range grows with the number of the servers' clients.
func (p *connectionPool) drawPollSpread() time.Duration {
	spread := time.Duration(min(p.maxConnectionCount.Load(), int64(maxPollSpread/pollSpreadPerConnection))) * pollSpreadPerConnection
	if spread < minPollSpread {
		return 0
	}
	return time.Duration(p.runtime.Uint64() % uint64(spread))
}

// isShared reports whether conn has a user beside the caller.
func (p *connectionPool) isShared(conn *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return conn.userCount > 1
}

func (p *connectionPool) setResumingProbe(probe pooledCall) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumingProbe = probe
}

// areHandshakesScarce is false if the servers have so few clients that each may keep a connection that its backlog could use.
func (p *connectionPool) areHandshakesScarce() bool {
	return p.maxConnectionCount.Load() > placement.FreeConnectionCount
}

// takeResumingProbe reports whether conn is the first optional connection since resumingProbe and all servers fell silent for linkProofLifetime.
func (p *connectionPool) takeResumingProbe(conn *connection, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	probe := p.resumingProbe
	isOptional := conn.userCount == 1 && slices.ContainsFunc(p.chargedDials, func(call pooledCall) bool { return call.conn == conn })
	if !isOptional || probe.Call == nil || probe.IsDone() || measureQuietTime(probe, now) < linkProofLifetime || p.budget.isLinkProven(now) {
		return false
	}
	p.resumingProbe = pooledCall{}
	return true
}

// handleAccept is the platform.DialHooks.OnAccept of conn. The first accept after a long silence most likely shows that the client's
// own link is back. So its handshake waits for the silent connection's next retransmission, and is omitted if that gets an answer.
func (p *connectionPool) handleAccept(conn *connection) {
	p.budget.recordAccept()
	if !p.takeResumingProbe(conn, p.runtime.Now()) {
		return
	}
	platform.Sleep(p.runtime, maxRetransmissionDelay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if conn.userCount == 1 && p.budget.isLinkProven(p.runtime.Now()) && p.areHandshakesScarce() {
		conn.DisconnectIfSilent(0)
	}
}
