package spill

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
)

// Key is a key of a Map.
type Key = [keyBytes]byte

const (
	keyBytes = 16
	// A slot is a key and a little-endian value, which is zero if the slot is empty.
	slotBytes = keyBytes + 8
	// A bucket is read whole, and filled from its start.
	bucketBytes = 64 * slotBytes
)

// Map maps keys to values other than zero. It holds the first memoryLimit keys in
// memory, and the others in a hash table in its file, at 35 to 150 bytes each.
type Map struct {
	temporaryFile
	memoryLimit int
	values      map[Key]uint64

	seed maphash.Seed
	// bucketCount is zero or a power of 2. It doubles when a bucket overflows.
	bucketCount int64
	bucket      [bucketBytes]byte
}

// NewMap returns an empty map.
func NewMap(memoryLimit int) *Map {
	return &Map{memoryLimit: memoryLimit, values: map[Key]uint64{}}
}

// Get returns the value of key, or zero.
func (m *Map) Get(key Key) uint64 {
	value, isInMemory := m.values[key]
	if !isInMemory && m.bucketCount > 0 {
		_, value = m.findSlot(key)
	}
	return value
}

// Set stores value, which must not be zero.
func (m *Map) Set(key Key, value uint64) {
	if len(m.values) < m.memoryLimit || m.values[key] != 0 {
		m.values[key] = value
		return
	}
	if m.bucketCount == 0 {
		m.seed = maphash.MakeSeed()
		m.bucketCount = 1
		m.writeAt(make([]byte, bucketBytes), 0)
	}
	offset, _ := m.findSlot(key)
	for ; offset < 0; offset, _ = m.findSlot(key) {
		m.doubleBuckets()
	}
	m.writeAt(binary.LittleEndian.AppendUint64(key[:], value), offset)
}

// findSlot returns the offset and value of the slot of key, or else of the first empty
// slot of its bucket. The offset is negative if there is neither.
func (m *Map) findSlot(key Key) (offset int64, value uint64) {
	offset = int64(maphash.Comparable(m.seed, key)%uint64(m.bucketCount)) * bucketBytes
	m.readAt(m.bucket[:], offset)
	for slot := range slices.Chunk(m.bucket[:], slotBytes) {
		if value = binary.LittleEndian.Uint64(slot[keyBytes:]); value == 0 || Key(slot) == key {
			return offset, value
		}
		offset += slotBytes
	}
	return -1, 0
}

// doubleBuckets splits each bucket by the next bit of its keys' hashes.
func (m *Map) doubleBuckets() {
	for index := range m.bucketCount {
		m.readAt(m.bucket[:], index*bucketBytes)
		var halves [2][bucketBytes]byte
		var lengths [2]int
		for slot := range slices.Chunk(m.bucket[:], slotBytes) {
			if binary.LittleEndian.Uint64(slot[keyBytes:]) != 0 {
				half := maphash.Comparable(m.seed, Key(slot)) / uint64(m.bucketCount) % 2
				lengths[half] += copy(halves[half][lengths[half]:], slot)
			}
		}
		m.writeAt(halves[0][:], index*bucketBytes)
		m.writeAt(halves[1][:], (index+m.bucketCount)*bucketBytes)
	}
	m.bucketCount *= 2
}
