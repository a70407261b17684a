package batcher

import (
	"container/heap"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

// runBytes of a client's writes leave the backlog together, so that their receipts share a
// system call. The cost of a write then falls as the backlog grows. See journal/overload-cpu.md.
const runBytes = 32 << 10

// clientClock is the position of a client's last write in virtual time.
type clientClock struct {
	finishTime int64
	run        writeRun
}

// writeRun identifies consecutive writes of one client, and orders them in the backlog.
type writeRun struct {
	startTime       int64
	firstSubmission uint64
}

// backlog orders the writes that wait for a batch so that clients get equal bytes, by
// start-time fair queuing. Virtual time counts the bytes that a busy client has been served.
// Each client's writes keep their order.
type backlog struct {
	// creditBytes is how far behind the virtual time a client may start. A client with little
	// in flight is absent at times, and catches up with it.
	creditBytes int64

	writes      writeHeap
	virtualTime int64
	// clocks is pruned at pruneLength.
	clocks      map[admission.ClientID]clientClock
	pruneLength int

	lastSubmission uint64
	// firstSubmission is the lowest in writes, or zero if that is not known.
	firstSubmission uint64
}

func (b *backlog) push(write *Write) {
	const minPruneLength = 64
	earliest := b.virtualTime - b.creditBytes
	if b.clocks == nil {
		b.clocks = map[admission.ClientID]clientClock{}
	}
	if len(b.clocks) >= b.pruneLength {
		// The virtual time can pass a queued write, which the client's next one must still follow.
		bound := earliest
		if len(b.writes) > 0 {
			bound = min(bound, b.writes[0].run.startTime)
		}
		maps.DeleteFunc(b.clocks, func(_ admission.ClientID, clock clientClock) bool { return clock.finishTime <= bound })
		b.pruneLength = max(2*len(b.clocks), minPruneLength)
	}
	b.lastSubmission++
	clock, isKnown := b.clocks[write.Client]
	startTime := earliest
	if isKnown {
		startTime = max(earliest, clock.finishTime)
	}
	if !isKnown || startTime-clock.run.startTime >= runBytes {
		clock.run = writeRun{startTime, b.lastSubmission}
	}
	clock.finishTime = startTime + int64(write.sizeBytes)
	b.clocks[write.Client] = clock
	b.writes = append(b.writes, backlogEntry{write, clock.run, b.lastSubmission})
	heap.Fix(&b.writes, len(b.writes)-1)
}

// pop always advances the virtual time, so that a stream of new clients starves no other.
func (b *backlog) pop() *Write {
	entry := b.writes[0]
	b.virtualTime = max(b.virtualTime+int64(entry.sizeBytes/len(b.writes))+1, entry.run.startTime)
	heap.Pop(&b.writes)
	if entry.submission == b.firstSubmission {
		b.firstSubmission = 0
	}
	return entry.Write
}

// remove moves the writes that isMatch accepts to removed.
func (b *backlog) remove(isMatch func(*Write) bool, removed *[]*Write) {
	b.writes = slices.DeleteFunc(b.writes, func(entry backlogEntry) bool { return moveIfMatching(entry.Write, isMatch, removed) })
	heap.Init(&b.writes)
	b.firstSubmission = 0
}

// holdsThrough reports whether a write up to submission is in the backlog.
func (b *backlog) holdsThrough(submission uint64) bool {
	if len(b.writes) > 0 && b.firstSubmission == 0 {
		b.firstSubmission = b.lastSubmission
		for index := range b.writes {
			b.firstSubmission = min(b.firstSubmission, b.writes[index].submission)
		}
	}
	return len(b.writes) > 0 && b.firstSubmission <= submission
}

// backlogEntry has the keys of the heap, so that ordering it reads no Write.
type backlogEntry struct {
	*Write
	run writeRun
	// submission counts from 1, in the order of backlog.push.
	submission uint64
}

// writeHeap implements heap.Interface without boxing an entry: Pop returns nil, and Push is not used.
type writeHeap []backlogEntry

func (h writeHeap) Len() int      { return len(h) }
func (h writeHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *writeHeap) Push(any)     { panic("batcher: append to a writeHeap and call heap.Fix") }

func (h writeHeap) Less(i, j int) bool {
	if h[i].run.startTime != h[j].run.startTime {
		return h[i].run.startTime < h[j].run.startTime
	}
	if h[i].run != h[j].run {
		return h[i].run.firstSubmission < h[j].run.firstSubmission
	}
	return h[i].submission < h[j].submission
}

func (h *writeHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = backlogEntry{}
	*h = (*h)[:last]
	return nil
}
