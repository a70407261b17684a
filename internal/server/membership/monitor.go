// Package membership decides when a chain needs a new epoch and who its members
// are. It does no I/O and reads no clock. Its decisions affect only liveness.
package membership

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// AnswerTimeout is how long a reply shows that a server is answering, beyond the round trip of the
	// next. A gap of that length between calls of Monitor.Tick is a pause of this process. Both uses scale with the failure timeout.
	AnswerTimeout = time.Second
	// removalTimeout is how long a member may have a hung disk or a failed link, whatever the failure timeout.
	removalTimeout = 5 * time.Second
	// suspicionTimeout leaves the 3 s of removalTimeout in which a registry client gives up on a hung node.
	suspicionTimeout = 2 * time.Second

	// Probation doubles with each removal, and resets after healthyPeriod as a member.
	minimumProbation = 2 * time.Second
	maximumProbation = time.Minute
	healthyPeriod    = 10 * time.Minute

	// recentEpochPeriod is how long an epoch change delays optional ones.
	recentEpochPeriod = time.Minute
)

// observation is what a monitor knows about one server, itself included.
type observation struct {
	heartbeat              protocol.Heartbeat
	lastReply, lastRequest time.Time
	// roundTrip is the duration of the last answered heartbeat, and minimumRoundTrip that of the fastest.
	roundTrip, minimumRoundTrip time.Duration
	// hasFailure is true if a heartbeat failed after lastReply, and isRefused if
	// no process was listening.
	hasFailure, isRefused bool
	// These are zero while the condition does not hold.
	slowDiskSince, probationSince time.Time
	cpu                           cpuComparison
	admittedAt, lastMemberAt      time.Time
	removalCount                  int
	link                          linkState
	// wasBottleneck is true from a slow transfer to or from this server that ends an epoch, until a later epoch includes it.
	wasBottleneck bool
}

// Monitor holds one server's observations of its chain. It is not safe for concurrent use.
type Monitor struct {
	name         string
	observations map[string]*observation
	now          time.Time
	// resumedAt is the start of this process or the end of its last pause. No
	// timer counts from earlier.
	resumedAt  time.Time
	projection *cluster.Projection
	epochTimes []time.Time
	// dueSince is when the pending change was first seen, or zero.
	dueSince time.Time
	// waitingSince is since when a member has needed a new epoch that this server could form, or zero.
	waitingSince time.Time
	// changeReason and commitStall are from the last Decide. See protocol.Heartbeat.
	changeReason string
	commitStall  time.Duration
	// spareFailureTimes holds, by name, when a spare last failed its check.
	spareFailureTimes map[string]time.Time
	transfer          transferState
	cpuTest           cpuTestState
	// slowMember is the member that the last Decide omitted as slow, or "". slowReason says why.
	slowMember, slowReason string
	// isSlowMemberOwn is false if that is another member's finding.
	isSlowMemberOwn bool

	// failureTimeout last decreased at shortenedAt. It is at least the default until budgetRenewalTime.
	failureTimeout                 time.Duration
	shortenedAt, budgetRenewalTime time.Time
	// lateTimers holds at least those of the last maxOverloadTimeout that show an overload.
	lateTimers []lateTimer
}

// NewMonitor returns the monitor of the server called name.
func NewMonitor(name string, now time.Time) *Monitor {
	return &Monitor{
		name: name, observations: map[string]*observation{}, now: now, resumedAt: now, spareFailureTimes: map[string]time.Time{},
		failureTimeout: cluster.DefaultFailureTimeout,
	}
}

// Tick sets the time for the calls that follow.
func (m *Monitor) Tick(now time.Time) {
	if gap := now.Sub(m.now); gap >= m.ScaleInterval(AnswerTimeout) || gap < 0 {
		m.resumedAt, m.dueSince = now, time.Time{}
	}
	m.now = now
}

// MeasureSince returns the time since start that this process was running, or
// zero if start is zero. Another task may have read start after the last Tick.
func (m *Monitor) MeasureSince(start time.Time) time.Duration {
	if start.IsZero() {
		return 0
	}
	return min(max(m.now.Sub(start), 0), m.now.Sub(m.resumedAt))
}

