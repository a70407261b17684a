package frontend

// crypto/tls makes one system call for each record of 16 KiB, and net/http one more for the header.
// This file sends several with one call (journal/gateway-speed.md).

import (
	"cmp"
	"io"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// A download copies up to maxCoalescedBytes for one system call, and at most 1/coalescingDivisor of its window.
	maxCoalescedBytes = 256 << 10
	coalescingDivisor = 8
	// framingBytes has room for the TLS framing of maxCoalescedBytes, and for most headers.
	framingBytes = 4 << 10
	recordBytes  = 16 << 10
	// net/http sends a body of up to bufferedBodyBytes together with its header.
	bufferedBodyBytes = 2 << 10
)

// coalescingWriter writes a response body of stored bytes.
type coalescingWriter struct {
	x         *Exchange
	socket    *stallConn
	stepBytes int
}

// newBodyWriter returns the writer for a download of sizeBytes that may buffer windowBytes.
func (x *Exchange) newBodyWriter(sizeBytes int64, windowBytes int) io.Writer {
	connection := findConnectionState(x.Context)
	stepBytes := min(windowBytes/coalescingDivisor, maxCoalescedBytes)
	if connection.socket == nil || !connection.hasTLS || sizeBytes <= bufferedBodyBytes || stepBytes <= recordBytes {
		return x
	}
	return coalescingWriter{x, connection.socket, stepBytes}
}

func (w coalescingWriter) Write(data []byte) (writtenBytes int, err error) {
	for step := range slices.Chunk(data, w.stepBytes) {
		w.socket.holdWrites(len(step) + framingBytes)
		if _, err = w.x.Write(step); err == nil {
			w.x.Flush()
		}
		if err := cmp.Or(err, w.socket.releaseWrites()); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(step)
	}
	return writtenBytes, nil
}

// holdWrites makes Write collect up to capacityBytes, until releaseWrites.
func (c *stallConn) holdWrites(capacityBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = buffer.Get(capacityBytes)
	c.held.Bytes = c.held.Bytes[:0]
}

func (c *stallConn) releaseWrites() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.flushHeld()
	c.held.Release()
	c.held = nil
	return err
}

// flushHeld closes the connection after a failure, since TLS takes the lost records for written. The caller holds mutex.
func (c *stallConn) flushHeld() error {
	_, err := c.writeUnlessStalled(c.held.Bytes)
	c.held.Bytes = c.held.Bytes[:0]
	if err != nil {
		_ = c.Close() // The first error is the one to report.
	}
	return err
}

// Write overrides any write deadline.
func (c *stallConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held != nil && len(data) <= cap(c.held.Bytes)-len(c.held.Bytes) {
		c.held.Bytes = append(c.held.Bytes, data...)
		return len(data), nil
	}
	if c.held != nil {
		if err := c.flushHeld(); err != nil {
			return 0, err
		}
	}
	return c.writeUnlessStalled(data)
}
