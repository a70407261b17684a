package frontend

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

// writeAttemptCount is the number of times that a blocked write is tried within one stall timeout.
const writeAttemptCount = 4

// Listen returns a listener whose connections fail a write only after a minute without
// any progress. A write deadline would drop a steady slow reader, because the kernel wakes a
// writer only after megabytes of its buffer have drained. TLS goes on top of the result.
func Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return DetectStalls(listener, defaultStallTimeout), nil
}

// DetectStalls wraps a TCP listener as Listen does.
func DetectStalls(listener net.Listener, stallTimeout time.Duration) net.Listener {
	return stallListener{listener, stallTimeout}
}

// stallListener wraps a TCP listener.
type stallListener struct {
	net.Listener
	stallTimeout time.Duration
}

func (l stallListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stallConn{TCPConn: conn.(*net.TCPConn), stallTimeout: l.stallTimeout}, nil
}

type stallConn struct {
	*net.TCPConn
	stallTimeout time.Duration

	// mutex is held during a write, because the task that reads TLS writes alerts and key updates.
	mutex sync.Mutex
	// held is nil outside holdWrites and releaseWrites.
	held *buffer.Buffer
}

func (c *stallConn) writeUnlessStalled(data []byte) (writtenBytes int, err error) {
	for idleCount := 0; len(data) > 0 && idleCount <= writeAttemptCount; idleCount++ {
		_ = c.SetWriteDeadline(time.Now().Add(c.stallTimeout / writeAttemptCount)) // Fails only if the write does.
		var count int
		count, err = c.TCPConn.Write(data[writtenBytes:])
		writtenBytes += count
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if count > 0 {
			idleCount = 0
		}
	}
	return writtenBytes, err
}
