package platform

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
)

// HandshakeLimiter bounds the handshakes of crypto/tls listeners as TLS.Listen bounds its own. Its
// queue is separate from that one, so its callers never wait ahead of the clients of the binary protocol.
type HandshakeLimiter struct{ queue handshakeQueue }

// NewHandshakeLimiter returns a limiter that any number of listeners may share.
func NewHandshakeLimiter() HandshakeLimiter {
	return HandshakeLimiter{newHandshakeQueue(runtime.GOMAXPROCS(0))}
}

// NewListener is tls.NewListener for a listener whose connections implement syscall.Conn. It modifies config.
func (q HandshakeLimiter) NewListener(inner net.Listener, config *tls.Config) net.Listener {
	config.GetConfigForClient = q.admit
	return tls.NewListener(queuedListener{inner}, config)
}

func (q HandshakeLimiter) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn, _ := hello.Conn.(*queuedConn)
	slot := q.queue.acquire()
	conn.slot.Store(&slot)
	if (Socket{conn}).isClosedByPeer() {
		return nil, errAbandonedHandshake
	}
	return nil, nil
}

type queuedListener struct{ net.Listener }

func (l queuedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, _ := conn.(socketConn)
	return &queuedConn{socketConn: socket}, nil
}

type socketConn interface {
	net.Conn
	syscall.Conn
}

// queuedConn releases its slot at the first write, or when it is closed after a failed handshake.
type queuedConn struct {
	socketConn
	slot atomic.Pointer[handshakeSlot]
}

// NetConn is like that of tls.Conn.
func (c *queuedConn) NetConn() net.Conn { return c.socketConn }

func (c *queuedConn) releaseSlot() {
	if slot := c.slot.Swap(nil); slot != nil {
		slot.release()
	}
}

func (c *queuedConn) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.socketConn.Write(data)
}

func (c *queuedConn) Close() error {
	c.releaseSlot()
	return c.socketConn.Close()
}
