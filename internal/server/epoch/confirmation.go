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
	// startedCount rises whenever waiters is taken.
	startedCount atomic.Uint64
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
// otherwise. done must not block.
func (t *Tracker) StartConfirmation(view *View, done func(err error)) {
	c := &t.confirmer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, confirmationWaiter{view, done})
	if !c.isRunning {
		c.isRunning = true
		t.Runtime.Go(t.runConfirmations)
	}
}

// CountConfirmations returns a number that rises before each confirmation starts.
func (t *Tracker) CountConfirmations() uint64 { return t.confirmer.startedCount.Load() }

// Confirm is StartConfirmation that waits for the result.
func (t *Tracker) Confirm(view *View) (err error) {
	finished := t.Runtime.NewSignal()
	t.StartConfirmation(view, func(result error) {
		err = result
		finished.Notify()
	})
	finished.Wait(context.Background(), platform.NoTimeout)
	return err
}

func (t *Tracker) runConfirmations() {
	for c := &t.confirmer; ; {
		c.mutex.Lock()
		waiters := c.waiters
		c.waiters, c.isRunning = nil, len(waiters) > 0
		c.startedCount.Add(1)
		c.mutex.Unlock()
		if len(waiters) == 0 {
			return
		}
		view, wedgeCount := t.View(), t.wedgeCount.Load()
		isConfirmed := view.IsServing() && t.confirmEpoch(view) && view.IsServing()
		if isConfirmed {
			t.clearedWedgeCount.Store(wedgeCount)
		} else {
			t.RequestCatchUp()
		}
		for _, waiter := range waiters {
			if isConfirmed && waiter.view == view {
				waiter.done(nil)
			} else {
				waiter.done(t.View().NewWrongEpochError("%s could not confirm that epoch %d is current", t.Name, waiter.view.Projection.Epoch))
			}
		}
	}
}

// confirmation is one attempt to confirm an epoch.
type confirmation struct {
	*Config
	projection *cluster.Projection
	progress   platform.Signal
	calls      []confirmationCall
	// exchange is nil unless the requests carry a watermark.
	exchange *watermarkExchange
	// timeout is confirmationTimeout plus the longest round trip to a peer that was asked and is not silent.
	timeout time.Duration
	// The counts of peers that gave each answer, and of those that failed.
	answerCounts [protocol.ConfirmServing + 1]int
	failureCount int
	// registryAnswer is set by another task.
	registryAnswer atomic.Pointer[bool]
}

type confirmationCall struct {
	*transport.Call
	// memberIndex is negative for a server that is no member.
	memberIndex int
}

func (t *Tracker) confirmEpoch(view *View) (isConfirmed bool) {
	c := &confirmation{Config: &t.Config, projection: view.Projection, progress: t.Runtime.NewSignal(), timeout: confirmationTimeout}
	defer c.abandonCalls()
	if view.sharesWatermarks() {
		c.exchange = &watermarkExchange{view: view, sentWatermark: view.findKnownWatermark()}
	}
	isConfirmed = t.waitForAnswers(c)
	if isConfirmed && c.exchange != nil {
		c.exchange.finish()
	}
	return isConfirmed
}

func (t *Tracker) waitForAnswers(c *confirmation) (isConfirmed bool) {
	projection := c.projection
	c.askPeers(true)
	start, hasAskedRegistry := t.Runtime.Now(), false
	for {
		c.collectAnswers()
		elapsed, isRegistryCurrent := t.Runtime.Now().Sub(start), c.registryAnswer.Load()
		hasSecondServer := c.answerCounts[protocol.ConfirmServing]+c.answerCounts[protocol.ConfirmNotSealed] > 0
		switch {
		case c.answerCounts[protocol.ConfirmSuperseded] > 0:
			return false
		case projection.IsWritable() && c.answerCounts[protocol.ConfirmServing] == len(projection.Members)-1:
			t.confirmer.usedRegistry = false
			return true
		case isRegistryCurrent != nil && *isRegistryCurrent && (hasSecondServer || !projection.IsWritable()) && c.exchange.isSufficient():
			if !t.confirmer.usedRegistry {
				t.Logger.Debug("epoch confirmed through the registry", "epoch", projection.Epoch)
			}
			t.confirmer.usedRegistry = true
			return true
		case elapsed >= c.timeout || isRegistryCurrent != nil && len(c.calls) == 0:
			return false
		case hasAskedRegistry:
			c.progress.Wait(context.Background(), c.timeout-elapsed)
		case t.confirmer.usedRegistry || elapsed >= registryDelay || len(c.calls) == 0 || c.failureCount > 0:
			hasAskedRegistry = true
			t.Runtime.Go(c.askRegistry)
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
	request := protocol.ConfirmRequest{Epoch: c.projection.ID()}
	if c.exchange != nil {
		request.Watermark, request.HasWatermark = c.exchange.sentWatermark, true
	}
	body := request.Append(nil)
	for _, peer := range c.Topology.Snapshot().Peers {
		if memberIndex := c.projection.FindMember(peer.Name); isMember == (memberIndex >= 0) {
			c.calls = append(c.calls, confirmationCall{peer.Control.Start(protocol.TypeConfirm, body, nil, c.progress), memberIndex})
			if !peer.IsSilent() {
				c.timeout = max(c.timeout, confirmationTimeout+peer.Control.RoundTrip())
			}
		}
	}
}

func (c *confirmation) askRegistry() {
	entries, err := c.Registry.Read(registry.ChainStream(c.projection.Chain), c.projection.Epoch, 2, confirmationTimeout)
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
		var answer protocol.ConfirmAnswer
		if err != nil || answer.Decode(body.Bytes) != nil {
			c.failureCount++
		} else {
			c.recordAnswer(call.memberIndex, answer)
		}
		body.Release()
	}
	c.calls = pending
}

func (c *confirmation) recordAnswer(memberIndex int, answer protocol.ConfirmAnswer) {
	c.answerCounts[answer.Response]++
	if c.exchange != nil {
		c.exchange.recordAnswer(memberIndex, answer.Watermark, answer.HasWatermark)
	}
}

func (c *confirmation) abandonCalls() {
	for _, call := range c.calls {
		body, _ := call.Finish()
		body.Release()
	}
}
