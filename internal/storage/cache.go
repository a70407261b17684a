package storage

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// maxCachedFiles leaves most of a limit of 4,096 descriptors to connections.
const maxCachedFiles = 256

// fileKey names a segment, or with a range one of its index files.
type fileKey struct {
	segment segment
	index   rangeset.Range
}

// fileCache keeps recently read files open for buffered reads.
type fileCache struct {
	fileSystem filesystem.FileSystem

	mutex sync.Mutex
	files *simplelru.LRU[fileKey, *sharedFile]
}

// sharedFile is closed when the cache and every reader have released it.
type sharedFile struct {
	filesystem.File
	referenceCount atomic.Int32
}

func (f *sharedFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // It was only read.
	}
}

func newFileCache(fileSystem filesystem.FileSystem) *fileCache {
	files, _ := simplelru.NewLRU(maxCachedFiles, func(_ fileKey, file *sharedFile) { file.release() }) // The size is valid.
	return &fileCache{fileSystem: fileSystem, files: files}
}

func (c *fileCache) acquire(key fileKey) (*sharedFile, error) {
	c.mutex.Lock()
	shared, isCached := c.files.Get(key)
	if isCached {
		shared.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if isCached {
		return shared, nil
	}
	path := key.segment.path()
	if !key.index.IsEmpty() {
		path = key.segment.indexPath(key.index)
	}
	file, err := c.fileSystem.Open(path, 0)
	if err != nil {
		return nil, err
	}
	shared = &sharedFile{File: file}
	shared.referenceCount.Store(2)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(key)
	c.files.Add(key, shared)
	return shared, nil
}

func (c *fileCache) readAt(key fileKey, destination []byte, offset uint64) error {
	_, err := retryTransient(func() (int, error) {
		file, err := c.acquire(key)
		if err != nil {
			return 0, err
		}
		defer file.release()
		return file.ReadAt(destination, int64(offset))
	})
	return err
}

func (c *fileCache) prefetch(key fileKey, ranges []rangeset.Range) {
	file, err := c.acquire(key)
	if err != nil {
		return
	}
	defer file.release()
	if prefetcher, canPrefetch := file.File.(filesystem.Prefetcher); canPrefetch {
		prefetcher.Prefetch(ranges)
	}
}

func (c *fileCache) invalidate(key fileKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(key)
}

func (c *fileCache) closeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Purge()
}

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
	for c.availableBytes -= len(data) + runOverheadBytes; c.availableBytes < 0 && c.runs.Len() > 0; {
		c.runs.RemoveOldest()
	}
}
