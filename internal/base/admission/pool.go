package admission

import (
	"container/heap"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/indexedheap"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// queueFactor bounds the bytes that wait for a pool, as a multiple of its limit.
	queueFactor = 4
	// Of the last 1/reserveDivisor of a pool, a client must leave as much free as it holds.
	// So N clients that keep their reservations leave about 1/N of the pool, or all of that part, to a new one.
	reserveDivisor = 16
	// Acquire charges the first 1/unattributedDivisor of a pool to no client, which saves an
	// server that is not overloaded the lock and two map updates per reservation.
	unattributedDivisor          = 8
	unattributed        ClientID = math.MaxUint64
)

// WaitObserver is called when a wait starts, and again after the interval that it returns.
type WaitObserver func() (interval time.Duration)

// PoolConfig describes a Pool.
type PoolConfig struct {
	// Name labels the pool in errors and metrics.
	Name       string
	LimitBytes int
	// A waiter is refused after WaitTimeout, or once the queue has not advanced for
	// StallTimeout, unless WaitTimeout is platform.NoTimeout. Waiting in a queue that advances
	// costs far less than a refusal and its retry. See journal/many-connections.md.
	StallTimeout, WaitTimeout time.Duration
}

// PoolStatus is a snapshot of a Pool.
type PoolStatus struct {
	Name         string `json:"name"`
	LimitBytes   int    `json:"limit_bytes"`
	UsedBytes    int    `json:"used_bytes"`
	WaitingBytes int    `json:"waiting_bytes"`
	RefusalCount uint64 `json:"refusals"`
}

// OverloadError reports that Pool did not grant SizeBytes.
type OverloadError struct {
	Pool      string
	SizeBytes int
}

func (e *OverloadError) Error() string {
	return fmt.Sprintf("the server has no memory for %d more bytes in its %s pool", e.SizeBytes, e.Pool)
}

// Pool bounds a number of bytes in use. Of the waiting clients, the one that holds the
// fewest bytes is served first, and ties go by arrival. No request passes that waiter, so a
// large one is not starved. It is safe for concurrent use.
type Pool struct {
	config  PoolConfig
	runtime platform.Runtime

	// Unattributed reservations change usedBytes without mutex. hasWaiters repeats len(order) > 0 for them.
	usedBytes  atomic.Int64
	hasWaiters atomic.Bool

	mutex        sync.Mutex
	waitingBytes int
	// heldBytes has no zero values. queues and order hold the same non-empty queues.
	heldBytes    map[ClientID]int
	queues       map[ClientID]*clientQueue
	order        indexedheap.Heap[*clientQueue]
	arrivalCount uint64
	grantCount   uint64
	refusalCount uint64
}

type waiter struct {
	sizeBytes int
	arrival   uint64
	// grantCount is that of the pool when the waiter last woke.
	grantCount uint64
	signal     platform.Signal
	isGranted  bool
}

// clientQueue holds the waiters of one client in arrival order.
type clientQueue struct {
	client    ClientID
	heldBytes int
	waiters   []*waiter
	heapIndex int
}

// NewPool returns an unused pool.
func NewPool(runtime platform.Runtime, config PoolConfig) *Pool {
	return &Pool{config: config, runtime: runtime, heldBytes: map[ClientID]int{}, queues: map[ClientID]*clientQueue{}}
}

// Reservation is a number of bytes of a Pool. The zero value holds nothing. It belongs to one task at a time.
type Reservation struct {
	pool      *Pool
	client    ClientID
	sizeBytes int
}

// SizeBytes returns the bytes that r holds.
func (r *Reservation) SizeBytes() int { return r.sizeBytes }

