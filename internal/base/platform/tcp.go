package platform

import (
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
func (TCP) Dial(address string, timeout time.Duration) (Conn, error) {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, err
	}
	return newTCPConn(conn), nil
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
