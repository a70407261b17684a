package transport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// peerConnectionReserve lets a chain change its epoch while clients hold every other descriptor.
const peerConnectionReserve = 64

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
	// Admission may be replaced before Serve.
	Admission  *admission.Controller
	Congestion *CongestionController

	runtime                platform.Runtime
	logger                 *slog.Logger
	connectionCount        atomic.Int64
	refusedConnectionCount atomic.Uint64
	notices                noticePacer
	unpacedWriteTurns      *rate.Limiter
	burstBuffers           *semaphore.Weighted
	poller                 platform.Poller
	congestionStart        sync.Once
	// closed ends the task that congestionStart has started.
	closed platform.Signal

	mutex sync.Mutex
	// conns holds each connection that is open or has unanswered requests.
	conns          map[*serverConn]struct{}
	acceptedCount  uint64
	lastAcceptTime time.Time
	connRemoved    platform.Condition
	isClosed       bool
}

// NewServer returns a server with unused memory pools.
func NewServer(runtime platform.Runtime, logger *slog.Logger) *Server {
	return &Server{
		Admission: admission.NewController(runtime, 1), runtime: runtime, logger: logger, conns: map[*serverConn]struct{}{}, lastAcceptTime: runtime.Now(),
		Congestion: newCongestionController(), closed: runtime.NewSignal(), burstBuffers: semaphore.NewWeighted(maxBurstBufferCount),
		unpacedWriteTurns: rate.NewLimiter(unpacedWriteTurnRate, unpacedWriteTurnBurst),
	}
}

// ConnectionCount returns the number of open connections.
func (s *Server) ConnectionCount() int { return int(s.connectionCount.Load()) }

// LastAcceptTime returns when the server last accepted a connection, or else when it was created.
func (s *Server) LastAcceptTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastAcceptTime
}

// OverloadCount returns the number of requests and connections refused for lack of memory or descriptors.
func (s *Server) OverloadCount() uint64 {
	return s.refusedConnectionCount.Load() + s.Admission.SumStatus().RefusalCount
}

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
				s.refusedConnectionCount.Add(1)
				_ = stream.Close()
				continue
			}
		}
		s.connectionCount.Add(1)
		c := s.newConn(stream, newSession(stream))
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
	s.lastAcceptTime = c.acceptTime
	s.conns[c] = struct{}{}
	c.id = admission.NewConnectionID(s.acceptedCount)
	return !s.isClosed
}

// removeConn waits until every request of c is answered.
func (s *Server) removeConn(c *serverConn) {
	c.outstanding.waitUntilEmpty()
	if socket, isSocket := platform.FindConnSocket(c.stream); isSocket {
		s.Congestion.RemoveSocket(socket)
	}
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
	s.closed.Notify()
	// The order keeps the simulation deterministic.
	for _, c := range slices.SortedFunc(maps.Keys(s.conns), func(a, b *serverConn) int { return cmp.Compare(a.id, b.id) }) {
		c.Close()
	}
	s.connRemoved.WaitUntil(s.runtime, &s.mutex, platform.NoTimeout, func() bool { return len(s.conns) == 0 })
	s.poller.Close()
}

// EncodeJSON returns the body for a message of package protocol, which always encodes.
func EncodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("transport: encode %T: %v", value, err))
	}
	return encoded
}
