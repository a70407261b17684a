package iouring

import (
	"errors"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const opcodeRead = 22

// ErrUnavailable reports that a read was not started.
var ErrUnavailable = errors.New("io_uring is not available")

type readRequest struct {
	submission
	destination []byte
	result      chan int32
}

// Reader runs the reads of many goroutines on one ring, so that one system call starts several
// and no thread waits for them. A submission can block while a device's queue is full, so each
// device needs its own Reader. It is safe for concurrent use, and is never closed.
type Reader struct {
	ring *ring
	// freeSlots holds the indexes of the requests that are not in use.
	freeSlots chan uint64
	requests  [entryCount]readRequest

	mutex        sync.Mutex
	queuedCount  uint32
	isSubmitting bool
	// completionMutex guards the ring's completion queue.
	completionMutex sync.Mutex
}

// NewReader returns nil if io_uring is not available.
func NewReader() *Reader {
	r := &Reader{ring: acquireRing(), freeSlots: make(chan uint64, entryCount)}
	if r.ring == nil {
		return nil
	}
	for slot := range uint64(entryCount) {
		r.requests[slot].result = make(chan int32, 1)
		r.freeSlots <- slot
	}
	go func() {
		_ = r.ring.raw.Read(func(uintptr) bool {
			r.deliverResults()
			return false
		})
	}()
	return r
}

// ReadAt is pread(2) into a destination that is not empty.
func (r *Reader) ReadAt(descriptor int, destination []byte, offset int64) (count int, err error) {
	slot := <-r.freeSlots
	request := &r.requests[slot]
	request.destination = destination // This keeps it reachable and off the stack.
	r.submit(submission{
		opcode: opcodeRead, descriptor: int32(descriptor), offset: uint64(offset), userData: slot,
		address: uint64(uintptr(unsafe.Pointer(&destination[0]))), length: uint32(len(destination)),
	})
	result := <-request.result
	request.destination = nil
	r.freeSlots <- slot
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return int(result), nil
}

// submit queues entry. The goroutine that finds no other submitting submits for all.
func (r *Reader) submit(entry submission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tail := r.ring.submissionTail.Load()
	r.ring.submissions[tail%entryCount] = entry
	r.ring.submissionTail.Store(tail + 1)
	r.queuedCount++
	if r.isSubmitting {
		return
	}
	r.isSubmitting = true
	for r.queuedCount > 0 {
		count := r.queuedCount
		r.mutex.Unlock()
		submittedCount, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.ring.descriptor, uintptr(count), 0, 0, 0, 0)
		if errno != 0 {
			submittedCount = 0
			runtime.Gosched()
		}
		r.deliverResults()
		r.mutex.Lock()
		r.queuedCount -= uint32(submittedCount)
	}
	r.isSubmitting = false
}

func (r *Reader) deliverResults() {
	r.completionMutex.Lock()
	defer r.completionMutex.Unlock()
	for head := r.ring.completionHead.Load(); head != r.ring.completionTail.Load(); head++ {
		entry := r.ring.completions[head%uint32(len(r.ring.completions))]
		r.ring.completionHead.Store(head + 1)
		r.requests[entry.userData].result <- entry.result
	}
}
