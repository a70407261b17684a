package index

import (
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// FindChunkRun returns a run of the file name that contains bounds. It need not be visible.
// It does not wait, so it misses queued batches, and finds nothing while a listing or a batch has the builder.
func (b *Builder) FindChunkRun(name string, bounds rangeset.Range) (run Run, isFound bool) {
	if !b.mutex.TryRLock() {
		return Run{}, false
	}
	defer b.mutex.RUnlock()
	if found := findContainingRun(b.tables[tableChunks].runs[name], bounds); found != nil {
		return found.Run, true
	}
	return Run{}, false
}

// findContainingRun may miss one of runs that overlap each other.
func findContainingRun(runs []*memoryRun, bounds rangeset.Range) *memoryRun {
	if position := searchEndAfter(runs, bounds.Start); position < len(runs) && runs[position].Range.Contains(bounds) {
		return runs[position]
	}
	return nil
}

// AppendChunks appends the records of r, which is in RAM, that overlap bounds and are visible in a log of visibleLength bytes.
func (r *Run) AppendChunks(entries []record.Entry, bounds rangeset.Range, visibleLength uint64) ([]record.Entry, error) {
	return r.appendEntries(entries, r.data, bounds, visibleLength)
}

// cachedRunOverheadBytes is the memory of a cached run without its encoding and its name.
const cachedRunOverheadBytes = 200

// ChunkRunCache finds recently read runs by file name and offset, without the catalog. It forgets a run
// that was not used while half of its memory was filled anew. It is safe for concurrent use.
type ChunkRunCache struct {
	limitBytes int

	mutex sync.RWMutex
	// Both generations hold each name's runs, which are sorted and disjoint.
	current, previous map[string][]*memoryRun
	currentBytes      int
}

// NewChunkRunCache returns an empty cache of at most about limitBytes.
func NewChunkRunCache(limitBytes int) *ChunkRunCache {
	return &ChunkRunCache{limitBytes: limitBytes, current: map[string][]*memoryRun{}}
}

// Find returns a run of the file name that contains bounds. It need not be visible, and its file may have been replaced.
func (c *ChunkRunCache) Find(name string, bounds rangeset.Range) (run Run, isFound bool) {
	c.mutex.RLock()
	found := findContainingRun(c.current[name], bounds)
	isCurrent := found != nil
	if !isCurrent {
		found = findContainingRun(c.previous[name], bounds)
	}
	c.mutex.RUnlock()
	if found == nil {
		return Run{}, false
	}
	if !isCurrent {
		c.Add(name, found.Run, found.data)
	}
	return found.Run, true
}

// Add replaces the runs that overlap run. encoded holds its verified bytes, and is nil for a run of a pack.
func (c *ChunkRunCache) Add(name string, run Run, encoded []byte) {
	run.data = encoded
	c.mutex.Lock()
	defer c.mutex.Unlock()
	runs := c.current[name]
	start := searchEndAfter(runs, run.Range.Start)
	end := start
	for ; end < len(runs) && runs[end].Range.Overlaps(run.Range); end++ {
		c.currentBytes -= len(name) + len(runs[end].data) + cachedRunOverheadBytes
	}
	c.current[name] = slices.Replace(runs, start, end, &memoryRun{Run: run})
	c.currentBytes += len(name) + len(encoded) + cachedRunOverheadBytes
	if c.currentBytes > c.limitBytes/2 {
		c.current, c.previous, c.currentBytes = map[string][]*memoryRun{}, c.current, 0
	}
}
