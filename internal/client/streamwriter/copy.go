package streamwriter

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// One processor copies less than a cluster stores, so up to maxCopyTasks share a part, with at least minCopyTaskBytes each.
	maxCopyTasks     = 4
	minCopyTaskBytes = 1 << 20
	// A chunk of copyChunkBytes is still in the processor's cache when its checksum is computed.
	copyChunkBytes = 256 << 10
)

// copyPayload fills the payload of p from the start of source, and sets its checksum.
func (p *part) copyPayload(runtime platform.Runtime, source []byte) {
	payload := p.payload.Bytes
	taskCount := min(max(len(payload)/minCopyTaskBytes, 1), maxCopyTasks)
	findStart := func(index int) int { return index * len(payload) / taskCount }
	var sums [maxCopyTasks]checksum.Sum
	platform.RunParallel(runtime, taskCount, taskCount, func(index int) {
		remaining := source[findStart(index):]
		for chunk := range slices.Chunk(payload[findStart(index):findStart(index+1)], copyChunkBytes) {
			remaining = remaining[copy(chunk, remaining):]
			sums[index] = sums[index].Extend(chunk)
		}
	})
	p.Checksum, p.hasChecksum = sums[0], true
	for index := 1; index < taskCount; index++ {
		p.Checksum = p.Checksum.Combine(sums[index], uint64(findStart(index+1)-findStart(index)))
	}
}
