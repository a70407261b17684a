package platform

import (
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/iouring"
)

// ringConn is an accepted socket that waits in io_uring instead of the runtime's poller.
type ringConn struct {
	writer                      *tcpConn
	descriptor                  int
	readWaiter, writeWaiter     *iouring.Waiter
	readDeadline, writeDeadline time.Time
	isDrained                   bool
}

func newRingConn(conn *tcpConn) Conn {
	c := &ringConn{writer: conn, descriptor: -1, readWaiter: iouring.NewWaiter(), writeWaiter: iouring.NewWaiter()}
	if c.readWaiter == nil {
		return conn
	}
	_ = conn.raw.Control(func(descriptor uintptr) { c.descriptor, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if c.descriptor < 0 {
		return conn
	}
	_ = conn.Close()
	runtime.AddCleanup(c, func(descriptor int) { _ = unix.Close(descriptor) }, c.descriptor)
	return c
}

func convertResult(result int32) error {
	if result == -int32(unix.ECANCELED) {
		return os.ErrDeadlineExceeded
	}
	return &net.OpError{Op: "io_uring", Err: syscall.Errno(-result)}
}

func (c *ringConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if !c.isDrained {
		c.writer.readBuffer = buffer[:min(len(buffer), maxTransferBytes)]
		if c.writer.readOnce(uintptr(c.descriptor)) && c.writer.readErrno == 0 && c.writer.readCount > 0 {
			c.isDrained = c.writer.readCount < len(c.writer.readBuffer)
			return c.writer.readCount, nil
		}
	}
	result := c.readWaiter.Receive(c.descriptor, buffer, c.isDrained, c.readDeadline)
	c.isDrained = int(result) < len(buffer)
	switch {
	case result < 0:
		return 0, convertResult(result)
	case result == 0:
		return 0, io.EOF
	}
	return int(result), nil
}

func (c *ringConn) TryWrite(buffers [][]byte) (count int, needsFlush bool) {
	c.writer.writeBuffers, c.writer.writeCount = buffers, 0
	c.writer.writeUntilBlocked(uintptr(c.descriptor))
	return c.writer.writeCount, false
}

func (c *ringConn) WriteBuffers(buffers [][]byte) error {
	c.writer.writeBuffers, c.writer.writeErrno = buffers, 0
	for !c.writer.writeUntilBlocked(uintptr(c.descriptor)) {
		if result := c.writeWaiter.WaitUntilWritable(c.descriptor, c.writeDeadline); result < 0 {
			return convertResult(result)
		}
	}
	if c.writer.writeErrno != 0 {
		return c.writer.writeErrno
	}
	return nil
}

func (c *ringConn) Close() error { return unix.Shutdown(c.descriptor, unix.SHUT_RDWR) }

func (c *ringConn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	return nil
}

func (c *ringConn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	return nil
}
