package spill

import "cmp"

// Table maps keys to entries, all of which are in its file. It never reuses their space.
type Table[T any] struct {
	file    temporaryFile
	format  Format[T]
	indexes *Map
	count   uint64
}

// NewTable returns an empty table for entries of up to 255 bytes. It holds the locations of memoryLimit entries in memory.
func NewTable[T any](format Format[T], memoryLimit int) *Table[T] {
	return &Table[T]{format: format, indexes: NewMap(memoryLimit)}
}

func (t *Table[T]) locateSlot(index uint64) (slot []byte, offset int64) {
	slot = make([]byte, 1+t.format.SizeBytes)
	return slot, int64(index) * int64(len(slot))
}

// Set stores entry.
func (t *Table[T]) Set(key Key, entry *T) {
	slot, offset := t.locateSlot(t.count)
	slot[0] = byte(len(t.format.Append(slot[1:1], entry)))
	t.file.writeAt(slot, offset)
	t.count++
	t.indexes.Set(key, t.count)
}

// Get finds nothing after a failure.
func (t *Table[T]) Get(key Key) (entry T, isFound bool) {
	number := t.indexes.Get(key)
	if number == 0 {
		return entry, false
	}
	slot, offset := t.locateSlot(number - 1)
	t.file.readAt(slot, offset)
	if t.Err() != nil {
		return entry, false
	}
	return t.format.Decode(slot[1:][:slot[0]]), true
}

// Err returns the first I/O failure.
func (t *Table[T]) Err() error { return cmp.Or(t.file.Err(), t.indexes.Err()) }

// Close deletes the files. Only Err and Close may be called afterwards.
func (t *Table[T]) Close() {
	t.file.Close()
	t.indexes.Close()
}
