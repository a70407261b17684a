package batcher

import (
	"math"
	"slices"
	"sync/atomic"
)

// closedMarker is the top of a closed inbox.
var closedMarker Write

// inbox passes writes from the connections to the queues without a lock. A reader that slept on one
// would delay every connection of its event loop. See journal/event-loops.md.
// push is safe for concurrent use. Batcher.mutex guards the other methods.
type inbox struct {
	// newest is a stack, linked by Write.previous.
	newest atomic.Pointer[Write]
	// The builder is due once a total of the pushed writes has reached its counterpart.
	pushedCount, pushedBytes atomic.Int64
	dueCount, dueBytes       atomic.Int64

	takenCount, takenBytes int64
	taken                  []*Write
}

// push adds write unless the inbox is closed.
func (i *inbox) push(write *Write) (isAdded, isBuilderDue bool) {
	sizeBytes := int64(write.sizeBytes)
	for !isAdded {
		previous := i.newest.Load()
		if previous == &closedMarker {
			return false, false
		}
		write.previous = previous
		isAdded = i.newest.CompareAndSwap(previous, write)
	}
	i.pushedCount.Add(1)
	i.pushedBytes.Add(sizeBytes)
	return true, i.isDue()
}

func (i *inbox) isDue() bool {
	return i.pushedCount.Load() >= i.dueCount.Load() || i.pushedBytes.Load() >= i.dueBytes.Load()
}

// setThresholds makes the builder due after count writes or sizeBytes beyond those that were taken, and reports
// whether it already is. A value that is not positive sets no threshold.
func (i *inbox) setThresholds(count, sizeBytes int) (isDue bool) {
	computeThreshold := func(taken int64, missing int) int64 {
		if missing <= 0 {
			return math.MaxInt64
		}
		return taken + int64(missing)
	}
	i.dueCount.Store(computeThreshold(i.takenCount, count))
	i.dueBytes.Store(computeThreshold(i.takenBytes, sizeBytes))
	return i.isDue()
}

// drain calls take for each write, oldest first. If isLast is true, it closes the inbox.
func (i *inbox) drain(isLast bool, take func(*Write)) {
	var replacement *Write
	if isLast || i.newest.Load() == &closedMarker {
		replacement = &closedMarker
	}
	for write := i.newest.Swap(replacement); write != nil && write != &closedMarker; {
		i.taken = append(i.taken, write)
		i.takenCount++
		i.takenBytes += int64(write.sizeBytes)
		previous := write.previous
		write.previous = nil
		write = previous
	}
	for _, write := range slices.Backward(i.taken) {
		take(write)
	}
	clear(i.taken)
	i.taken = i.taken[:0]
}
