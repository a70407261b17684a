package index

import "github.com/rivenmoor/chainstore/internal/format/record"

// These estimate the RAM of a Builder, apart from names, block checksums and attributes.
const (
	recordCostBytes = 64
	runCostBytes    = 320
	keyCostBytes    = 96
	writerCostBytes = 160
)

// Size measures the content of a Builder.
type Size struct {
	RecordCount int
	// MemoryBytes is an estimate. The index file is smaller.
	MemoryBytes int
}

// Add returns the sum of s and other.
func (s Size) Add(other Size) Size {
	return Size{s.RecordCount + other.RecordCount, s.MemoryBytes + other.MemoryBytes}
}

// Reaches reports whether a field of s is at least that of limit.
func (s Size) Reaches(limit Size) bool {
	return s.RecordCount >= limit.RecordCount || s.MemoryBytes >= limit.MemoryBytes
}

// EstimateMaxSize returns what entries add to a Builder if each has a new run and a new writer.
func EstimateMaxSize(entries []record.Entry) Size {
	size := Size{RecordCount: len(entries)}
	for position := range entries {
		entry := &entries[position]
		size.MemoryBytes += recordCostBytes + 8*len(entry.Location.BlockChecksums) + len(entry.Attributes) + estimateRunBytes(entry) + writerCostBytes
		if entry.Key != (record.Digest{}) {
			size.MemoryBytes += keyCostBytes
		}
	}
	return size
}

// estimateRunBytes counts the name in the run's header, and as the key of its table.
func estimateRunBytes(first *record.Entry) int { return runCostBytes + 2*len(first.Name) }

// Size counts a queued batch with EstimateMaxSize. It does not wait for the mutex, which a listing can hold for long.
func (b *Builder) Size() Size { return Size{int(b.recordCount.Load()), int(b.memoryBytes.Load())} }

func (b *Builder) addMaxSize(entries []record.Entry) {
	size := EstimateMaxSize(entries)
	b.recordCount.Add(int64(size.RecordCount))
	b.memoryBytes.Add(int64(size.MemoryBytes))
}
