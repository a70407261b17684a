package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	firstFrameTimeout         = 15 * time.Second
	reservedFirstFrameTimeout = 500 * time.Millisecond
	// responseWriteTimeout is long because a full socket accepts bytes again only after a
	// third of its buffer has drained, and because a blocked connection holds little.
	responseWriteTimeout = time.Minute
	cancelBodyBytes      = 8
	// maxTurnReadCount bounds a connection's turn at the admission.ReadPacer.
	maxTurnReadCount = 8
	// A turn with writes covers up to maxTurnWriteCount that are read within maxWriteTurnDuration.
	maxTurnWriteCount    = 8
	maxWriteTurnDuration = 100 * time.Millisecond
	// unpacedWriteTurnRate such turns a second wait for no round, which other work than writes may have made long.
	unpacedWriteTurnRate, unpacedWriteTurnBurst = 500, 100
)

// serverConn is an accepted connection. Its reader is its own task, or an event loop while that task waits.
type serverConn struct {
	*Conn
	server  *Server
	session Session
	id      admission.ClientID
	// cancellation is canceled once no response can reach the client.
	cancellation admission.Cancellation
	outstanding  outstandingRequests
	writer       responseWriter
	// polled is nil until the connection has joined an event loop.
	polled atomic.Pointer[platform.PolledSocket]

	// The reader owns these fields. deadline is the session's. No read or wait of the reader outlasts it.
	deadline, acceptTime time.Time
	// busyStart is when the reader began to wait for the current request, or zero.
	busyStart, lastNotice time.Time
	// announcedInterval is the one in the body of the last notice, or zero.
	announcedInterval time.Duration
	observeWait       admission.WaitObserver
	// isDetached ends the reader, whose buffer may still hold frames of the closed connection.
	isDetached     bool
	socketClass    socketClass
	retransmission retransmissionState
	// admittedReadCount is the rest of the connection's last turn at the admission.ReadPacer.
	admittedReadCount int
	// admittedWriteCount is the rest of its last turn with writes, which began at writeTurnTime.
	admittedWriteCount int
	writeTurnTime      time.Time
}

func (s *Server) newConn(stream platform.Conn, session Session) *serverConn {
	c := &serverConn{Conn: NewConn(s.runtime, stream), server: s, session: session, acceptTime: s.runtime.Now()}
	c.outstanding = outstandingRequests{runtime: s.runtime, windowBytes: initialWindowBytes}
	c.reader.burstBuffers = s.burstBuffers
	c.writer.serverConn = c
	c.flush = c.writer.flushResponses
	c.isCoalescing = true
	c.writeTimeout = responseWriteTimeout
	c.observeWait = c.reportWait
	return c
}

// Close also cancels the connection's requests.
func (c *serverConn) Close() {
	c.cancellation.Cancel()
	c.Conn.Close()
}

func (h Header) isFromPeer() bool { return h.Type >= protocol.TypeHeartbeat }

// peekHeader waits up to timeout for the next header, and does not consume it.
func (c *serverConn) peekHeader(timeout time.Duration) (Header, error) {
	c.setReadTimeout(timeout)
	defer c.setReadTimeout(platform.NoTimeout)
	data, err := c.reader.peek(headerBytes)
	if err != nil {
		return Header{}, err
	}
	return decodeHeader(data)
}

// waitForFirstFrame refuses a client on a connection that is reserved for peers. The request after the hello tells them apart.
func (c *serverConn) waitForFirstFrame(isReserved bool) error {
	if !isReserved {
		_, err := c.peekHeader(firstFrameTimeout)
		return err
	}
	header, err := c.peekHeader(reservedFirstFrameTimeout)
	if err == nil && header.Type == protocol.TypeHello {
		if err = c.serveRequest(); err == nil {
			header, err = c.peekHeader(reservedFirstFrameTimeout)
		}
	}
	if err != nil || header.isFromPeer() {
		return err
	}
	c.server.refusedConnectionCount.Add(1)
	return protocol.Errorf(protocol.Overloaded, "the server has no file descriptor or memory for another client; raise its RLIMIT_NOFILE or its memory limit")
}

func (c *serverConn) serveRequests(isReserved bool) {
	c.updateDeadline()
	err := c.waitForFirstFrame(isReserved)
	serveInline := c.serveInline
	for err == nil && !c.isDetached {
		if polled := c.polled.Load(); polled != nil {
			polled.ServeInline(serveInline)
		}
		err = c.serveRequest()
		c.updateDeadline()
	}
	c.reader.releaseStorage()
	c.cancellation.Cancel()
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		c.Send(Frame{Type: protocol.TypeError, Prefix: EncodeJSON(refusal), Sent: c.Close})
		return
	}
	c.Close()
}

func (c *serverConn) updateDeadline() {
	session, isExpiring := c.session.(ExpiringSession)
	if !isExpiring {
		return
	}
	if deadline := session.Deadline(c.acceptTime); !deadline.Equal(c.deadline) {
		c.deadline = deadline
		c.setReadTimeout(platform.NoTimeout)
	}
}

