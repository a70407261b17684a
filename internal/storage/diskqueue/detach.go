package diskqueue

import (
	"context"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// A task cannot leave a system call. So that a client's read can turn to a peer when a disk
// stalls, its operations run on other tasks, and use none of its memory.

// lookupCaller stands for the server's own reads on behalf of a request, such as an append's lookups.
var lookupCaller = admission.Caller{Cancellation: &admission.Cancellation{}}

// MarkArchive declares that the disk has no live log. Open, ReadAt and Load then fail with
// ErrStalled for the classes up to Scan, also without a Caller and from inside the device.
func (q *Queue) MarkArchive() { q.isArchive.Store(true) }

func (q *Queue) adaptRequester(requester Requester) Requester {
	if requester.Class > Scan || !q.isArchive.Load() {
		return requester
	}
	if !requester.isRefusable() {
		requester.Caller = lookupCaller
	}
	requester.Class = max(requester.Class, SmallRead)
	return requester
}

// runDetachable is run, except that it may return a refusal while execute still runs. It
// then calls discard, once execute has returned or if it never starts.
func (q *Queue) runDetachable(o *operation, execute func() error, discard func()) error {
	if err := q.submit(o); err != nil {
		discard()
		return err
	}
	if !o.isRefusable() {
		defer q.complete(o)
		return execute()
	}
	var result error
	waiter := &operation{Requester: o.Requester, signal: q.runtime.NewSignal(), startTime: o.startTime}
	q.runtime.Go(func() {
		result = execute()
		q.complete(o)
		if !q.markReadyUnlessWithdrawn(waiter) {
			discard()
		}
	})
	if err := q.waitUntilReady(waiter); err != nil {
		return err
	}
	return result
}

func (q *Queue) markReadyUnlessWithdrawn(o *operation) (isReady bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !o.isWithdrawn {
		o.markReady()
	}
	return o.isReady
}

// Open opens the file at path, which is on this disk, for buffered reads.
func (q *Queue) Open(requester Requester, fileSystem filesystem.FileSystem, path string) (filesystem.File, error) {
	var file filesystem.File
	open := func() (err error) {
		file, err = fileSystem.Open(path, 0)
		return err
	}
	closeFile := func() {
		if file != nil {
			_ = file.Close() // It was not used.
		}
	}
	if err := q.runDetachable(&operation{Requester: q.adaptRequester(requester), cost: seekCost}, open, closeFile); err != nil {
		return nil, err
	}
	return file, nil
}

// readTurn executes o, which is file.ReadAt after a miss in the page cache.
func (q *Queue) readTurn(o *operation, file filesystem.File, destination []byte, offset int64) (int, error) {
	var count int
	target := destination
	read := func() (err error) {
		q.recordRead(o, file, makeRange(offset, len(target)))
		if o.Class == SmallRead {
			count, err = filesystem.ReadUncached(file, target, offset)
		} else {
			count, err = file.ReadAt(target, offset)
		}
		return err
	}
	if !o.isRefusable() {
		err := q.run(o, read)
		return count, err
	}
	private := buffer.Get(len(destination))
	target = private.Bytes
	err := q.runDetachable(o, read, private.Release)
	if IsRefusal(err) {
		return 0, err
	}
	defer private.Release()
	return copy(destination, target[:count]), err
}

// RunUnlessHung calls work on its own task, and returns ErrStalled if the disk hangs before
// that returns. work schedules its own operations, in a class other than Live.
func (q *Queue) RunUnlessHung(work func()) error {
	if q.Status().IsHung {
		return ErrStalled
	}
	done := q.runtime.NewSignal()
	q.runtime.Go(func() {
		work()
		done.Notify()
	})
	for !done.Wait(context.Background(), pollInterval) {
		if q.Status().IsHung {
			return ErrStalled
		}
	}
	return nil
}