// IsStable reports whether every member answers and no change is pending, so
// that no timer of Decide is about to expire.
func (m *Monitor) IsStable() bool {
	return m.dueSince.IsZero() && m.isMember(m.name) && !m.HasLateTimer() && !slices.ContainsFunc(m.listMembers(), func(member cluster.Member) bool {
		heartbeat, isAnswering := m.FindHeartbeat(member.Name)
		return !isAnswering || !heartbeat.IsServing || heartbeat.DiskLatency > slowDiskLatency || m.findObservation(member.Name).cpu.isSuspected() ||
			heartbeat.ChangeReason != "" || heartbeat.CommitStall >= linkTestInterval || heartbeat.ReceiptStall >= minTailLagStall
	})
}

// IsRemovalImminent reports whether a member's fault has lasted for suspicionTimeout, but not yet for removalTimeout.
func (m *Monitor) IsRemovalImminent() bool {
	return slices.ContainsFunc(m.listMembers(), func(member cluster.Member) bool {
		o := m.findObservation(member.Name)
		duration := max(m.MeasureSince(o.lastReply), m.MeasureSince(o.link.pendingSince), o.heartbeat.DiskLatency, o.heartbeat.CommitStall)
		return duration >= suspicionTimeout && duration < removalTimeout
	})
}

// AddEpochState adds the findings of the last Decide to this server's heartbeat, if they concern its epoch.
func (m *Monitor) AddEpochState(heartbeat *protocol.Heartbeat) {
	if heartbeat.Epoch == m.projection.ID() {
		heartbeat.ChangeReason, heartbeat.CommitStall = m.changeReason, m.commitStall
		heartbeat.IsReceiving, heartbeat.ReceiptStall = m.transfer.isReceiving, m.transfer.receiptStall
		heartbeat.HasPartialBatch, heartbeat.ArrivedBytes = m.transfer.hasPartialBatch, m.transfer.arrivedBytes
		// A server blames its own link when its tests identify no other.
		if m.isSlowMemberOwn && m.slowMember != m.name {
			heartbeat.SlowMember = m.slowMember
		}
	}
}

func (m *Monitor) findObservation(name string) *observation {
	if m.observations[name] == nil {
		m.observations[name] = &observation{lastReply: m.now, lastMemberAt: m.now, hasFailure: true}
	}
	return m.observations[name]
}

// RecordReply records a peer's answer to a heartbeat, or this server's own state.
func (m *Monitor) RecordReply(heartbeat protocol.Heartbeat) {
	o := m.findObservation(heartbeat.Name)
	if o.heartbeat.Incarnation != heartbeat.Incarnation {
		o.slowDiskSince, o.probationSince, o.cpu = time.Time{}, time.Time{}, cpuComparison{}
		o.link = linkState{isTesting: o.link.isTesting}
	}
	o.heartbeat, o.lastReply, o.hasFailure, o.isRefused = heartbeat, m.now, false, false
}

// RecordFailure records a heartbeat without a response.
func (m *Monitor) RecordFailure(name string, isRefused bool) {
	o := m.findObservation(name)
	o.hasFailure, o.isRefused = true, isRefused
	o.link.verifiedAt, o.link.pendingSince = time.Time{}, time.Time{}
}

// FindHeartbeat returns a server's last heartbeat, and whether it is answering.
func (m *Monitor) FindHeartbeat(name string) (heartbeat protocol.Heartbeat, isAnswering bool) {
	o := m.findObservation(name)
	return o.heartbeat, !o.hasFailure && m.now.Sub(o.lastReply) < m.ScaleInterval(AnswerTimeout)+o.roundTrip
}

// isUsable reports whether a server answers and its disk makes progress.
func (m *Monitor) isUsable(name string) bool {
	heartbeat, isAnswering := m.FindHeartbeat(name)
	return isAnswering && !heartbeat.HasFailed && heartbeat.DiskLatency < removalTimeout
}

