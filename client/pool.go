package client

import (
	"errors"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// How long a connection stays open without a user. A short timeout would repeat
// the TLS handshakes of every client just when the servers are overloaded.
const (
	regularIdleTimeout   = 30 * time.Second
	discoveryIdleTimeout = 0
	// shortageIdleTimeout applies while the process is short of descriptors, as with thousands of clients in it.
	shortageIdleTimeout = 500 * time.Millisecond
)

// descriptorBudget counts the connections of several pools. It is safe for concurrent use.
type descriptorBudget struct {
	limit int64
	count atomic.Int64
}

// getProcessDescriptors returns the budget of all clients that use the operating system's network.
var getProcessDescriptors = sync.OnceValue(func() *descriptorBudget {
	return &descriptorBudget{limit: int64(resources.ReadLimits().DescriptorCount / 16 * 15)}
})

const (
	// disconnectTimeout is how long a connection is silent before the client connects again. A
	// shorter pause keeps the server in its chain, and the requests on the connection. The delay
	// of a slow link does not count.
	disconnectTimeout = 5 * time.Second
	// maxSilence replaces it if a new connection is unlikely to do better. One still does behind a proxy that has lost the old one.
	maxSilence = 12 * time.Second
)

// connectionPool shares one connection per server, and the extra ones of acquireForTransfer. It has no timer: an expired
// connection is closed when any connection is released. It is safe for concurrent use.
type connectionPool struct {
	runtime     platform.Runtime
	network     platform.Network
	token       string
	descriptors *descriptorBudget
	isClosed    atomic.Bool
	budget      workBudget
	// maxConnectionCount is about the highest that a server has reported.
	maxConnectionCount atomic.Int64

	mutex       sync.Mutex
	connections map[string]*connection
	nextSweep   time.Time
	// chargedDials holds the latest calls for whose dials the budget has paid.
	chargedDials []pooledCall
	// resumingProbe is the last probe whose connection got retransmissionLimit, if any.
	resumingProbe pooledCall
	// pollDialTime is the end of the last delayPolls.
	pollDialTime time.Time
}

// connection is a pooled transport. connectionPool.mutex guards its other fields.
type connection struct {
	*transport.Client
	// key is the index in connectionPool.connections. It equals address except for an extra connection.
	address, key string
	// largeTransfers of a server's first connection includes those of the extra ones.
	largeTransfers throughput.Meter
	// isTested is true while a test of testIfQuiet is in flight.
	isTested            atomic.Bool
	userCount           int
	releaseTime, expiry time.Time
	// answerTime is when the server last replied to a call or refused one, or zero after a later transport failure.
	answerTime time.Time
	// silenceStart is the send time of the first call that was abandoned since the
	// last one that had a result, or zero.
	silenceStart time.Time
}

// acquire returns the connection to address, which the caller must release.
func (p *connectionPool) acquire(address string) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.acquireLocked(address, address)
}

// retain is acquire for a connection that the caller holds.
func (p *connectionPool) retain(conn *connection) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.acquireLocked(conn.key, conn.address)
}

func (p *connectionPool) acquireLocked(key, address string) *connection {
	conn := p.connections[key]
	if conn == nil {
		if p.connections == nil {
			p.connections = map[string]*connection{}
		}
		conn = &connection{Client: transport.NewClient(p.runtime, p.network, address, p.token), address: address, key: key}
		conn.DialHooks = platform.DialHooks{AdmitRetry: p.admitRedial, OnAccept: func() { p.handleAccept(conn) }}
		p.connections[key] = conn
		p.descriptors.count.Add(1)
	}
	conn.userCount++
	return conn
}

// release keeps conn open for at least idleTimeout.
func (p *connectionPool) release(conn *connection, idleTimeout time.Duration) {
	now := p.runtime.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseLocked(conn, idleTimeout, now)
}

