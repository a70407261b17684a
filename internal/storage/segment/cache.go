package segment

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// maxCachedFiles leaves most of a limit of 4,096 descriptors to connections.
const maxCachedFiles = 256

// FileKey names a segment, or with a range one of its index files.
type FileKey struct {
	Segment Segment
	Index   rangeset.Range
}

// FileCache keeps recently read files open for buffered reads.
type FileCache struct {
	mutex sync.Mutex
	files *simplelru.LRU[FileKey, *sharedFile]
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

// NewFileCache returns an empty cache.
func NewFileCache() *FileCache {
	files, _ := simplelru.NewLRU(maxCachedFiles, func(_ FileKey, file *sharedFile) { file.release() }) // The size is valid.
	return &FileCache{files: files}
}

func (c *FileCache) acquire(key FileKey) (*sharedFile, error) {
	c.mutex.Lock()
	shared, isCached := c.files.Get(key)
	if isCached {
		shared.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if isCached {
		return shared, nil
	}
	path := key.Segment.Path()
	if !key.Index.IsEmpty() {
		path = key.Segment.IndexPath(key.Index)
	}
	file, err := key.Segment.Disk.FileSystem.Open(path, 0)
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

// ReadAt fills destination from a file offset.
func (c *FileCache) ReadAt(key FileKey, destination []byte, offset uint64) error {
	_, err := disk.RetryTransient(func() (int, error) {
		file, err := c.acquire(key)
		if err != nil {
			return 0, err
		}
		defer file.release()
		return file.ReadAt(destination, int64(offset))
	})
	return err
}

func (c *FileCache) prefetch(key FileKey, ranges []rangeset.Range) {
	file, err := c.acquire(key)
	if err != nil {
		return
	}
	defer file.release()
	if prefetcher, canPrefetch := file.File.(filesystem.Prefetcher); canPrefetch {
		prefetcher.Prefetch(ranges)
	}
}

// Invalidate makes the next read open the file again.
func (c *FileCache) Invalidate(key FileKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(key)
}

// CloseAll empties the cache.
func (c *FileCache) CloseAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Purge()
}
