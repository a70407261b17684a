package membership

import (
	"slices"
	"time"
)

// A large batch on a slow link commits late although nothing has failed. If two members can do
// without that link, they do so after commitTimeout. Otherwise the epoch lasts while bytes arrive.

const (
	// arrivalTimeout is how long the arrival of bytes shows that a batch is in transfer.
	arrivalTimeout = 3 * time.Second
	// transferCommitTimeout is how long a batch may take to commit after its transfer has ended.
	transferCommitTimeout = 2 * time.Second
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
	t.delayedAt = m.now
	// Either end of the link may be slow. Two members that have the batch are known to have a fast link.
	// If only the head has it, its successor becomes the head, which receives no batches.
	suspect := m.projection.Members[receiverIndex]
	if receiverIndex == 1 {
		suspect = m.projection.Head()
	}
	others := slices.DeleteFunc(slices.Clone(usable), func(name string) bool { return name == suspect.Name || !m.isMember(name) })
	if stall >= commitTimeout && m.hasLinkedPair(others) {
		t.bottleneck = suspect.Name
		m.findObservation(suspect.Name).wasBottleneck = true
	}
}

// isRecent reports whether at is set and less than lifetime ago.
func (m *Monitor) isRecent(at time.Time, lifetime time.Duration) bool {
	return !at.IsZero() && m.now.Sub(at).Abs() < lifetime
}

// isCommitAwaitingTransfer reports whether a slow transfer explains why nothing commits.
func (m *Monitor) isCommitAwaitingTransfer() bool {
	return m.isRecent(m.transfer.delayedAt, transferCommitTimeout)
}
