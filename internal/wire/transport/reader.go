package transport

import (
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// readBufferBytes lets one read system call return a whole 4 KiB append.
	readBufferBytes = 4864
	// A connection whose small frames arrive faster than they are read borrows a buffer of
	// burstBufferBytes, until it has caught up. A server lends at most maxBurstBufferCount.
	burstBufferBytes    = 64 << 10
	maxBurstBufferCount = 128
)

// streamReader buffers a stream like a bufio.Reader. An error is not kept, since the stream repeats a permanent one.
// It is not safe for concurrent use.
type streamReader struct {
	stream io.Reader
	// burstBuffers has a unit for each burst buffer that may be borrowed, or is nil.
	burstBuffers *semaphore.Weighted

	own []byte
	// burst replaces own unless it is nil.
	burst *buffer.Buffer
	// unread is a part of own or of burst, whose capacity reaches to the end of that.
	unread []byte
}

func newStreamReader(stream io.Reader) streamReader {
	return streamReader{stream: stream, own: make([]byte, readBufferBytes)}
}

func (r *streamReader) countBuffered() int { return len(r.unread) }

// peek returns the next sizeBytes, at most readBufferBytes, and does not consume them.
func (r *streamReader) peek(sizeBytes int) ([]byte, error) {
	for len(r.unread) < sizeBytes {
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
	return r.unread[:sizeBytes], nil
}

// peekFrame is peek for up to burstBufferBytes. It returns false after an error, or if it needs a burst buffer and gets none.
func (r *streamReader) peekFrame(sizeBytes int) (data []byte, isComplete bool) {
	if sizeBytes > readBufferBytes && !r.borrowBurstBuffer() {
		return nil, false
	}
	data, err := r.peek(sizeBytes)
	return data, err == nil
}

func (r *streamReader) discard(sizeBytes int) error {
	for len(r.unread) < sizeBytes {
		sizeBytes -= len(r.unread)
		r.unread = nil
		if err := r.fill(); err != nil {
			return err
		}
	}
	r.unread = r.unread[sizeBytes:]
	return nil
}

// Read bypasses the buffer for a large destination.
func (r *streamReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 && len(destination) >= readBufferBytes {
		r.returnBurstBuffer()
		return r.stream.Read(destination)
	}
	if _, err := r.peek(min(len(destination), 1)); err != nil {
		return 0, err
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// fill reads once, behind the unread bytes.
func (r *streamReader) fill() error {
	wasFilled := len(r.unread) == cap(r.unread)
	switch {
	case len(r.unread) == 0:
		r.returnBurstBuffer()
	case wasFilled:
		r.borrowBurstBuffer()
	}
	storage := r.own
	if r.burst != nil {
		storage = r.burst.Bytes
	}
	keptBytes := copy(storage, r.unread)
	count, err := r.stream.Read(storage[keptBytes:])
	r.unread = storage[:keptBytes+count]
	if count > 0 {
		return nil
	}
	return err
}

// borrowBurstBuffer reports whether the next fill uses a burst buffer, provided that a byte is unread.
func (r *streamReader) borrowBurstBuffer() bool {
	if r.burst == nil && r.burstBuffers != nil && r.burstBuffers.TryAcquire(1) {
		r.burst = buffer.Get(burstBufferBytes)
	}
	return r.burst != nil
}

// returnBurstBuffer drops the unread bytes.
func (r *streamReader) returnBurstBuffer() {
	r.unread = nil
	if r.burst != nil {
		r.burst.Release()
		r.burst = nil
		r.burstBuffers.Release(1)
	}
}
