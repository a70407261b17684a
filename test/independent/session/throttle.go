package session

import (
	"context"
	"net"
	"slices"
	"time"
)

// throttleChunkBytes is the most that a throttled connection transfers at once.
const throttleChunkBytes = 4 << 10

// throttledConn limits the rate of each direction.
type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func newThrottledDialer(bytesPerSecond int) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return throttledConn{connection, bytesPerSecond}, nil
	}
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	readBytes, err := c.Conn.Read(buffer[:min(len(buffer), throttleChunkBytes)])
	c.delayTransfer(readBytes)
	return readBytes, err
}

func (c throttledConn) Write(data []byte) (int, error) {
	totalBytes := 0
	for chunk := range slices.Chunk(data, throttleChunkBytes) {
		c.delayTransfer(len(chunk))
		writtenBytes, err := c.Conn.Write(chunk)
		totalBytes += writtenBytes
		if err != nil {
			return totalBytes, err
		}
	}
	return totalBytes, nil
}

func (c throttledConn) delayTransfer(sizeBytes int) {
	time.Sleep(time.Duration(sizeBytes) * time.Second / time.Duration(c.bytesPerSecond))
}
