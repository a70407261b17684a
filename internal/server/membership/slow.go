package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A server is slow while the same work takes it many times as long as each other member. Latency alone would not do:
// an overload delays the head most, although its successor would do no better. See journal/slow-members.md.

const (
	// A disk is slow while its latency exceeds slowDiskLatency, and slowDiskFactor times that of every other member.
	slowDiskLatency = 250 * time.Millisecond
	slowDiskFactor  = 8
	slowDiskTimeout = 10 * time.Second

	// A processor is slow while every other member measures over slowCPUFactor times its availability.
	slowCPUFactor = 3
	// A member below minUnlimitedAvailability would get no more CPU time than in its test, so that time counts too.
	minUnlimitedAvailability = 0.8

	// maxSlowTimeFactor times the failure timeout bounds cpuComparison.slowTime.
	maxSlowTimeFactor = 2

	// A timer is late from minTimerLateness on. Two in sequence within lateTimerLifetime start a CPU test.
	minTimerLateness  = 20 * time.Millisecond
	lateTimerLifetime = time.Second
	// A test must span several turns of a process that is stopped periodically. cpuTestDuration scales with the failure timeout.
	cpuTestDuration                        = 300 * time.Millisecond
	minCPUTestDuration, maxCPUTestDuration = 100 * time.Millisecond, time.Second
	// A test keeps a core busy. So the interval between two doubles while timers stay late and no member is suspected.
	minCPUTestInterval, maxCPUTestInterval = 500 * time.Millisecond, 16 * time.Second
	// suspicionTestInterval applies while a member is suspected, and overloadTestInterval once another is as starved as this one.
	suspicionTestInterval, overloadTestInterval = time.Second, 8 * time.Second
	// A starved server outside the epoch repeats its test after probationTestInterval.
	probationTestInterval = 4 * time.Second
	// A stale result of a starved server would protect a slow one, so it expires sooner.
	starvedResultLifetime = maxCPUTestInterval + probationTestInterval
	cpuResultLifetime     = time.Minute
)

// cpuTestState holds this server's tests of its own processor.
type cpuTestState struct {
	isTesting           bool
	availability, cores float64
	endedAt             time.Time
	// lateAt is when the last late timer fired, and repeatedLateAt the last one that followed another.
	lateAt, repeatedLateAt time.Time
	lateness               time.Duration
	// backoff is the time from endedAt in which late timers start no test.
	backoff time.Duration
}

// cpuComparison compares the CPU tests of one server with those of the other members.
type cpuComparison struct {
	// isSlower is true while the server is starved and no other member's result is close. isComplete is true if each has a result.
	isSlower, isComplete bool
	// slowTime rises while isSlower is true and falls otherwise, because single results vary widely.
	slowTime  time.Duration
	updatedAt time.Time
}

func (c *cpuComparison) isSuspected() bool { return c.isSlower || c.slowTime > 0 }

// RecordTimer records that a timer of this process, which was set at start for interval, has just fired.
func (m *Monitor) RecordTimer(start time.Time, interval time.Duration) {
	t := &m.cpuTest
	lateness := m.now.Sub(start) - interval
	// One pause delays all running timers, and counts once.
	if lateness < minTimerLateness || start.Before(t.lateAt) && m.isRecent(t.lateAt, lateTimerLifetime) {
		return
	}
	if m.isRecent(t.lateAt, lateTimerLifetime+lateness) {
		t.repeatedLateAt, t.lateness = m.now, lateness
	}
	t.lateAt = m.now
	m.recordLateness(lateness)
}

// HasLateTimer reports whether a timer of this process has recently been late.
func (m *Monitor) HasLateTimer() bool { return m.isRecent(m.cpuTest.lateAt, lateTimerLifetime) }

