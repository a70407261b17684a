// Package transport carries pipelined requests and responses over a byte stream.
//
// Frame layout, little-endian:
//
//	offset  size  field
//	0       2     magic "CS"
//	2       1     protocol version, 1
//	3       1     protocol.Type
//	4       4     body length
//	8       8     call ID, which a response repeats
//	16            body
package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/codec"
	"github.com/rivenmoor/chainstore/internal/platform"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

const (
	// MaxBodyBytes bounds the body of any frame.
	MaxBodyBytes = 16 << 20

	headerBytes     = 16
	magicAndVersion = "CS\x01"
	// readBufferBytes lets one read system call return a whole 4 KiB append.
	readBufferBytes = 4864
	// immediateBytes bounds the frames that Send writes itself.
	immediateBytes = 128 << 10
	// writeTimeout closes a connection whose peer accepts no frames.
	writeTimeout = 20 * time.Second
)

// Header is the fixed part of a frame.
type Header struct {
	Type      protocol.Type
	BodyBytes int
	CallID    uint64
}

func (h Header) append(data []byte) []byte {
	data = append(append(data, magicAndVersion...), byte(h.Type))
	return codec.AppendUint64(codec.AppendUint32(data, uint32(h.BodyBytes)), h.CallID)
}

func decodeHeader(data []byte) (Header, error) {
	if string(data[:len(magicAndVersion)]) != magicAndVersion {
		return Header{}, protocol.Errorf(protocol.InvalidArgument, "frame starts with %q, expected %q (protocol version 1); check the port and the TLS settings",
			data[:len(magicAndVersion)], magicAndVersion)
	}
	header := Header{protocol.Type(data[3]), int(binary.LittleEndian.Uint32(data[4:])), binary.LittleEndian.Uint64(data[8:])}
	if header.BodyBytes > MaxBodyBytes {
		return header, protocol.Errorf(protocol.TooLarge, "frame body has %d bytes, the limit is %d", header.BodyBytes, MaxBodyBytes)
	}
	return header, nil
}

// Frame is an outgoing frame whose body is Prefix followed by Payload.
type Frame struct {
	Type   protocol.Type
	CallID uint64
	// Prefix is copied by Send.
	Prefix []byte
	// Payload may be nil. Send takes over one reference to it.
	Payload *buffer.Buffer
	// IsImmediate means that no other frame is expected soon. Send then tries to
	// write the frame itself, which saves waking a task.
	IsImmediate bool
	// Sent may be nil. It is called once the frame is written or dropped.
	Sent func()
}

type queuedFrame struct {
	prefix, payload *buffer.Buffer
	sent            func()
	writtenBytes    int
}

// appendUnwritten appends the parts of f that remain to be written.
func (f queuedFrame) appendUnwritten(buffers [][]byte) [][]byte {
	if f.writtenBytes < len(f.prefix.Bytes) {
		buffers = append(buffers, f.prefix.Bytes[f.writtenBytes:])
	}
	if f.payload != nil {
		buffers = append(buffers, f.payload.Bytes[max(f.writtenBytes-len(f.prefix.Bytes), 0):])
	}
	return buffers
}

func (f queuedFrame) release() {
	f.prefix.Release()
	f.payload.Release()
	if f.sent != nil {
		f.sent()
	}
}

// Conn exchanges frames. One task reads; Send and Close are safe for concurrent
// use and never block. The caller bounds the bytes that it has queued.
type Conn struct {
	runtime platform.Runtime
	stream  platform.Conn
	reader  *bufio.Reader
	// nonblocking is stream, or nil if it has no such method.
	nonblocking platform.NonblockingWriter

	mutex      sync.Mutex
	queue      []queuedFrame
	isFlushing bool
	isClosed   bool

	// The flushing task owns these fields while isFlushing is true.
	flushQueue    []queuedFrame
	flushBuffers  [][]byte
	writeDeadline time.Time
}

