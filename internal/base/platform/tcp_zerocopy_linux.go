package platform

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSharedBytes is the size from which a buffer's pages are sent instead of a copy.
const minSharedBytes = 32 << 10

// SharePages makes WriteBuffers send large buffers with MSG_ZEROCOPY. They must stay unchanged
// until the peer has read them.
func (c *tcpConn) SharePages() {
	var optionErr error
	err := c.raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1)
	})
	if err != nil || optionErr != nil {
		return
	}
	var control [128]byte
	c.writeCallback = func(descriptor uintptr) (isDone bool) {
		// The notifications are not needed, but take socket memory. The kernel merges consecutive ones.
		message := unix.Msghdr{Control: &control[0]}
		message.SetControllen(len(control))
		_, _, _ = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_ERRQUEUE)
		for c.writeErrno = 0; len(c.writeBuffers) > 0; {
			data := c.writeBuffers[0]
			flags := uintptr(unix.MSG_NOSIGNAL)
			if len(data) >= minSharedBytes {
				flags |= unix.MSG_ZEROCOPY
			}
			if len(c.writeBuffers) > 1 {
				flags |= unix.MSG_MORE
			}
			var count uintptr
			count, _, c.writeErrno = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxTransferBytes)), flags, 0, 0)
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
