// Package transport carries pipelined requests and responses over a byte stream.
//
// Frame layout, little-endian:
//
//	offset  size  field
//	0       2     magic "CS"
//	2       1     frame layout version, 1; the hello selects the protocol.Version
//	3       1     protocol.Type
//	4       4     body length
//	8       8     call ID, which a response repeats
//	16            body
package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MaxBodyBytes bounds the body of any frame.
	MaxBodyBytes = 16 << 20

	headerBytes     = 16
	magicAndVersion = "CS\x01"
	// immediateBytes bounds the frames that Send writes itself.
	immediateBytes = 128 << 10
	// writeTimeout closes a connection whose peer does not accept one write of at most Conn.maxWriteBytes.
	writeTimeout = 20 * time.Second
	// Short writes show a client's progress on a slow link. Each one wakes the receiver, so
	// splitting a batch that way cost a chain 12% of its throughput.
	defaultWriteBytes = 128 << 10
	bulkWriteBytes    = 2 << 20
	// A write of coalescedBytes fills a packet on any link, so it waits for no further frame.
	coalescedBytes = 64 << 10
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
		return Header{}, protocol.Errorf(protocol.InvalidArgument, "the peer speaks another protocol: it sent %q, expected a frame that starts with %q (version 1)",
			data, magicAndVersion)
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
	// request is set in a response, and is finished when Sent would be called.
	request *Request
}

// queuedFrame is a frame, or a piece of one.
type queuedFrame struct {
	prefix, payload *buffer.Buffer
	sent            func()
	callID          uint64
	request         *Request
	// The bytes [start, end) of prefix followed by payload remain to be written.
	start, end int
}

func newQueuedFrame(frame Frame) queuedFrame {
	header := Header{frame.Type, len(frame.Prefix), frame.CallID}
	if frame.Payload != nil {
		header.BodyBytes += len(frame.Payload.Bytes)
	}
	prefix := buffer.Get(headerBytes + len(frame.Prefix))
	prefix.Bytes = append(header.append(prefix.Bytes[:0]), frame.Prefix...)
	return queuedFrame{prefix: prefix, payload: frame.Payload, sent: frame.Sent, callID: frame.CallID, request: frame.request, end: headerBytes + header.BodyBytes}
}

// appendUnwritten appends the parts of f that remain to be written.
func (f queuedFrame) appendUnwritten(buffers [][]byte) [][]byte {
	prefixBytes := len(f.prefix.Bytes)
	if f.start < prefixBytes {
		buffers = append(buffers, f.prefix.Bytes[f.start:min(f.end, prefixBytes)])
	}
	if f.payload != nil && f.end > prefixBytes {
		buffers = append(buffers, f.payload.Bytes[max(f.start-prefixBytes, 0):f.end-prefixBytes])
	}
	return buffers
}

// splitOff removes the first sizeBytes from f and returns them.
func (f *queuedFrame) splitOff(sizeBytes int) queuedFrame {
	first := queuedFrame{prefix: f.prefix.Retain(), start: f.start, end: f.start + sizeBytes}
	if f.payload != nil {
		first.payload = f.payload.Retain()
	}
	f.start = first.end
	return first
}

func (f queuedFrame) release() {
	f.prefix.Release()
	f.payload.Release()
	if f.sent != nil {
		f.sent()
	}
	if f.request != nil {
		f.request.finish()
	}
}

func releaseFrames(frames []queuedFrame) {
	for _, frame := range frames {
		frame.release()
	}
}

