package platform

import (
	"context"
	"net"
	"time"
)

// TCP is the operating system's Network, without encryption.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(address string) (Listener, error) {
	return listenTCP(address, func(conn *tcpConn) Conn { return conn })
}

// Dial implements Network.
func (t TCP) Dial(address string, timeout time.Duration) (Conn, error) {
	return t.connect(context.Background(), newDialer(timeout, timeout), address)
}

func (TCP) connect(ctx context.Context, d dialer, address string) (Conn, error) {
	socket, err := d.openSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	return socket, nil
}

type tcpListener struct {
	net.Listener
	wrapConn func(*tcpConn) Conn
}

func listenTCP(address string, wrapConn func(*tcpConn) Conn) (Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener, wrapConn}, nil
}

func (l tcpListener) Accept() (Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrapConn(newTCPConn(conn)), nil
}
