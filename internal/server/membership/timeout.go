package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// A failure timeout below the default applies only while the chain has had fewer than EpochBudget epochs
// within EpochBudgetPeriod. A removal and the return take three. See journal/failure-timeout.md.
const (
	EpochBudget       = 30
	EpochBudgetPeriod = time.Hour
)

// A server whose own timers are late shares the overload that may explain a member's silence, and an epoch change
// would only add to it. So a timeout of silence grows by latenessMultiple times the lateness within the last
// maxOverloadTimeout, up to that duration. A member with processor time removes a silent one as usual. See journal/bugs/keys-3.md.
const (
	// minOverloadLateness exceeds what a cgroup's period or the process's own run queue causes.
	minOverloadLateness = 100 * time.Millisecond
	latenessMultiple    = 4
	maxOverloadTimeout  = 10 * time.Second
)

// lateTimer is a timer that fired at firedAt, lateness after its time.
type lateTimer struct {
	firedAt  time.Time
	lateness time.Duration
}

// recordLateness ignores a pause of this process, which restarts every timeout anyway.
func (m *Monitor) recordLateness(lateness time.Duration) {
	if lateness >= minOverloadLateness && lateness < AnswerTimeout {
		m.lateTimers = slices.DeleteFunc(m.lateTimers, func(timer lateTimer) bool { return !m.isRecent(timer.firedAt, maxOverloadTimeout) })
		m.lateTimers = append(m.lateTimers, lateTimer{m.now, lateness})
	}
}

// extendForOverload returns the timeout that replaces one of silence while this server is short of processor time.
func (m *Monitor) extendForOverload(timeout time.Duration) time.Duration {
	var lateness time.Duration
	for _, timer := range m.lateTimers {
		if m.isRecent(timer.firedAt, maxOverloadTimeout) {
			lateness += timer.lateness
		}
	}
	return min(timeout+m.ScaleInterval(min(latenessMultiple*lateness, maxOverloadTimeout)), maxOverloadTimeout)
}

// observeBudget notes when the budget of history is no longer spent. All servers derive the same time, also after a restart.
func (m *Monitor) observeBudget(history *cluster.History) {
	m.budgetRenewalTime = time.Time{}
	if history.Length() >= EpochBudget {
		m.budgetRenewalTime = history.Find(history.Length() - EpochBudget + 1).Time.Add(EpochBudgetPeriod)
	}
}

// selectFailureTimeout applies the budget to configured, which is zero for the default.
func (m *Monitor) selectFailureTimeout(configured time.Duration) {
	timeout := cmp.Or(configured, cluster.DefaultFailureTimeout)
	if m.now.Before(m.budgetRenewalTime) {
		timeout = max(timeout, cluster.DefaultFailureTimeout)
	}
	if timeout < m.failureTimeout {
		// The last replies are as old as the previous heartbeat interval.
		m.shortenedAt = m.now
	}
	m.failureTimeout = timeout
}

// FailureTimeout returns the timeout of the last Decide.
func (m *Monitor) FailureTimeout() time.Duration { return m.failureTimeout }

// ScaleInterval shortens interval, which suits the default failure timeout, in proportion to the current one.
func (m *Monitor) ScaleInterval(interval time.Duration) time.Duration {
	return min(interval, time.Duration(float64(interval)*float64(m.failureTimeout)/float64(cluster.DefaultFailureTimeout)))
}

// RecordRequest records a heartbeat that the peer called name has sent.
func (m *Monitor) RecordRequest(name string) { m.findObservation(name).lastRequest = m.now }

// hasTimedOut reports whether a member has not answered for the failure timeout. Replies are a round trip further apart than requests.
// A commit at commitTime shows that every member ran, as does a member's own request. So an overload that only delays replies has the longest timeout.
func (m *Monitor) hasTimedOut(o *observation, commitTime time.Time) bool {
	silence := min(m.MeasureSince(o.lastReply), m.MeasureSince(o.admittedAt))
	if silence >= m.extendForOverload(cluster.MaxFailureTimeout) {
		return true
	}
	for _, signTime := range []time.Time{commitTime, o.lastRequest} {
		if !signTime.IsZero() {
			silence = min(silence, m.MeasureSince(signTime))
		}
	}
	if m.isRecent(m.shortenedAt, cluster.MaxFailureTimeout) && o.lastReply.Before(m.shortenedAt) {
		return silence >= m.extendForOverload(cluster.DefaultFailureTimeout)
	}
	return silence >= m.extendForOverload(m.failureTimeout+o.roundTrip)
}