// Conn exchanges frames. One task reads; Send and Close are safe for concurrent
// use and never block. The caller bounds the bytes that it has queued.
type Conn struct {
	// negotiatedVersion is a protocol.Version, or zero until the hello is answered.
	negotiatedVersion atomic.Int64

	runtime platform.Runtime
	stream  platform.Conn
	reader  streamReader
	// nonblocking is stream, or nil if it has no such method.
	nonblocking platform.NonblockingWriter
	// flush writes queue until it is empty, and then clears isFlushing.
	flush         func()
	writeTimeout  time.Duration
	maxWriteBytes int
	// isCoalescing makes the flushing task yield before a small write. A chain's links do not, since every append would wait.
	isCoalescing bool

	mutex      sync.Mutex
	queue      []queuedFrame
	isFlushing bool
	isClosed   bool
	// lastPartialWrite is when the stream last accepted a part of a large frame.
	lastPartialWrite time.Time

	// The flushing task owns these fields while isFlushing is true.
	flushQueue    []queuedFrame
	flushBuffers  [][]byte
	writeDeadline time.Time
}

// NewConn returns a Conn that owns stream.
func NewConn(runtime platform.Runtime, stream platform.Conn) *Conn {
	nonblocking, _ := stream.(platform.NonblockingWriter)
	c := &Conn{runtime: runtime, stream: stream, reader: newStreamReader(stream), nonblocking: nonblocking, writeTimeout: writeTimeout, maxWriteBytes: defaultWriteBytes}
	c.flush = c.flushFrames
	return c
}

// NewBulkConn is NewConn for a stream between servers, which gets fewer and larger writes.
func NewBulkConn(runtime platform.Runtime, stream platform.Conn) *Conn {
	c := NewConn(runtime, stream)
	c.maxWriteBytes = bulkWriteBytes
	return c
}

// ReadHeader reads the next frame's header. The caller must consume its body next.
func (c *Conn) ReadHeader() (Header, error) {
	data, err := c.reader.peek(headerBytes)
	if err != nil {
		return Header{}, err
	}
	header, err := decodeHeader(data)
	_ = c.reader.discard(headerBytes) // Cannot fail after peek.
	return header, err
}

// ReadFrame reads the next frame. The caller releases body.
func (c *Conn) ReadFrame() (header Header, body *buffer.Buffer, err error) {
	if header, err = c.ReadHeader(); err != nil {
		return header, nil, err
	}
	body = buffer.Get(header.BodyBytes)
	if err := c.ReadBody(body.Bytes); err != nil {
		body.Release()
		return header, nil, err
	}
	return header, body, nil
}

// WaitForFrame returns once a byte of the next frame has arrived, and does not consume it.
func (c *Conn) WaitForFrame() error {
	_, err := c.reader.peek(1)
	return err
}

// ReadBody fills destination with the next bytes of the current frame's body.
func (c *Conn) ReadBody(destination []byte) error {
	return c.ReadCountedBody(destination, new(atomic.Uint64))
}

// ReadCountedBody is ReadBody that adds the bytes to counter while they arrive.
func (c *Conn) ReadCountedBody(destination []byte, counter *atomic.Uint64) error {
	for remaining := destination; len(remaining) > 0; {
		count, err := c.reader.Read(remaining)
		counter.Add(uint64(count))
		remaining = remaining[count:]
		if err != nil && len(remaining) > 0 {
			return fmt.Errorf("read the last %d of %d body bytes: %w", len(remaining), len(destination), err)
		}
	}
	return nil
}

// Send queues frame. A write failure closes the connection, which the reader observes.
func (c *Conn) Send(frame Frame) {
	queued := newQueuedFrame(frame)
	c.mutex.Lock()
	isQueued := c.enqueue(queued, frame.IsImmediate)
	c.mutex.Unlock()
	if !isQueued {
		queued.release()
	}
}

// enqueue returns false if frame is already written or dropped. The caller holds mutex.
func (c *Conn) enqueue(frame queuedFrame, isImmediate bool) bool {
	writtenBytes := 0
	needsFlush := false
	if isImmediate && c.nonblocking != nil && !c.isFlushing && frame.end-frame.start <= immediateBytes {
		c.clearWriteDeadline()
		c.flushBuffers = frame.appendUnwritten(c.flushBuffers[:0])
		writtenBytes, needsFlush = c.nonblocking.TryWrite(c.flushBuffers)
		clear(c.flushBuffers)
	}
	frame.start += writtenBytes
	if c.isClosed || frame.start == frame.end && !needsFlush {
		return false
	}
	c.queue = append(c.queue, frame)
	if !c.isFlushing {
		c.isFlushing = true
		c.runtime.Go(c.flush)
	}
	return true
}

