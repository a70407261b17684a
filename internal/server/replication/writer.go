package replication

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
)

// wakeDuration is about what a task needs to wake. A faster mark, as in memory, gains nothing from overlapping the next write.
const wakeDuration = 30 * time.Microsecond

// writeGroup holds the batches that share one sync, and a reference to the buffer of each.
type writeGroup struct {
	batches []*batch.Batch
	storage []*buffer.Buffer
}

func (g *writeGroup) release() {
	for _, written := range g.storage {
		written.Release()
	}
	clear(g.batches)
	g.batches = g.batches[:0]
	g.storage = g.storage[:0]
}

// runWriter writes and syncs the received batches, several at a time, and then their mark. A log with marks has two
// of these tasks. The mark then follows its sync without a wake-up, and the other task writes the next batches meanwhile.
func (r *Replica) runWriter() {
	var group writeGroup
	signal := r.Runtime.NewSignal()
	for !r.IsSealed() {
		var err error
		switch mark := r.takeWork(&group, signal); {
		case mark > 0:
			err = r.writeMark(mark)
		case len(group.batches) > 0:
			err = r.writeGroup(group.batches)
			group.release()
		default:
			signal.Wait(context.Background(), platform.NoTimeout)
		}
		if err != nil {
			r.OnFailure(err) // A failed sync is never retried, because a later success would prove nothing.
			return
		}
	}
}

// takeWork returns the mark that is due, or else fills group with the next batches that are not synced.
// Without either, signal is notified once there is work.
func (r *Replica) takeWork(group *writeGroup, signal platform.Signal) (mark uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.IsSealed():
		signal.Notify()
	case r.hasWriteFailed:
		r.idleWriters = append(r.idleWriters, signal)
	case !r.isMarking && r.state.Durable() < r.state.Synced():
		r.isMarking = true
		if r.markDuration >= wakeDuration {
			r.wakeWriter()
		}
		return r.state.Synced()
	case r.isGroupDue():
		r.fillGroup(group)
		r.isWriting = true
	default:
		r.idleWriters = append(r.idleWriters, signal)
	}
	return 0
}

// isGroupDue needs mutex, like wakeWriter and fillGroup.
func (r *Replica) isGroupDue() bool { return !r.isWriting && r.state.Synced() < r.state.Received() }

func (r *Replica) wakeWriter() {
	if last := len(r.idleWriters) - 1; last >= 0 && r.isGroupDue() {
		r.idleWriters[last].Notify()
		r.idleWriters = r.idleWriters[:last]
	}
}

func (r *Replica) fillGroup(group *writeGroup) {
	synced := r.state.Synced()
	for _, pending := range r.window {
		// A batch that would overfill the group starts the next, so that it does not delay those before it.
		if pending.Offset == synced || pending.Offset > synced && pending.Range().End <= synced+r.groups.limitBytes() {
			group.batches = append(group.batches, pending.Batch)
			group.storage = append(group.storage, pending.storage.Retain())
		}
	}
}

func (r *Replica) writeMark(mark uint64) error {
	start := r.Runtime.Now()
	err := r.WriteMark(mark)
	duration := r.Runtime.Now().Sub(start).Abs()
	r.updateState(func() {
		r.markDuration = duration
		r.isMarking = false
		if err == nil {
			r.state.FinishMark(mark)
		} else {
			r.hasWriteFailed = true
		}
	})
	return err
}

func (r *Replica) writeGroup(batches []*batch.Batch) error {
	start := r.Runtime.Now()
	err := r.WriteBatches(batches)
	duration := r.Runtime.Now().Sub(start).Abs()
	end := batches[len(batches)-1].Range().End
	r.updateState(func() {
		r.groups.recordWrite(duration, end-batches[0].Offset)
		r.isWriting = false
		r.changed.Broadcast()
		if err == nil {
			r.state.FinishSync(end)
		} else {
			r.hasWriteFailed = true
		}
	})
	return err
}

// WaitForWriter waits until a sealed replica has finished its last write of batches. No receipt rests on a mark that is still running.
func (r *Replica) WaitForWriter(timeout time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changed.WaitUntil(r.Runtime, &r.mutex, timeout, func() bool { return !r.isWriting })
}