// isMember reports whether the current epoch names the server's last known process.
func (m *Monitor) isMember(name string) bool {
	return m.projection.HasProcess(name, m.findObservation(name).heartbeat.Incarnation)
}

func (m *Monitor) listMembers() []cluster.Member {
	if m.projection == nil {
		return nil
	}
	return m.projection.Members
}

// listMemberHeartbeats returns the last heartbeats of the members that are answering.
func (m *Monitor) listMemberHeartbeats() (heartbeats []protocol.Heartbeat) {
	for _, member := range m.listMembers() {
		if heartbeat, isAnswering := m.FindHeartbeat(member.Name); isAnswering && m.isMember(member.Name) {
			heartbeats = append(heartbeats, heartbeat)
		}
	}
	return heartbeats
}

// isCutFromMember reports whether a server lacks the link to some member.
func (m *Monitor) isCutFromMember(name string) bool {
	return slices.ContainsFunc(m.listMembers(), func(member cluster.Member) bool { return !m.areLinked(name, member.Name) })
}

// observeEpoch counts the removals between the last observed epoch and next.
func (m *Monitor) observeEpoch(next *cluster.Projection, chain *cluster.Chain) {
	if next == m.projection {
		return
	}
	for _, member := range m.listMembers() {
		server, o := chain.FindServer(member.Name), m.findObservation(member.Name)
		o.lastMemberAt = m.now
		// A server that restarted into the next epoch, or was drained, was not removed.
		if next.FindMember(member.Name) < 0 && server != nil && server.State != cluster.ServerDrained {
			if m.now.Sub(o.admittedAt) >= healthyPeriod {
				o.removalCount = 0
			}
			o.removalCount++
		}
	}
	for _, server := range chain.Servers {
		// A server that was due for admission and is absent could not store the seal's extension.
		if m.hasPassedProbation(server.Name) && next.FindMember(server.Name) < 0 {
			o := m.findObservation(server.Name)
			o.removalCount++
			o.probationSince = time.Time{}
		}
	}
	for _, member := range next.Members {
		o := m.findObservation(member.Name)
		o.wasBottleneck = false
		if m.projection.FindMember(member.Name) < 0 {
			o.admittedAt = m.now
		}
	}
	m.epochTimes = append(slices.DeleteFunc(m.epochTimes, func(at time.Time) bool { return m.now.Sub(at) > recentEpochPeriod }), m.now)
	m.projection, m.dueSince, m.transfer = next, time.Time{}, transferState{}
	if next != nil && next.IsWritable() {
		m.waitingSince = time.Time{}
	}
}

// updateTimers starts and stops a server's slowness and probation timers, and notes a failed link.
func (m *Monitor) updateTimers(name string) {
	o := m.findObservation(name)
	o.link.hasFailed = o.link.hasFailed || m.MeasureSince(o.link.pendingSince) >= m.ComputeLinkTestTimeout(name)
	chainSpace := protocol.SpaceAvailable
	for _, member := range m.listMembers() {
		if member.Name != name {
			chainSpace = max(chainSpace, m.findObservation(member.Name).heartbeat.Space)
		}
	}
	m.updateSlowTimers(name)
	// A server that can store no batch would add no copy, and would stop a chain that takes blobs.
	canKeepUp := o.heartbeat.Space != protocol.SpaceExhausted || chainSpace != protocol.SpaceAvailable
	// If the other link is slow too, an admission would only end the transfer of the same batch again.
	canKeepUp = canKeepUp && (!o.wasBottleneck || !m.isCommitAwaitingTransfer())
	m.runTimer(&o.probationSince, !m.isMember(name) && m.isUsable(name) && !m.isCutFromMember(name) && !m.isSlow(name) && canKeepUp && o.heartbeat.IsProbeValid)
}

func (m *Monitor) runTimer(since *time.Time, isRunning bool) {
	if !isRunning {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = m.now
	}
}

func (m *Monitor) hasPassedProbation(name string) bool {
	o := m.findObservation(name)
	probation := min(minimumProbation<<min(max(o.removalCount-1, 0), 5), maximumProbation)
	return m.MeasureSince(o.probationSince) >= probation
}