// NewConn returns a Conn that owns stream.
func NewConn(runtime platform.Runtime, stream platform.Conn) *Conn {
	nonblocking, _ := stream.(platform.NonblockingWriter)
	return &Conn{runtime: runtime, stream: stream, reader: bufio.NewReaderSize(stream, readBufferBytes), nonblocking: nonblocking}
}

// ReadHeader reads the next frame's header. The caller must consume its body next.
func (c *Conn) ReadHeader() (Header, error) {
	data, err := c.reader.Peek(headerBytes)
	if err != nil {
		return Header{}, err
	}
	header, err := decodeHeader(data)
	_, _ = c.reader.Discard(headerBytes) // Cannot fail after Peek.
	return header, err
}

// ReadFrame reads the next frame. The caller releases body.
func (c *Conn) ReadFrame() (header Header, body *buffer.Buffer, err error) {
	if header, err = c.ReadHeader(); err != nil {
		return header, nil, err
	}
	body = buffer.Get(header.BodyBytes)
	if _, err := io.ReadFull(c.reader, body.Bytes); err != nil {
		body.Release()
		return header, nil, fmt.Errorf("read frame body of %d bytes: %w", header.BodyBytes, err)
	}
	return header, body, nil
}

// Send queues frame. A write failure closes the connection, which the reader observes.
func (c *Conn) Send(frame Frame) {
	header := Header{frame.Type, len(frame.Prefix), frame.CallID}
	if frame.Payload != nil {
		header.BodyBytes += len(frame.Payload.Bytes)
	}
	queued := queuedFrame{prefix: buffer.Get(headerBytes + len(frame.Prefix)), payload: frame.Payload, sent: frame.Sent}
	queued.prefix.Bytes = append(header.append(queued.prefix.Bytes[:0]), frame.Prefix...)

	needsFlush := false
	c.mutex.Lock()
	if frame.IsImmediate && c.nonblocking != nil && !c.isFlushing && header.BodyBytes <= immediateBytes {
		c.extendWriteDeadline()
		c.flushBuffers = queued.appendUnwritten(c.flushBuffers[:0])
		queued.writtenBytes, needsFlush = c.nonblocking.TryWrite(c.flushBuffers)
		clear(c.flushBuffers)
	}
	if c.isClosed || queued.writtenBytes == headerBytes+header.BodyBytes && !needsFlush {
		c.mutex.Unlock()
		queued.release()
		return
	}
	c.queue = append(c.queue, queued)
	wasFlushing := c.isFlushing
	c.isFlushing = true
	c.mutex.Unlock()
	if !wasFlushing {
		c.runtime.Go(c.flushFrames)
	}
}

// flushFrames writes all queued frames with one system call, until none is left.
func (c *Conn) flushFrames() {
	for {
		c.mutex.Lock()
		c.queue, c.flushQueue = c.flushQueue[:0], c.queue
		c.isFlushing = len(c.flushQueue) > 0
		isIdle := !c.isFlushing
		c.mutex.Unlock()
		if isIdle {
			return
		}
		c.flushBuffers = c.flushBuffers[:0]
		for _, frame := range c.flushQueue {
			c.flushBuffers = frame.appendUnwritten(c.flushBuffers)
		}
		c.extendWriteDeadline()
		if c.stream.WriteBuffers(c.flushBuffers) != nil {
			c.Close()
		}
		for _, frame := range c.flushQueue {
			frame.release()
		}
		clear(c.flushQueue)
		clear(c.flushBuffers)
	}
}

// extendWriteDeadline moves the deadline once per half timeout, since that modifies a timer.
func (c *Conn) extendWriteDeadline() {
	if now := c.runtime.Now(); c.writeDeadline.Sub(now) < writeTimeout/2 {
		c.writeDeadline = now.Add(writeTimeout)
		_ = c.stream.SetWriteDeadline(c.writeDeadline) // Fails only if the next write does.
	}
}

// Close drops the queued frames and interrupts the reader.
func (c *Conn) Close() {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	c.mutex.Unlock()
	if !wasClosed {
		_ = c.stream.Close() // A socket has nothing to report on close.
	}
}

var errClosed = fmt.Errorf("connection was closed locally: %w", net.ErrClosed)
