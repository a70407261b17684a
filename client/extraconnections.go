package client

// One task encrypts a connection's bytes and one decrypts them, which carries 0.5 to 1 GB/s. So a client that
// exchanges large blobs quickly with one server spreads them over extra connections. See journal/large-blobs.md.

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	maxExtraConnectionCount = 3
	// One of several connections with a call in flight is tested after connectionTestDelay without a sign of its server.
	connectionTestDelay = time.Second
)

// measureTransferBytes returns zero for a request whose size is only what the server examines.
func (e *exchange) measureTransferBytes() int {
	if requestType, payload, _ := e.request.describe(); payload == nil && requestType != protocol.TypeRead {
		return 0
	}
	return e.sizeBytes
}

func formatExtraKey(address string, index int) string { return fmt.Sprintf("%s %d", address, index) }

// acquireForTransfer is acquire for a call that moves sizeBytes. It may return an extra connection.
func (p *connectionPool) acquireForTransfer(address string, sizeBytes int) *connection {
	if sizeBytes < placement.LargeBlobBytes {
		return p.acquire(address)
	}
	now := p.runtime.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selectedKey := address
	if first := p.connections[address]; first != nil && first.largeTransfers.IsFast(now) {
		for index, leastCount := 1, first.userCount; index <= maxExtraConnectionCount && leastCount > 0; index++ {
			key, userCount := formatExtraKey(address, index), 0
			if conn := p.connections[key]; conn != nil {
				userCount = conn.userCount
			}
			if userCount < leastCount {
				selectedKey, leastCount = key, userCount
			}
		}
	}
	return p.acquireLocked(selectedKey, address)
}

// recordTransfer follows a successful call that has moved sizeBytes to or from address.
func (p *connectionPool) recordTransfer(address string, sizeBytes int) {
	if sizeBytes < placement.LargeBlobBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if first := p.connections[address]; first != nil {
		first.largeTransfers.Add(sizeBytes)
	}
}

// isOneOfSeveral reports whether the server of conn, which the caller holds, has an extra connection.
func (p *connectionPool) isOneOfSeveral(conn *connection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 1; index <= maxExtraConnectionCount; index++ {
		if p.connections[formatExtraKey(conn.address, index)] != nil {
			return true
		}
	}
	return false
}

// testIfQuiet closes the connection of call if that is one of several to its server and has stopped working. The
// probes would not show that: they use the first connection, and a receipt on any suppresses them. It returns the time by which it must be called again.
func (r *router) testIfQuiet(chain *chainView, call pooledCall, now time.Time) (wakeTime time.Time) {
	conn, t := call.conn, r.topology
	if quietTime := now.Sub(findQuietStart(call)).Abs(); quietTime < connectionTestDelay {
		return now.Add(connectionTestDelay - quietTime)
	}
	if t.pool.isOneOfSeveral(conn) && conn.isTested.CompareAndSwap(false, true) {
		signal := t.runtime.NewSignal()
		test := t.pool.startOn(t.pool.retain(conn), 0, protocol.TypeTopology, t.encodeRequest(chain.projection.Load().ID().Number, 0), nil, signal)
		t.runtime.Go(func() {
			waitOrDisconnect(test, signal)
			body, _ := t.pool.finish(test, regularIdleTimeout) // A failure also ends the connection's other calls.
			body.Release()
			conn.isTested.Store(false)
		})
	}
	return now.Add(connectionTestDelay)
}

// waitOrDisconnect returns once test has ended. Its connection was already quiet for connectionTestDelay.
func waitOrDisconnect(test pooledCall, signal platform.Signal) {
	signal.Wait(context.Background(), disconnectTimeout-connectionTestDelay)
	for !test.IsDone() && test.MeasureStall() < disconnectTimeout {
		signal.Wait(context.Background(), recheckInterval)
	}
	if !test.IsDone() {
		test.Disconnect()
	}
}
