// Package buffer provides pooled, reference-counted byte buffers that are
// aligned for direct I/O.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment is the address alignment of every buffer of at least that size.
const Alignment = 4096

const (
	minimumCapacity = 256
	// classBits gives 4 size classes per power of two, so a buffer wastes at
	// most a fifth of its capacity.
	classBits = 2
)

var pools [64 << classBits]sync.Pool

// Buffer is a byte slice that returns to its pool when the last reference is
// released. A buffer from Get that is never released is garbage collected.
type Buffer struct {
	// Bytes may be resliced by the holder of the only reference.
	Bytes []byte

	// A buffer has either storage, which returns to a pool, or release. A borrowed one has neither.
	storage        []byte
	release        func()
	referenceCount atomic.Int32
}

// Get returns a buffer of size bytes with arbitrary content and one reference.
func Get(size int) *Buffer {
	class, capacity := classifySize(size)
	b := takeIdleBuffer(class, capacity)
	if b == nil {
		b = &Buffer{storage: allocateAligned(capacity)}
	}
	b.Bytes = b.storage[:size]
	b.referenceCount.Store(1)
	return b
}

// Copy returns a buffer that holds a copy of data.
func Copy(data []byte) *Buffer {
	b := Get(len(data))
	copy(b.Bytes, data)
	return b
}

// Retain adds a reference and returns b.
func (b *Buffer) Retain() *Buffer {
	b.referenceCount.Add(1)
	return b
}

// Borrow returns a buffer for data that its caller does not own. It is neither retained nor released. See Share.
func Borrow(data []byte) *Buffer { return &Buffer{Bytes: data} }

// Share returns one reference to the content of b: a copy if b is borrowed, and nil if b is nil.
func (b *Buffer) Share() *Buffer {
	switch {
	case b == nil:
		return nil
	case b.storage == nil && b.release == nil:
		return Copy(b.Bytes)
	}
	return b.Retain()
}

// Release drops a reference. It does nothing if b is nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count == 0 && b.release != nil:
		b.Bytes = nil
		b.release()
	case count == 0:
		b.Bytes = nil
		addIdleBuffer(b)
	case count < 0:
		panic("buffer: Release without a reference")
	}
}

func classifySize(size int) (class, capacity int) {
	last := max(size, minimumCapacity) - 1
	shift := bits.Len(uint(last)) - classBits - 1
	steps := last >> shift
	return shift<<classBits + steps - 1<<classBits, (steps + 1) << shift
}

func allocateAligned(capacity int) []byte {
	if capacity < Alignment {
		return make([]byte, capacity)
	}
	// The runtime aligns whole pages, but does not promise it.
	pages := make([]byte, (capacity+Alignment-1)/Alignment*Alignment)
	if uintptr(unsafe.Pointer(unsafe.SliceData(pages)))%Alignment == 0 {
		return pages[:capacity:capacity]
	}
	return alignSlice(make([]byte, capacity+Alignment), Alignment, capacity)
}

// alignSlice returns the first length bytes of storage whose address alignment divides.
func alignSlice(storage []byte, alignment uintptr, length int) []byte {
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(storage))) % alignment)
	return storage[start : start+length : start+length]
}
