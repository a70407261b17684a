package batcher

import "time"

// These delays follow the measured commit latency of small batches, which is a sync and the
// chain's round trip. See journal/batching.md.
const (
	// A batch costs the chain as much CPU as about 10 small appends. So its first write waits for
	// others for lingerMultiple times that latency, up to maxLinger, if minLingerWrites are expected meanwhile.
	lingerMultiple  = 3
	maxLinger       = 5 * time.Millisecond
	minLingerWrites = 0.5
	// Beyond pipelineDepth, paceDivisor batches start per latency, at least minPaceInterval apart.
	// A write that waited for a commit instead would miss the sync that follows it.
	paceDivisor     = 8
	minPaceInterval = time.Millisecond
	// That ends when the oldest batch has taken overdueMultiple times the latency.
	overdueMultiple = 2
	// A batch passes each stage whole, so its writes wait for one another several times. It therefore starts
	// once it has 1 in shareDivisor of the uncommitted writes, but at least minShareWrites.
	shareDivisor   = 8
	minShareWrites = 24
)

// isPipelineFull needs mutex, like the other methods in this file.
func (b *Batcher) isPipelineFull() bool { return len(b.window)-b.largeBatchCount >= pipelineDepth }

// isCommittingOnTime needs a batch in the window.
func (b *Batcher) isCommittingOnTime() bool {
	return b.config.Runtime.Now().Sub(b.window[0].acceptedAt).Abs() < overdueMultiple*b.smallLatency
}

func (b *Batcher) computeBatchShare() int {
	return max(minShareWrites, b.uncommittedWriteCount/shareDivisor)
}

func (b *Batcher) hasBatchShare(queue *writeQueue) bool {
	return queue.countWrites() >= b.computeBatchShare()
}

// computeBatchDelay returns how much longer the small writes wait for a fuller batch, or a value that is not positive.
func (b *builder) computeBatchDelay(now time.Time) time.Duration {
	if b.isPipelineFull() {
		return max(b.smallLatency/paceDivisor, minPaceInterval) - now.Sub(b.lastSmallBatchTime).Abs()
	}
	next, linger := b.smallWrites.peekNext(), min(lingerMultiple*b.smallLatency, maxLinger)
	if next == nil || b.writers.estimateWriteCount(linger) < minLingerWrites {
		return 0
	}
	return linger - now.Sub(next.ArrivalTime).Abs()
}