// StartCPUTest reports whether a test of this server's processor is due. If so, the caller runs it for duration
// and calls FinishCPUTest. It follows Decide.
func (m *Monitor) StartCPUTest() (duration time.Duration, isDue bool) {
	t := &m.cpuTest
	isLate := m.isRecent(t.repeatedLateAt, lateTimerLifetime)
	if !m.isRecent(t.lateAt, 2*lateTimerLifetime) {
		t.backoff = 0
	}
	if own := &m.findObservation(m.name).cpu; t.backoff > 0 && isStarved(t.availability) && own.isComplete && !own.isSuspected() {
		t.backoff = max(t.backoff, overloadTestInterval)
	}
	isDue = isLate && !m.isRecent(t.endedAt, t.backoff)
	for name, o := range m.observations {
		switch {
		case !o.cpu.isSuspected() || !m.isRecent(o.lastReply, cluster.MaxFailureTimeout):
		case m.isMember(name) && o.cpu.slowTime < maxSlowTimeFactor*m.failureTimeout:
			isDue = isDue || !m.isRecent(t.endedAt, m.ScaleInterval(suspicionTestInterval))
		case name == m.name:
			// An idle process may have no late timer although it is still starved.
			isDue = isDue || !m.isRecent(t.endedAt, probationTestInterval)
		default:
			isDue = isDue || !m.hasCPUResult(probationTestInterval)
		}
	}
	if t.isTesting || !isDue {
		return 0, false
	}
	t.isTesting, t.backoff = true, min(max(2*t.backoff, minCPUTestInterval), maxCPUTestInterval)
	if !isLate {
		return minCPUTestDuration, true
	}
	return min(max(m.ScaleInterval(cpuTestDuration), t.lateness/(slowCPUFactor-1), minCPUTestDuration), maxCPUTestDuration), true
}

// FinishCPUTest records the result of the test that StartCPUTest requested.
func (m *Monitor) FinishCPUTest(availability, cores float64) {
	t := &m.cpuTest
	t.isTesting, t.availability, t.cores, t.endedAt = false, availability, cores, m.now
}

// AddCPUState adds the result of a recent test to this server's heartbeat.
func (m *Monitor) AddCPUState(heartbeat *protocol.Heartbeat) {
	if m.hasCPUResult(0) {
		heartbeat.CPUAvailability, heartbeat.CPUCores = m.cpuTest.availability, m.cpuTest.cores
	}
}

// hasCPUResult reports whether the result of this server's last test stays valid for duration.
func (m *Monitor) hasCPUResult(duration time.Duration) bool {
	if isStarved(m.cpuTest.availability) {
		return m.isRecent(m.cpuTest.endedAt, starvedResultLifetime-duration)
	}
	return m.isRecent(m.cpuTest.endedAt, cpuResultLifetime-duration)
}

// isStarved reports whether a CPU availability is known, and so low that its server may be slow.
func isStarved(availability float64) bool { return availability > 0 && availability*slowCPUFactor < 1 }

// hasMuchFasterCPU reports whether candidate would get much more CPU time than starved for the same work. Under equal
// limits, a head that uses several processors has a low availability, although it gets as much time as its peers.
func hasMuchFasterCPU(candidate, starved *protocol.Heartbeat) bool {
	isLimited := candidate.CPUAvailability < minUnlimitedAvailability && candidate.CPUCores > 0
	if isLimited && candidate.CPUCores <= slowCPUFactor*starved.CPUCores {
		return false
	}
	return candidate.CPUAvailability > slowCPUFactor*starved.CPUAvailability
}

