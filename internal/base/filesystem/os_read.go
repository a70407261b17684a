package filesystem

import (
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// maxQueuedReadBytes is the size above which a thread per read is cheap in comparison.
	maxQueuedReadBytes = 128 << 10
	// readSlotTimeout bounds the delay that a slow disk adds to the reads of other disks.
	readSlotTimeout = 10 * time.Millisecond
)

// readSlots has one element per thread that waits for a small buffered read. Its capacity
// leaves most of the runtime's processors to runnable tasks.
var readSlots = make(chan struct{}, max(3, min(runtime.GOMAXPROCS(0), platform.MaxProcessorCount)*3/8))

// bufferedFile is read through the page cache.
//
// A blocked thread keeps its processor until the runtime notices, which limits a
// process to about 30,000 uncached reads per second. So a cache miss only starts
// the device read, and most tasks then wait in a queue instead of in the kernel.
// See journal/cold-reads.md.
type bufferedFile struct{ osFile }

func (f bufferedFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > maxQueuedReadBytes {
		return f.osFile.ReadAt(destination, offset)
	}
	count, err := f.readOrPrefetch(destination, offset)
	if err == nil && count == len(destination) {
		return count, nil
	}
	if err == nil {
		return f.awaitRead(destination, offset)
	}
	// This serves filesystems without RWF_NOWAIT.
	return f.osFile.ReadAt(destination, offset)
}

// readUncached starts the device read itself. A read that misses the page cache beside a cached
// page would make the kernel read ahead.
func (f bufferedFile) readUncached(destination []byte, offset int64) (int, error) {
	if len(destination) == 0 || len(destination) > maxQueuedReadBytes {
		return f.ReadAt(destination, offset)
	}
	_ = f.call("read", func(descriptor int) error { // It is only a hint.
		return unix.Fadvise(descriptor, offset, int64(len(destination)), unix.FADV_WILLNEED)
	})
	return f.awaitRead(destination, offset)
}

// awaitRead is ReadAt for a range that the device is already reading.
func (f bufferedFile) awaitRead(destination []byte, offset int64) (int, error) {
	select {
	case readSlots <- struct{}{}:
		defer func() { <-readSlots }()
	case <-time.After(readSlotTimeout):
	}
	return f.osFile.ReadAt(destination, offset)
}

// readOrPrefetch reads the cached prefix of a range, and starts to load the rest.
func (f bufferedFile) readOrPrefetch(destination []byte, offset int64) (count int, err error) {
	if offset < 0 { // To preadv2, -1 means the file position.
		return 0, unix.EINVAL
	}
	err = f.call("read", func(descriptor int) (err error) {
		count, err = unix.Preadv2(descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
		if errors.Is(err, unix.EAGAIN) || err == nil && count < len(destination) {
			return unix.Fadvise(descriptor, offset, int64(len(destination)), unix.FADV_WILLNEED)
		}
		return err
	})
	return count, err
}
