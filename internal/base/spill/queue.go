package spill

// Queue holds bytes in its file, and returns them in order. The zero value is empty.
type Queue struct {
	temporaryFile
	readOffset, writeOffset int64
}

// Write adds data.
func (q *Queue) Write(data []byte) {
	q.writeAt(data, q.writeOffset)
	q.writeOffset += int64(len(data))
}

// Read fills data with the next bytes.
func (q *Queue) Read(data []byte) {
	q.readAt(data, q.readOffset)
	q.readOffset += int64(len(data))
}

// Rewind makes Read start again at the first byte.
func (q *Queue) Rewind() { q.readOffset = 0 }

// Peek fills data with the bytes that follow the next offset ones, and removes none.
func (q *Queue) Peek(data []byte, offset int64) { q.readAt(data, q.readOffset+offset) }
