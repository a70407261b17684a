//go:build !linux

package platform

import "net"

// tcpConn uses only portable calls, because only clients run on these systems.
type tcpConn struct{ net.Conn }

func newTCPConn(conn net.Conn) *tcpConn { return &tcpConn{conn} }

func (c *tcpConn) WriteBuffers(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(c.Conn)
	return err
}

// TryWrite leaves every byte to WriteBuffers.
func (c *tcpConn) TryWrite([][]byte) (count int, needsFlush bool) { return 0, false }
