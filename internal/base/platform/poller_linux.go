package platform

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxLoopCount = 12
	// Every sizingInterval the poller uses enough loops to keep each busy for targetUtilization of the time.
	// Fewer loops sleep and wake less often, and more have shorter queues.
	sizingInterval    = 20 * time.Millisecond
	targetUtilization = 0.65
	// The loops leave 1 in spareProcessorDivisor of the processors to the other tasks.
	spareProcessorDivisor = 4
	// A loop waits in its own system call only from minBlockingLoad busy loops on, and with minSpareProcessorCount processors left.
	minBlockingLoad        = 0.4
	minSpareProcessorCount = 2
)

// Poller serves the sockets of many clients with a few event loops. With a task per socket, most requests wake
// a thread, and each finds its socket's state in the cache of another core. See journal/event-loops.md.
// The zero value is ready for use. It is safe for concurrent use.
type Poller struct {
	// sockets is indexed by descriptor. It is replaced when it grows.
	sockets atomic.Pointer[[]atomic.Pointer[PolledSocket]]
	// The first activeCount loops take sockets. They may wait in epoll_wait if mayBlock is true.
	loops       [maxLoopCount]*EventLoop
	activeCount atomic.Int32
	mayBlock    atomic.Bool

	// mutex guards the fields below, and the changes of those above.
	mutex        sync.Mutex
	adoptedCount int
	sizer        loopSizer
	sizingTime   time.Time
	isClosed     bool
}

// loopSizer chooses the number of loops from samples of their load.
type loopSizer struct {
	count int
	// peakCount is the highest need of the last peakAge.
	peakCount int
	peakAge   time.Duration
}

// recordLoad updates count after an interval in which load loops were busy on average. It shrinks
// only after shrinkDelay, because each change moves most sockets.
func (s *loopSizer) recordLoad(load float64, interval time.Duration, processorCount int) (mayBlock bool) {
	neededCount := max(int(math.Ceil(load/targetUtilization)), 1)
	s.peakCount = max(s.peakCount, neededCount)
	s.peakAge += interval
	if neededCount > s.count || s.peakAge >= shrinkDelay {
		*s = loopSizer{count: s.peakCount}
	}
	s.count = min(s.count, maxLoopCount, processorCount-processorCount/spareProcessorDivisor)
	return load >= minBlockingLoad && processorCount-s.count >= minSpareProcessorCount
}

// Adopt moves the socket of conn from the runtime's poller to p. No other call on conn may run meanwhile, and earlier results
// of FindConnSocket become invalid. It returns nil, and leaves conn as it was, if conn is no socket or the kernel refuses.
// The caller must set conn's deadlines again.
func (p *Poller) Adopt(conn Conn) *PolledSocket {
	original := findSocket(conn)
	if original == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.activeCount.Load() == 0 {
		p.sizingTime = time.Now()
		p.activateLoops(1)
	}
	if p.isClosed || p.activeCount.Load() == 0 {
		return nil
	}
	socket, err := newPolledSocket(p, original, p.adoptedCount)
	if err != nil {
		return nil
	}
	p.adoptedCount++
	p.storeSocket(socket.descriptor, socket)
	if socket.moveToLoop(p.selectLoop(socket)) != nil {
		p.storeSocket(socket.descriptor, nil)
		socket.closeDescriptor()
		return nil
	}
	_ = original.Close() // The socket stays open through its other descriptor.
	original.Conn, original.raw = socket, rawPolledSocket{socket}
	return socket
}

// storeSocket needs mutex.
func (p *Poller) storeSocket(descriptor int, socket *PolledSocket) {
	var sockets []atomic.Pointer[PolledSocket]
	if current := p.sockets.Load(); current != nil {
		sockets = *current
	}
	if descriptor >= len(sockets) {
		grown := make([]atomic.Pointer[PolledSocket], 2*descriptor+1)
		for index := range sockets {
			grown[index].Store(sockets[index].Load())
		}
		sockets = grown
		p.sockets.Store(&grown)
	}
	sockets[descriptor].Store(socket)
}

// removeSocket precedes the close of descriptor, whose number the next socket may get.
func (p *Poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.storeSocket(descriptor, nil)
}

// findSocket returns nil if the socket is closed.
func (p *Poller) findSocket(descriptor int32) *PolledSocket {
	return (*p.sockets.Load())[descriptor].Load()
}

func (p *Poller) selectLoop(socket *PolledSocket) *EventLoop {
	return p.loops[socket.sequenceNumber%int(p.activeCount.Load())]
}

// activateLoops keeps fewer than count if the kernel refuses more. The caller holds mutex.
func (p *Poller) activateLoops(count int) {
	activeCount := 0
	for ; activeCount < count && !p.isClosed; activeCount++ {
		if p.loops[activeCount] != nil {
			continue
		}
		loop, err := startEventLoop(p)
		if err != nil {
			break
		}
		p.loops[activeCount] = loop
	}
	if activeCount > 0 {
		p.activeCount.Store(int32(activeCount))
	}
}

// resize ends the sizing interval if that is due.
func (p *Poller) resize(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval := now.Sub(p.sizingTime)
	if interval < sizingInterval {
		return
	}
	p.sizingTime = now
	var busyTime time.Duration
	for _, loop := range p.loops {
		if loop != nil {
			busyTime += time.Duration(loop.busyTime.Swap(0))
		}
	}
	p.mayBlock.Store(p.sizer.recordLoad(float64(busyTime)/float64(interval), interval, runtime.GOMAXPROCS(0)))
	p.activateLoops(p.sizer.count)
}

// Close ends the loops. The caller has closed every socket.
func (p *Poller) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, loop := range p.loops {
		if loop != nil {
			loop.stop()
		}
	}
}
