package transport

import (
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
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

	// waiter is stream, or nil if it has no such method.
	waiter platform.InputWaiter

	// storage is nil while waiter waits for a frame, so the active connections share a few buffers that stay in the processors' caches.
	storage *buffer.Buffer
	// isBurst is true if storage is a burst buffer, or if the next fill replaces it with one.
	isBurst bool
	// unread is a part of storage, and its capacity reaches to the end of that.
	unread []byte
}

func newStreamReader(stream io.Reader) streamReader {
	waiter, _ := stream.(platform.InputWaiter)
	return streamReader{stream: stream, waiter: waiter}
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
		r.releaseStorage()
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
		r.releaseStorage()
		if r.waiter != nil {
			if err := r.waiter.WaitForInput(); err != nil {
				return err
			}
		}
	case wasFilled:
		r.borrowBurstBuffer()
	}
	sizeBytes, previous := readBufferBytes, r.storage
	if r.isBurst {
		sizeBytes = burstBufferBytes
	}
	if previous == nil || len(previous.Bytes) != sizeBytes {
		r.storage = buffer.Get(sizeBytes)
	}
	keptBytes := copy(r.storage.Bytes, r.unread)
	if previous != r.storage {
		previous.Release()
	}
	count, err := r.stream.Read(r.storage.Bytes[keptBytes:])
	r.unread = r.storage.Bytes[: keptBytes+count : sizeBytes]
	if count > 0 {
		return nil
	}
	return err
}

// borrowBurstBuffer reports whether the next fill uses a burst buffer, provided that a byte is unread.
func (r *streamReader) borrowBurstBuffer() bool {
	r.isBurst = r.isBurst || r.burstBuffers != nil && r.burstBuffers.TryAcquire(1)
	return r.isBurst
}

// releaseStorage drops the unread bytes.
func (r *streamReader) releaseStorage() {
	r.storage.Release()
	r.storage, r.unread = nil, nil
	if r.isBurst {
		r.isBurst = false
		r.burstBuffers.Release(1)
	}
}