// ShrinkTo returns all but sizeBytes to the pool.
func (r *Reservation) ShrinkTo(sizeBytes int) {
	if sizeBytes >= r.sizeBytes {
		return
	}
	freedBytes := r.sizeBytes - sizeBytes
	r.sizeBytes = sizeBytes
	// addWaiter sets hasWaiters before it looks for room, so one of the two sees the other.
	r.pool.usedBytes.Add(-int64(freedBytes))
	if r.client == unattributed && !r.pool.hasWaiters.Load() {
		return
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	r.pool.addHeldBytes(r.client, -freedBytes)
	r.pool.grantWaiters()
}

// Release returns everything. It may be repeated.
func (r *Reservation) Release() { r.ShrinkTo(0) }

// Merge moves other into r. Unless r is empty, both are from TryAcquire of one pool and client.
func (r *Reservation) Merge(other Reservation) {
	other.sizeBytes += r.sizeBytes
	*r = other
}

// IsContended reports whether a task waits for the pool of r.
func (r *Reservation) IsContended() bool { return r.pool != nil && r.pool.Status().WaitingBytes > 0 }

// TryAcquire takes sizeBytes if nobody waits and the pool then uses at most ceilingBytes.
// A low ceiling keeps the rest of the pool for more important uses.
func (p *Pool) TryAcquire(client ClientID, sizeBytes, ceilingBytes int) (Reservation, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.order) > 0 || !p.takeBytes(client, sizeBytes, ceilingBytes) {
		return Reservation{}, false
	}
	return Reservation{p, client, sizeBytes}, true
}

// AcquireNow is Acquire that returns false instead of waiting. Unlike that of TryAcquire, its result cannot be merged.
func (p *Pool) AcquireNow(client ClientID, sizeBytes int) (Reservation, bool) {
	if p.takeUnattributed(sizeBytes) {
		return Reservation{p, unattributed, sizeBytes}, true
	}
	return p.TryAcquire(client, sizeBytes, math.MaxInt)
}

func (p *Pool) takeUnattributed(sizeBytes int) bool {
	return !p.hasWaiters.Load() && p.addUsedBytes(sizeBytes, p.config.LimitBytes/unattributedDivisor)
}

// addUsedBytes returns false, and changes nothing, if the sum would exceed ceilingBytes.
func (p *Pool) addUsedBytes(sizeBytes, ceilingBytes int) bool {
	for {
		usedBytes := p.usedBytes.Load()
		if int(usedBytes)+sizeBytes > ceilingBytes {
			return false
		}
		if p.usedBytes.CompareAndSwap(usedBytes, usedBytes+int64(sizeBytes)) {
			return true
		}
	}
}

func (p *Pool) getHeldBytes(client ClientID) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.heldBytes[client]
}

// ComputeCeiling returns a fraction of the pool's limit, for TryAcquire.
func (p *Pool) ComputeCeiling(fraction float64) int {
	return int(fraction * float64(p.config.LimitBytes))
}

// Acquire waits for sizeBytes. It returns an *OverloadError after a timeout, if caller is
// canceled, and at once if the queue is full and caller's client already has a waiter.
// observe may be nil.
func (p *Pool) Acquire(caller Caller, sizeBytes int, observe WaitObserver) (Reservation, error) {
	if sizeBytes == 0 || p.takeUnattributed(sizeBytes) {
		return Reservation{p, unattributed, sizeBytes}, nil
	}
	reservation := Reservation{p, caller.ID, sizeBytes}
	p.mutex.Lock()
	if len(p.order) == 0 && p.takeBytes(caller.ID, sizeBytes, math.MaxInt) {
		p.mutex.Unlock()
		return reservation, nil
	}
	isQueueFull := p.waitingBytes+sizeBytes > queueFactor*p.config.LimitBytes
	if sizeBytes > p.config.LimitBytes || isQueueFull && p.queues[caller.ID] != nil {
		p.mutex.Unlock()
		return Reservation{}, p.Refuse(sizeBytes)
	}
	w := p.addWaiter(caller.ID, sizeBytes)
	p.mutex.Unlock()
	if !p.waitForGrant(caller, w, observe) {
		return Reservation{}, p.Refuse(sizeBytes)
	}
	return reservation, nil
}

// Refuse counts a refusal of sizeBytes and returns its error.
func (p *Pool) Refuse(sizeBytes int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.refusalCount++
	return &OverloadError{p.config.Name, sizeBytes}
}

// Status returns the current usage.
func (p *Pool) Status() PoolStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return PoolStatus{p.config.Name, p.config.LimitBytes, int(p.usedBytes.Load()), p.waitingBytes, p.refusalCount}
}

