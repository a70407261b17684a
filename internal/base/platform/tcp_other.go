//go:build !linux

package platform

import (
	"net"
	"time"
)

// tcpConn uses only portable calls, because only clients run on these systems.
type tcpConn struct {
	net.Conn
	// connectDuration is zero for an accepted connection.
	connectDuration time.Duration
}

func newTCPConn(conn net.Conn) *tcpConn { return &tcpConn{Conn: conn} }

func (c *tcpConn) measureRoundTrip() time.Duration { return c.connectDuration }

// DelayAcknowledgments does nothing.
func DelayAcknowledgments(Conn) {}

func (Socket) isClosedByPeer() bool { return false }

func (c *tcpConn) readInto(target inputBuffer) (int, error) { return c.Read(target.reserveInput()) }

func (c *tcpConn) WriteBuffers(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(c.Conn)
	return err
}

// TryWrite leaves every byte to WriteBuffers.
func (c *tcpConn) TryWrite([][]byte) (count int, needsFlush bool) { return 0, false }
