package epoch

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/node"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	confirmationTimeout = time.Second
	// registryDelay is how long a confirmation waits for all members before it
	// also asks the registry.
	registryDelay = 50 * time.Millisecond
)

// confirmer runs one confirmation at a time.
type confirmer struct {
	mutex     sync.Mutex
	waiters   []confirmationWaiter
	isRunning bool
	// usedRegistry belongs to the running task. It skips registryDelay while a
	// member is not answering.
	usedRegistry bool
}

type confirmationWaiter struct {
	view *View
	done func(err error)
}

// StartConfirmation calls done with nil once a confirmation that started after
// this call has shown that view's epoch is current, and with a WrongEpoch error
// otherwise (R7). done must not block.
func (k *Keeper) StartConfirmation(view *View, done func(err error)) {
	c := &k.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, confirmationWaiter{view, done})
	if !c.isRunning {
		c.isRunning = true
		k.node.Runtime.Go(k.runConfirmations)
	}
}

// Confirm is StartConfirmation that waits for the result.
func (k *Keeper) Confirm(view *View) (err error) {
	finished := k.node.Runtime.NewSignal()
	k.StartConfirmation(view, func(result error) {
		err = result
		finished.Notify()
	})
	finished.Wait(context.Background(), platform.NoTimeout)
	return err
}

func (k *Keeper) runConfirmations() {
	for c := &k.confirmer; ; {
		c.mutex.Lock()
		waiters := c.waiters
		c.waiters, c.isRunning = nil, len(waiters) > 0
		c.mutex.Unlock()
		if len(waiters) == 0 {
			return
		}
		view, wedgeCount := k.View(), k.node.Counters.Wedges.Load()
		isConfirmed := view.IsServing() && k.confirmEpoch(view.Projection) && view.IsServing()
		if isConfirmed {
			k.clearedWedges.Store(wedgeCount)
		} else {
			k.RequestCatchUp()
		}
		for _, waiter := range waiters {
			if isConfirmed && waiter.view == view {
				waiter.done(nil)
			} else {
				waiter.done(k.View().NewWrongEpochError("%s could not confirm that epoch %d is current", k.node.Name, waiter.view.Projection.Epoch))
			}
		}
	}
}

// confirmation is one attempt to confirm an epoch.
type confirmation struct {
	node       *node.Node
	projection *cluster.Projection
	progress   platform.Signal
	calls      []*transport.Call
	// The counts of peers that gave each answer, and of those that failed.
	answerCounts [protocol.ConfirmServing + 1]int
	failureCount int
	// registryAnswer is set by another task.
	registryAnswer atomic.Pointer[bool]
}

func (k *Keeper) confirmEpoch(projection *cluster.Projection) bool {
	n := k.node
	c := &confirmation{node: n, projection: projection, progress: n.Runtime.NewSignal()}
	defer c.abandonCalls()
	c.askPeers(true)
	start, hasAskedRegistry := n.Runtime.Now(), false
	for {
		c.collectAnswers()
		elapsed, isRegistryCurrent := n.Runtime.Now().Sub(start), c.registryAnswer.Load()
		hasSecondServer := c.answerCounts[protocol.ConfirmServing]+c.answerCounts[protocol.ConfirmNotSealed] > 0
		switch {
		case c.answerCounts[protocol.ConfirmSuperseded] > 0:
			return false
		case projection.IsWritable() && c.answerCounts[protocol.ConfirmServing] == len(projection.Members)-1:
			k.confirmer.usedRegistry = false
			return true
		case isRegistryCurrent != nil && *isRegistryCurrent && (hasSecondServer || !projection.IsWritable()):
			if !k.confirmer.usedRegistry {
				n.Logger.Debug("epoch confirmed through the registry", "epoch", projection.Epoch)
			}
			k.confirmer.usedRegistry = true
			return true
		case elapsed >= confirmationTimeout || isRegistryCurrent != nil && len(c.calls) == 0:
			return false
		case hasAskedRegistry:
			c.progress.Wait(context.Background(), confirmationTimeout-elapsed)
		case k.confirmer.usedRegistry || elapsed >= registryDelay || len(c.calls) == 0 || c.failureCount > 0:
			hasAskedRegistry = true
			n.Runtime.Go(c.askRegistry)
			c.askPeers(false)
		default:
			c.progress.Wait(context.Background(), registryDelay-elapsed)
		}
	}
}

// askPeers asks the other members, or the servers that are not members.
func (c *confirmation) askPeers(isMember bool) {
	if !c.projection.IsWritable() {
		return
	}
	for _, peer := range c.node.Topology().Peers {
		if isMember == (c.projection.FindMember(peer.Name) >= 0) {
			c.calls = append(c.calls, peer.Control.Start(protocol.TypeConfirm, protocol.AppendEpoch(nil, c.projection.ID()), nil, c.progress))
		}
	}
}

func (c *confirmation) askRegistry() {
	entries, err := c.node.Registry.Read(registry.ChainStream(c.projection.Chain), c.projection.Epoch, 2, confirmationTimeout)
	c.registryAnswer.Store(new(err == nil && len(entries) == 1 && bytes.Equal(entries[0].Value, c.projection.Encoded())))
	c.progress.Notify()
}

func (c *confirmation) collectAnswers() {
	pending := c.calls[:0]
	for _, call := range c.calls {
		if !call.IsDone() {
			pending = append(pending, call)
			continue
		}
		body, err := call.Finish()
		if err == nil && len(body.Bytes) == 1 && int(body.Bytes[0]) < len(c.answerCounts) {
			c.answerCounts[body.Bytes[0]]++
		} else {
			c.failureCount++
		}
		body.Release()
	}
	c.calls = pending
}

func (c *confirmation) abandonCalls() {
	for _, call := range c.calls {
		body, _ := call.Finish()
		body.Release()
	}
}
