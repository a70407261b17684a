package client

// One task encrypts a connection's bytes and one decrypts them, which carries 0.5 to 1 GB/s. So a client that
// sends a head large blobs quickly spreads them over extra connections. See journal/large-blobs.md.

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	maxExtraConnectionCount = 3
	// A window of minFastWindowBytes shows that a chain takes 200 MB/s. A slower link may be the limit,
	// and blobs that shared it would all arrive late.
	minFastWindowBytes = int(200e6 * windowDelay / time.Second)
	// One of several connections with a call in flight is tested after connectionTestDelay without a sign of its server.
	connectionTestDelay = time.Second
)

func (w *sendWindow) isFast() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.estimate.SizeBytes >= minFastWindowBytes
}

// acquireConnection returns the connection to address for the next attempt, which the caller must release.
func (e *exchange) acquireConnection(address string) *connection {
	pool := e.operation.client.pool
	if e.window == nil || e.sizeBytes < placement.LargeBlobBytes || !e.window.isFast() {
		return pool.acquire(address)
	}
	return pool.acquireLeastUsed(address)
}

// acquireLeastUsed is acquire that may return an extra connection.
func (p *connectionPool) acquireLeastUsed(address string) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selectedKey, leastCount := address, math.MaxInt
	for index, key := 0, address; index <= maxExtraConnectionCount && leastCount > 0; index++ {
		if index > 0 {
			key = fmt.Sprintf("%s %d", address, index)
		}
		userCount := 0
		if conn := p.connections[key]; conn != nil {
			userCount = conn.userCount
		}
		if userCount < leastCount {
			selectedKey, leastCount = key, userCount
		}
	}
	return p.acquireLocked(selectedKey, address)
}

// testIfQuiet closes the connection of call if that is one of several to its server and has stopped working. The
// probes would not show that: they use the first connection, and a receipt on any suppresses them. It returns the time by which it must be called again.
func (r *router) testIfQuiet(chain *chainView, call pooledCall, now time.Time) (wakeTime time.Time) {
	conn, t := call.conn, r.topology
	if conn.key == conn.address && !chain.largeWindow.isFast() {
		return now.Add(maxWait)
	}
	if quietTime := now.Sub(findQuietStart(call)).Abs(); quietTime < connectionTestDelay {
		return now.Add(connectionTestDelay - quietTime)
	}
	if conn.isTested.CompareAndSwap(false, true) {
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
	for !test.IsDone() && !test.DisconnectIfStalled(disconnectTimeout) {
		signal.Wait(context.Background(), recheckInterval)
	}
}
