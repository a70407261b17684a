package buffer

import (
	"runtime"
	"sync"
	"weak"
)

// minFreeListBytes is the smallest capacity whose idle buffers all processors share. A sync.Pool keeps one per
// processor, which no other can take, so it would allocate nearly every buffer of a size that is seldom in use.
// A smaller buffer gains more from staying in its processor's cache. See journal/head-cost.md.
const minFreeListBytes = 1 << 20

// freeList holds the idle buffers of one size class. As in a sync.Pool, the second
// collection after its last use frees a buffer. It is safe for concurrent use.
type freeList struct {
	mutex sync.Mutex
	// recent were released after the last collection, and older before it.
	recent []*Buffer
	older  []weak.Pointer[Buffer]
}

var freeLists [len(pools)]freeList

func init() { ageAfterEachCollection() }

func ageAfterEachCollection() {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		for class := range freeLists {
			freeLists[class].ageBuffers()
		}
		ageAfterEachCollection()
	}, struct{}{})
}

func (l *freeList) ageBuffers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.older = l.older[:0]
	for _, b := range l.recent {
		l.older = append(l.older, weak.Make(b))
	}
	l.recent = nil
}

// takeBuffer returns the buffer that was released last, or nil.
func (l *freeList) takeBuffer() (b *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.recent) - 1; last >= 0 {
		b, l.recent[last] = l.recent[last], nil
		l.recent = l.recent[:last]
	}
	for last := len(l.older) - 1; b == nil && last >= 0; last-- {
		b, l.older = l.older[last].Value(), l.older[:last]
	}
	return b
}

func (l *freeList) addBuffer(b *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recent = append(l.recent, b)
}

// takeIdleBuffer returns a buffer of the size class that has capacity, or nil.
func takeIdleBuffer(class, capacity int) *Buffer {
	if capacity >= minFreeListBytes {
		return freeLists[class].takeBuffer()
	}
	b, _ := pools[class].Get().(*Buffer)
	return b
}

func addIdleBuffer(b *Buffer) {
	class, capacity := classifySize(len(b.storage))
	if capacity >= minFreeListBytes {
		freeLists[class].addBuffer(b)
	} else {
		pools[class].Put(b)
	}
}
