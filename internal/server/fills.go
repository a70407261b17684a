package server

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// fillKey names a batch or a record that the members of an epoch must hold.
type fillKey struct {
	epoch  cluster.EpochID
	target protocol.FillRequest
}

// fillGroup lets concurrent retries of one batch share a fill. After an epoch change all its records are
// retried, and a read of the batch for each would keep a hard disk from the live log for seconds.
type fillGroup struct {
	// running maps a fillKey to its *sharedFill.
	running sync.Map
}

// sharedFill has its result once lock is released.
type sharedFill struct {
	lock platform.Lock
	err  error
}

// share calls fill, or returns the result of the call for key that is in progress.
func (g *fillGroup) share(runtime platform.Runtime, key fillKey, fill func() error) error {
	own := &sharedFill{}
	own.lock.Acquire(runtime)
	defer own.lock.Release()
	if value, isRunning := g.running.LoadOrStore(key, own); isRunning {
		other := value.(*sharedFill)
		other.lock.Acquire(runtime)
		defer other.lock.Release()
		return other.err
	}
	defer g.running.Delete(key)
	own.err = fill()
	return own.err
}
