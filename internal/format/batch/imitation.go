package batch

import "encoding/binary"

// offsetStart is the offset of the log offset in a header.
const offsetStart = 32

// FindSafeOffset returns the lowest aligned log offset, from b.Offset on, at which no block of b
// after the first passes PeekLength. A scan resumes at such a block after a damaged header,
// so it would take a client's bytes for a batch.
//
// Those blocks do not depend on the offset of b, and each excludes at most one offset. The
// result therefore exceeds b.Offset by less than the length of b.
func (b *Batch) FindSafeOffset() uint64 {
	isExcluded := map[uint64]bool{}
	for start := Alignment; start < len(b.Bytes); start += Alignment {
		block := b.Bytes[start:]
		// Most blocks end here, without the cost of an error.
		if string(block[:len(magicAndVersion)]) != magicAndVersion {
			continue
		}
		namedOffset := binary.LittleEndian.Uint64(block[offsetStart:])
		if _, err := PeekLength(block, b.Log, namedOffset); err == nil {
			isExcluded[namedOffset-uint64(start)] = true
		}
	}
	offset := b.Offset
	for isExcluded[offset] {
		offset += Alignment
	}
	return offset
}
