package filesystem

import "github.com/rivenmoor/chainstore/internal/base/rangeset"

// CachedFile is a File that is read through the page cache. Implementations are comparable.
type CachedFile interface {
	File
	// IsCached reports whether r, which is not empty, can be read without the device.
	// It neither blocks nor starts a device read.
	IsCached(r rangeset.Range) bool
	// ReadCached fills destination from offset and returns true if IsCached would.
	ReadCached(destination []byte, offset int64) bool
	// StartLoad submits device reads that bring ranges, which are not empty, into the page cache.
	// When wait returns, a few of them may still be in the device.
	StartLoad(ranges []rangeset.Range) (wait func() error)
}

// ReadUncached is file.ReadAt for a range that is not cached and whose neighbors are not needed.
func ReadUncached(file File, destination []byte, offset int64) (int, error) {
	if buffered, isBuffered := file.(interface {
		readUncached(destination []byte, offset int64) (int, error)
	}); isBuffered {
		return buffered.readUncached(destination, offset)
	}
	return file.ReadAt(destination, offset)
}
