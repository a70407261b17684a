package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A large batch on a slow link commits late although nothing has failed. If two members can do
// without that link, they do so after commitTimeout. Otherwise the epoch lasts while bytes arrive.
// A receipt can also wait that long behind several batches that each commit sooner. All links may be equally slow, so a
// member is then removed only if link or bandwidth tests identify it, or if the last link is busy while the others are idle.

const (
	// arrivalTimeout is how long the arrival of bytes shows that a batch is in transfer.
	arrivalTimeout = 3 * time.Second
	// transferCommitTimeout is how long a batch may take to commit after its transfer has ended.
	transferCommitTimeout = 2 * time.Second
	// A link is slower than another if its tests take over slowLinkTestDuration, and over slowLinkFactor times as long.
	// One direction of a test takes 13 ms at 10 Mbit/s.
	slowLinkTestDuration = 10 * time.Millisecond
	slowLinkFactor       = 4
	// The last link lags while it alone carries a batch, and its sender's oldest has waited minTailLagStall.
	// It is slow once it has lagged for tailLagTimeout more than slowLinkFactor-1 times the remaining time.
	minTailLagStall = 200 * time.Millisecond
	tailLagTimeout  = 8 * time.Second
)

// transferState is what a monitor knows about the batches in transfer in the current epoch.
type transferState struct {
	// arrivedBytes is the highest State.ArrivedBytes, so a batch that is sent again is no progress.
	arrivedBytes uint64
	arrivedAt    time.Time
	// These are as in protocol.Heartbeat.
	isReceiving, hasPartialBatch bool
	receiptStall                 time.Duration
	// slowReceiverIndex is the member at the end of the link that delays the commits. One last waited for it at slowReceiverAt.
	slowReceiverIndex int
	slowReceiverAt    time.Time
	// delayedAt is the last time at which a commit had waited for a transfer for linkTestInterval.
	delayedAt time.Time
	// tailLag rises while the last link lags, and falls otherwise. It is as of observedAt.
	tailLag    time.Duration
	observedAt time.Time
	firstLink  firstLinkState
	// bottleneck is the member that the next epoch omits for a slow transfer, or "".
	bottleneck string
}

// observeTransfer updates m.transfer. usable lists the servers that could form the next epoch.
func (m *Monitor) observeTransfer(state State, usable []string) {
	t := &m.transfer
	if state.ArrivedBytes > t.arrivedBytes {
		t.arrivedBytes, t.arrivedAt = state.ArrivedBytes, m.now
	}
	t.isReceiving = state.CommitPendingSince.IsZero() && m.isRecent(t.arrivedAt, arrivalTimeout)
	t.hasPartialBatch = state.HasPartialBatch && m.isRecent(t.arrivedAt, arrivalTimeout)
	t.receiptStall, t.bottleneck = m.MeasureSince(state.ReceiptPendingSince), ""

	var stall, receiptStall time.Duration
	receiverIndex := -1
	heartbeats := slices.DeleteFunc(m.listMemberHeartbeats(), func(heartbeat protocol.Heartbeat) bool {
		return heartbeat.Epoch != m.projection.ID() || !heartbeat.IsServing
	})
	for _, heartbeat := range heartbeats {
		stall, receiptStall = max(stall, heartbeat.CommitStall), max(receiptStall, heartbeat.ReceiptStall)
		if heartbeat.IsReceiving && receiverIndex < 0 {
			receiverIndex = m.projection.FindMember(heartbeat.Name)
		}
	}
	elapsed := m.MeasureSince(t.observedAt)
	t.observedAt = m.now
	m.observeTailLag(heartbeats, elapsed)
	m.observeFirstLink(heartbeats, elapsed)
	if suspect := t.firstLink.slowMember; suspect != "" && t.firstLink.lag > 0 {
		t.bottleneck = suspect
		m.findObservation(suspect).wasBottleneck = true
		return
	}
	if t.tailLag >= linkTestInterval {
		receiverIndex = len(m.projection.Members) - 1
	} else if receiverIndex < 1 || stall < linkTestInterval {
		return
	}
	// A batch that has passed a slow link is briefly in transfer on the next one.
	if receiverIndex == t.slowReceiverIndex || !m.isRecent(t.slowReceiverAt, removalTimeout) {
		t.slowReceiverIndex, t.slowReceiverAt = receiverIndex, m.now
	}
	t.delayedAt = m.now
	sender, receiver := m.projection.Members[t.slowReceiverIndex-1].Name, m.projection.Members[t.slowReceiverIndex].Name
	suspect, isMeasured := m.selectSuspect(sender, receiver)
	others := slices.DeleteFunc(slices.Clone(usable), func(name string) bool { return name == suspect || !m.isMember(name) })
	isDelayingReceipts := receiptStall >= commitTimeout && isMeasured || t.tailLag >= tailLagTimeout
	if (stall >= commitTimeout || isDelayingReceipts) && m.hasLinkedPair(others) {
		t.bottleneck = suspect
		// The proposer may suspect the other end.
		m.findObservation(sender).wasBottleneck = true
		m.findObservation(receiver).wasBottleneck = true
	}
}

