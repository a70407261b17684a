package batcher

import (
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

// runBytes of a client's writes leave the backlog together, so that their receipts share a
// system call. The cost of a write then falls as the backlog grows. See journal/overload-cpu.md.
const runBytes = 32 << 10

// maxPriorityAge bounds how long other writes of the same client can pass a queued one, whatever the senders' clocks.
const maxPriorityAge = 8 * time.Second

// clientQueue holds the writes of one client, and the position of its last turn in virtual time.
type clientQueue struct {
	writes     minHeap[queuedWrite]
	finishTime int64
	run        writeRun
	// turnCount is valid only after forEachQueue.
	turnCount int
}

// writeRun identifies consecutive writes of one client, and orders them in the backlog.
type writeRun struct {
	startTime       int64
	firstSubmission uint64
}

// backlog orders the writes that wait for a batch so that clients get equal bytes, by
// start-time fair queuing. Virtual time counts the bytes that a busy client has been served.
// In its turns, a client's oldest call goes first, however long it has waited elsewhere. See journal/recovery-storm.md.
//
// Invariant: each client has as many turns as writes.
type backlog struct {
	// creditBytes is how far behind the virtual time a client may start. A client with little
	// in flight is absent at times, and catches up with it.
	creditBytes int64

	turns       minHeap[clientTurn]
	virtualTime int64
	// queues is pruned at pruneLength.
	queues      map[admission.ClientID]*clientQueue
	pruneLength int

	lastSubmission uint64
	// firstSubmission is the lowest of any write, or zero if that is not known.
	firstSubmission uint64
}

func (b *backlog) push(write *Write) {
	const minPruneLength = 64
	earliest := b.virtualTime - b.creditBytes
	if b.queues == nil {
		b.queues = map[admission.ClientID]*clientQueue{}
	}
	if len(b.queues) >= b.pruneLength {
		maps.DeleteFunc(b.queues, func(_ admission.ClientID, q *clientQueue) bool { return len(q.writes) == 0 && q.finishTime <= earliest })
		b.pruneLength = max(2*len(b.queues), minPruneLength)
	}
	b.lastSubmission++
	q, isKnown := b.queues[write.Client]
	if !isKnown {
		q = &clientQueue{finishTime: earliest}
		b.queues[write.Client] = q
	}
	startTime := max(earliest, q.finishTime)
	if !isKnown || startTime-q.run.startTime >= runBytes {
		q.run = writeRun{startTime, b.lastSubmission}
	}
	q.finishTime = startTime + int64(write.sizeBytes)
	q.writes.add(queuedWrite{write, write.computeStartMilliseconds(), b.lastSubmission})
	b.turns.add(clientTurn{q, q.run})
}

// peek returns the result of the next pop.
func (b *backlog) peek() *Write { return b.turns[0].queue.writes[0].Write }

// pop always advances the virtual time, so that a stream of new clients starves no other.
func (b *backlog) pop() *Write {
	turn := b.turns[0]
	queued := turn.queue.writes[0]
	b.virtualTime = max(b.virtualTime+int64(queued.sizeBytes/len(b.turns))+1, turn.run.startTime)
	heap.Pop(&b.turns)
	heap.Pop(&turn.queue.writes)
	if queued.submission == b.firstSubmission {
		b.firstSubmission = 0
	}
	return queued.Write
}

// forEachQueue visits each client's queue once, in a deterministic order, and sets its turnCount.
func (b *backlog) forEachQueue(visit func(*clientQueue)) {
	for _, turn := range b.turns {
		turn.queue.turnCount = 0
	}
	for _, turn := range b.turns {
		turn.queue.turnCount++
		if turn.queue.turnCount == 1 {
			visit(turn.queue)
		}
	}
}

// remove moves the writes that isMatch accepts to removed.
func (b *backlog) remove(isMatch func(*Write) bool, removed *[]*Write) {
	initialCount := len(*removed)
	b.forEachQueue(func(q *clientQueue) {
		q.writes = slices.DeleteFunc(q.writes, func(queued queuedWrite) bool { return moveIfMatching(queued.Write, isMatch, removed) })
		heap.Init(&q.writes)
	})
	if len(*removed) == initialCount {
		return
	}
	// A client gives up about its first turns, so that canceling gains it nothing.
	b.turns = slices.DeleteFunc(b.turns, func(turn clientTurn) bool {
		turn.queue.turnCount--
		return turn.queue.turnCount >= len(turn.queue.writes)
	})
	heap.Init(&b.turns)
	b.firstSubmission = 0
}

// holdsThrough reports whether a write up to submission is in the backlog.
func (b *backlog) holdsThrough(submission uint64) bool {
	if len(b.turns) > 0 && b.firstSubmission == 0 {
		b.firstSubmission = b.lastSubmission
		b.forEachQueue(func(q *clientQueue) {
			for _, queued := range q.writes {
				b.firstSubmission = min(b.firstSubmission, queued.submission)
			}
		})
	}
	return len(b.turns) > 0 && b.firstSubmission <= submission
}

// clientTurn entitles a client to one write. The keys of a heap are in its elements, so that ordering it reads no Write.
type clientTurn struct {
	queue *clientQueue
	run   writeRun
}

func (t clientTurn) Precedes(other clientTurn) bool {
	if t.run.startTime != other.run.startTime {
		return t.run.startTime < other.run.startTime
	}
	return t.run.firstSubmission < other.run.firstSubmission
}

type queuedWrite struct {
	*Write
	startMilliseconds int64
	// submission counts from 1, in the order of backlog.push.
	submission uint64
}

func (w queuedWrite) Precedes(other queuedWrite) bool {
	if w.startMilliseconds != other.startMilliseconds {
		return w.startMilliseconds < other.startMilliseconds
	}
	return w.submission < other.submission
}

// computeStartMilliseconds bounds the effect of a client's clock on the order of w.
func (w *Write) computeStartMilliseconds() int64 {
	arrival := w.ArrivalTime.UnixMilli()
	if w.StartMilliseconds == 0 || w.StartMilliseconds > uint64(arrival) {
		return arrival
	}
	return max(int64(w.StartMilliseconds), arrival-maxPriorityAge.Milliseconds())
}

// minHeap implements heap.Interface without boxing an element: Pop returns nil, and add replaces Push.
type minHeap[T interface{ Precedes(T) bool }] []T

func (h minHeap[T]) Len() int           { return len(h) }
func (h minHeap[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h minHeap[T]) Less(i, j int) bool { return h[i].Precedes(h[j]) }
func (h *minHeap[T]) Push(any)          { panic("batcher: call minHeap.add") }

func (h *minHeap[T]) add(element T) {
	*h = append(*h, element)
	heap.Fix(h, len(*h)-1)
}

func (h *minHeap[T]) Pop() any {
	last := len(*h) - 1
	clear((*h)[last:])
	*h = (*h)[:last]
	return nil
}
