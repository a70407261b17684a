package network

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// Linux's retransmission timeout doubles between these bounds.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second
)

// packet is part of a stream, or its end if err is set.
type packet struct {
	data []byte
	// data is the part of the write whole that starts at offset.
	whole   []byte
	offset  int
	err     error
	arrival time.Duration
	// hasHadTurn means that arrival includes the time on the limited links.
	hasHadTurn bool
}

// Conn is one end of a connection. It implements platform.Conn.
type Conn struct {
	network *Network
	sockets *Sockets
	peer    *Conn

	unsent                []packet
	isTransmitting        bool
	retransmissionTimeout time.Duration
	// windowUsedBytes were written here and not yet read by the peer.
	windowUsedBytes int

	received [][]byte
	// receiveErr is returned once received is empty.
	receiveErr error
	isClosed   bool

	readable, writable          *scheduler.Signal
	readDeadline, writeDeadline time.Duration
}

func (s *Sockets) newConn() *Conn {
	n := s.host.network
	conn := &Conn{
		network: n, sockets: s, readable: n.scheduler.NewSignal(), writable: n.scheduler.NewSignal(),
		readDeadline: platform.NoTimeout, writeDeadline: platform.NoTimeout,
	}
	s.conns = append(s.conns, conn)
	return conn
}

// Host returns the host of this end.
func (c *Conn) Host() *Host { return c.sockets.host }

// Read implements platform.Conn.
func (c *Conn) Read(destination []byte) (int, error) {
	for len(c.received) == 0 || c.isClosed {
		if err := c.waitFor(c.readable, c.readDeadline, c.receiveErr); err != nil {
			return 0, err
		}
	}
	count := copy(destination, c.received[0])
	c.received[0] = c.received[0][count:]
	if len(c.received[0]) == 0 {
		c.received = slices.Delete(c.received, 0, 1)
	}
	c.peer.windowUsedBytes -= count
	c.peer.writable.Notify()
	return count, nil
}

// WriteBuffers implements platform.Conn.
func (c *Conn) WriteBuffers(buffers [][]byte) error {
	c.network.scheduler.ExitIfKilled()
	for c.windowUsedBytes >= c.network.WindowBytes || c.isClosed || c.getWriteError() != nil {
		if err := c.waitFor(c.writable, c.writeDeadline, c.getWriteError()); err != nil {
			return err
		}
	}
	data := bytes.Join(buffers, nil)
	c.windowUsedBytes += len(data)
	split := 0
	if len(data) > 1 && c.network.scheduler.Random.IntN(16) == 0 {
		split = 1 + c.network.scheduler.Random.IntN(len(data)-1)
		c.sendPacket(packet{data: data[:split], whole: data})
	}
	c.sendPacket(packet{data: data[split:], whole: data, offset: split})
	if c.network.OnWrite != nil {
		c.network.OnWrite(c, data)
	}
	return nil
}

func (c *Conn) getWriteError() error {
	if c.receiveErr == syscall.ECONNRESET { //nolint:errorlint // It is never wrapped.
		return syscall.EPIPE
	}
	return nil
}

// waitFor blocks on signal, unless the connection is closed, failure is set or the deadline has passed.
func (c *Conn) waitFor(signal *scheduler.Signal, deadline time.Duration, failure error) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case failure != nil:
		return failure
	case deadline != platform.NoTimeout:
		deadline -= c.network.scheduler.Now()
		if deadline <= 0 {
			return os.ErrDeadlineExceeded
		}
	}
	signal.WaitFor(deadline)
	return nil
}

// SetReadDeadline implements platform.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = c.convertDeadline(deadline)
	c.readable.Notify()
	return nil
}

// SetWriteDeadline implements platform.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = c.convertDeadline(deadline)
	c.writable.Notify()
	return nil
}

func (c *Conn) convertDeadline(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return platform.NoTimeout
	}
	return c.network.scheduler.Now() + deadline.Sub(c.sockets.process.Now())
}

// Close implements platform.Conn. What was written is still delivered.
func (c *Conn) Close() error {
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.received = nil
	c.sockets.conns = slices.DeleteFunc(c.sockets.conns, func(conn *Conn) bool { return conn == c })
	c.sendPacket(packet{err: io.EOF})
	c.readable.Notify()
	c.writable.Notify()
	return nil
}

func (c *Conn) sendPacket(p packet) {
	latency := c.network.DrawLatency(c.Host(), c.peer.Host())
	p.arrival = c.network.scheduler.Now() + latency
	c.unsent = append(c.unsent, p)
	if !c.isTransmitting {
		c.isTransmitting = true
		c.network.scheduler.After(latency, c.transmitPackets)
	}
}

// transmitPackets delivers the packets that are due, in order.
func (c *Conn) transmitPackets() {
	s := c.network.scheduler
	for len(c.unsent) > 0 {
		if c.unsent[0].arrival <= s.Now() {
			c.limitNextPacket()
		}
		p := c.unsent[0]
		if delay := p.arrival - s.Now(); delay > 0 {
			s.After(delay, c.transmitPackets)
			return
		}
		if !c.network.CanDeliver(c.Host(), c.peer.Host()) {
			c.retransmissionTimeout = min(max(2*c.retransmissionTimeout, minRetransmissionTimeout), maxRetransmissionTimeout)
			s.After(c.retransmissionTimeout, c.transmitPackets)
			return
		}
		c.unsent = slices.Delete(c.unsent, 0, 1)
		c.retransmissionTimeout = 0
		if s.DrawBool(c.network.ResetProbability) {
			p = packet{err: syscall.ECONNRESET}
			c.receivePacket(p)
		}
		c.peer.receivePacket(p)
	}
	c.isTransmitting = false
}

func (c *Conn) receivePacket(p packet) {
	switch {
	case p.err != nil:
		if c.getWriteError() == nil {
			c.receiveErr = p.err
		}
		if c.getWriteError() != nil {
			c.unsent = nil
			c.writable.Notify()
		}
	case c.isClosed:
		c.sendPacket(packet{err: syscall.ECONNRESET})
	case c.receiveErr == nil:
		c.received = append(c.received, p.data)
		if p.whole != nil && c.network.OnArrival != nil {
			c.network.OnArrival(c, p.whole, p.offset, p.offset+len(p.data))
		}
	}
	c.readable.Notify()
}
