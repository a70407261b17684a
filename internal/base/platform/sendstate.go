package platform

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// DefaultRetransmissionLimit is where the backoff of TCP's retransmissions ends.
const DefaultRetransmissionLimit = 2 * time.Minute

// SendState describes the outgoing half of a socket.
type SendState struct {
	// AcknowledgedBytes is the total that the peer's kernel has acknowledged.
	AcknowledgedBytes uint64
	// BacklogBytes were written and are not acknowledged.
	BacklogBytes int
	// MinRoundTrip excludes the time in queues.
	MinRoundTrip time.Duration
	// IsWindowOpen is false if the peer accepts no more bytes, or if the kernel does not tell.
	IsWindowOpen bool
}

// Socket is the TCP socket of a connection. Its methods are safe beside a read or write.
// Two values for one connection are equal.
type Socket struct{ conn net.Conn }

// FindConnSocket returns the socket of conn, unless conn is simulated.
func FindConnSocket(conn Conn) (socket Socket, isFound bool) {
	if found := findSocket(conn); found != nil {
		return Socket{found.Conn}, true
	}
	return Socket{}, false
}

// MeasureMinRoundTrip returns the shortest round trip that the kernel has seen on conn, or zero if it does not tell.
func MeasureMinRoundTrip(conn Conn) time.Duration {
	if socket, isFound := FindConnSocket(conn); isFound {
		return socket.MeasureSendState().MinRoundTrip
	}
	return 0
}

// NewSocket returns the socket of a TCP connection, with or without TLS.
func NewSocket(conn net.Conn) Socket {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	return Socket{conn}
}

// IsLocal reports whether both ends have the same IP address, so that no packet leaves the host.
func (s Socket) IsLocal() bool {
	local, hasLocal := s.conn.LocalAddr().(*net.TCPAddr)
	remote, hasRemote := s.conn.RemoteAddr().(*net.TCPAddr)
	return hasLocal && hasRemote && local.IP.Equal(remote.IP)
}

// controlDescriptor calls control unless s is closed.
func (s Socket) controlDescriptor(control func(descriptor uintptr)) {
	if conn, hasDescriptor := s.conn.(syscall.Conn); hasDescriptor {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}
