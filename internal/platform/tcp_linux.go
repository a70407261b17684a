package platform

import (
	"net"

	"golang.org/x/sys/unix"
)

// newNonblockingWrite returns a function that writes the prefix of buffers that conn
// accepts at once. It ignores errors, which the next blocking write reports.
func newNonblockingWrite(conn net.Conn) func(buffers [][]byte) (count int) {
	raw, _ := conn.(*net.TCPConn).SyscallConn() // Fails only for a nil connection.
	// The callback is allocated once, and exchanges its values through these variables.
	var pending [][]byte
	var writtenBytes int
	callback := func(descriptor uintptr) (isDone bool) {
		writtenBytes, _ = unix.Writev(int(descriptor), pending)
		return true
	}
	return func(buffers [][]byte) int {
		pending, writtenBytes = buffers, 0
		_ = raw.Write(callback)
		pending = nil
		return max(writtenBytes, 0)
	}
}
