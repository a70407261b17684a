package iouring

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	opcodePoll        = 6
	opcodeLinkTimeout = 15
	opcodeReceive     = 27
	receivePollFirst  = 1
)

// sharedRing serves every socket. One goroutine hands out its completions.
type sharedRing struct {
	*ring
	mutex   sync.Mutex
	waiters []*Waiter
}

var getSharedRing = sync.OnceValue(func() *sharedRing {
	r, err := newRing()
	if err != nil {
		return nil
	}
	shared := &sharedRing{ring: r, waiters: []*Waiter{nil}}
	go func() { _ = r.raw.Read(shared.dispatchCompletions) }()
	return shared
})

func (r *sharedRing) dispatchCompletions(uintptr) (isDone bool) {
	for head := r.completionHead.Load(); head != r.completionTail.Load(); {
		r.mutex.Lock()
		waiters := r.waiters
		r.mutex.Unlock()
		entry := r.completions[head%uint32(len(r.completions))]
		head++
		r.completionHead.Store(head)
		if entry.userData != 0 {
			waiters[entry.userData].results <- entry.result
		}
	}
	return false
}

// Waiter runs one socket operation at a time. This prototype never frees one.
type Waiter struct {
	ring    *sharedRing
	index   uint64
	results chan int32
	timeout unix.Timespec
	data    []byte
}

// NewWaiter returns nil if io_uring is not available.
func NewWaiter() *Waiter {
	r := getSharedRing()
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w := &Waiter{ring: r, index: uint64(len(r.waiters)), results: make(chan int32, 1)}
	r.waiters = append(r.waiters, w)
	return w
}

// Receive is recv(2). It returns -ECANCELED at the deadline.
func (w *Waiter) Receive(descriptor int, data []byte, isProbablyEmpty bool, deadline time.Time) int32 {
	w.data = data
	entry := submission{opcode: opcodeReceive, descriptor: int32(descriptor), address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data))}
	if isProbablyEmpty {
		entry.priority = receivePollFirst
	}
	return w.run(entry, deadline)
}

// WaitUntilWritable is poll(2).
func (w *Waiter) WaitUntilWritable(descriptor int, deadline time.Time) int32 {
	return w.run(submission{opcode: opcodePoll, descriptor: int32(descriptor), operationFlags: unix.POLLOUT}, deadline)
}

func (w *Waiter) run(entry submission, deadline time.Time) int32 {
	r := w.ring
	entry.userData = w.index
	r.mutex.Lock()
	tail, count := r.submissionTail.Load(), uint32(1)
	if !deadline.IsZero() {
		w.timeout = unix.NsecToTimespec(max(0, time.Until(deadline).Nanoseconds()))
		entry.flags |= flagLink
		r.submissions[(tail+1)%entryCount] = submission{opcode: opcodeLinkTimeout, address: uint64(uintptr(unsafe.Pointer(&w.timeout))), length: 1}
		count++
	}
	r.submissions[tail%entryCount] = entry
	r.submissionTail.Store(tail + count)
	_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(count), 0, 0, 0, 0)
	r.mutex.Unlock()
	if errno != 0 {
		panic(errno)
	}
	return <-w.results
}