// limitTimeout shortens timeout so that it ends no later than c.deadline.
func (c *serverConn) limitTimeout(timeout time.Duration) time.Duration {
	if c.deadline.IsZero() {
		return timeout
	}
	return min(timeout, c.deadline.Sub(c.runtime.Now()))
}

func (c *serverConn) setReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if timeout = c.limitTimeout(timeout); timeout != platform.NoTimeout {
		deadline = c.runtime.Now().Add(timeout)
	}
	_ = c.stream.SetReadDeadline(deadline) // Fails only if the next read does.
}

func (c *serverConn) serveRequest() error {
	header, err := c.ReadHeader()
	if err != nil {
		return err
	}
	if header.Type == protocol.TypeCancel && header.BodyBytes == cancelBodyBytes {
		return c.cancelRequest()
	}
	request, isUrgent, refusal := c.startRequest(header)
	if !c.outstanding.add(request, isUrgent || header.isFromPeer(), c.observeWait) {
		return net.ErrClosed
	}
	if refusal == nil && (!c.admitRead(request) || !c.admitWrite(request)) {
		request.finish()
		return net.ErrClosed
	}
	receivedBytes := 0
	if refusal == nil {
		c.joinEventLoop(header)
		c.classifySocket(header)
		receivedBytes, err = c.receiveBody(request, isUrgent)
	}
	if _, isOverload := errors.AsType[*admission.OverloadError](err); isOverload {
		refusal = convertOverloadError(err)
	} else if err != nil {
		request.finish()
		return err
	}
	if refusal != nil {
		request.Fail(refusal)
		return c.discardBody(header.BodyBytes - receivedBytes)
	}
	if header.Type == protocol.TypeHello {
		c.answerHello(request)
	} else {
		c.session.Handle(request)
	}
	return nil
}

// isPaced reports whether a request is a client's read or listing.
func (h Header) isPaced() bool {
	switch h.Type {
	case protocol.TypeRead, protocol.TypeIndex, protocol.TypeList, protocol.TypeOccupancy, protocol.TypeCopies, protocol.TypeUsage:
		return true
	default:
		return false
	}
}

// admitRead keeps a read, and the connection's later requests, unread while the server's processors are busy.
// It returns false if the connection ends first. A turn covers the reads that have arrived together, so that their responses share a system call.
func (c *serverConn) admitRead(request *Request) (isAdmitted bool) {
	if !request.isPaced() {
		return true
	}
	if c.admittedReadCount == 0 {
		c.admittedReadCount = min(1+c.reader.countBuffered()/(headerBytes+request.BodyBytes), maxTurnReadCount)
		if !c.server.Admission.Reads.Admit(request.Caller(), c.admittedReadCount, c.observeWait) {
			return false
		}
	}
	c.admittedReadCount--
	return true
}

// admitWrite is admitRead for a small write. The backlogs of thousands of connections would otherwise
// fill the run queue, in which each step of a batch then waits for seconds. See journal/keyed-backlog.md.
func (c *serverConn) admitWrite(request *Request) (isAdmitted bool) {
	if !request.isSmallWrite() {
		return true
	}
	if c.admittedWriteCount == 0 || request.arrivalTime.Sub(c.writeTurnTime).Abs() > maxWriteTurnDuration {
		c.admittedWriteCount, c.writeTurnTime = maxTurnWriteCount, request.arrivalTime
		if pacer := c.server.Admission.Writes; !pacer.TryAdmit(1) && !c.server.unpacedWriteTurns.AllowN(request.arrivalTime, 1) {
			if !pacer.Admit(request.Caller(), 1, c.observeWait) {
				return false
			}
			c.writeTurnTime = c.runtime.Now()
		}
	}
	c.admittedWriteCount--
	return true
}

// startRequest screens a request. The caller adds it to outstanding before it replies.
func (c *serverConn) startRequest(header Header) (request *Request, isUrgent bool, refusal error) {
	c.busyStart = time.Time{}
	c.updateRetransmissionLimit(header)
	isUrgent, refusal = c.screenRequest(header)
	c.updateDeadline()
	request = &Request{Header: header, conn: c, arrivalTime: c.runtime.Now(), clientID: c.identifyClient(header)}
	request.cancellation.Parent = &c.cancellation
	return request, isUrgent, refusal
}

// cancelRequest reads the body of a protocol.TypeCancel frame.
func (c *serverConn) cancelRequest() error {
	body, err := c.peekBody(cancelBodyBytes)
	if err != nil {
		return err
	}
	c.outstanding.cancel(binary.LittleEndian.Uint64(body))
	return c.discardBody(cancelBodyBytes)
}

func (c *serverConn) identifyClient(header Header) admission.ClientID {
	session, isIdentified := c.session.(IdentifiedSession)
	if !isIdentified {
		return c.id
	}
	return cmp.Or(admission.ClientID(session.Identify(header)), c.id)
}

// Tag returns the high half of the call ID, in which a gateway names its caller.
func (h Header) Tag() admission.Tag { return admission.Tag(h.CallID >> 32) }
