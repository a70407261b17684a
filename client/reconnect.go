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
	// maxRetransmissionDelay includes the error of the kernel's timers.
	maxRetransmissionDelay = retransmissionLimit * 5 / 4
	// resumeTimeout is how long such a connection gets for its answer once the client's link is back.
	resumeTimeout = 3 * time.Second
)

// resumption is the state of the connection of an unanswered probe.
type resumption struct {
	// isLimited is true while retransmissionLimit applies. Without it, TCP's backoff grows to minutes.
	isLimited bool
	// isSearchOptional is true if the connection's resumption ends the dials of the search for another chain.
	// With few clients those are kept, since their handshakes are cheap and the backlog will use their connections.
	isSearchOptional bool
	// cutTime is when no server and no kernel was last seen to answer, or zero.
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
		state.isSearchOptional = p.maxConnectionCount.Load() > placement.FreeConnectionCount
		if state.isSearchOptional {
			p.setResumingProbe(probe)
		}
	}
	if quietTime < disconnectTimeout {
		return now.Add(disconnectTimeout - quietTime)
	}
	if stall := probe.MeasureStall(); isAcknowledged && stall < maxSilence {
		return now.Add(maxSilence - stall)
	}
	if state.isLimited && !isAcknowledged && !isLinkProven {
		state.cutTime = now
	} else if remaining := resumeTimeout - now.Sub(state.cutTime).Abs(); remaining > 0 {
		return now.Add(remaining)
	}
	timeout := disconnectTimeout
	if !isLinkProven {
		timeout = maxSilence // The client's own link is the likely fault.
	}
	if !probe.IsDone() && probe.isLost(timeout) {
		// No dial replaces the connection of a chain that only a search has examined.
		if timeout == disconnectTimeout && p.isShared(probe.conn) {
			p.budget.delayDials(now)
		}
		probe.Disconnect()
	}
	return now.Add(reconnectCheckInterval)
}

// endResumption follows the end of probe.
func (p *connectionPool) endResumption(probe pooledCall, state *resumption, isAnswered bool) {
	if state.isLimited {
		probe.LimitRetransmissionTimeout(platform.DefaultRetransmissionLimit)
	}
	if state.isSearchOptional && isAnswered {
		p.abandonDials(0)
	}
	*state = resumption{}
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

// takeResumingProbe returns resumingProbe at most once: if conn is an optional dial, and no server has answered for linkProofLifetime.
func (p *connectionPool) takeResumingProbe(conn *connection, now time.Time) (probe pooledCall) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isOptional := conn.userCount == 1 && slices.ContainsFunc(p.chargedDials, func(call pooledCall) bool { return call.conn == conn })
	if isOptional && p.resumingProbe.Call != nil && !p.resumingProbe.IsDone() &&
		measureQuietTime(p.resumingProbe, now) >= linkProofLifetime && !p.budget.isLinkProven(now) {
		probe, p.resumingProbe = p.resumingProbe, pooledCall{}
	}
	return probe
}

// handleAccept is the platform.DialHooks.OnAccept of conn. The first accept after a long silence most likely shows that the
// client's own link is back. So its handshake waits for the silent connection's next retransmission, and is omitted if that arrives.
func (p *connectionPool) handleAccept(conn *connection) {
	p.budget.recordAccept()
	probe := p.takeResumingProbe(conn, p.runtime.Now())
	if probe.Call == nil {
		return
	}
	if !probe.IsAcknowledged() {
		platform.Sleep(p.runtime, maxRetransmissionDelay)
	}
	isResumed := probe.IsAcknowledged() || probe.MeasureActivity().LastSign.After(probe.sendTime) && probe.IsDone()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isResumed && conn.userCount == 1 {
		conn.DisconnectIfSilent(0)
	}
}