// flushFrames writes the queued frames, many with one system call, until none is left.
func (c *Conn) flushFrames() {
	for c.yieldToSenders(); c.takeFrames(); c.yieldToSenders() {
		c.flushBuffers = c.flushBuffers[:0]
		for _, frame := range c.flushQueue {
			c.flushBuffers = frame.appendUnwritten(c.flushBuffers)
		}
		c.extendWriteDeadline()
		if c.stream.WriteBuffers(c.flushBuffers) != nil {
			c.Close()
		}
		releaseFrames(c.flushQueue)
		clear(c.flushQueue)
		clear(c.flushBuffers)
	}
}

// yieldToSenders lets the runnable tasks queue their frames before a write that has room for more. The runtime runs a new task
// before all others, so each frame would otherwise take a system call and a packet. It takes no time while a processor is idle.
func (c *Conn) yieldToSenders() {
	if !c.isCoalescing {
		return
	}
	c.mutex.Lock()
	queuedBytes := 0
	for index := 0; index < len(c.queue) && queuedBytes < coalescedBytes; index++ {
		queuedBytes += c.queue[index].end - c.queue[index].start
	}
	c.mutex.Unlock()
	if queuedBytes > 0 && queuedBytes < coalescedBytes {
		runtime.Gosched()
	}
}

// takeFrames moves whole frames of at most maxWriteBytes in all to flushQueue, or that
// much of one larger frame. It returns false, and ends the flush, if the queue is empty.
func (c *Conn) takeFrames() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFlushing = len(c.queue) > 0
	count := 0
	for sizeBytes := 0; count < len(c.queue); count++ {
		sizeBytes += c.queue[count].end - c.queue[count].start
		if sizeBytes > c.maxWriteBytes && !c.isClosed {
			break
		}
	}
	c.flushQueue = append(c.flushQueue[:0], c.queue[:count]...)
	switch {
	case count == len(c.queue):
		clear(c.queue)
		c.queue = c.queue[:0]
	case count > 0:
		clear(c.queue[:count])
		c.queue = c.queue[count:]
	default:
		if c.queue[0].start > 0 {
			c.lastPartialWrite = c.runtime.Now()
		}
		c.flushQueue = append(c.flushQueue, c.queue[0].splitOff(c.maxWriteBytes))
	}
	return c.isFlushing
}

// withdraw drops the queued frame of callID unless a part of it is written, which isPartial reports.
func (c *Conn) withdraw(callID uint64) (isDropped, isPartial bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.queue, func(frame queuedFrame) bool { return frame.callID == callID })
	if index < 0 || c.queue[index].start > 0 {
		return false, index >= 0
	}
	c.queue[index].release()
	c.queue = slices.Delete(c.queue, index, index+1)
	return true, false
}

func (c *Conn) getLastPartialWrite() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastPartialWrite
}

// extendWriteDeadline moves the deadline at most once a second, since that modifies a timer.
func (c *Conn) extendWriteDeadline() {
	if now := c.runtime.Now(); c.writeDeadline.Sub(now) < c.writeTimeout-time.Second {
		c.writeDeadline = now.Add(c.writeTimeout + platform.EstimateLinkDelay(c.stream))
		_ = c.stream.SetWriteDeadline(c.writeDeadline) // Fails only if the next write does.
	}
}

// clearWriteDeadline precedes a write that does not block, which an expired deadline would fail.
func (c *Conn) clearWriteDeadline() {
	if !c.writeDeadline.IsZero() {
		c.writeDeadline = time.Time{}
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
