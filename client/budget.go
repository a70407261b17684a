package client

// This file charges the work that a client adds to its callers' requests to one budget. See journal/client-budget.md.

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// linkProofLifetime is how long a response shows that the client's own link works.
	linkProofLifetime = 3 * time.Second
	// A dial that the budget has paid for gets at least minDialTime, which includes one retransmission.
	minDialTime = 1100 * time.Millisecond
)

// workBudget is a placement.Budget that is safe for concurrent use. Its mutex is the last in every lock order.
type workBudget struct {
	mutex  sync.Mutex
	tokens placement.Budget
	// responseTime is that of the last response of any server.
	responseTime time.Time
}

// budgetClaim is one caller's position in the queue of a workBudget. The zero value is not waiting.
type budgetClaim struct{ waitStart time.Time }

// newUrgentClaim returns a claim that precedes all ordinary and all earlier urgent ones. The chain that
// has fallen silent last is the likeliest to have a server that answers.
func newUrgentClaim(now time.Time) budgetClaim { return budgetClaim{time.Unix(0, -now.UnixNano())} }

// withdraw returns zero if expense is admitted, and otherwise the time for the next try.
// claim is nil for background work, which no call waits for.
func (b *workBudget) withdraw(expense placement.Expense, claim *budgetClaim, now time.Time) (retryTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if claim == nil {
		return b.tokens.WithdrawBackground(expense, now)
	}
	if claim.waitStart.IsZero() {
		claim.waitStart = now
	}
	if retryTime = b.tokens.Withdraw(expense, claim.waitStart, now); retryTime.IsZero() {
		*claim = budgetClaim{}
	}
	return retryTime
}

// delayDials lets the dial that replaces a lost connection get its answer before another starts.
func (b *workBudget) delayDials(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.DelayDials(now)
}

func (b *workBudget) recordAccept() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.RecordAccept()
}

func (b *workBudget) recordLag(lag time.Duration, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.RecordLag(lag, now)
}

func (b *workBudget) measureLagDelay(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tokens.MeasureLagDelay(now)
}

// chargeDial follows a handshake that the budget was not asked for.
func (b *workBudget) chargeDial() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.ChargeDial()
}

// refund follows a dial that has cost its server no handshake, or whose connection the client's calls need.
func (b *workBudget) refund() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.Refund()
}

// recordResult follows a call that has ended with err.
func (b *workBudget) recordResult(err error, now time.Time) {
	if err != nil && (isTimeout(err) || isLocalFailure(err) || errors.Is(err, transport.ErrAbandoned) || errors.Is(err, net.ErrClosed)) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.RecordAnswer()
	if isResponse(err) {
		b.responseTime = now
	}
}

// deposit follows a successful request for data.
func (b *workBudget) deposit() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens.Deposit()
}

// isLinkProven reports whether some server has responded within linkProofLifetime.
func (b *workBudget) isLinkProven(now time.Time) bool {
	return b.measureSilence(now) < linkProofLifetime
}

// measureSilence returns the time since the last response of any server.
func (b *workBudget) measureSilence(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return now.Sub(b.responseTime).Abs()
}

// isResponse reports whether a call that ended with err got a reply or a refusal from its server.
func isResponse(err error) bool {
	_, isRefusal := errors.AsType[*Error](err)
	return err == nil || isRefusal
}

// hasSession reports whether a request to address needs no further dial.
func (p *connectionPool) hasSession(address string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn := p.connections[address]
	return conn != nil && conn.HasSession()
}

// trackDial follows the start of call, for whose dial the budget has paid. It abandons
// the earlier such dials, since each would become a connection once the client's link is back.
func (p *connectionPool) trackDial(call pooledCall) {
	p.abandonDials(minDialTime)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chargedDials = append(p.chargedDials, call)
}

// abandonDials ends the chargedDials that no host has accepted within timeout, and that no other call waits for.
func (p *connectionPool) abandonDials(timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chargedDials = slices.DeleteFunc(p.chargedDials, func(call pooledCall) bool {
		return call.conn.userCount > 1 || !call.AbandonDial(timeout)
	})
}

// admitRedial is the platform.DialHooks.AdmitRetry of every connection.
func (p *connectionPool) admitRedial() bool {
	now := p.runtime.Now()
	return p.budget.isLinkProven(now) && p.budget.measureLagDelay(now) == 0 || p.budget.withdraw(placement.Dial, nil, now).IsZero()
}
