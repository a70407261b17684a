package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Heartbeats are small and share one long-lived connection, so they pass links that can carry no
// replication stream. A link test opens a new connection and sends a large message each way.

const (
	// minimumLinkTestTimeout is the timeout of a test on a link without latency.
	minimumLinkTestTimeout = 3 * time.Second
	// linkTestRoundTripCount covers the TCP and TLS handshakes, and slow start in both directions.
	linkTestRoundTripCount = 6
	// MaximumRoundTrip is the longest round trip that timeouts allow for.
	MaximumRoundTrip = 1500 * time.Millisecond
	// linkTestInterval separates the tests of one link. A commit stall of that length starts them.
	linkTestInterval = time.Second
	// A member that has accepted no connection for acceptTestDelay is tested, since it may be unable to.
	acceptTestDelay = 3 * time.Second
	// maximumLinkTestTimeout bounds the timeout that follows from the duration of a passed test.
	maximumLinkTestTimeout = 15 * time.Second
)

// linkState holds the results of this server's tests of the link to one process.
type linkState struct {
	isTesting bool
	startedAt time.Time
	// verifiedAt is the start of the last test if that succeeded, and zero after a failed test or heartbeat.
	verifiedAt time.Time
	// pendingSince is the start of the first test after the last successful test or failed heartbeat, or zero.
	pendingSince time.Time
	// hasFailed stays true until a test succeeds.
	hasFailed bool
	// passedDuration is the duration of the last successful test. One whose bytes advance may outlast its timeout.
	passedDuration time.Duration
	// passedTests holds at least the successful tests that ended within commitTimeout.
	passedTests []passedTest
}

type passedTest struct {
	endedAt  time.Time
	duration time.Duration
}

// RecordRoundTrip records the duration of a heartbeat that the peer called name answered, up to MaximumRoundTrip.
func (m *Monitor) RecordRoundTrip(name string, duration time.Duration) {
	o := m.findObservation(name)
	o.roundTrip = duration
	o.minimumRoundTrip = min(cmp.Or(o.minimumRoundTrip, duration), duration)
}

// ComputeLinkTestTimeout returns the bound of one test of the link to the peer called name.
// The link has failed once the peer has answered heartbeats, but no test, for that long.
func (m *Monitor) ComputeLinkTestTimeout(name string) time.Duration {
	o := m.findObservation(name)
	return max(minimumLinkTestTimeout, AnswerTimeout+linkTestRoundTripCount*o.roundTrip, min(o.link.passedDuration*3/2, maximumLinkTestTimeout))
}

// StartLinkTest reports whether a test of the link to a peer is due. If so, the caller runs
// it and calls FinishLinkTest. It follows Decide.
func (m *Monitor) StartLinkTest(name string) bool {
	link := &m.findObservation(name).link
	peer, isAnswering := m.FindHeartbeat(name)
	if !isAnswering || link.isTesting {
		return false
	}
	isInDoubt := link.verifiedAt.IsZero() || !m.isMember(m.name) || !m.isMember(name) || peer.AcceptIdleTime >= acceptTestDelay ||
		m.transfer.tailLag >= linkTestInterval ||
		slices.ContainsFunc(m.listMemberHeartbeats(), func(heartbeat protocol.Heartbeat) bool {
			return heartbeat.Epoch != m.projection.ID() || heartbeat.ChangeReason != "" || heartbeat.CommitStall >= linkTestInterval
		})
	isRepeatDue := isInDoubt && m.now.Sub(link.startedAt).Abs() >= linkTestInterval
	if !isRepeatDue && !link.startedAt.Before(m.dueSince) {
		return false
	}
	link.isTesting, link.startedAt = true, m.now
	m.runTimer(&link.pendingSince, true)
	return true
}

// FinishLinkTest records the result of the test that StartLinkTest requested.
func (m *Monitor) FinishLinkTest(name string, isPassed bool) {
	link := &m.findObservation(name).link
	link.isTesting, link.verifiedAt = false, time.Time{}
	if isPassed {
		test := passedTest{endedAt: m.now, duration: m.MeasureSince(link.startedAt)}
		*link = linkState{startedAt: link.startedAt, verifiedAt: link.startedAt, passedDuration: test.duration, passedTests: append(m.listRecentTests(link), test)}
	}
}

