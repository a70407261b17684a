package platform

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSharedBytes is the size from which a buffer's pages are sent instead of a copy.
const minSharedBytes = 32 << 10

// SharePages makes WriteBuffers pass large buffers to the socket with vmsplice and splice. They
// must stay unchanged until the peer has read them.
func (c *tcpConn) SharePages() {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return
	}
	_, _ = unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, maxTransferBytes)
	runtime.AddCleanup(c, func(pipe [2]int) { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }, pipe)
	pipedBytes := 0
	c.writeCallback = func(descriptor uintptr) (isDone bool) {
		for c.writeErrno = 0; len(c.writeBuffers) > 0 || pipedBytes > 0; {
			var count uintptr
			if pipedBytes > 0 {
				count, _, c.writeErrno = unix.RawSyscall6(unix.SYS_SPLICE, uintptr(pipe[0]), 0, descriptor, 0, uintptr(pipedBytes), unix.SPLICE_F_NONBLOCK)
				if c.writeErrno != 0 {
					return c.writeErrno != unix.EAGAIN
				}
				pipedBytes -= int(count)
				continue
			}
			data := c.writeBuffers[0]
			if len(data) >= minSharedBytes {
				vector := unix.Iovec{Base: &data[0]}
				vector.SetLen(len(data))
				count, _, c.writeErrno = unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(pipe[1]), uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0)
				if c.writeErrno == 0 {
					pipedBytes = int(count)
				}
			} else {
				flags := uintptr(unix.MSG_NOSIGNAL)
				if len(c.writeBuffers) > 1 {
					flags |= unix.MSG_MORE
				}
				count, _, c.writeErrno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
			}
			if c.writeErrno != 0 {
				return c.writeErrno != unix.EAGAIN
			}
			if c.writeBuffers[0] = data[count:]; int(count) == len(data) {
				c.writeBuffers = c.writeBuffers[1:]
			}
		}
		return true
	}
}
