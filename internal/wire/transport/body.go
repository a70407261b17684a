package transport

import (
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// requestOverheadBytes is charged for the bookkeeping of each request.
	requestOverheadBytes = 2 << 10
	// bodyStallTimeout closes a connection that sends almost nothing in mid-frame.
	bodyStallTimeout = 15 * time.Second
	discardStepBytes = 16 << 10
)

// receiveBody sets request.Body and its memory, unless it returns an error.
func (c *serverConn) receiveBody(request *Request, isUrgent bool) (receivedBytes int, err error) {
	pool := request.selectPool(c.server.Admission.Requests, request.BodyBytes)
	if request.BodyBytes > readBufferBytes {
		defer c.setReadTimeout(platform.NoTimeout)
		c.startBusyPeriod()
		body := admission.Body{
			Source: bodySource{c}, Caller: request.Caller(), SizeBytes: request.BodyBytes, Pool: pool,
			OverheadBytes: requestOverheadBytes, StallTimeout: bodyStallTimeout, ObserveWait: c.observeWait,
		}
		request.Body, request.requestMemory, err = c.server.Admission.Receive(&body)
		return body.ReceivedBytes, err
	}
	data, err := c.peekBody(request.BodyBytes)
	if err == nil && !isUrgent {
		request.requestMemory, err = pool.Acquire(request.Caller(), request.BodyBytes+requestOverheadBytes, c.observeWait)
	}
	if err != nil {
		return 0, err
	}
	request.Body = buffer.Copy(data)
	return len(data), c.reader.discard(len(data))
}

// peekBody waits until a body that fits in the read buffer is there, and does not consume it.
func (c *serverConn) peekBody(sizeBytes int) ([]byte, error) {
	if c.reader.countBuffered() < sizeBytes {
		c.setStallTimeout()
		defer c.setReadTimeout(platform.NoTimeout)
	}
	data, err := c.reader.peek(sizeBytes)
	if err != nil {
		return nil, fmt.Errorf("read a body of %d bytes: %w", sizeBytes, err)
	}
	return data, nil
}

func (c *serverConn) discardBody(remainingBytes int) error {
	if c.reader.countBuffered() < remainingBytes {
		defer c.setReadTimeout(platform.NoTimeout)
	}
	for remainingBytes > 0 {
		stepBytes := min(remainingBytes, discardStepBytes)
		if c.reader.countBuffered() < stepBytes {
			c.setStallTimeout()
		}
		if err := c.reader.discard(stepBytes); err != nil {
			return fmt.Errorf("discard the last %d bytes of a body: %w", remainingBytes, err)
		}
		remainingBytes -= stepBytes
	}
	return nil
}

func (c *serverConn) setStallTimeout() {
	c.setReadTimeout(bodyStallTimeout + platform.EstimateLinkDelay(c.stream))
}

// bodySource implements admission.Source.
type bodySource struct{ conn *serverConn }

// SetReadTimeout extends only the timeout that closes the connection, and not those that pace a body.
func (s bodySource) SetReadTimeout(timeout time.Duration) {
	if timeout == bodyStallTimeout {
		s.conn.setStallTimeout()
	} else {
		s.conn.setReadTimeout(timeout)
	}
}

func (s bodySource) Read(destination []byte) (int, error) {
	count, err := s.conn.reader.Read(destination)
	if count > 0 {
		s.conn.sendNoticeIfDue(false)
	}
	return count, err
}
