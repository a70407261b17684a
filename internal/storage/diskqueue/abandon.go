package diskqueue

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// A task in a system call may hold locks that the other disks need. So the calls to a disk that its
// server can do without run on their own tasks, and their callers leave once the disk is declared hung.
//
// Invariant: no call starts until every abandoned one has returned. An abandoned call is
// therefore equivalent to one that took effect and then reported an error.

var errAbandoned = fmt.Errorf("%w: an earlier call has not returned", ErrStalled)

// pendingCall is guarded by Queue.mutex. At most one of isDone and isAbandoned is set, before signal is notified.
type pendingCall struct {
	signal              platform.Signal
	isRead              bool
	tickCount           int
	isDone, isAbandoned bool
}

// callTable is guarded by Queue.mutex.
type callTable struct {
	// pending calls have a waiting caller, and abandonedCount others have none.
	pending        []*pendingCall
	abandonedCount int
	// returned announces the end of an abandoned call.
	returned platform.Condition
}

// Detach returns a view of fileSystem, for paths on this disk, whose calls AbandonCalls can end.
// Before it, RunCall and RunRead use the caller's task.
func (q *Queue) Detach(fileSystem filesystem.FileSystem) filesystem.FileSystem {
	q.detachesCalls.Store(true)
	return filesystem.Detach(fileSystem, q)
}

// RunCall implements filesystem.Detacher. It takes no turn.
func (q *Queue) RunCall(call, discard func()) error {
	return q.runPending(&pendingCall{}, call, discard)
}

// RunRead implements filesystem.Detacher. It takes no turn.
func (q *Queue) RunRead(call, discard func()) error {
	return q.runPending(&pendingCall{isRead: true}, call, discard)
}

// WatchRead runs read on the caller's task. TickCalls counts it as a RunRead, unless it counts the single calls of read because of Detach.
func (q *Queue) WatchRead(read func()) {
	if pending := (&pendingCall{isRead: true, signal: q.runtime.NewSignal()}); !q.detachesCalls.Load() && q.addCall(pending) {
		defer q.finishCall(pending)
	}
	read()
}

func (q *Queue) runPending(pending *pendingCall, call, discard func()) error {
	if !q.detachesCalls.Load() {
		call()
		return nil
	}
	pending.signal = q.runtime.NewSignal()
	if !q.addCall(pending) {
		return errAbandoned
	}
	q.runtime.Go(func() {
		call()
		if !q.finishCall(pending) {
			discard()
			q.finishAbandonedCall()
		}
	})
	for {
		pending.signal.Wait(context.Background(), platform.NoTimeout)
		if isOver, err := q.pollCall(pending); isOver {
			return err
		}
	}
}

func (q *Queue) addCall(pending *pendingCall) (isAdded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.calls.abandonedCount > 0 {
		return false
	}
	q.calls.pending = append(q.calls.pending, pending)
	return true
}

func (q *Queue) pollCall(pending *pendingCall) (isOver bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if pending.isAbandoned {
		return true, errAbandoned
	}
	return pending.isDone, nil
}

func (q *Queue) finishCall(pending *pendingCall) (hasCaller bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if pending.isAbandoned {
		return false
	}
	q.calls.pending = slices.DeleteFunc(q.calls.pending, func(other *pendingCall) bool { return other == pending })
	pending.isDone = true
	pending.signal.Notify()
	return true
}

func (q *Queue) finishAbandonedCall() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls.abandonedCount--
	q.calls.returned.Broadcast()
}

// CloseFile implements filesystem.Detacher. It does not wait for AbandonCalls, whose caller may need a lock that this one holds.
func (q *Queue) CloseFile(file filesystem.File) error {
	if !q.HasAbandonedCalls() {
		return file.Close()
	}
	q.runtime.Go(func() { _ = file.Close() }) // Only Sync reports whether the content is durable.
	return nil
}

// TickCalls returns how often it has been called during the oldest RunRead, and the oldest call of any kind, that has a waiting caller.
func (q *Queue) TickCalls() (readTickCount, callTickCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range q.calls.pending {
		pending.tickCount++
		callTickCount = max(callTickCount, pending.tickCount)
		if pending.isRead {
			readTickCount = max(readTickCount, pending.tickCount)
		}
	}
	return readTickCount, callTickCount
}

// AbandonCalls fails the detached calls in progress with ErrStalled, and every new one until those have returned.
func (q *Queue) AbandonCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range q.calls.pending {
		pending.isAbandoned = true
		pending.signal.Notify()
	}
	q.calls.abandonedCount += len(q.calls.pending)
	q.calls.pending = nil
}

// HasAbandonedCalls reports whether an abandoned call has yet to return.
func (q *Queue) HasAbandonedCalls() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.calls.abandonedCount > 0
}

// WaitForAbandonedCalls returns once HasAbandonedCalls is false.
func (q *Queue) WaitForAbandonedCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.calls.returned.WaitUntil(q.runtime, &q.mutex, platform.NoTimeout, func() bool { return q.calls.abandonedCount == 0 })
}
