package membership

import (
	"slices"
	"time"
)

// A large batch on a slow link commits late although nothing has failed. If two members can do
// without that link, they do so after commitTimeout. Otherwise the epoch lasts while bytes arrive.
// A receipt can also wait that long behind several batches that each commit sooner. The head then removes
// the last member, but only if that has lagged behind the middle one for removalTimeout: all links may be equally slow.

const (
	// arrivalTimeout is how long the arrival of bytes shows that a batch is in transfer.
	arrivalTimeout = 3 * time.Second
	// transferCommitTimeout is how long a batch may take to commit after its transfer has ended.
	transferCommitTimeout = 2 * time.Second
	// A link is slower than another if its test takes over slowLinkTestDuration, and over slowLinkFactor times as long.
	slowLinkTestDuration = 50 * time.Millisecond
	slowLinkFactor       = 4
)

// transferState is what a monitor knows about the batches in transfer in the current epoch.
type transferState struct {
	// arrivedBytes is the highest State.ArrivedBytes, so a batch that is sent again is no progress.
	arrivedBytes uint64
	arrivedAt    time.Time
	// isReceiving is as in protocol.Heartbeat.
	isReceiving bool
	// delayedAt is the last time at which a commit had waited for a transfer for linkTestInterval.
	delayedAt time.Time
	// tailLagSince is since when the delayed batches have been on the first two members, or zero.
	tailLagSince time.Time
	// wasMiddleSlow is true once a commit has waited for a transfer to the middle member, or link tests have blamed it.
	wasMiddleSlow bool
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
	t.bottleneck = ""

	var stall time.Duration
	receiverIndex := -1
	for _, heartbeat := range m.listMemberHeartbeats() {
		if heartbeat.Epoch != m.projection.ID() || !heartbeat.IsServing {
			continue
		}
		stall = max(stall, heartbeat.CommitStall)
		if heartbeat.IsReceiving && receiverIndex < 0 {
			receiverIndex = m.projection.FindMember(heartbeat.Name)
		}
	}
	if receiverIndex < 1 || stall < linkTestInterval {
		return
	}
	m.observeTailLag(receiverIndex)
	t.delayedAt = m.now
	// Either end of the link may be slow. Two members that have the batch are known to have a fast link.
	sender, receiver := m.projection.Members[receiverIndex-1], m.projection.Members[receiverIndex]
	suspect := receiver
	if receiverIndex == 1 && !m.isReceiverSuspect(sender.Name, receiver.Name) {
		suspect = sender
	}
	others := slices.DeleteFunc(slices.Clone(usable), func(name string) bool { return name == suspect.Name || !m.isMember(name) })
	isDelayingReceipts := m.MeasureSince(state.ReceiptPendingSince) >= commitTimeout && m.MeasureSince(t.tailLagSince) >= removalTimeout
	if (stall >= commitTimeout || isDelayingReceipts) && m.hasLinkedPair(others) {
		t.bottleneck = suspect.Name
		// The proposer may suspect the other end.
		m.findObservation(sender.Name).wasBottleneck = true
		m.findObservation(receiver.Name).wasBottleneck = true
	}
}

// observeTailLag updates tailLagSince on the head, while a commit waits for a transfer to the member at receiverIndex.
func (m *Monitor) observeTailLag(receiverIndex int) {
	t, members := &m.transfer, m.projection.Members
	if m.name != members[0].Name {
		return
	}
	t.wasMiddleSlow = t.wasMiddleSlow || receiverIndex == 1 || m.isLinkSlower(members[1].Name, members[len(members)-1].Name)
	m.runTimer(&t.tailLagSince, !t.wasMiddleSlow && m.isCommitAwaitingTransfer())
}

// isReceiverSuspect reports whether this server's link tests blame receiver for a slow transfer from head.
// Without such evidence, a third member proposes to omit head: receiver then becomes the head, which receives no batches.
func (m *Monitor) isReceiverSuspect(head, receiver string) bool {
	tail := m.projection.Members[len(m.projection.Members)-1].Name
	switch m.name {
	case head:
		return m.isLinkSlower(receiver, tail)
	case receiver:
		// If both of its links are slow, only the others can tell whether theirs is faster.
		return !m.isLinkSlower(head, tail)
	}
	return m.isLinkSlower(receiver, head)
}

// isLinkSlower reports whether this server's link to the peer called name is much slower than that to other.
func (m *Monitor) isLinkSlower(name, other string) bool {
	return m.measureLinkTest(name) > max(slowLinkTestDuration, slowLinkFactor*m.measureLinkTest(other))
}

// measureLinkTest returns the duration of the last passed test of the link to a peer, or the wait for the next if that is longer.
func (m *Monitor) measureLinkTest(name string) time.Duration {
	link := &m.findObservation(name).link
	return max(link.passedDuration, m.MeasureSince(link.pendingSince))
}

// isRecent reports whether at is set and less than lifetime ago.
func (m *Monitor) isRecent(at time.Time, lifetime time.Duration) bool {
	return !at.IsZero() && m.now.Sub(at).Abs() < lifetime
}

// isCommitAwaitingTransfer reports whether a slow transfer explains why nothing commits.
func (m *Monitor) isCommitAwaitingTransfer() bool {
	return m.isRecent(m.transfer.delayedAt, transferCommitTimeout)
}
