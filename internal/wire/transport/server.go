package transport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Small and large bodies have separate budgets, so that neither starves the other.
	smallBodyBytes      = record.BlockBytes + 4<<10
	smallRequestBudget  = 64 << 20
	largeRequestBudget  = 136 << 20
	smallResponseBudget = 24 << 20
	largeResponseBudget = 96 << 20
	smallBudgetTimeout  = 50 * time.Millisecond
	largeBudgetTimeout  = time.Second
	// requestOverheadBytes is charged for the bookkeeping of each request.
	requestOverheadBytes = 2 << 10

	// peerConnectionReserve lets a chain change its epoch while clients hold every other descriptor.
	peerConnectionReserve = 64

	// One connection may have this many requests and response bytes outstanding.
	connectionRequestLimit   = 4096
	connectionResponseBudget = 40 << 20

	// stallTimeout closes a connection that sends nothing in mid-frame or before
	// its first frame. While other requests wait for memory, a body must instead
	// advance by contendedProgressBytes in every progressInterval.
	stallTimeout           = 15 * time.Second
	progressInterval       = 500 * time.Millisecond
	contendedProgressBytes = 64 << 10
)

// Session handles the requests of one connection. Its methods are called by the
// connection's reader, so later requests wait while one blocks.
type Session interface {
	// Screen may refuse a request before its body is read. An urgent request with
	// a small body never waits for memory.
	Screen(header Header) (isUrgent bool, err error)
	// Handle must detach request or reply to it exactly once, possibly after it returns.
	Handle(request *Request)
}

// IdentifiedSession is a Session that knows on whose behalf a request is made.
type IdentifiedSession interface {
	Session
	// Identify follows Screen. It returns zero if the connection itself is the client.
	Identify(header Header) admission.Tag
}

// ExpiringSession is a Session whose connection may have a limited lifetime.
type ExpiringSession interface {
	Session
	// Deadline returns when to close the connection, or zero for never. It may change
	// during Screen and Handle.
	Deadline(acceptTime time.Time) time.Time
}

// Server accepts connections and bounds the memory of their requests.
type Server struct {
	runtime         platform.Runtime
	logger          *slog.Logger
	requests        budgetPair
	responses       budgetPair
	connectionCount atomic.Int64
	overloadCount   atomic.Uint64

	mutex sync.Mutex
	// conns maps each connection that is open or has unanswered requests to its position in the order of acceptance.
	conns         map[*serverConn]uint64
	acceptedCount uint64
	connRemoved   platform.Condition
	isClosed      bool
}

type budgetPair struct{ small, large *buffer.Budget }

func (p budgetPair) selectBudget(sizeBytes int) (*buffer.Budget, time.Duration) {
	switch {
	case sizeBytes > smallBodyBytes:
		return p.large, largeBudgetTimeout
	case p.small.HasGrantedWithin(smallBudgetTimeout):
		// Waiting in a queue that advances costs far less than a refusal and its
		// retry. See journal/many-connections.md.
		return p.small, largeBudgetTimeout
	}
	return p.small, smallBudgetTimeout
}

// NewServer returns a server with empty budgets.
func NewServer(runtime platform.Runtime, logger *slog.Logger) *Server {
	return &Server{
		runtime:   runtime,
		logger:    logger,
		conns:     map[*serverConn]uint64{},
		requests:  budgetPair{buffer.NewBudget(runtime, smallRequestBudget), buffer.NewBudget(runtime, largeRequestBudget)},
		responses: budgetPair{buffer.NewBudget(runtime, smallResponseBudget), buffer.NewBudget(runtime, largeResponseBudget)},
	}
}

// ConnectionCount returns the number of open connections.
func (s *Server) ConnectionCount() int { return int(s.connectionCount.Load()) }

// OverloadCount returns the number of requests refused for lack of memory.
func (s *Server) OverloadCount() uint64 { return s.overloadCount.Load() }

// Serve accepts connections until listener is closed. Each takes one unit of
// descriptors, unless that is nil. Without one, only another server may connect.
func (s *Server) Serve(listener platform.Listener, descriptors *semaphore.Weighted, newSession func(platform.Conn) Session) error {
	peerDescriptors := semaphore.NewWeighted(peerConnectionReserve)
	for {
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return fmt.Errorf("accept connection: %w", err)
		} else if err != nil {
			s.logger.Warn("accept failed", "error", err)
			platform.Sleep(s.runtime, 100*time.Millisecond)
			continue
		}
		pool := descriptors
		if pool != nil && !pool.TryAcquire(1) {
			pool = peerDescriptors
			if !pool.TryAcquire(1) {
				s.overloadCount.Add(1)
				_ = stream.Close()
				continue
			}
		}
		s.connectionCount.Add(1)
		c := &serverConn{
			Conn: NewConn(s.runtime, stream), server: s, session: newSession(stream), acceptTime: s.runtime.Now(),
			slots:         buffer.NewBudget(s.runtime, connectionRequestLimit),
			responseBytes: buffer.NewBudget(s.runtime, connectionResponseBudget),
		}
		isAdded := s.addConn(c)
		s.runtime.Go(func() {
			if isAdded {
				c.serveRequests(pool == peerDescriptors)
			} else {
				c.Close()
			}
			s.connectionCount.Add(-1)
			if pool != nil {
				pool.Release(1)
			}
			s.removeConn(c)
		})
	}
}

