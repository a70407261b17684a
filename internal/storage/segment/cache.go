package segment

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// maxCachedFiles leaves most of a limit of 4,096 descriptors to connections.
const maxCachedFiles = 256

// FileKey names a segment, or with a range one of its index files.
type FileKey struct {
	Segment Segment
	Index   rangeset.Range
}

// Path is that of the file that k names.
func (k FileKey) Path() string {
	if k.Index.IsEmpty() {
		return k.Segment.Path()
	}
	return k.Segment.IndexPath(k.Index)
}

// FileCache keeps recently read files open for buffered reads.
type FileCache struct {
	mutex sync.Mutex
	files *simplelru.LRU[FileKey, *sharedFile]
	// invalidationCount keeps a file that was deleted while it was being opened out of the cache, where it would keep its space.
	invalidationCount uint64
}

// sharedFile is closed when the cache and every reader have released it.
type sharedFile struct {
	filesystem.File
	referenceCount atomic.Int32
	unpin          func()
}

func (f *sharedFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // It was only read.
		f.unpin()
	}
}

// NewFileCache returns an empty cache.
func NewFileCache() *FileCache {
	files, _ := simplelru.NewLRU(maxCachedFiles, func(_ FileKey, file *sharedFile) { file.release() }) // The size is valid.
	return &FileCache{files: files}
}

// acquireOpen returns nil if the file is not open.
func (c *FileCache) acquireOpen(key FileKey) (shared *sharedFile, invalidationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared, isOpen := c.files.Get(key)
	if isOpen {
		shared.referenceCount.Add(1)
	}
	return shared, c.invalidationCount
}

func (c *FileCache) acquire(requester diskqueue.Requester, key FileKey) (*sharedFile, error) {
	shared, invalidationCount := c.acquireOpen(key)
	if shared != nil {
		return shared, nil
	}
	d := key.Segment.Disk
	unpin := d.Pins.Add(key.Segment.ID)
	file, err := d.Queue.Open(requester, d.FileSystem, key.Path())
	if err != nil {
		unpin()
		return nil, err
	}
	shared = &sharedFile{File: file, unpin: unpin}
	shared.referenceCount.Store(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.invalidationCount == invalidationCount {
		shared.referenceCount.Add(1)
		c.files.Remove(key)
		c.files.Add(key, shared)
	}
	return shared, nil
}

// ReadAt fills destination from a file offset.
func (c *FileCache) ReadAt(requester diskqueue.Requester, key FileKey, destination []byte, offset uint64) error {
	_, err := c.readPrefix(requester, key, destination, offset)
	return err
}

func (c *FileCache) readPrefix(requester diskqueue.Requester, key FileKey, destination []byte, offset uint64) (count int, err error) {
	return disk.RetryTransient(func() (int, error) {
		file, err := c.acquire(requester, key)
		if err != nil {
			return 0, err
		}
		defer file.release()
		return key.Segment.Disk.Queue.ReadAt(requester, file.File, destination, int64(offset))
	})
}

// Load is diskqueue.Queue.Load. It returns the requester with which to call ReadAt for ranges.
func (c *FileCache) Load(requester diskqueue.Requester, key FileKey, ranges []rangeset.Range, readAheadEnd uint64) (diskqueue.Requester, error) {
	file, err := c.acquire(requester, key)
	if diskqueue.IsRefusal(err) {
		return requester, err
	}
	if err != nil {
		return requester, nil // ReadAt reports it.
	}
	defer file.release()
	isLoaded, err := key.Segment.Disk.Queue.Load(requester, file.File, ranges, readAheadEnd)
	if isLoaded {
		return diskqueue.Requester{Class: diskqueue.Live}, nil
	}
	return requester, err
}

// IsCached reports whether the file is open and the page cache has its range r. It starts no I/O.
func (c *FileCache) IsCached(key FileKey, r rangeset.Range) bool {
	shared, _ := c.acquireOpen(key)
	if shared == nil {
		return false
	}
	defer shared.release()
	cached, hasCache := shared.File.(filesystem.CachedFile)
	return hasCache && cached.IsCached(r)
}

// ReadCached fills destination from a file offset if IsCached would return true for that range.
func (c *FileCache) ReadCached(key FileKey, destination []byte, offset uint64) (isFilled bool) {
	shared, _ := c.acquireOpen(key)
	if shared == nil {
		return false
	}
	defer shared.release()
	cached, hasCache := shared.File.(filesystem.CachedFile)
	return hasCache && cached.ReadCached(destination, int64(offset))
}

// NewCachedReader returns a reader of a file whose reads fail unless ReadCached succeeds.
func (c *FileCache) NewCachedReader(key FileKey) io.ReaderAt { return cachedReader{c, key} }

var errNotCached = errors.New("the range is not in the page cache")

type cachedReader struct {
	files *FileCache
	key   FileKey
}

func (r cachedReader) ReadAt(destination []byte, offset int64) (int, error) {
	if !r.files.ReadCached(r.key, destination, uint64(offset)) {
		return 0, errNotCached
	}
	return len(destination), nil
}

// Invalidate makes the next read open the file again.
func (c *FileCache) Invalidate(key FileKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidationCount++
	c.files.Remove(key)
}

// CloseAll empties the cache.
func (c *FileCache) CloseAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Purge()
}
