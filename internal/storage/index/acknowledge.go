package index

import (
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// CountWriters returns the number of distinct writers.
func (b *Builder) CountWriters() int {
	b.IndexQueued()
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return len(b.writers)
}

// CopyAcknowledgments makes Encode omit the rows of the requests that a record in one of others has acknowledged.
// No call of Add, Enqueue or Encode of b may run concurrently.
func (b *Builder) CopyAcknowledgments(others []*Builder) {
	b.IndexQueued()
	writers := slices.Collect(maps.Keys(b.writers))
	sequences := make([]uint64, len(writers))
	for _, other := range others {
		if other != b {
			other.raiseToAcknowledged(writers, sequences)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for position, digest := range writers {
		writer := b.writers[digest]
		writer.acknowledged = max(writer.acknowledged, sequences[position])
	}
}

// raiseToAcknowledged raises each of sequences to the acknowledged sequence of its writer.
func (b *Builder) raiseToAcknowledged(writers []record.Digest, sequences []uint64) {
	b.IndexQueued()
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for position, digest := range writers {
		if writer := b.writers[digest]; writer != nil {
			sequences[position] = max(sequences[position], writer.acknowledged)
		}
	}
}