func (p *connectionPool) releaseLocked(conn *connection, idleTimeout time.Duration, now time.Time) {
	conn.userCount--
	conn.releaseTime = now
	conn.expiry = laterTime(conn.expiry, now.Add(idleTimeout))
	p.closeIfExpired(conn, now)
	if len(p.connections) > 1 && now.After(p.nextSweep) {
		p.nextSweep = now.Add(shortageIdleTimeout)
		for _, key := range slices.Sorted(maps.Keys(p.connections)) {
			p.closeIfExpired(p.connections[key], now)
		}
	}
}

func (p *connectionPool) closeIfExpired(conn *connection, now time.Time) {
	isShortage := p.descriptors.count.Load() > p.descriptors.limit
	isExpired := !now.Before(conn.expiry) || isShortage && now.Sub(conn.releaseTime) >= shortageIdleTimeout
	if conn.userCount == 0 && (isExpired || p.isClosed.Load()) {
		conn.Disconnect()
		delete(p.connections, conn.key)
		p.descriptors.count.Add(-1)
	}
}

// inspect reports whether the server at address has answered within answerLifetime, and whether a call holds its connection.
func (p *connectionPool) inspect(address string, answerLifetime time.Duration) (isAnswering, isInUse bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn := p.connections[address]
	if conn == nil {
		return false, false
	}
	return p.runtime.Now().Sub(conn.answerTime) < answerLifetime, conn.userCount > 0
}

func (p *connectionPool) close() {
	p.isClosed.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(p.connections)) {
		p.connections[key].Disconnect()
		p.closeIfExpired(p.connections[key], time.Time{})
	}
}

// pooledCall is a request in flight that holds its connection. The zero value is no call.
type pooledCall struct {
	*transport.Call
	conn     *connection
	sendTime time.Time
}

// isLost reports whether the connection of call has been silent for maxSilence, or for timeout
// without an acknowledgment. If the server's kernel acknowledges, a new connection would wait for the same process.
func (call pooledCall) isLost(timeout time.Duration) bool {
	stall := call.MeasureStall()
	return stall >= maxSilence || stall >= timeout && !call.IsAcknowledged()
}

// start sends a request. It takes over one reference to payload, which may be nil.
func (p *connectionPool) start(address string, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, done platform.Signal) pooledCall {
	return p.startTagged(0, address, requestType, prefix, payload, done)
}

// startTagged is start on behalf of the client that tag names.
func (p *connectionPool) startTagged(tag admission.Tag, address string, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, done platform.Signal) pooledCall {
	return p.startOn(p.acquire(address), tag, requestType, prefix, payload, done)
}

// startOn is startTagged on a connection that the caller has acquired for the call.
func (p *connectionPool) startOn(conn *connection, tag admission.Tag, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, done platform.Signal) pooledCall {
	return pooledCall{conn.StartTagged(tag, requestType, prefix, payload, done), conn, p.runtime.Now()}
}

// finish returns the result of call, or abandons it, and releases its connection. A
// connection that is merely slow stays open, since reconnecting adds to an overload.
// One that has been silent for long is closed, which also frees its queued payloads.
func (p *connectionPool) finish(call pooledCall, idleTimeout time.Duration) (*buffer.Buffer, error) {
	conn := call.conn
	hasResult := call.IsDone()
	now := p.runtime.Now()
	body, err := call.Finish()
	// A call that is canceled before it is sent ends as overloaded, which says nothing about the connection.
	if errors.Is(err, ErrOverloaded) {
		hasResult = call.MeasureActivity().LastSign.After(call.sendTime)
	}
	if hasResult {
		p.budget.recordResult(err, now)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasResult {
		conn.silenceStart = time.Time{}
	} else if conn.silenceStart.IsZero() {
		conn.silenceStart = call.sendTime
	}
	if hasResult && isResponse(err) {
		conn.answerTime = now
	} else if hasResult {
		conn.answerTime = time.Time{}
	}
	if !hasResult && now.Sub(conn.silenceStart) >= disconnectTimeout && call.isLost(disconnectTimeout) {
		call.Disconnect()
		conn.silenceStart = time.Time{}
	}
	p.releaseLocked(conn, idleTimeout, now)
	return body, err
}
