package faultproxy

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// segmentBytes is the TCP payload of an Ethernet frame.
	segmentBytes = 1448
	// receiveBufferBytes is what a proxy acknowledges ahead of a Link, like a router's queue.
	receiveBufferBytes = 32 << 10
	// turnTime is the time for which one connection occupies a Link, or one segment if that is longer.
	turnTime = 2 * time.Millisecond
	// burstTurnCount lets a Link make up for a late timer.
	burstTurnCount = 10
	// maxDelayedChunks bounds the turns of one connection that are in transit.
	maxDelayedChunks = 256
)

// Link is one direction of a network link. The connections that share it take
// turns. It is safe for concurrent use.
type Link struct {
	limiter   *rate.Limiter
	turnBytes int
	delay     time.Duration
	sentBytes atomic.Uint64
}

// NewLink returns a link that delivers each byte delay after it was sent.
func NewLink(bytesPerSecond float64, delay time.Duration) *Link {
	turnBytes := max(segmentBytes, int(bytesPerSecond*turnTime.Seconds()))
	return &Link{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstTurnCount*turnBytes), turnBytes: turnBytes, delay: delay}
}

// SentBytes returns the bytes that have used l.
func (l *Link) SentBytes() uint64 { return l.sentBytes.Load() }

func (l *Link) String() string {
	return fmt.Sprintf("%g bytes/s with a delay of %v", float64(l.limiter.Limit()), l.delay)
}

// transmit waits until l has sent length bytes, at most one turn, and returns the time of their arrival.
func (l *Link) transmit(length int) time.Time {
	time.Sleep(l.limiter.ReserveN(time.Now(), length).Delay())
	l.sentBytes.Add(uint64(length))
	return time.Now().Add(l.delay)
}

type delayedChunk struct {
	data    []byte
	arrival time.Time
}

// linkWriter writes to a connection through a Link, in order. It ignores write errors.
type linkWriter struct {
	destination net.Conn
	// inTransit is nil until the first write through a link with a delay. It then takes every write.
	inTransit chan delayedChunk
}

// write sends data through link, or at once if link is nil.
func (w *linkWriter) write(link *Link, data []byte) {
	if link == nil {
		w.deliver(data, time.Time{})
		return
	}
	if link.delay > 0 && w.inTransit == nil {
		w.inTransit = make(chan delayedChunk, maxDelayedChunks)
		go w.deliverDelayedChunks()
	}
	for turn := range slices.Chunk(data, link.turnBytes) {
		w.deliver(turn, link.transmit(len(turn)))
	}
}

func (w *linkWriter) deliver(data []byte, arrival time.Time) {
	if w.inTransit == nil {
		_, _ = w.destination.Write(data)
		return
	}
	w.inTransit <- delayedChunk{slices.Clone(data), arrival}
}

func (w *linkWriter) deliverDelayedChunks() {
	defer w.destination.Close()
	for chunk := range w.inTransit {
		time.Sleep(time.Until(chunk.arrival))
		_, _ = w.destination.Write(chunk.data)
	}
}

// close closes the connection after the bytes in transit have arrived.
func (w *linkWriter) close() {
	if w.inTransit == nil {
		w.destination.Close()
		return
	}
	close(w.inTransit)
}

// limitSocketBuffers gives a socket Ethernet's segment size and a small receive buffer.
// With loopback's defaults, a sender could write megabytes before a Link has sent any.
func limitSocketBuffers(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes)
		if err == nil {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes)
		}
	})
	if controlError != nil {
		return controlError
	}
	return err
}
