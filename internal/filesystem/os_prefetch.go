package filesystem

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/rangeset"
)

// prefetchThreadLimit threads keep a device's queue full. More only contend for it.
const prefetchThreadLimit = 2

// prefetchSlots maps a device number to a channel that has one element per thread
// that submits reads to it. A hung device therefore blocks only its own readers.
var prefetchSlots sync.Map

// Prefetch implements Prefetcher.
func (f bufferedFile) Prefetch(ranges []rangeset.Range) {
	// A caller whose ranges are cached does not wait behind the others.
	for len(ranges) > 0 && !f.needsDeviceRead(int64(ranges[0].End-1)) {
		ranges = ranges[1:]
	}
	if len(ranges) == 0 {
		return
	}
	slots, err := f.findPrefetchSlots()
	if err != nil {
		return
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	for _, r := range ranges {
		_ = f.call("prefetch", func(descriptor int) error { // ReadAt reports a failure.
			return unix.Fadvise(descriptor, int64(r.Start), int64(r.Length()), unix.FADV_WILLNEED)
		})
	}
}

// needsDeviceRead reports whether the byte at offset is known to be uncached.
func (f bufferedFile) needsDeviceRead(offset int64) bool {
	var probe [1]byte
	count, err := f.readOrPrefetch(probe[:], offset)
	return err == nil && count < len(probe)
}

func (f bufferedFile) findPrefetchSlots() (chan struct{}, error) {
	information, err := f.Stat()
	if err != nil {
		return nil, err
	}
	slots, _ := prefetchSlots.LoadOrStore(information.Sys().(*syscall.Stat_t).Dev, make(chan struct{}, prefetchThreadLimit))
	return slots.(chan struct{}), nil
}
