package replication

// A commit is recorded once every member has synced a later batch header whose watermark covers it.
// Without that header, recovery cannot distinguish damage to the batch from a torn write, and may end
// the log before it. So no receipt and no other answer rests on a commit that is not recorded.

import (
	"slices"
	"time"
)

// isCommitRecordDue reports whether a committed write lies above the watermark of every batch header. The caller holds mutex.
func (b *builder) isCommitRecordDue() bool {
	return len(b.unrecorded) > 0 && b.unrecorded[len(b.unrecorded)-1].Offset >= b.loggedWatermark
}

// takeRecordedBatches removes the batches below recordedWatermark from unrecorded. The caller holds mutex.
func (r *Replica) takeRecordedBatches() (recorded []pendingBatch) {
	for _, pending := range r.unrecorded {
		if pending.Offset >= r.recordedWatermark.Load() {
			break
		}
		pending.queue.lastCommitted = pending.writes[len(pending.writes)-1].sequence
		recorded = append(recorded, pending)
	}
	r.unrecorded = slices.Delete(r.unrecorded, 0, len(recorded))
	return recorded
}

// FindOldestPendingTime returns when the oldest batch that awaits its commit or its receipts was accepted, or zero.
func (r *Replica) FindOldestPendingTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case len(r.unrecorded) > 0:
		return r.unrecorded[0].acceptedAt
	case len(r.window) > 0:
		return r.window[0].acceptedAt
	}
	return time.Time{}
}

// WaitForCommitRecord reports whether the commit of the log below end is recorded
// within timeout and before the replica is sealed.
func (r *Replica) WaitForCommitRecord(end uint64, timeout time.Duration) bool {
	isRecorded := func() bool { return end <= r.recordedWatermark.Load() }
	if isRecorded() {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changed.WaitUntil(r.Runtime, &r.mutex, timeout, func() bool { return isRecorded() || r.IsSealed() })
	return isRecorded()
}
