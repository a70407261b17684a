package platform

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// One system call moves at most maxTransferBytes from maxTransferBuffers
	// buffers, because the runtime cannot preempt it.
	maxTransferBytes   = 512 << 10
	maxTransferBuffers = 1024
)

// tcpConn waits in the runtime's poller like a net.Conn, but makes its
// nonblocking calls with RawSyscall. With Syscall, each call wakes the runtime's
// monitor thread, which hands the processor to another thread if the call takes
// more than 20 µs. See journal/system-calls.md.
type tcpConn struct {
	net.Conn
	raw syscall.RawConn
	// connectDuration is zero for an accepted connection.
	connectDuration time.Duration

	// The callbacks are allocated once, and exchange their values through the fields.
	readCallback, writeCallback, tryWriteCallback func(descriptor uintptr) bool
	readBuffer                                    []byte
	readTarget                                    inputBuffer
	writeBuffers                                  [][]byte
	vectors                                       []unix.Iovec
	readCount, writeCount                         int
	readErrno, writeErrno                         syscall.Errno
}

func newTCPConn(conn net.Conn) *tcpConn {
	raw, _ := conn.(*net.TCPConn).SyscallConn() // Fails only for a nil connection.
	c := &tcpConn{Conn: conn, raw: raw}
	c.readCallback = c.readOnce
	c.writeCallback = c.writeUntilBlocked
	c.tryWriteCallback = func(descriptor uintptr) bool {
		c.writeUntilBlocked(descriptor)
		return true
	}
	return c
}

// measureRoundTrip returns the kernel's smoothed estimate.
func (c *tcpConn) measureRoundTrip() time.Duration {
	roundTrip := c.connectDuration
	controlSocket(c, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// DelayAcknowledgments makes the kernel hold the acknowledgment of the next request for a response. It is only a hint.
func DelayAcknowledgments(conn Conn) {
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

// isClosedByPeer reports whether the peer has ended its half of the connection, or reset it.
func (s Socket) isClosedByPeer() (isClosed bool) {
	s.controlDescriptor(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = readyCount > 0
	})
	return isClosed
}

func (c *tcpConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.readBuffer = buffer[:min(len(buffer), maxTransferBytes)]
	return c.readInto(nil)
}

// readInto implements recordSource. If target is nil, it reads into c.readBuffer.
func (c *tcpConn) readInto(target inputBuffer) (int, error) {
	c.readTarget = target
	err := c.raw.Read(c.readCallback)
	c.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.readErrno != 0:
		return 0, os.NewSyscallError("recvfrom", c.readErrno)
	case c.readCount == 0:
		return 0, io.EOF
	}
	return c.readCount, nil
}

func (c *tcpConn) readOnce(descriptor uintptr) (isDone bool) {
	if c.readTarget != nil {
		c.readBuffer = c.readTarget.reserveInput()
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&c.readBuffer[0])), uintptr(len(c.readBuffer)), 0, 0, 0)
	c.readCount = int(count)
	c.readErrno = errno
	if errno == unix.EAGAIN && c.readTarget != nil {
		c.readBuffer = nil
		c.readTarget.shrinkInput()
	}
	return errno != unix.EAGAIN
}

func (c *tcpConn) WriteBuffers(buffers [][]byte) error { return c.write(buffers, c.writeCallback) }

// Write is for crypto/tls.
func (c *tcpConn) Write(data []byte) (int, error) {
	err := c.WriteBuffers([][]byte{data})
	return c.writeCount, err
}

func (c *tcpConn) TryWrite(buffers [][]byte) (count int, needsFlush bool) {
	_ = c.write(buffers, c.tryWriteCallback) // The next WriteBuffers fails too.
	return c.writeCount, false
}

func (c *tcpConn) write(buffers [][]byte, callback func(descriptor uintptr) bool) error {
	c.writeBuffers = buffers
	c.writeCount = 0
	c.writeErrno = 0
	err := c.raw.Write(callback)
	c.writeBuffers = nil
	if err == nil && c.writeErrno != 0 {
		return os.NewSyscallError("sendmsg", c.writeErrno)
	}
	return err
}

func (c *tcpConn) writeUntilBlocked(descriptor uintptr) (isDone bool) {
	for c.fillVectors() {
		message := unix.Msghdr{Iov: &c.vectors[0]}
		message.SetIovlen(len(c.vectors))
		result, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
		clear(c.vectors)
		c.writeErrno = errno
		if errno != 0 {
			return errno != unix.EAGAIN
		}
		count := int(result)
		for c.writeCount += count; len(c.writeBuffers) > 0 && count >= len(c.writeBuffers[0]); {
			count -= len(c.writeBuffers[0])
			c.writeBuffers = c.writeBuffers[1:]
		}
		if count > 0 {
			c.writeBuffers[0] = c.writeBuffers[0][count:]
		}
	}
	return true
}

// fillVectors describes the next transfer, and returns false if nothing is left.
func (c *tcpConn) fillVectors() bool {
	c.vectors = c.vectors[:0]
	remainingBytes := maxTransferBytes
	for _, buffer := range c.writeBuffers {
		if remainingBytes == 0 || len(c.vectors) == maxTransferBuffers {
			break
		}
		if length := min(len(buffer), remainingBytes); length > 0 {
			vector := unix.Iovec{Base: &buffer[0]}
			vector.SetLen(length)
			c.vectors = append(c.vectors, vector)
			remainingBytes -= length
		}
	}
	return len(c.vectors) > 0
}
