package replication

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Timing describes a replica's commits.
type Timing struct {
	// PendingSince is when the watermark last moved while batches wait for it, or zero.
	PendingSince time.Time
	// CommitTime is when the watermark last moved, or zero.
	CommitTime time.Time
}

// Progress is a snapshot of a replica's offsets and timing.
type Progress struct {
	Received, Durable, Watermark uint64
	Timing
}

// Watermark returns the offset below which the log is known to be committed.
func (r *Replica) Watermark() uint64 { return r.watermark.Load() }

// RecordedWatermark returns the log offset below which every commit is recorded. It does not exceed Watermark.
func (r *Replica) RecordedWatermark() uint64 { return r.recordedWatermark.Load() }

// Progress returns the current offsets and timing.
func (r *Replica) Progress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Progress{r.state.Received(), r.state.Durable(), r.state.Watermark(), r.timing}
}

// MeasureArrivedBytes returns about how much of the log has arrived, including parts of the next batches.
// It decreases if the predecessor's stream ends within a batch.
func (r *Replica) MeasureArrivedBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.predecessor == nil {
		return r.state.Received()
	}
	return r.predecessor.MeasureArrivedBytes()
}

// MeasureLoad describes the member's backlog, and on the head its queue.
func (r *Replica) MeasureLoad() (load protocol.Load) {
	if r.IsHead() {
		return r.Batcher.MeasureLoad()
	}
	if oldestTime := r.FindOldestPendingTime(); !oldestTime.IsZero() {
		load.QueueDelay = max(0, r.Runtime.Now().Sub(oldestTime))
	}
	return load
}

// FindOldestPendingTime returns when the oldest batch that awaits its commit or its receipts was accepted, or zero.
func (r *Replica) FindOldestPendingTime() time.Time {
	if r.IsHead() {
		return r.Batcher.FindOldestPendingTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.window) == 0 {
		return time.Time{}
	}
	return r.window[0].acceptedAt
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
