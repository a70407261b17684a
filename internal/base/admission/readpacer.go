package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// ReadsPerProcessor reads of a round take up to 0.5 ms. More lengthen the appends' tail, and gain no throughput.
	ReadsPerProcessor = 16
	// A waiter first looks at its caller and its observer after firstCheckDelay, since most waits are far shorter.
	firstCheckDelay = 10 * time.Millisecond
	// checkInterval applies from then on to a waiter without an observer.
	checkInterval = time.Second
)

// ReadPacer keeps reads from delaying the other tasks of a server, which has no task priorities. It admits a fixed number
// of reads per round, and a round lasts as long as a packet of a peer waits for a processor. So that wait is at most the CPU time
// of one round's reads, and there is no limit while a processor is idle. A read holds nothing while it waits for a peer or a disk.
// A confirmation of the epoch releases all its reads at once, so they pass the pacer again, before any new read.
// A second pacer counts the turns of connections with small writes instead. Waiting clients take turns. It is safe for concurrent use. See journal/read-pacing.md.
type ReadPacer struct {
	runtime platform.Runtime
	// credit is the rest of the last round. It is not positive while isRunning.
	credit atomic.Int64

	mutex     sync.Mutex
	isRunning bool
	// queues has the waiters of each client in order, which lists the clients by their next turn.
	queues map[ClientID][]*readWaiter
	order  []ClientID
	// resuming has the waiters of Resume, which precede those of queues.
	resuming []*readWaiter
}

type readWaiter struct {
	readCount int
	admitted  platform.Signal
}

// NewReadPacer returns a pacer whose first read starts a round.
func NewReadPacer(runtime platform.Runtime) *ReadPacer {
	return &ReadPacer{runtime: runtime, queues: map[ClientID][]*readWaiter{}}
}

// TryAdmit is Admit that returns false instead of waiting.
func (p *ReadPacer) TryAdmit(readCount int) (isAdmitted bool) {
	return p.credit.Add(-int64(readCount))+int64(readCount) > 0
}

// Admit waits until readCount reads may start. It returns false if caller is canceled first. observe may be nil.
func (p *ReadPacer) Admit(caller Caller, readCount int, observe WaitObserver) (isAdmitted bool) {
	if p.TryAdmit(readCount) {
		return true
	}
	w := &readWaiter{readCount, p.runtime.NewSignal()}
	isAdded := p.addWaiter(w, func() {
		if len(p.queues[caller.ID]) == 0 {
			p.order = append(p.order, caller.ID)
		}
		p.queues[caller.ID] = append(p.queues[caller.ID], w)
	})
	if !isAdded {
		return true
	}
	for interval := firstCheckDelay; !w.admitted.Wait(context.Background(), interval); {
		interval = checkInterval
		if observe != nil {
			interval = observe()
		}
		if caller.IsCanceled() {
			return false
		}
	}
	return true
}

// Resume waits until readCount admitted reads may continue after their confirmation.
func (p *ReadPacer) Resume(readCount int) {
	if p.TryAdmit(readCount) {
		return
	}
	w := &readWaiter{readCount, p.runtime.NewSignal()}
	if p.addWaiter(w, func() { p.resuming = append(p.resuming, w) }) {
		w.admitted.Wait(context.Background(), platform.NoTimeout)
	}
}

// addWaiter calls enqueue with the mutex held, unless a round has meanwhile left credit for w.
func (p *ReadPacer) addWaiter(w *readWaiter, enqueue func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.TryAdmit(w.readCount) {
		return false
	}
	enqueue()
	if !p.isRunning {
		p.isRunning = true
		p.runtime.Go(p.runRounds)
	}
	return true
}

func (p *ReadPacer) runRounds() {
	for hasWaiters := true; hasWaiters; {
		processorCount := 1
		if waiter, isPolled := p.runtime.(platform.PollWaiter); isPolled {
			processorCount = waiter.WaitForPoll()
		}
		hasWaiters = p.admitWaiters(ReadsPerProcessor * processorCount)
	}
}

// admitWaiters begins a round of readCount reads.
func (p *ReadPacer) admitWaiters(readCount int) (hasWaiters bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; readCount > 0 && len(p.resuming) > 0; p.resuming = p.resuming[1:] {
		readCount -= p.resuming[0].readCount
		p.resuming[0].admitted.Notify()
	}
	for readCount > 0 && len(p.order) > 0 {
		client := p.order[0]
		queue := p.queues[client]
		readCount -= queue[0].readCount
		queue[0].admitted.Notify()
		p.order = p.order[1:]
		if len(queue) == 1 {
			delete(p.queues, client)
		} else {
			p.queues[client], p.order = queue[1:], append(p.order, client)
		}
	}
	p.credit.Store(int64(readCount))
	p.isRunning = len(p.resuming) > 0 || len(p.order) > 0
	return p.isRunning
}
