package bench

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// workerPool runs each operation at once. It prefers the worker that has finished last, whose
// stack is still cached. It is safe for concurrent use.
type workerPool struct {
	run     func(operation)
	workers sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan operation
	isClosed bool
}

func (p *workerPool) start(next operation) {
	p.mutex.Lock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 {
		inbox := p.idle[lastIndex]
		p.idle = p.idle[:lastIndex]
		p.mutex.Unlock()
		inbox <- next
		return
	}
	p.mutex.Unlock()
	p.workers.Go(func() { p.runWorker(next) })
}

func (p *workerPool) runWorker(next operation) {
	platform.GrowCallStack()
	inbox := make(chan operation, 1)
	for isOpen := true; isOpen; next, isOpen = <-inbox {
		p.run(next)
		p.addIdle(inbox)
	}
}

func (p *workerPool) addIdle(inbox chan operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		close(inbox)
		return
	}
	p.idle = append(p.idle, inbox)
}

// close returns once every operation has ended. No call of start may follow.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, inbox := range p.idle {
		close(inbox)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
