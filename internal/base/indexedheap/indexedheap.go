// Package indexedheap implements heap.Interface for elements that store their index, as heap.Fix and heap.Remove need it.
package indexedheap

import "slices"

// Element is a pointer to an entry of a Heap.
type Element[T any] interface {
	// Precedes reports whether the element must be popped before other.
	Precedes(other T) bool
	// SetHeapIndex receives each new index of the element, and -1 at its removal.
	SetHeapIndex(index int)
}

// Heap is an argument for the functions of container/heap. It is not safe for concurrent use.
type Heap[T Element[T]] []T

// Len implements heap.Interface.
func (h Heap[T]) Len() int { return len(h) }

// Less implements heap.Interface.
func (h Heap[T]) Less(i, j int) bool { return h[i].Precedes(h[j]) }

// Swap implements heap.Interface.
func (h Heap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].SetHeapIndex(i)
	h[j].SetHeapIndex(j)
}

// Push implements heap.Interface.
func (h *Heap[T]) Push(value any) {
	element, _ := value.(T)
	element.SetHeapIndex(len(*h))
	*h = append(*h, element)
}

// Pop implements heap.Interface.
func (h *Heap[T]) Pop() any {
	last := len(*h) - 1
	element := (*h)[last]
	element.SetHeapIndex(-1)
	*h = slices.Delete(*h, last, last+1)
	return element
}
