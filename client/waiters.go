package client

// This file holds the calls that sleep without a timer, and wakes them.

import (
	"container/heap"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/indexedheap"
)

// waiterClass selects the events that wake a call.
type waiterClass int

const (
	// classFixed cannot leave its chain.
	classFixed waiterClass = iota
	// Small and large appends that can move have one searcher each, since a large one suspects its chain later.
	classSmallMovable
	classLargeMovable
	classCount
)

// chainWaiters holds the calls that wait for one chain. The first of each movable class is the searcher,
// which looks for another chain on behalf of the rest. It is safe for concurrent use.
type chainWaiters struct {
	mutex   sync.Mutex
	classes [classCount][]*operation
}

// add takes an operation that waits for no other chain.
func (w *chainWaiters) add(class waiterClass, o *operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o.waiterIndex = len(w.classes[class])
	w.classes[class] = append(w.classes[class], o)
}

// remove wakes the successor of a searcher.
func (w *chainWaiters) remove(class waiterClass, o *operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	members := w.classes[class]
	lastIndex := len(members) - 1
	last := members[lastIndex]
	last.waiterIndex = o.waiterIndex
	members[o.waiterIndex] = last
	members[lastIndex] = nil
	w.classes[class] = members[:lastIndex]
	if class != classFixed && o.waiterIndex == 0 && last != o {
		last.signal.Notify()
	}
}

func (w *chainWaiters) isSearcher(class waiterClass, o *operation) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.classes[class]) > 0 && w.classes[class][0] == o
}

// notifySearchers reports a new suspicion.
func (w *chainWaiters) notifySearchers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, members := range w.classes[classSmallMovable:] {
		if len(members) > 0 {
			members[0].signal.Notify()
		}
	}
}

// notifyMovable reports that another chain takes appends.
func (w *chainWaiters) notifyMovable() { w.notifyFrom(classSmallMovable) }

// notifyAll reports a new epoch, a new cluster map or the end of the client.
func (w *chainWaiters) notifyAll() { w.notifyFrom(classFixed) }

func (w *chainWaiters) notifyFrom(first waiterClass) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, members := range w.classes[first:] {
		for _, o := range members {
			o.signal.Notify()
		}
	}
}

// turnQueue orders refused calls by the start of their operations. Only the
// oldest needs a timer, and the next is woken when that leaves. Its owner's mutex guards it.
type turnQueue struct{ turns indexedheap.Heap[*turn] }

// turn is one call's position in a turnQueue.
type turn struct {
	// operation is read only where it never changes.
	operation *operation
	index     int
}

// join adds o unless *position is set, and reports whether it is the oldest.
func (q *turnQueue) join(position **turn, o *operation) (isOldest bool) {
	if *position == nil {
		*position = &turn{operation: o}
		heap.Push(&q.turns, *position)
	}
	return (*position).index == 0
}

// leave clears *position, which may be nil.
func (q *turnQueue) leave(position **turn) {
	if *position == nil {
		return
	}
	wasOldest := (*position).index == 0
	heap.Remove(&q.turns, (*position).index)
	*position = nil
	if wasOldest {
		q.notifyOldest()
	}
}

func (q *turnQueue) notifyOldest() {
	if len(q.turns) > 0 {
		q.turns[0].operation.signal.Notify()
	}
}

// Precedes implements indexedheap.Element.
func (t *turn) Precedes(other *turn) bool {
	return t.operation.startTime.Before(other.operation.startTime)
}

// SetHeapIndex implements indexedheap.Element.
func (t *turn) SetHeapIndex(index int) { t.index = index }

// noWakeTime is the wake time of a call that needs no timer before its deadline.
var noWakeTime = time.Unix(1<<40, 0)
