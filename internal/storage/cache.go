package storage

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// runKey stays valid when a segment is replaced.
type runKey struct {
	log                 cluster.EpochID
	extentStart, offset uint64
	checksum            checksum.Sum
}

// runCache holds verified runs, up to a total size.
type runCache struct {
	mutex          sync.Mutex
	runs           *simplelru.LRU[runKey, []byte]
	availableBytes int
}

// runOverheadBytes is the size of a cache entry without its run.
const runOverheadBytes = 200

func newRunCache(limitBytes int) *runCache {
	c := &runCache{availableBytes: limitBytes}
	c.runs, _ = simplelru.NewLRU(math.MaxInt, func(_ runKey, data []byte) { c.availableBytes += len(data) + runOverheadBytes }) // The size is valid.
	return c
}

func (c *runCache) get(key runKey) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runs.Get(key)
}

func (c *runCache) add(key runKey, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runs.Remove(key)
	c.runs.Add(key, data)
	c.availableBytes -= len(data) + runOverheadBytes
	for c.availableBytes < 0 && c.runs.Len() > 0 {
		c.runs.RemoveOldest()
	}
}
