package spill

import (
	"container/heap"
	"encoding/binary"
	"slices"
)

// One write transfers runBufferEntries, and one read up to runBufferBytes.
const (
	runBufferEntries = 256
	runBufferBytes   = 20 << 10
	// Each entry follows its length.
	lengthBytes = 2
)

// Format encodes entries in up to SizeBytes each, which is at most 16 KiB.
type Format[T any] struct {
	SizeBytes int
	Append    func(data []byte, entry *T) []byte
	Decode    func(data []byte) T
}

// Sorter is an external merge sort: call Add for each entry, then Sort, then Peek and
// Pop. It holds memoryLimit entries, and a buffer for each memoryLimit entries in its file.
type Sorter[T any] struct {
	temporaryFile
	format      Format[T]
	compare     func(a, b T) int
	memoryLimit int

	// entries are those in memory. After Sort, entries or runs is empty.
	entries   []T
	runs      runHeap[T]
	sizeBytes int64
}

// NewSorter returns an empty sorter.
func NewSorter[T any](format Format[T], compare func(a, b T) int, memoryLimit int) *Sorter[T] {
	return &Sorter[T]{format: format, compare: compare, memoryLimit: memoryLimit, runs: runHeap[T]{compare: compare}}
}

// Add inserts entry.
func (s *Sorter[T]) Add(entry T) {
	if len(s.entries) == s.memoryLimit {
		s.writeRun()
	}
	s.entries = append(s.entries, entry)
}

// writeRun moves the entries from memory to the end of the file.
func (s *Sorter[T]) writeRun() {
	slices.SortFunc(s.entries, s.compare)
	offset := s.sizeBytes
	var data []byte
	for entries := range slices.Chunk(s.entries, runBufferEntries) {
		data = data[:0]
		for index := range entries {
			start := len(data)
			data = s.format.Append(append(data, 0, 0), &entries[index])
			binary.LittleEndian.PutUint16(data[start:], uint16(len(data)-start-lengthBytes))
		}
		s.writeAt(data, s.sizeBytes)
		s.sizeBytes += int64(len(data))
	}
	s.runs.runs = append(s.runs.runs, &run[T]{offset: offset, end: s.sizeBytes})
	s.entries = s.entries[:0]
}

// Sort ends the input.
func (s *Sorter[T]) Sort() {
	if s.runs.Len() == 0 {
		slices.SortFunc(s.entries, s.compare)
		return
	}
	s.writeRun()
	s.entries = nil
	s.runs.runs = slices.DeleteFunc(s.runs.runs, func(r *run[T]) bool { return !s.advanceRun(r) })
	heap.Init(&s.runs)
}

// Peek returns the least entry, which is valid until Pop, or nil at the end and after a failure.
func (s *Sorter[T]) Peek() *T {
	switch {
	case len(s.entries) > 0:
		return &s.entries[0]
	case s.runs.Len() > 0 && s.err == nil:
		return &s.runs.runs[0].head
	}
	return nil
}

// Pop removes and returns the entry that Peek returned.
func (s *Sorter[T]) Pop() T {
	entry := *s.Peek()
	switch {
	case len(s.entries) > 0:
		s.entries = s.entries[1:]
	case s.advanceRun(s.runs.runs[0]):
		heap.Fix(&s.runs, 0)
	default:
		heap.Pop(&s.runs)
	}
	return entry
}

// run is a sorted range of the file.
type run[T any] struct {
	head T
	// unread is the part of buffer after head. It precedes the range from offset to end.
	buffer, unread []byte
	offset, end    int64
}

// advanceRun replaces r.head, and returns false at the end and after a failure.
func (s *Sorter[T]) advanceRun(r *run[T]) bool {
	if len(r.unread) < lengthBytes+s.format.SizeBytes && r.offset < r.end {
		if r.buffer == nil {
			r.buffer = make([]byte, runBufferBytes)
		}
		keptBytes := copy(r.buffer, r.unread)
		added := r.buffer[keptBytes:][:min(int64(len(r.buffer)-keptBytes), r.end-r.offset)]
		s.readAt(added, r.offset)
		r.offset += int64(len(added))
		r.unread = r.buffer[:keptBytes+len(added)]
	}
	if len(r.unread) == 0 || s.err != nil {
		return false
	}
	end := lengthBytes + int(binary.LittleEndian.Uint16(r.unread))
	r.head = s.format.Decode(r.unread[lengthBytes:end])
	r.unread = r.unread[end:]
	return true
}

// runHeap implements heap.Interface, ordered by the runs' heads.
type runHeap[T any] struct {
	runs    []*run[T]
	compare func(a, b T) int
}

func (h *runHeap[T]) Len() int           { return len(h.runs) }
func (h *runHeap[T]) Less(a, b int) bool { return h.compare(h.runs[a].head, h.runs[b].head) < 0 }
func (h *runHeap[T]) Swap(a, b int)      { h.runs[a], h.runs[b] = h.runs[b], h.runs[a] }
func (h *runHeap[T]) Push(value any)     { h.runs = append(h.runs, value.(*run[T])) }

func (h *runHeap[T]) Pop() any {
	last := h.runs[len(h.runs)-1]
	h.runs = h.runs[:len(h.runs)-1]
	return last
}
