package filesystem

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	// loadStepBytes is the least size to which Linux usually truncates a prefetch.
	loadStepBytes = 128 << 10
	// A load waits for one step in awaitInterval. A device completes them nearly in order.
	awaitInterval = 8
	// prefetchThreadLimit threads keep a device's queue full. More only contend for it.
	prefetchThreadLimit = 2
)

// prefetchSlots maps a device number to a channel that has one element per thread
// that submits reads to it. A hung device therefore blocks only its own readers.
var prefetchSlots sync.Map

// IsCached implements CachedFile.
func (f bufferedFile) IsCached(r rangeset.Range) (isCached bool) {
	_ = f.call("read", func(descriptor int) error { // ReadAt reports a failure.
		var lastByte [1]byte
		isCached = readIfCached(descriptor, f.isInMemory, r, lastByte[:])
		return nil
	})
	return isCached
}

// ReadCached implements CachedFile.
func (f bufferedFile) ReadCached(destination []byte, offset int64) (isCached bool) {
	_ = f.call("read", func(descriptor int) error { // ReadAt reports a failure.
		isCached = readRangeIfCached(descriptor, f.isInMemory, destination, offset)
		return nil
	})
	return isCached
}

// ReadCachedDescriptor is CachedFile.ReadCached for a file that a library has opened.
func ReadCachedDescriptor(descriptor uintptr, destination []byte, offset int64) bool {
	return readRangeIfCached(int(descriptor), false, destination, offset)
}

func readRangeIfCached(descriptor int, isKnownInMemory bool, destination []byte, offset int64) bool {
	r := rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(len(destination))}
	return offset >= 0 && !r.IsEmpty() && readIfCached(descriptor, isKnownInMemory, r, destination)
}

// readIfCached fills suffix with the end of r if all of r is cached. Neither of its two calls
// suffices: cachestat counts pages that are still being read, and on recent kernels a read
// with RWF_NOWAIT starts the device. On a filesystem without RWF_NOWAIT any read can block,
// so nothing counts as cached there, unless it has no device.
func readIfCached(descriptor int, isKnownInMemory bool, r rangeset.Range, suffix []byte) bool {
	var status unix.Cachestat_t
	pageBytes := uint64(os.Getpagesize())
	pageCount := (r.End-1)/pageBytes - r.Start/pageBytes + 1
	queried := unix.CachestatRange{Off: r.Start, Len: r.Length()}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&queried)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	if errno == 0 && status.Cache < pageCount {
		return false
	}
	offset := int64(r.End) - int64(len(suffix))
	if !isKnownInMemory {
		count, err := readWithoutDevice(descriptor, suffix, offset, unix.RWF_NOWAIT)
		if !errors.Is(err, unix.EOPNOTSUPP) || !isInMemory(descriptor) {
			return err == nil && count == len(suffix)
		}
	}
	count, err := readWithoutDevice(descriptor, suffix, offset, 0)
	return err == nil && count == len(suffix)
}

// readWithoutDevice is preadv2 for a call that does not block. A short one is not announced to the
// runtime, since that wakes its monitor. See journal/system-calls.md.
func readWithoutDevice(descriptor int, destination []byte, offset int64, flags int) (int, error) {
	if len(destination) > maxQueuedReadBytes {
		return unix.Preadv2(descriptor, [][]byte{destination}, offset, flags)
	}
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	// The kernel takes the offset as its low and its high word, and ignores the latter if a word has 64 bits.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), uintptr(flags))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// isInMemory reports whether a file is on tmpfs. Only such files have seals, and unlike statfs, that question never reaches a disk.
func isInMemory(descriptor int) bool {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_GET_SEALS, 0)
	return err == nil
}

// StartLoad implements CachedFile.
func (f bufferedFile) StartLoad(ranges []rangeset.Range) (wait func() error) {
	var steps []rangeset.Range
	for _, r := range ranges {
		for start := r.Start; start < r.End; start += loadStepBytes {
			steps = append(steps, rangeset.Range{Start: start, End: min(start+loadStepBytes, r.End)})
		}
	}
	if err := f.submitReads(steps); err != nil {
		return func() error { return err }
	}
	return func() error { return f.waitForReads(steps) }
}

func (f bufferedFile) waitForReads(steps []rangeset.Range) error {
	var lastByte [1]byte
	for group := range slices.Chunk(steps, awaitInterval) {
		if _, err := f.osFile.ReadAt(lastByte[:], int64(group[len(group)-1].End-1)); err != nil {
			return err
		}
	}
	return nil
}

// submitReads waits for room in the device's queue, but not for the data. It does not
// trigger the kernel's read-ahead, which would load other files' blobs.
func (f bufferedFile) submitReads(ranges []rangeset.Range) error {
	slots, err := f.findPrefetchSlots()
	if err != nil {
		return err
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	f.prepareToBlock()
	return f.call("prefetch", func(descriptor int) error {
		for _, r := range ranges {
			_ = unix.Fadvise(descriptor, int64(r.Start), int64(r.Length()), unix.FADV_WILLNEED) // It is only a hint.
		}
		return nil
	})
}

func (f bufferedFile) findPrefetchSlots() (chan struct{}, error) {
	information, err := f.Stat()
	if err != nil {
		return nil, err
	}
	slots, _ := prefetchSlots.LoadOrStore(information.Sys().(*syscall.Stat_t).Dev, make(chan struct{}, prefetchThreadLimit))
	return slots.(chan struct{}), nil
}