// addConn returns false after Close.
func (s *Server) addConn(c *serverConn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acceptedCount++
	s.conns[c] = s.acceptedCount
	c.id = admission.NewConnectionID(s.acceptedCount)
	return !s.isClosed
}

// removeConn waits until every request of c is answered.
func (s *Server) removeConn(c *serverConn) {
	c.slots.Acquire(connectionRequestLimit, platform.NoTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, c)
	s.connRemoved.Broadcast()
}

// Close closes every connection, including those that Serve accepts later, and waits
// until the sessions have answered every request. The caller closes the listener.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	// The order keeps the simulation deterministic.
	for _, c := range slices.SortedFunc(maps.Keys(s.conns), func(a, b *serverConn) int { return cmp.Compare(s.conns[a], s.conns[b]) }) {
		c.Close()
	}
	s.connRemoved.WaitUntil(s.runtime, &s.mutex, platform.NoTimeout, func() bool { return len(s.conns) == 0 })
}

func (s *Server) newOverloadError(sizeBytes int) error {
	s.overloadCount.Add(1)
	return protocol.Errorf(protocol.Overloaded, "the server has no memory for %d more bytes", sizeBytes)
}

type serverConn struct {
	*Conn
	server  *Server
	session Session
	id      admission.ClientID
	// cancellation is canceled once no response can reach the client.
	cancellation         admission.Cancellation
	slots, responseBytes *buffer.Budget
	// unansweredCount tells whether more responses are to come.
	unansweredCount atomic.Int32
	// deadline is the session's. No read or wait of the reader outlasts it.
	deadline   time.Time
	acceptTime time.Time
}

// waitForFirstFrame refuses a client on a connection that is reserved for peers.
func (c *serverConn) waitForFirstFrame(isReserved bool) error {
	c.setReadTimeout(stallTimeout)
	if isReserved {
		c.setReadTimeout(progressInterval)
	}
	defer c.setReadTimeout(platform.NoTimeout)
	data, err := c.reader.Peek(headerBytes)
	if err != nil || !isReserved {
		return err
	}
	if header, err := decodeHeader(data); err != nil || header.Type >= protocol.TypeHeartbeat {
		return err
	}
	c.server.overloadCount.Add(1)
	return protocol.Errorf(protocol.Overloaded, "the server has no file descriptor for another client; raise its RLIMIT_NOFILE")
}

func (c *serverConn) serveRequests(isReserved bool) {
	c.updateDeadline()
	err := c.waitForFirstFrame(isReserved)
	for err == nil {
		err = c.serveRequest()
		c.updateDeadline()
	}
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
	if !c.slots.Acquire(1, c.limitTimeout(platform.NoTimeout)) {
		return os.ErrDeadlineExceeded
	}
	c.unansweredCount.Add(1)
	request := &Request{Header: header, conn: c}
	request.cancellation.Parent = &c.cancellation
	isUrgent, refusal := c.session.Screen(header)
	c.updateDeadline()
	request.clientID = c.identifyClient(header)
	if refusal == nil && (!isUrgent || header.BodyBytes > readBufferBytes) {
		refusal = request.reserveRequest()
	}
	if refusal != nil {
		request.Fail(refusal)
		return c.readBody(header.BodyBytes, nil, func(remaining int) (int, error) { return c.reader.Discard(remaining) })
	}
	body := buffer.Get(header.BodyBytes)
	request.Body = body
	err = c.readBody(header.BodyBytes, request.requestBudget, func(remaining int) (int, error) {
		return c.reader.Read(body.Bytes[header.BodyBytes-remaining:])
	})
	if err != nil {
		request.ReleaseBody()
		request.releaseBudgets()
		return err
	}
	c.session.Handle(request)
	return nil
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

// readBody calls consume until it has taken bodyBytes. budget, which may be nil,
// is the one that the body occupies.
func (c *serverConn) readBody(bodyBytes int, budget *buffer.Budget, consume func(remaining int) (int, error)) error {
	if c.reader.Buffered() < bodyBytes {
		c.setReadTimeout(progressInterval)
		defer c.setReadTimeout(platform.NoTimeout)
	}
	var stalledFor time.Duration
	for remaining, intervalBytes := bodyBytes, 0; remaining > 0; {
		count, err := consume(remaining)
		remaining, intervalBytes = remaining-count, intervalBytes+count
		if err == nil {
			continue
		}
		stalledFor += progressInterval
		if intervalBytes > 0 {
			stalledFor = 0
		}
		isObstructing := budget != nil && intervalBytes < contendedProgressBytes && budget.IsContended()
		if !errors.Is(err, os.ErrDeadlineExceeded) || stalledFor >= stallTimeout || isObstructing {
			return fmt.Errorf("read the last %d of %d body bytes: %w", remaining, bodyBytes, err)
		}
		intervalBytes = 0
		c.setReadTimeout(progressInterval)
	}
	return nil
}

// EncodeJSON returns the body for a message of package protocol, which always encodes.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("transport: encode %T: %v", value, err))
	}
	return encoded
}
