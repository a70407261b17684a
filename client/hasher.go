package client

import (
	"context"
	"crypto/sha256"
	"hash"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// minBackgroundHashBytes is the smallest buffer that is worth a task of its own.
const minBackgroundHashBytes = 256 << 10

// contentHasher computes the SHA-256 of a sequence of buffers. SHA-256 is serial and
// slower than a transfer, so it hashes one buffer while its owner fetches or stores
// others. It is not safe for concurrent use, and needs no cleanup.
type contentHasher struct {
	runtime platform.Runtime
	state   hash.Hash
	// sizeBytes counts the bytes that were added.
	sizeBytes uint64
	// isDisabled makes add only count, for content whose digest nobody needs.
	isDisabled bool
	// background has at most one task, which owns state. It is nil before the first.
	background *pipeline[*buffer.Buffer]
}

func newContentHasher(runtime platform.Runtime) *contentHasher {
	return &contentHasher{runtime: runtime, state: sha256.New()}
}

// add appends data, whose bytes must not change until its last reference is released.
func (h *contentHasher) add(data *buffer.Buffer) {
	h.waitUntilIdle()
	h.sizeBytes += uint64(len(data.Bytes))
	if h.isDisabled {
		return
	}
	if len(data.Bytes) < minBackgroundHashBytes {
		h.state.Write(data.Bytes)
		return
	}
	if h.background == nil {
		h.background = newPipeline(context.Background(), h.runtime, 2, func(hashed *buffer.Buffer) error {
			hashed.Release()
			return nil
		})
	}
	data.Retain()
	_ = h.background.submit(func(context.Context) (*buffer.Buffer, error) { // No task fails.
		h.state.Write(data.Bytes)
		return data, nil
	})
}

// computeSum returns the digest of everything that was added.
func (h *contentHasher) computeSum() SHA256 {
	h.waitUntilIdle()
	return SHA256(h.state.Sum(nil))
}

func (h *contentHasher) waitUntilIdle() {
	if h.background != nil {
		_ = h.background.drain() // No task fails.
	}
}
