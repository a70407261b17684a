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

// The backlogs of clients with equal shares drift apart like random walks. So 1 in ageShareDivisor bytes goes to the client
// with the oldest call, if that is minAgeLead older than the one whose turn it is. See journal/backlog-order.md.
const (
	ageShareDivisor = 8
	minAgeLead      = 100 * time.Millisecond
)

// clientOrder selects one of the two heaps of the clients that have writes.
type clientOrder int

const (
	byVirtualTime clientOrder = iota
	byAge
	clientOrderCount
)

// clientQueue holds the writes of one client.
type clientQueue struct {
	writes minHeap[queuedWrite]
	// virtualTime is when its next write starts.
	virtualTime int64
	// heapIndexes are valid while it has writes.
	heapIndexes [clientOrderCount]int
}

// writeRun is a sequence of writes of one client that leave the backlog together.
type writeRun struct {
	client    *clientQueue
	order     clientOrder
	sizeBytes int
}

// writeGroup holds up to runBytes of one connection's writes, which follow the first in their client's order.
// The connections that share a token would otherwise alternate write by write. See journal/head-cost.md.
type writeGroup struct {
	writeOrder
	sizeBytes int
}

// groupKey includes the client, because a gateway's connection has many.
type groupKey struct{ client, connection admission.ClientID }

// backlog orders the writes that wait for a batch so that clients get equal bytes, by
// start-time fair queuing. Virtual time counts the bytes that a busy client has been served.
// In its turns, a client's oldest call goes first, however long it has waited elsewhere. See journal/recovery-storm.md.
//
// Invariant: a client is in both heaps if it has writes, and otherwise in neither.
type backlog struct {
	// creditBytes is how far behind the virtual time a client may start. A client with little
	// in flight is absent at times, and catches up with it.
	creditBytes int64
	// hasAgeShare enables the runs in the order byAge.
	hasAgeShare bool

	writeCount  int
	clients     [clientOrderCount]clientHeap
	run         writeRun
	virtualTime int64
	// ageCredit rises with each byte of the other runs, and falls by ageShareDivisor-1 with each of those byAge.
	ageCredit int
	// queues is pruned at pruneLength.
	queues      map[admission.ClientID]*clientQueue
	pruneLength int

	lastSubmission uint64
	// openGroups has the last group of each connection, until a write of it leaves.
	openGroups map[groupKey]writeGroup
}

func (b *backlog) push(write *Write) {
	q := b.findQueue(write.Client)
	if len(q.writes) == 0 {
		q.virtualTime = max(q.virtualTime, b.virtualTime-b.creditBytes)
	}
	b.writeCount++
	q.writes.add(b.addToGroup(write))
	switch {
	case len(q.writes) == 1:
		b.addClient(q)
	case q.writes[0].Write == write:
		b.updateClient(q)
	}
}

// addToGroup starts a new group if the open one is full, or would delay write.
func (b *backlog) addToGroup(write *Write) queuedWrite {
	b.lastSubmission++
	order := writeOrder{write.computeStartMilliseconds(), b.lastSubmission}
	if write.Connection == 0 {
		return queuedWrite{write, order, 0}
	}
	key := groupKey{write.Client, write.Connection}
	group, isOpen := b.openGroups[key]
	if !isOpen || group.sizeBytes >= runBytes || order.startMilliseconds < group.startMilliseconds {
		group = writeGroup{writeOrder: order}
	}
	b.openGroups[key] = writeGroup{group.writeOrder, group.sizeBytes + write.sizeBytes}
	return queuedWrite{write, group.writeOrder, group.sizeBytes}
}

// closeGroup follows the removal of queued.
func (b *backlog) closeGroup(queued queuedWrite) {
	key := groupKey{queued.Client, queued.Connection}
	if key.connection != 0 && b.openGroups[key].submission == queued.submission {
		delete(b.openGroups, key)
	}
}

