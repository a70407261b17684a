package platform

import "golang.org/x/sys/unix"

// MeasureBacklog returns the bytes that were written to conn and that its peer's kernel has not
// acknowledged, or 0 if conn is closed or is no socket. It is safe beside a read or write.
func MeasureBacklog(conn Conn) (sizeBytes int) {
	controlSocket(conn, func(descriptor uintptr) { sizeBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return sizeBytes
}

// LimitBacklog makes writes to conn wait while its backlog has about sizeBytes. It is only a hint.
func LimitBacklog(conn Conn, sizeBytes int) {
	// The kernel doubles the value.
	controlSocket(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, sizeBytes/2)
	})
}

// controlSocket calls control unless conn is closed or is no socket.
func controlSocket(conn Conn, control func(descriptor uintptr)) {
	if socket := findSocket(conn); socket != nil {
		_ = socket.raw.Control(control)
	}
}
