package placement

import "time"

// See journal/client-budget.md.
const (
	// DialInterval is the time in which a Budget regains one token, which is the cost of one dial.
	DialInterval = 1200 * time.Millisecond
	// unreachableInterval replaces it after a dial that no host has answered.
	unreachableInterval = 2 * time.Second
	// A receipt refunds tokensPerReceipt, so the optional work of a busy client is a share of its useful work.
	tokensPerReceipt = 0.1
	// An expense is admitted while fewer tokens than its limit are spent.
	backgroundLimit, queuedLimit, promptLimit = 1.75, 3, 4
	// maxRetryDelay bounds the time until a refused caller sees a refund.
	maxRetryDelay = 250 * time.Millisecond
	// A refused caller keeps its turn for turnMargin after its retry time.
	turnMargin = 50 * time.Millisecond
	// A background dial waits backgroundDialDelay longer, or it could take the turn of a caller that is about to ask.
	backgroundDialDelay = time.Second
	// A timer that is late shows that the client's own processor is short, which explains any silence, and which a
	// handshake would make worse. Dials that only follow a delay then wait for lagMultiple times that lag, up to MaxLagDelay.
	lagMultiple = 16
	MaxLagDelay = 6 * time.Second
	// After maxBackgroundDelay without an admission, one background expense passes any limit.
	maxBackgroundDelay = 20 * time.Second
)

// Expense is a kind of work that a client adds to its callers' requests.
type Expense int

const (
	// Probe asks a server that has a request in flight whether it is running.
	Probe Expense = iota
	// Move takes all waiting appends away from one chain.
	Move
	// Trial is a request on an open connection, or a refused dial. Neither costs the server a handshake.
	Trial
	// Dial opens a connection.
	Dial
)

var expenseTokens = [...]float64{Probe: 0.01, Move: 0.5, Trial: 0.125, Dial: 1}

// Budget bounds the rate of all expenses of one client, whatever the numbers of its chains and
// waiting calls. Trials and dials are admitted in the order in which their callers began to wait. While
// no server answers, the client's own link is the likely fault, so dials are at least DialInterval apart even if tokens
// are left. The zero value is a full budget. It is not safe for concurrent use.
type Budget struct {
	spentTokens float64
	refillTime  time.Time
	// unansweredDialTime is the time of the last Dial, or zero if a server has answered since.
	unansweredDialTime time.Time
	// isAccepted is true if some host has accepted a connection since then.
	isAccepted bool
	// lagDelay is the result of MeasureLagDelay at lagTime.
	lagTime  time.Time
	lagDelay time.Duration
	// turnStart is the earliest waitStart among the refused callers. It expires at turnEnd.
	turnStart, turnEnd time.Time
	// isTurnPaced is true if that caller waits only for an answer to the last Dial.
	isTurnPaced bool
	// backgroundWaitStart is the time of the first refusal since a background expense was admitted, or zero.
	backgroundWaitStart time.Time
}

// Deposit credits one receipt.
func (b *Budget) Deposit() { b.spentTokens = max(0, b.spentTokens-tokensPerReceipt) }

// RecordAnswer notes that some server has responded, or has refused a connection.
func (b *Budget) RecordAnswer() {
	b.unansweredDialTime = time.Time{}
	b.isTurnPaced = false
}

// DelayDials counts as an unanswered Dial, but costs no token.
func (b *Budget) DelayDials(now time.Time) { b.unansweredDialTime, b.isAccepted = now, false }

// RecordLag notes that a timer has fired at now, lag after its time.
func (b *Budget) RecordLag(lag time.Duration, now time.Time) {
	b.lagDelay = max(b.MeasureLagDelay(now), min(lagMultiple*lag, MaxLagDelay))
	b.lagTime = now
}

// MeasureLagDelay returns how long a dial that only follows a delay must wait for the client's processor.
func (b *Budget) MeasureLagDelay(now time.Time) time.Duration {
	return max(b.lagDelay-now.Sub(b.lagTime).Abs(), 0)
}