// updateSlowTimers compares a server with the other members.
func (m *Monitor) updateSlowTimers(name string) {
	o := m.findObservation(name)
	others := slices.DeleteFunc(slices.Clone(m.listMembers()), func(member cluster.Member) bool { return member.Name == name })
	hasSlowDisk := len(others) > 0 && o.heartbeat.DiskLatency > slowDiskLatency
	cpu := cpuComparison{isSlower: len(others) > 0 && isStarved(o.heartbeat.CPUAvailability), isComplete: true, updatedAt: m.now}
	for _, member := range others {
		other := &m.findObservation(member.Name).heartbeat
		hasSlowDisk = hasSlowDisk && o.heartbeat.DiskLatency > slowDiskFactor*other.DiskLatency
		cpu.isSlower = cpu.isSlower && (other.CPUAvailability == 0 || hasMuchFasterCPU(other, &o.heartbeat))
		cpu.isComplete = cpu.isComplete && other.CPUAvailability > 0
	}
	m.runTimer(&o.slowDiskSince, hasSlowDisk)
	if elapsed := m.MeasureSince(o.cpu.updatedAt); o.cpu.isSlower {
		cpu.slowTime = min(o.cpu.slowTime+elapsed, maxSlowTimeFactor*m.failureTimeout)
	} else {
		cpu.slowTime = max(o.cpu.slowTime-elapsed, 0)
	}
	o.cpu = cpu
}

// findSlowResource returns the resource for which a server should be left out, or "". A member gets some time to recover.
func (m *Monitor) findSlowResource(name string) string {
	o, isOutside := m.findObservation(name), !m.isMember(name)
	switch {
	case m.IsImpaired(name), !o.slowDiskSince.IsZero() && (isOutside || m.MeasureSince(o.slowDiskSince) >= slowDiskTimeout):
		return "disk"
	case o.cpu.isComplete && (isOutside && o.cpu.isSuspected() || o.cpu.isSlower && o.cpu.slowTime >= m.failureTimeout):
		return "processor"
	case name == m.transfer.bottleneck:
		return "link"
	}
	return ""
}

// IsImpaired reports whether a server has a fault of its storage, and two usable servers have none.
// Those need not be members, since two servers with a fault would otherwise replace each other in turn.
func (m *Monitor) IsImpaired(name string) bool {
	heartbeat := &m.findObservation(name).heartbeat
	healthyCount := 0
	for otherName, other := range m.observations {
		if heartbeat.IsImpairedBeside(&other.heartbeat) && m.isUsable(otherName) {
			healthyCount++
		}
	}
	return healthyCount >= 2
}

func (m *Monitor) isSlow(name string) bool { return m.findSlowResource(name) != "" }

// selectSlowMember sets slowMember to a slow member that two other servers in usable can do without. The members' timers
// differ, so it follows another's finding if it has none. Its takeover of that one's proposal would otherwise keep the slow member.
func (m *Monitor) selectSlowMember(chain *cluster.Chain, usable []string) {
	m.slowMember, m.isSlowMemberOwn = "", false
	if index := slices.IndexFunc(usable, func(name string) bool { return m.isMember(name) && m.isSlow(name) }); index >= 0 {
		m.slowMember, m.isSlowMemberOwn = usable[index], true
		m.slowReason = fmt.Sprintf("the %s of %s is much slower than its peers'", m.findSlowResource(m.slowMember), m.slowMember)
		if m.IsImpaired(m.slowMember) {
			m.slowReason = m.slowMember + " " + m.findObservation(m.slowMember).heartbeat.StorageFault
		}
	}
	for _, member := range m.listMembers() {
		heartbeat, isAnswering := m.FindHeartbeat(member.Name)
		if m.slowMember == "" && isAnswering && member.Name != m.name && heartbeat.Epoch == m.projection.ID() {
			m.slowMember, m.slowReason = heartbeat.SlowMember, heartbeat.ChangeReason
		}
	}
	if m.slowMember == "" {
		return
	}
	others := slices.DeleteFunc(slices.Clone(usable), func(name string) bool {
		isDrained := chain.FindServer(name).State == cluster.ServerDrained && !m.isMember(name)
		return name == m.slowMember || m.isSlow(name) || m.findObservation(name).heartbeat.IsLogUnwritable || isDrained
	})
	if !m.hasLinkedPair(others) {
		m.slowMember = ""
	}
}
