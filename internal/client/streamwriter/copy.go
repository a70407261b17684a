package streamwriter

import (
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// One processor copies less than a cluster stores, so up to maxCopyTasks share a part, one for each copyTaskBytes.
	maxCopyTasks  = 8
	copyTaskBytes = 1 << 20
	// A chunk of copyChunkBytes is still in the processor's cache when its checksum is computed. The tasks
	// take one chunk at a time, so the caller does not wait for a task that gets its processor late.
	copyChunkBytes = 256 << 10
)

var copyChunkShift = checksum.NewShift(copyChunkBytes)

// copyPayload fills the payload of p from the start of source, and sets its checksum.
func (p *part) copyPayload(runtime platform.Runtime, source []byte) {
	payload := p.payload.Bytes
	sums := make([]checksum.Sum, len(payload)/copyChunkBytes)
	copyChunk := func(index int) {
		chunk := payload[index*copyChunkBytes:][:copyChunkBytes]
		copy(chunk, source[index*copyChunkBytes:])
		sums[index] = checksum.Compute(chunk)
	}
	if taskCount := min(len(payload)/copyTaskBytes, maxCopyTasks); taskCount > 1 {
		platform.RunParallel(runtime, len(sums), taskCount, copyChunk)
	} else {
		for index := range sums {
			copyChunk(index)
		}
	}
	var whole checksum.Sum
	for _, sum := range sums {
		whole = copyChunkShift.Combine(whole, sum)
	}
	restStart := len(sums) * copyChunkBytes
	copy(payload[restStart:], source[restStart:])
	p.Checksum, p.hasChecksum = whole.Extend(payload[restStart:]), true
}
