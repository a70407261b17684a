package platform

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	maxRecordBytes = 16 << 10
	// flushBytes of plaintext are encrypted for one system call.
	flushBytes = 1 << flushBits
	flushBits  = 17
	// maxPendingBytes bounds the responses to a peer's key updates, which wait for the next write.
	maxPendingBytes = 4 * flushBytes
)

var (
	// plaintextWriters coalesce small buffers into one TLS record.
	plaintextWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}
	// recordBuffers has one pool per power of two, so a blocked write holds memory
	// in proportion to its size.
	recordBuffers [flushBits + 2]sync.Pool
)

// tlsConn reads and writes many records with one system call, whereas crypto/tls makes
// a blocking call for each. See journal/tls-cost.md and journal/connection-cost.md.
type tlsConn struct {
	*tls.Conn
	records recordConn
	// firstByte is the next byte of plaintext, if hasFirstByte is true.
	firstByte    [1]byte
	hasFirstByte bool
}

func newTLSConn(socket *tcpConn, start func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tlsConn {
	c := &tlsConn{records: recordConn{tcpConn: socket}}
	c.Conn = start(&c.records, config)
	return c
}

func (c *tlsConn) completeHandshake(ctx context.Context) error {
	if c.records.isBuffered.Load() {
		return nil
	}
	if err := c.HandshakeContext(ctx); err != nil {
		c.records.handshakeSlot.release()
		return err
	}
	c.records.isBuffered.Store(true)
	return nil
}

// Read waits for one record, and adds those that were received with it.
func (c *tlsConn) Read(destination []byte) (count int, err error) {
	if err := c.completeHandshake(context.Background()); err != nil || len(destination) == 0 {
		return 0, err
	}
	if c.hasFirstByte {
		count, c.hasFirstByte = copy(destination, c.firstByte[:]), false
	}
	reader := &c.records.reader
	defer reader.shrinkInput()
	reader.plaintextBytes = len(destination)
	for hasMore := true; hasMore && count < len(destination); hasMore = err == nil && len(reader.unread) > 0 {
		reader.isNonblocking = count > 0
		var recordBytes int
		recordBytes, err = c.Conn.Read(destination[count:])
		count += recordBytes
	}
	if count > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return count, nil
	}
	return count, err
}

// WaitForInput implements InputWaiter. crypto/tls keeps the rest of the first byte's record.
func (c *tlsConn) WaitForInput() error {
	count, err := c.Read(c.firstByte[:])
	if c.hasFirstByte = count > 0; c.hasFirstByte {
		return nil
	}
	return err
}

func (c *tlsConn) WriteBuffers(buffers [][]byte) error {
	if err := c.completeHandshake(context.Background()); err != nil {
		return err
	}
	if _, err := c.encryptBuffers(buffers, c.records.flushIfFull); err != nil {
		return err
	}
	return c.records.flush()
}

func (c *tlsConn) TryWrite(buffers [][]byte) (count int, needsFlush bool) {
	if !c.records.isBuffered.Load() {
		return 0, false
	}
	count, err := c.encryptBuffers(truncateBuffers(buffers, flushBytes), func() error { return nil })
	if err != nil {
		return 0, false // The error is permanent, so WriteBuffers gets it too.
	}
	return count, !c.records.tryFlush()
}

// encryptBuffers appends buffers to the pending records, and calls afterRecord as they grow.
func (c *tlsConn) encryptBuffers(buffers [][]byte, afterRecord func() error) (count int, err error) {
	writer, _ := plaintextWriters.Get().(*bufio.Writer)
	defer plaintextWriters.Put(writer)
	writer.Reset(c.Conn)
	count = countBytes(buffers)
	c.records.expectBytes(count)
	for _, data := range buffers {
		for chunk := range slices.Chunk(data, 2*maxRecordBytes) {
			_, _ = writer.Write(chunk) // Flush returns the error.
			if err := afterRecord(); err != nil {
				return 0, err
			}
		}
	}
	return count, writer.Flush()
}

// truncateBuffers returns the first limitBytes of buffers, and may modify the slice headers.
func truncateBuffers(buffers [][]byte, limitBytes int) [][]byte {
	for index, data := range buffers {
		if len(data) >= limitBytes {
			buffers[index] = data[:limitBytes]
			return buffers[:index+1]
		}
		limitBytes -= len(data)
	}
	return buffers
}

func countBytes(buffers [][]byte) (count int) {
	for _, data := range buffers {
		count += len(data)
	}
	return count
}

// Close skips the close_notify alert. Frames carry their length, so a truncated
// stream is detected without it.
func (c *tlsConn) Close() error { return c.records.Close() }

// recordConn is the socket under a tlsConn. After the handshake its Write never
// blocks. One task at a time flushes it.
type recordConn struct {
	*tcpConn
	isBuffered atomic.Bool
	// handshakeSlot belongs to the task that runs the handshake.
	handshakeSlot handshakeSlot
	reader        recordReader

	// mutex is needed because the reading task writes alerts and key updates.
	mutex sync.Mutex
	// pending is nil while it would be empty. It comes from recordBuffers[poolIndex].
	pending   *bytes.Buffer
	poolIndex int
	vector    [1][]byte
}

func (c *recordConn) Read(destination []byte) (int, error) {
	return c.reader.read(c.tcpConn, destination)
}

func (c *recordConn) expectBytes(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.poolIndex = bits.Len(uint(min(sizeBytes, flushBytes)))
	}
}

func (c *recordConn) Write(record []byte) (int, error) {
	if !c.isBuffered.Load() {
		c.handshakeSlot.release()
		return c.tcpConn.Write(record)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		if c.pending, _ = recordBuffers[c.poolIndex].Get().(*bytes.Buffer); c.pending == nil {
			c.pending = &bytes.Buffer{}
		}
	}
	if c.pending.Len() > maxPendingBytes {
		return 0, fmt.Errorf("%d bytes of TLS records are pending, the limit is %d", c.pending.Len(), maxPendingBytes)
	}
	return c.pending.Write(record)
}

// tryFlush reports whether the socket accepted all pending records at once.
func (c *recordConn) tryFlush() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return true
	}
	c.vector[0] = c.pending.Bytes()
	count, _ := c.TryWrite(c.vector[:])
	c.pending.Next(count)
	c.vector[0] = nil
	if c.pending.Len() > 0 {
		return false
	}
	c.pending.Reset()
	recordBuffers[c.poolIndex].Put(c.pending)
	c.pending = nil
	return true
}

func (c *recordConn) flushIfFull() error { return c.flushAtLeast(flushBytes) }

func (c *recordConn) flush() error { return c.flushAtLeast(1) }

func (c *recordConn) flushAtLeast(minimumBytes int) error {
	c.mutex.Lock()
	pending := c.pending
	pool := &recordBuffers[c.poolIndex]
	if pending == nil || pending.Len() < minimumBytes {
		c.mutex.Unlock()
		return nil
	}
	c.pending = nil
	c.mutex.Unlock()
	_, err := c.tcpConn.Write(pending.Bytes())
	pending.Reset()
	pool.Put(pending)
	return err
}
