package transport

import (
	"errors"
	"os"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// inlineRequestCount bounds one turn of a connection on its event loop. The connection's own task serves the rest.
const inlineRequestCount = 16

// InlineSession is a Session that handles some requests without blocking. Those are served on
// an event loop, together with the requests of other connections. See journal/event-loops.md.
type InlineSession interface {
	Session
	// IsNonblocking reports that neither Screen nor Handle blocks for the request, and that it is not urgent.
	// Screen may be repeated after it has accepted such a request.
	IsNonblocking(header Header) bool
}

func (c *serverConn) isInline(header Header) bool {
	session, isInline := c.session.(InlineSession)
	return isInline && headerBytes+header.BodyBytes <= burstBufferBytes && session.IsNonblocking(header)
}

// joinEventLoop moves the connection to the server's poller, if the request is inline and no other task uses the stream. A connection between
// servers never gets there, so no client delays it. Neither does one that the congestion controller knows by its old descriptor.
func (c *serverConn) joinEventLoop(header Header) {
	if c.polled.Load() != nil || c.socketClass != socketUnclassified || !c.isInline(header) || !c.outstanding.hasOnlyOne() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFlushing || c.isClosed {
		return
	}
	if polled := c.server.poller.Adopt(c.stream); polled != nil {
		c.polled.Store(polled)
		c.writeDeadline = time.Time{}
		c.setReadTimeout(platform.NoTimeout)
	}
}

// serveInline serves the requests that have arrived. It returns false at one for which it would have to wait, and after an error.
// serveRequest then finds the same request or error.
func (c *serverConn) serveInline() (isDrained bool) {
	for range inlineRequestCount {
		data, err := c.reader.peek(headerBytes)
		if err != nil {
			return errors.Is(err, os.ErrDeadlineExceeded)
		}
		header, err := decodeHeader(data)
		if err != nil || !c.isInline(header) {
			return false
		}
		frame, isComplete := c.reader.peekFrame(headerBytes + header.BodyBytes)
		if !isComplete || !c.tryServeRequest(header, frame[headerBytes:]) {
			return false
		}
		_ = c.reader.discard(len(frame)) // Cannot fail after peekFrame.
	}
	return false
}

// tryServeRequest is serveRequest for a body that has arrived. It returns false if the request must wait for memory or for its window.
func (c *serverConn) tryServeRequest(header Header, body []byte) (isServed bool) {
	if !c.outstanding.hasCapacity() || header.isPaced() && !c.server.Admission.Reads.TryAdmit(1) {
		return false
	}
	request, _, refusal := c.startRequest(header)
	if refusal != nil {
		c.outstanding.insert(request)
		request.Fail(refusal)
		return true
	}
	pool := request.selectPool(c.server.Admission.Requests, len(body))
	if request.requestMemory, isServed = pool.AcquireNow(request.clientID, len(body)+requestOverheadBytes); !isServed {
		return false
	}
	c.outstanding.insert(request)
	c.classifySocket(header)
	request.Body = buffer.Copy(body)
	c.session.Handle(request)
	return true
}

// Loop returns the event loop of the request's connection, or nil. A reply costs least there.
func (r *Request) Loop() *platform.EventLoop { return r.conn.polled.Load().Loop() }
