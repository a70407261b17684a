package filesystem

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const hugePageBytes = 2 << 20

// Allocate gives an empty file on tmpfs huge pages where the kernel allows that. A write
// to those takes a third of the time of an append. See journal/log-writer.md.
func (f *directFile) Allocate(sizeBytes int64) error {
	platform.PrepareToBlock()
	if existingBytes, err := f.Size(); err == nil && existingBytes == 0 && f.isInMemory {
		// The rest of this function allocates what is missing, and reports a lack of space.
		_ = f.call("allocate", func(descriptor int) error { return allocateHugePages(descriptor, sizeBytes-sizeBytes%hugePageBytes) })
	}
	return f.allocateBlocks(sizeBytes)
}

// allocateHugePages extends a file on tmpfs to sizeBytes, a multiple of hugePageBytes. It needs Linux 6.1.
func allocateHugePages(descriptor int, sizeBytes int64) error {
	// MADV_COLLAPSE needs a mapping that is aligned like the file. A short one adds little to the resident memory.
	region, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(region) }() // It fails only for memory that was not mapped.
	aligned := region[-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes:][:hugePageBytes]
	for offset := int64(0); offset < sizeBytes; offset += hugePageBytes {
		// The loop outlasts the processors that a single call adds, and would then starve the other tasks.
		platform.PrepareToBlock()
		// MADV_COLLAPSE skips a range without any page.
		if _, err := unix.Pwrite(descriptor, []byte{0}, offset+hugePageBytes-1); err != nil {
			return err
		}
		if _, err := unix.MmapPtr(descriptor, offset, unsafe.Pointer(&aligned[0]), hugePageBytes, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
			return err
		}
		if err := unix.Madvise(aligned, unix.MADV_COLLAPSE); err != nil {
			return err
		}
	}
	return nil
}
