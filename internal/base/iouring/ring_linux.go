package iouring

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and structures are the interface of io_uring_setup(2) and io_uring_enter(2).
const (
	setupSubmitAll    = 1 << 7 // Linux 5.18
	submissionsOffset = 0x10000000
)

type submission struct {
	opcode, flags   uint8
	_               uint16
	descriptor      int32
	offset, address uint64
	length          uint32
	operationFlags  uint32
	userData        uint64
	_               [3]uint64
}

type completion struct {
	userData uint64
	result   int32
	_        uint32
}

type parameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	submissionOffsets                       struct {
		head, tail, _, _, _, _, array uint32
		_                             [3]uint32
	}
	completionOffsets struct {
		head, tail, _, _, _, entries uint32
		_                            [4]uint32
	}
}

// entryCount also bounds the kernel's workers for one thread, some of which may wait for a hung disk.
const entryCount = 128

// ring is one io_uring instance. It is not safe for concurrent use.
type ring struct {
	file                           *os.File
	raw                            syscall.RawConn
	descriptor                     uintptr
	queueMemory, submissionMemory  []byte
	submissions                    []submission
	completions                    []completion
	submissionTail                 *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
}

func newRing() (*ring, error) {
	setup := parameters{flags: setupSubmitAll}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, entryCount, uintptr(unsafe.Pointer(&setup)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	// os.NewFile adds only a nonblocking descriptor to the poller, and a deadline fails unless it is there.
	nonblockingErr := unix.SetNonblock(int(descriptor), true)
	r := &ring{file: os.NewFile(descriptor, "io_uring"), descriptor: descriptor}
	r.raw, _ = r.file.SyscallConn() // Fails only for a nil file.
	if err := errors.Join(nonblockingErr, r.file.SetReadDeadline(time.Time{}), r.mapQueues(&setup)); err != nil {
		r.close()
		return nil, fmt.Errorf("set up io_uring: %w", err)
	}
	return r, nil
}

func (r *ring) mapQueues(setup *parameters) (err error) {
	mapMemory := func(offset int64, sizeBytes uint32) ([]byte, error) {
		return unix.Mmap(int(r.descriptor), offset, int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	if r.queueMemory, err = mapMemory(0, setup.submissionOffsets.array+4*setup.submissionCount); err != nil {
		return err
	}
	if r.submissionMemory, err = mapMemory(submissionsOffset, setup.submissionCount*uint32(unsafe.Sizeof(submission{}))); err != nil {
		return err
	}
	locate := func(offset uint32) unsafe.Pointer { return unsafe.Pointer(&r.queueMemory[offset]) }
	r.submissions = unsafe.Slice((*submission)(unsafe.Pointer(&r.submissionMemory[0])), setup.submissionCount)
	r.completions = unsafe.Slice((*completion)(locate(setup.completionOffsets.entries)), setup.completionCount)
	r.submissionTail = (*atomic.Uint32)(locate(setup.submissionOffsets.tail))
	r.completionHead = (*atomic.Uint32)(locate(setup.completionOffsets.head))
	r.completionTail = (*atomic.Uint32)(locate(setup.completionOffsets.tail))
	indexes := unsafe.Slice((*uint32)(locate(setup.submissionOffsets.array)), setup.submissionCount)
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	return nil
}

func (r *ring) close() {
	// Unmapping fails only for memory that was not mapped.
	_ = unix.Munmap(r.queueMemory)
	_ = unix.Munmap(r.submissionMemory)
	_ = r.file.Close()
}

// submit starts a prefix of operations, and returns its length. The call does not enter the
// runtime's system call state, because every operation is only queued for a worker.
func (r *ring) submit(operations []Operation) (count int, err error) {
	tail := r.submissionTail.Load()
	for index := range operations {
		entry := &r.submissions[(tail+uint32(index))%entryCount]
		*entry = operations[index].submission
		entry.userData = uint64(index)
		if index < len(operations)-1 {
			entry.flags |= flagLink
		}
	}
	r.submissionTail.Store(tail + uint32(len(operations)))
	result, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(len(operations)), 0, 0, 0, 0)
	if errno != 0 {
		r.submissionTail.Store(tail)
		return 0, os.NewSyscallError("io_uring_enter", errno)
	}
	r.submissionTail.Store(tail + uint32(result))
	return int(result), nil
}

// collectResults waits for submitted, which are all the operations in the ring.
func (r *ring) collectResults(submitted []Operation) {
	head := r.completionHead.Load()
	end := head + uint32(len(submitted))
	if err := r.raw.Read(func(uintptr) bool { return r.completionTail.Load() == end }); err != nil {
		// Returning would let the caller reuse memory that the kernel still reads.
		panic(fmt.Sprintf("iouring: wait for %d operations: %v", len(submitted), err))
	}
	for ; head != end; head++ {
		entry := r.completions[head%uint32(len(r.completions))]
		submitted[entry.userData].result = entry.result
	}
	r.completionHead.Store(end)
}
