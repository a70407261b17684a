package batcher

import "container/heap"

// clientHeap orders the clients that have writes in a backlog. It implements heap.Interface like minHeap.
type clientHeap struct {
	order   clientOrder
	entries []clientEntry
}

// clientEntry holds the keys of a client, so that ordering the heap reads no queue.
type clientEntry struct {
	client     *clientQueue
	time       int64
	submission uint64
}

func (h *clientHeap) buildEntry(q *clientQueue) clientEntry {
	entry := clientEntry{q, q.virtualTime, q.writes[0].submission}
	if h.order == byAge {
		entry.time = q.writes[0].startMilliseconds
	}
	return entry
}

func (h *clientHeap) add(q *clientQueue) {
	q.heapIndexes[h.order] = len(h.entries)
	h.entries = append(h.entries, h.buildEntry(q))
	heap.Fix(h, len(h.entries)-1)
}

// update reads the keys of q again, or removes it if it has no writes.
func (h *clientHeap) update(q *clientQueue) {
	index := q.heapIndexes[h.order]
	if len(q.writes) == 0 {
		heap.Remove(h, index)
		return
	}
	h.entries[index] = h.buildEntry(q)
	heap.Fix(h, index)
}

func (h *clientHeap) Len() int { return len(h.entries) }
func (h *clientHeap) Push(any) { panic("batcher: call clientHeap.add") }

func (h *clientHeap) Less(i, j int) bool {
	a, b := &h.entries[i], &h.entries[j]
	if a.time != b.time {
		return a.time < b.time
	}
	return a.submission < b.submission
}

func (h *clientHeap) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.entries[i].client.heapIndexes[h.order] = i
	h.entries[j].client.heapIndexes[h.order] = j
}

func (h *clientHeap) Pop() any {
	last := len(h.entries) - 1
	h.entries[last] = clientEntry{}
	h.entries = h.entries[:last]
	return nil
}