func (p *Pool) waitForGrant(caller Caller, w *waiter, observe WaitObserver) bool {
	// The intervals are summed, so that neither a clock step nor a pause of the process ends the wait.
	var waited, stalled time.Duration
	for {
		interval := p.config.StallTimeout
		if observe != nil {
			interval = min(interval, observe())
		}
		if w.signal.Wait(context.Background(), interval) {
			return true
		}
		p.mutex.Lock()
		waited += interval
		stalled += interval
		if w.grantCount != p.grantCount {
			w.grantCount = p.grantCount
			stalled = 0
		}
		isGranted := w.isGranted
		isExpired := p.config.WaitTimeout != platform.NoTimeout && (stalled >= p.config.StallTimeout || waited >= p.config.WaitTimeout)
		isRefused := !isGranted && (isExpired || caller.IsCanceled())
		if isRefused {
			p.removeWaiter(p.queues[caller.ID], w)
			p.grantWaiters()
		}
		p.mutex.Unlock()
		if isGranted || isRefused {
			return isGranted
		}
	}
}

// takeBytes charges sizeBytes to client, unless that would leave too little free or exceed ceilingBytes.
func (p *Pool) takeBytes(client ClientID, sizeBytes, ceilingBytes int) bool {
	minFreeBytes := min(p.config.LimitBytes/reserveDivisor, p.heldBytes[client])
	isTaken := p.addUsedBytes(sizeBytes, min(p.config.LimitBytes-minFreeBytes, ceilingBytes))
	if isTaken {
		p.addHeldBytes(client, sizeBytes)
	}
	return isTaken
}

func (p *Pool) addHeldBytes(client ClientID, deltaBytes int) {
	if client == unattributed {
		return
	}
	heldBytes := p.heldBytes[client] + deltaBytes
	if heldBytes == 0 {
		delete(p.heldBytes, client)
	} else {
		p.heldBytes[client] = heldBytes
	}
	if queue := p.queues[client]; queue != nil {
		queue.heldBytes = heldBytes
		heap.Fix(&p.order, queue.heapIndex)
	}
}

func (p *Pool) addWaiter(client ClientID, sizeBytes int) *waiter {
	p.arrivalCount++
	p.waitingBytes += sizeBytes
	w := &waiter{sizeBytes: sizeBytes, arrival: p.arrivalCount, grantCount: p.grantCount, signal: p.runtime.NewSignal()}
	if queue := p.queues[client]; queue != nil {
		queue.waiters = append(queue.waiters, w)
		return w
	}
	queue := &clientQueue{client: client, heldBytes: p.heldBytes[client], waiters: []*waiter{w}}
	p.queues[client] = queue
	heap.Push(&p.order, queue)
	p.hasWaiters.Store(true)
	p.grantWaiters()
	return w
}

func (p *Pool) removeWaiter(queue *clientQueue, w *waiter) {
	p.waitingBytes -= w.sizeBytes
	if index := slices.Index(queue.waiters, w); index == 0 {
		queue.waiters = queue.waiters[1:]
	} else {
		queue.waiters = slices.Delete(queue.waiters, index, index+1)
	}
	if len(queue.waiters) > 0 {
		heap.Fix(&p.order, queue.heapIndex)
		return
	}
	heap.Remove(&p.order, queue.heapIndex)
	delete(p.queues, queue.client)
	p.hasWaiters.Store(len(p.order) > 0)
}

func (p *Pool) grantWaiters() {
	for len(p.order) > 0 {
		queue := p.order[0]
		w := queue.waiters[0]
		if !p.takeBytes(queue.client, w.sizeBytes, math.MaxInt) {
			return
		}
		p.removeWaiter(queue, w)
		p.grantCount++
		w.isGranted = true
		w.signal.Notify()
	}
}

// Precedes reports whether q is served before other.
func (q *clientQueue) Precedes(other *clientQueue) bool {
	if q.heldBytes != other.heldBytes {
		return q.heldBytes < other.heldBytes
	}
	return q.waiters[0].arrival < other.waiters[0].arrival
}

// SetHeapIndex implements indexedheap.Element.
func (q *clientQueue) SetHeapIndex(index int) { q.heapIndex = index }
