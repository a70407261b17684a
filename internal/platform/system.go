package platform

import (
	"context"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// System is the Runtime of a real process.
type System struct{}

// Now implements Runtime.
func (System) Now() time.Time { return time.Now() }

// Go implements Runtime.
func (System) Go(task func()) { go task() }

// NewSignal implements Runtime.
func (System) NewSignal() Signal { return make(channelSignal, 1) }

// Uint64 implements Runtime with the ChaCha8 generator that the Go runtime
// seeds from the operating system.
func (System) Uint64() uint64 { return rand.Uint64() }

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s channelSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	var expiry <-chan time.Time
	if timeout != NoTimeout {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expiry = timer.C
	}
	select {
	case <-s:
		return true
	case <-expiry:
	case <-ctx.Done():
	}
	return false
}

// TCP is the operating system's Network, without encryption.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(address string) (Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpListener{listener}, nil
}

// Dial implements Network.
func (TCP) Dial(address string, timeout time.Duration) (Conn, error) {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, err
	}
	return newTCPConn(conn)
}

type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newTCPConn(conn)
}

type tcpConn struct {
	net.Conn
	raw syscall.RawConn
}

func newTCPConn(conn net.Conn) (Conn, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	return &tcpConn{conn, raw}, err
}

func (c *tcpConn) WriteBuffers(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(c.Conn)
	return err
}

func (c *tcpConn) TryWrite(buffers [][]byte) (count int) {
	_ = c.raw.Control(func(descriptor uintptr) {
		count, _ = unix.SendmsgBuffers(int(descriptor), buffers, nil, nil, unix.MSG_NOSIGNAL)
	})
	return max(count, 0)
}