// observeTailLag updates tailLag from the heartbeats of the serving members, in chain order.
func (m *Monitor) observeTailLag(heartbeats []protocol.Heartbeat, elapsed time.Duration) {
	t, last := &m.transfer, len(heartbeats)-1
	isLagging := last >= 2 && len(heartbeats) == len(m.projection.Members) && heartbeats[last-1].ReceiptStall >= minTailLagStall
	for index := 1; isLagging && index <= last; index++ {
		isLagging = heartbeats[index].HasPartialBatch == (index == last)
	}
	t.tailLag = advanceLag(t.tailLag, isLagging, elapsed)
}

// advanceLag returns lag after elapsed. It falls faster than it rises, so that only a link that is nearly always busy keeps it.
func advanceLag(lag time.Duration, isLagging bool, elapsed time.Duration) time.Duration {
	if isLagging {
		return min(lag+elapsed, commitTimeout)
	}
	return max(lag-(slowLinkFactor-1)*elapsed, 0)
}

// selectSuspect returns the end of a slow link that the next epoch should omit, and whether this server's link tests identify it.
func (m *Monitor) selectSuspect(sender, receiver string) (suspect string, isMeasured bool) {
	ends := []string{sender, receiver}
	if index := slices.Index(ends, m.name); index >= 0 {
		peer := ends[1-index]
		for _, member := range m.projection.Members {
			if !slices.Contains(ends, member.Name) && m.isLinkSlower(peer, member.Name) {
				return peer, true
			}
		}
		// All links of this server may be slow, so it leaves the proposal to the others.
		return m.name, false
	}
	switch {
	case m.isLinkSlower(sender, receiver):
		return sender, true
	case m.isLinkSlower(receiver, sender):
		return receiver, true
	case sender == m.projection.Head().Name:
		// receiver then becomes the head, which receives no batches.
		return sender, false
	}
	return receiver, false
}

// isLinkSlower reports whether this server's link to the peer called name is much slower than that to other.
// The round trips to a distant peer do not count.
func (m *Monitor) isLinkSlower(name, other string) bool {
	duration := m.measureLinkTest(name) - linkTestRoundTripCount*m.findObservation(name).minimumRoundTrip
	return duration > max(slowLinkTestDuration, slowLinkFactor*m.measureLinkTest(other))
}

// measureLinkTest returns the median duration of the recent tests of the link to a peer. If none
// has passed, it returns the duration of the last passed test, or the wait for the next if that is longer.
func (m *Monitor) measureLinkTest(name string) time.Duration {
	link := &m.findObservation(name).link
	tests := m.listRecentTests(link)
	if len(tests) == 0 {
		return max(link.passedDuration, m.MeasureSince(link.pendingSince))
	}
	slices.SortFunc(tests, func(a, b passedTest) int { return cmp.Compare(a.duration, b.duration) })
	return tests[len(tests)/2].duration
}

// isRecent reports whether at is set and less than lifetime ago.
func (m *Monitor) isRecent(at time.Time, lifetime time.Duration) bool {
	return !at.IsZero() && m.now.Sub(at).Abs() < lifetime
}

// isCommitAwaitingTransfer reports whether a slow transfer explains why nothing commits.
func (m *Monitor) isCommitAwaitingTransfer() bool {
	return m.isRecent(m.transfer.delayedAt, transferCommitTimeout)
}
