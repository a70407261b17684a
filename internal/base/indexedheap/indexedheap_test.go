package indexedheap

import (
	"container/heap"
	"math/rand/v2"
	"testing"
)

type entry struct{ key, heapIndex int }

func (e *entry) Precedes(other *entry) bool { return e.key < other.key }
func (e *entry) SetHeapIndex(index int)     { e.heapIndex = index }

func TestElementsStoreTheirIndexes(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var entries Heap[*entry]
		for range 200 {
			if len(entries) == 0 || random.IntN(3) > 0 {
				heap.Push(&entries, &entry{key: random.IntN(100)})
			} else if expected := entries[random.IntN(len(entries))]; heap.Remove(&entries, expected.heapIndex) != expected || expected.heapIndex != -1 {
				t.Fatalf("seed=%d: removed entry = %+v, expected it to be returned with index -1", seed, expected)
			}
			for index, actual := range entries {
				if actual.heapIndex != index || actual.Precedes(entries[0]) {
					t.Fatalf("seed=%d: entry at index %d = %+v, expected that index and a key of at least %d", seed, index, actual, entries[0].key)
				}
			}
		}
	}
}
