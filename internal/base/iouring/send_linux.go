package iouring

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const opcodeSend = 26

// SendMany sends messages[i] on descriptors[i] with one system call, and sets counts[i] to the
// bytes that the socket accepted at once.
func SendMany(descriptors []int, messages [][]byte, counts []int) {
	r := acquireRing()
	if r == nil {
		return
	}
	defer releaseRing(r)
	operations := make([]Operation, len(messages))
	tail := r.submissionTail.Load()
	for index, data := range messages {
		r.submissions[(tail+uint32(index))%entryCount] = submission{
			opcode: opcodeSend, descriptor: int32(descriptors[index]), address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data)),
			operationFlags: unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL, userData: uint64(index),
		}
	}
	r.submissionTail.Store(tail + uint32(len(messages)))
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(len(messages)), 0, 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	r.submissionTail.Store(tail + uint32(count))
	r.collectResults(operations[:count])
	runtime.KeepAlive(messages)
	for index := range operations {
		counts[index], _ = operations[index].Result()
	}
}
