package iouring

import (
	"errors"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	opcodeWriteVectors = 2
	opcodeSync         = 3
	flagLink           = 1 << 2
	// flagAsync leaves the operation to a worker of the kernel. Submitting a write in place saves
	// 8% of the CPU at low load, but can block on a frozen or hung filesystem, and so stop the process.
	flagAsync    = 1 << 4
	syncDataOnly = 1

	maxIdleRingCount = 8
)

var (
	idleRings = make(chan *ring, maxIdleRingCount)
	// isForbidden is true once the kernel has refused io_uring for a permanent reason.
	isForbidden atomic.Bool
)

// Operation is one system call.
type Operation struct {
	submission
	// vectors keeps the buffers reachable.
	vectors []unix.Iovec
	result  int32
}

// NewWrite returns pwritev2(2) of 1 to IOV_MAX buffers.
func NewWrite(descriptor int, buffers [][]byte, offset int64, flags uint32) Operation {
	vectors := make([]unix.Iovec, len(buffers))
	for index, data := range buffers {
		vectors[index].Base = unsafe.SliceData(data)
		vectors[index].SetLen(len(data))
	}
	return Operation{vectors: vectors, submission: submission{
		opcode: opcodeWriteVectors, flags: flagAsync, descriptor: int32(descriptor), offset: uint64(offset), length: uint32(len(vectors)), operationFlags: flags,
	}}
}

// NewSync returns fdatasync(2).
func NewSync(descriptor int) Operation {
	return Operation{submission: submission{opcode: opcodeSync, flags: flagAsync, descriptor: int32(descriptor), operationFlags: syncDataOnly}}
}

// Result returns what the system call returned.
func (o *Operation) Result() (count int, err error) {
	if o.result < 0 {
		return 0, syscall.Errno(-o.result)
	}
	return int(o.result), nil
}

// RunInOrder runs at most 128 operations, each only if the previous one succeeded completely, and
// returns when none is running. An operation that did not run fails with ECANCELED. That is each of
// them if the kernel is older than Linux 5.18, forbids io_uring, or lacks resources.
func RunInOrder(operations []Operation) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	for index := range operations {
		operation := &operations[index]
		operation.result = -int32(unix.ECANCELED)
		if len(operation.vectors) > 0 {
			pinner.Pin(&operation.vectors[0])
			operation.address = uint64(uintptr(unsafe.Pointer(&operation.vectors[0])))
		}
	}
	r := acquireRing()
	if r == nil {
		return
	}
	defer releaseRing(r)
	// The kernel completes an operation on the thread that submitted it, so no other goroutine may block that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	count, err := r.submit(operations)
	recordRefusal(err)
	r.collectResults(operations[:count])
}

// acquireRing returns nil if io_uring is not available.
func acquireRing() *ring {
	if isForbidden.Load() {
		return nil
	}
	select {
	case r := <-idleRings:
		return r
	default:
	}
	r, err := newRing()
	recordRefusal(err)
	return r
}

func releaseRing(r *ring) {
	select {
	case idleRings <- r:
	default:
		r.close()
	}
}

func recordRefusal(err error) {
	isTransient := errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EAGAIN)
	if err != nil && !isTransient {
		isForbidden.Store(true)
	}
}
