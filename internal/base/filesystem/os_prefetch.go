package filesystem

import (
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	// prefetchThreadLimit threads keep a device's queue full. More only contend for it.
	prefetchThreadLimit = 2
	// A probe of every range would slow cached reads by a tenth.
	probeInterval = 8
)

// prefetchSlots maps a device number to a channel that has one element per thread
// that submits reads to it. A hung device therefore blocks only its own readers.
var prefetchSlots sync.Map

// Prefetch implements Prefetcher.
func (f bufferedFile) Prefetch(ranges []rangeset.Range) {
	// A caller whose ranges are cached does not wait behind the others.
	if f.isProbablyCached(ranges) {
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

// isProbablyCached probes the last byte of one in probeInterval ranges. It also returns true
// if the filesystem cannot tell, like tmpfs.
func (f bufferedFile) isProbablyCached(ranges []rangeset.Range) bool {
	var probe [1]byte
	for group := range slices.Chunk(ranges, probeInterval) {
		if count, err := f.readOrPrefetch(probe[:], int64(group[len(group)-1].End-1)); err == nil && count < len(probe) {
			return false
		}
	}
	return true
}

func (f bufferedFile) findPrefetchSlots() (chan struct{}, error) {
	information, err := f.Stat()
	if err != nil {
		return nil, err
	}
	slots, _ := prefetchSlots.LoadOrStore(information.Sys().(*syscall.Stat_t).Dev, make(chan struct{}, prefetchThreadLimit))
	return slots.(chan struct{}), nil
}