// RecordAccept notes that some host has accepted a connection, as that of a paused server does.
func (b *Budget) RecordAccept() { b.isAccepted = true }

func (b *Budget) selectDialInterval() time.Duration {
	if b.isAccepted {
		return DialInterval
	}
	return unreachableInterval
}

// ChargeDial takes the cost of a Dial that was made without admission.
func (b *Budget) ChargeDial() { b.spentTokens += expenseTokens[Dial] }

// Refund reduces the cost of an admitted Dial to that of a Trial.
func (b *Budget) Refund() {
	b.spentTokens = max(0, b.spentTokens-expenseTokens[Dial]+expenseTokens[Trial])
}

// Withdraw returns zero if expense is admitted, and otherwise the time for the next try.
// waitStart is when the caller first tried.
func (b *Budget) Withdraw(expense Expense, waitStart, now time.Time) (retryTime time.Time) {
	isQueued := expense == Trial || expense == Dial
	limit := float64(promptLimit)
	if isQueued {
		limit = queuedLimit
	}
	delay := b.computeDelay(expense, limit, now)
	if !isQueued && delay > 0 {
		return now.Add(min(delay, maxRetryDelay))
	}
	isScarce := b.spentTokens+expenseTokens[expense] > limit || expense == Dial && b.isTurnPaced
	isBehind := b.isTurnTaken(now) && waitStart.After(b.turnStart)
	if isQueued && isBehind && (isScarce || delay > 0) {
		return now.Add(maxRetryDelay)
	}
	if delay > 0 {
		retryTime = now.Add(min(delay, maxRetryDelay))
		b.turnStart, b.turnEnd = waitStart, retryTime.Add(turnMargin)
		b.isTurnPaced = b.spentTokens <= limit
		return retryTime
	}
	if isQueued && !isBehind {
		b.turnEnd = time.Time{}
	}
	b.spend(expense, now)
	return time.Time{}
}

// WithdrawBackground is Withdraw for an expense that no call waits for. It leaves tokens for those that one does.
func (b *Budget) WithdrawBackground(expense Expense, now time.Time) (retryTime time.Time) {
	if b.backgroundWaitStart.IsZero() {
		b.backgroundWaitStart = now
	}
	isRefused := b.computeDelay(expense, backgroundLimit, now) > 0 || b.isTurnTaken(now) ||
		expense == Dial && (now.Sub(b.unansweredDialTime).Abs() < b.selectDialInterval()+backgroundDialDelay || b.MeasureLagDelay(now) > 0)
	if isRefused && now.Sub(b.backgroundWaitStart).Abs() < maxBackgroundDelay {
		return now.Add(2 * maxRetryDelay)
	}
	b.backgroundWaitStart = time.Time{}
	b.spend(expense, now)
	return time.Time{}
}

// computeDelay refills the budget, and returns the time until expense is within limit.
func (b *Budget) computeDelay(expense Expense, limit float64, now time.Time) time.Duration {
	b.spentTokens = max(0, b.spentTokens-max(0, now.Sub(b.refillTime).Seconds())/DialInterval.Seconds())
	b.refillTime = now
	delay := time.Duration((b.spentTokens - limit) * float64(DialInterval))
	if expense == Dial {
		delay = max(delay, b.selectDialInterval()-now.Sub(b.unansweredDialTime).Abs())
	}
	return delay
}

// isTurnTaken ignores a turnEnd beyond every possible delay, which means that the clock stepped back.
func (b *Budget) isTurnTaken(now time.Time) bool {
	return now.Before(b.turnEnd) && b.turnEnd.Sub(now) <= maxRetryDelay+turnMargin
}

func (b *Budget) spend(expense Expense, now time.Time) {
	b.spentTokens += expenseTokens[expense]
	if expense == Dial {
		b.DelayDials(now)
	}
}
