package buffer

// Slice returns a buffer with one reference that shares b.Bytes[start:end], and retains b until it is released.
func (b *Buffer) Slice(start, end int) *Buffer {
	part := &Buffer{Bytes: b.Bytes[start:end], release: b.Retain().Release}
	part.referenceCount.Store(1)
	return part
}