func (m *Monitor) listRecentTests(link *linkState) []passedTest {
	return slices.DeleteFunc(slices.Clone(link.passedTests), func(test passedTest) bool { return !m.isRecent(test.endedAt, commitTimeout) })
}

// AddLinkState adds the state of the link to the peer called name to this server's heartbeat.
func (m *Monitor) AddLinkState(heartbeat *protocol.Heartbeat, name string) {
	if _, isAnswering := m.FindHeartbeat(name); !isAnswering {
		return
	}
	heartbeat.Reaches = append(heartbeat.Reaches, name)
	if m.findObservation(name).link.hasFailed {
		heartbeat.FailedLinks = append(heartbeat.FailedLinks, name)
	} else if !m.isLinkVerified(name) {
		heartbeat.UnverifiedLinks = append(heartbeat.UnverifiedLinks, name)
	}
}

// isRefusingConnections reports whether a peer has accepted no connection although this server has tested it for
// removalTimeout. One that fails the tests because thousands of clients connect at once does accept connections.
func (m *Monitor) isRefusingConnections(name string) bool {
	heartbeat, isAnswering := m.FindHeartbeat(name)
	link := &m.findObservation(name).link
	return isAnswering && link.hasFailed && min(heartbeat.AcceptIdleTime, m.MeasureSince(link.pendingSince)) >= removalTimeout
}

// areLinked reports whether two servers reach each other in both directions.
func (m *Monitor) areLinked(first, second string) bool {
	return m.canReach(first, second) && m.canReach(second, first)
}

// areExchangingHeartbeats reports whether two servers answer each other's heartbeats, whatever their link tests show.
func (m *Monitor) areExchangingHeartbeats(first, second string) bool {
	return first == second ||
		slices.Contains(m.findObservation(first).heartbeat.Reaches, second) && slices.Contains(m.findObservation(second).heartbeat.Reaches, first)
}

// canReach reports whether target answers the heartbeats of origin, and has not failed its link tests.
func (m *Monitor) canReach(origin, target string) bool {
	heartbeat := &m.findObservation(origin).heartbeat
	return origin == target || slices.Contains(heartbeat.Reaches, target) && !slices.Contains(heartbeat.FailedLinks, target)
}

// isLinkVerified reports whether the link to a peer passed its last test, and that is no older than the pending change.
func (m *Monitor) isLinkVerified(name string) bool {
	verifiedAt := m.findObservation(name).link.verifiedAt
	return !verifiedAt.IsZero() && !verifiedAt.Before(m.dueSince)
}

// areLinksVerified reports whether no server in names still waits for a test of its link to another.
func (m *Monitor) areLinksVerified(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		isListed := func(other string) bool { return slices.Contains(names, other) }
		return name != m.name && (!m.isLinkVerified(name) || slices.ContainsFunc(m.findObservation(name).heartbeat.UnverifiedLinks, isListed))
	})
}

// areNeighborsVerified is areLinksVerified for only the links between consecutive names.
func (m *Monitor) areNeighborsVerified(names []string) bool {
	for index := 1; index < len(names); index++ {
		if !m.areLinksVerified(names[index-1 : index+1]) {
			return false
		}
	}
	return true
}

// ListFailedLinks returns the members that answer this member's heartbeats, but have failed its link tests for removalTimeout.
func (m *Monitor) ListFailedLinks() (names []string) {
	for _, heartbeat := range m.listMemberHeartbeats() {
		link := &m.findObservation(heartbeat.Name).link
		if m.isMember(m.name) && link.hasFailed && m.MeasureSince(link.pendingSince) >= removalTimeout {
			names = append(names, heartbeat.Name)
		}
	}
	return names
}

// IsSendingDelayedBatch reports whether commits wait for the link from this server to its successor. It follows Decide.
func (m *Monitor) IsSendingDelayedBatch() bool {
	if m.transfer.firstLink.lag >= linkTestInterval && m.projection.Head().Name == m.name {
		return true
	}
	return m.isCommitAwaitingTransfer() && m.projection.Members[m.transfer.slowReceiverIndex-1].Name == m.name
}
