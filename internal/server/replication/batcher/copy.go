package batcher

// The builder fixes the position of every byte of a batch. Other tasks may then copy the payloads
// of several batches at once. See journal/parallel-batches.md.

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

// stagedBatch is in the window, but not in the log yet.
type stagedBatch struct {
	pendingBatch
	storage *buffer.Buffer
	// Batcher.mutex guards isCopied.
	isCopied bool
}

// copyAndAppend completes the bytes of staged. It then appends the complete batches that are next in the log, unless another task does.
func (b *Batcher) copyAndAppend(staged *stagedBatch) {
	for index, write := range staged.writes {
		staged.CopyPayload(index, write.Payload)
		write.Payload = nil
		write.Waiter.ReleasePayload()
	}
	if !b.finishCopy(staged) {
		return
	}
	for {
		next, isAbandoned := b.takeNextCopied()
		switch {
		case next == nil:
			return
		case isAbandoned:
			next.abandon()
		default:
			b.config.Log.AppendBatch(next.Batch, next.storage, b.config.Runtime.Now())
		}
	}
}

// finishCopy reports whether the caller has become the task that appends.
func (b *Batcher) finishCopy(staged *stagedBatch) (mustAppend bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	staged.isCopied = true
	mustAppend = !b.isAppending
	b.isAppending = true
	return mustAppend
}

// takeNextCopied removes the first staged batch. If that is not copied yet, it ends the caller's turn and returns nil.
// isAbandoned means that FailWrites has left the batch's writes to the caller.
func (b *Batcher) takeNextCopied() (next *stagedBatch, isAbandoned bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.staged) == 0 || !b.staged[0].isCopied {
		b.isAppending = false
		return nil, false
	}
	next = b.staged[0]
	b.staged = slices.Delete(b.staged, 0, 1)
	return next, b.hasFailedWrites
}

func (s *stagedBatch) abandon() {
	s.storage.Release()
	failWrites(s.writes, ErrSealed)
}
