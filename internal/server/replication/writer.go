package replication

import (
	"context"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
)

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

// runWriter writes and syncs the received batches, several at a time.
func (r *Replica) runWriter() {
	var group writeGroup
	for !r.IsSealed() {
		if !r.startGroup(&group) {
			r.writerSignal.Wait(context.Background(), platform.NoTimeout)
			continue
		}
		err := r.writeGroup(group.batches)
		group.release()
		if err != nil {
			r.OnFailure(err) // A failed sync is never retried, because a later success would prove nothing.
			return
		}
	}
}

// startGroup fills group with the next batches that are not durable, and reports whether there are any.
func (r *Replica) startGroup(group *writeGroup) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	durable := r.state.Durable()
	for _, pending := range r.window {
		// A batch that would overfill the group starts the next, so that it does not delay those before it.
		if pending.Offset == durable || pending.Offset > durable && pending.Range().End <= durable+r.groups.limitBytes() {
			group.batches = append(group.batches, pending.Batch)
			group.storage = append(group.storage, pending.storage.Retain())
		}
	}
	r.isWriting = len(group.batches) > 0
	return r.isWriting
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
		}
	})
	return err
}

// IsWriting reports whether a disk write is running.
func (r *Replica) IsWriting() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isWriting
}

// WaitForWriter waits until a sealed replica has finished its last disk write.
func (r *Replica) WaitForWriter(timeout time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changed.WaitUntil(r.Runtime, &r.mutex, timeout, func() bool { return !r.isWriting })
}