// findQueue creates the queue of client if it has none.
func (b *backlog) findQueue(client admission.ClientID) *clientQueue {
	const minPruneLength = 64
	if q, isKnown := b.queues[client]; isKnown {
		return q
	}
	earliest := b.virtualTime - b.creditBytes
	if b.queues == nil {
		b.queues = map[admission.ClientID]*clientQueue{}
		b.openGroups = map[groupKey]writeGroup{}
		b.clients[byAge].order = byAge
	}
	if len(b.queues) >= b.pruneLength {
		maps.DeleteFunc(b.queues, func(_ admission.ClientID, q *clientQueue) bool {
			return len(q.writes) == 0 && q.virtualTime <= earliest
		})
		b.pruneLength = max(2*len(b.queues), minPruneLength)
	}
	b.queues[client] = &clientQueue{virtualTime: earliest}
	return b.queues[client]
}

func (b *backlog) addClient(q *clientQueue) {
	for order := range b.clients {
		b.clients[order].add(q)
	}
}

// updateClient follows a change of the first write or the virtual time of q.
func (b *backlog) updateClient(q *clientQueue) {
	for order := range b.clients {
		b.clients[order].update(q)
	}
	if b.run.client == q && len(q.writes) == 0 {
		b.run = writeRun{}
	}
}

// selectRun returns the run of the next write.
func (b *backlog) selectRun() writeRun {
	if b.run.client != nil && b.run.sizeBytes < runBytes {
		return b.run
	}
	due, oldest := b.clients[byVirtualTime].entries[0].client, b.clients[byAge].entries[0].client
	ageLead := due.writes[0].startMilliseconds - oldest.writes[0].startMilliseconds
	if b.hasAgeShare && b.ageCredit > 0 && ageLead >= minAgeLead.Milliseconds() {
		return writeRun{client: oldest, order: byAge}
	}
	return writeRun{client: due, order: byVirtualTime}
}

// peek returns the result of the next pop.
func (b *backlog) peek() *Write { return b.selectRun().client.writes[0].Write }

func (b *backlog) pop() *Write {
	b.run = b.selectRun()
	q := b.run.client
	queued := q.writes[0]
	if b.run.order == byAge {
		b.ageCredit -= (ageShareDivisor - 1) * queued.sizeBytes
	} else {
		b.chargeClient(q, queued.sizeBytes)
	}
	b.run.sizeBytes += queued.sizeBytes
	b.writeCount--
	heap.Pop(&q.writes)
	b.updateClient(q)
	b.closeGroup(queued)
	return queued.Write
}

// chargeClient always advances the virtual time, so that a stream of new clients starves no other.
func (b *backlog) chargeClient(q *clientQueue, sizeBytes int) {
	b.virtualTime += int64(sizeBytes/b.writeCount) + 1
	if b.run.sizeBytes == 0 {
		b.virtualTime = max(b.virtualTime, q.virtualTime)
	}
	q.virtualTime += int64(sizeBytes)
	b.ageCredit = min(b.ageCredit+sizeBytes, ageShareDivisor*runBytes)
}

// remove moves the writes that isMatch accepts to removed. They count as served, so that canceling gains a client nothing.
func (b *backlog) remove(isMatch func(*Write) bool, removed *[]*Write) {
	for _, entry := range slices.Clone(b.clients[byVirtualTime].entries) {
		q, start := entry.client, len(*removed)
		q.writes = slices.DeleteFunc(q.writes, func(queued queuedWrite) bool {
			isRemoved := moveIfMatching(queued.Write, isMatch, removed)
			if isRemoved {
				b.closeGroup(queued)
			}
			return isRemoved
		})
		if len(*removed) == start {
			continue
		}
		heap.Init(&q.writes)
		q.virtualTime += int64(sumBytes((*removed)[start:]))
		b.writeCount -= len(*removed) - start
		b.updateClient(q)
	}
}

// writeOrder is the position of a group among those of its client.
type writeOrder struct {
	startMilliseconds int64
	// submission counts from 1, in the order of backlog.push.
	submission uint64
}

type queuedWrite struct {
	*Write
	writeOrder
	// groupOffset is the size of the earlier writes of its group.
	groupOffset int
}

func (w queuedWrite) Precedes(other queuedWrite) bool {
	switch {
	case w.startMilliseconds != other.startMilliseconds:
		return w.startMilliseconds < other.startMilliseconds
	case w.submission != other.submission:
		return w.submission < other.submission
	}
	return w.groupOffset < other.groupOffset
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
