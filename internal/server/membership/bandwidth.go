package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A busy first link slows the next one too, so a slow head or middle member looks like equal links. Each of the two
// therefore tests the bandwidth to the last member. If that is several times the log's rate, the chain is that much faster
// without the other. Equal links fail the test, since the log already uses all of theirs. See journal/bugs/history-1.md.

const (
	// The first link lags while it carries a batch, and the head's oldest has waited minFirstLagStall.
	minFirstLagStall = time.Second
	// The first test follows firstLagTimeout of lag. The interval doubles after each, because a test delays the log.
	firstLagTimeout                                    = 5 * time.Second
	minBandwidthTestInterval, maxBandwidthTestInterval = 2 * time.Second, time.Minute
	// A test ends with the first of these two limits.
	maxBandwidthTestDuration = 500 * time.Millisecond
	maxBandwidthTestBytes    = 4 << 20
	// A link that carries over maxSlowBytesPerSecond is not tested, because the test would measure the processor.
	maxSlowBytesPerSecond = 16 << 20
)

// BandwidthTest passes if SizeBytes reach Peer, and as many return, within Timeout.
type BandwidthTest struct {
	Peer      string
	SizeBytes int
	Timeout   time.Duration

	// suspect is the third member of epoch.
	suspect string
	epoch   cluster.EpochID
}

// firstLinkState describes the link from the head to the second member.
type firstLinkState struct {
	// lag rises while the link lags, and falls otherwise.
	lag time.Duration
	// The second member had startBytes of the log at startedAt, when lag was last zero or a test began.
	startedAt  time.Time
	startBytes uint64
	// The last test began at testedAt, and the next may follow after testInterval.
	testedAt     time.Time
	testInterval time.Duration
	// slowMember is the suspect of a passed test until lag is zero, or "".
	slowMember string
}

// observeFirstLink takes the heartbeats of the serving members in chain order, and the time since the last call.
func (m *Monitor) observeFirstLink(heartbeats []protocol.Heartbeat, elapsed time.Duration) {
	link := &m.transfer.firstLink
	if len(heartbeats) != cluster.ReplicaCount || len(m.projection.Members) != cluster.ReplicaCount {
		*link = firstLinkState{}
		return
	}
	if link.lag == 0 {
		*link = firstLinkState{startedAt: m.now, startBytes: heartbeats[1].ArrivedBytes}
	}
	isLagging := heartbeats[0].ReceiptStall >= minFirstLagStall && heartbeats[1].HasPartialBatch
	link.lag = advanceLag(link.lag, isLagging, elapsed)
}

// StartBandwidthTest returns the test that is due, or nil. The caller runs it, and calls RecordFastLink if it passes. It follows Decide.
func (m *Monitor) StartBandwidthTest() *BandwidthTest {
	link := &m.transfer.firstLink
	if link.lag < firstLagTimeout || link.slowMember != "" || m.isRecent(link.testedAt, link.testInterval) {
		return nil
	}
	members := m.projection.Members
	index := slices.IndexFunc(members[:2], func(member cluster.Member) bool { return member.Name == m.name })
	if index < 0 {
		return nil
	}
	suspect := members[1-index].Name
	arrivedBytes := m.findObservation(members[1].Name).heartbeat.ArrivedBytes
	bytesPerSecond := float64(arrivedBytes-min(arrivedBytes, link.startBytes)) / max(m.MeasureSince(link.startedAt), time.Second).Seconds()
	link.startedAt, link.startBytes = m.now, arrivedBytes
	link.testedAt, link.testInterval = m.now, min(cmp.Or(2*link.testInterval, minBandwidthTestInterval), maxBandwidthTestInterval)
	// A starved head sends slowly too, although its successor would do no better.
	if bytesPerSecond == 0 || bytesPerSecond > maxSlowBytesPerSecond || isStarved(m.findObservation(suspect).heartbeat.CPUAvailability) {
		return nil
	}
	requiredBytesPerSecond := slowLinkFactor * bytesPerSecond
	sizeBytes := min(requiredBytesPerSecond*maxBandwidthTestDuration.Seconds(), maxBandwidthTestBytes)
	timeout := time.Duration(sizeBytes / requiredBytesPerSecond * float64(time.Second))
	return &BandwidthTest{Peer: members[2].Name, SizeBytes: int(sizeBytes), Timeout: timeout, suspect: suspect, epoch: m.projection.ID()}
}

// RecordFastLink records that test has passed.
func (m *Monitor) RecordFastLink(test *BandwidthTest) {
	if test.epoch == m.projection.ID() {
		m.transfer.firstLink.slowMember = test.suspect
	}
}
