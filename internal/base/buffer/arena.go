package buffer

import (
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
)

const (
	// arenaBytes holds a chain's uncommitted batches. Only the part that was used is resident.
	arenaBytes    = 48 << 20
	hugePageBytes = 2 << 20
	// A smaller buffer has too few pages to gain from the arena.
	minimumArenaBytes = 64 << 10
	// Below minArenaLimitBytes, full pools, the archiver and repair can need all of a server's memory. See journal/bugs/found-36.md.
	minArenaLimitBytes = 512 << 20
)

// arenaMemory is not on the heap, whose pages the runtime splits and returns.
var arenaMemory [arenaBytes + hugePageBytes]byte

var getArena = sync.OnceValue(func() *arena {
	memory := alignSlice(arenaMemory[:], hugePageBytes, arenaBytes)
	adviseHugePages(memory)
	return newArena(memory[:computeArenaBytes(resources.ReadLimits())])
})

// computeArenaBytes gives a process with little memory no arena, because the heap cannot use its idle pages.
func computeArenaBytes(limits resources.Limits) int {
	if limits.MemoryBytes < minArenaLimitBytes {
		return 0
	}
	return arenaBytes
}

// GetContiguous is Get for a short-lived buffer that is written with direct I/O. It prefers
// huge pages, which a device transfers in far fewer segments. See journal/huge-pages.md.
func GetContiguous(size int) *Buffer {
	if size >= minimumArenaBytes {
		if b := getArena().allocate(size); b != nil {
			return b
		}
	}
	return Get(size)
}

// arena divides a fixed region into buffers. It is safe for concurrent use.
type arena struct {
	memory []byte
	mutex  sync.Mutex
	free   rangeset.Set
}

func newArena(memory []byte) *arena {
	return &arena{memory: memory, free: rangeset.Set{{End: uint64(len(memory))}}}
}

// allocate takes the lowest free range that fits, or returns nil.
func (a *arena) allocate(size int) *Buffer {
	capacity := uint64(size+Alignment-1) / Alignment * Alignment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.IndexFunc(a.free, func(free rangeset.Range) bool { return free.Length() >= capacity })
	if index < 0 {
		return nil
	}
	taken := rangeset.Range{Start: a.free[index].Start, End: a.free[index].Start + capacity}
	a.free = a.free.Subtract(rangeset.Set{taken})
	b := &Buffer{Bytes: a.memory[taken.Start:taken.End:taken.End][:size], release: func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.free = a.free.Add(taken)
	}}
	b.referenceCount.Store(1)
	return b
}
