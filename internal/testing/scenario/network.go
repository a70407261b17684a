package scenario

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// sourceNetwork dials from a fixed IP address, by which proxies recognize the caller.
type sourceNetwork struct {
	platform.TCP
	// source is nil for a cluster without proxies.
	source net.Addr
	// tls is nil for a cluster without credentials.
	tls *tls.Config
	// isRedirected sends each connection to the proxy of its address.
	isRedirected bool
}

// Dial implements platform.Network.
func (n sourceNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout, LocalAddr: n.source, Control: deferPortSelection}
	dial := dialer.Dial
	if n.tls != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: n.tls}).Dial
	}
	if n.isRedirected {
		address = findProxyAddress(address)
	}
	conn, err := dial("tcp", address)
	return sourceConn{conn}, err
}

// deferPortSelection lets connections to different servers share a source port,
// as they do without a fixed source address.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // It is only an optimization.
	})
}

type sourceConn struct{ net.Conn }

// WriteBuffers implements platform.Conn.
func (c sourceConn) WriteBuffers(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(c.Conn)
	return err
}
