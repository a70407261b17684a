// Package epoch tracks a server's position in its chain's history: it adopts
// projections, seals, fences requests and confirms that an epoch is current.
package epoch

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// View is a server's state in one epoch. Only its replica, its timers and its visibility change.
type View struct {
	History *cluster.History
	// Projection is the last of History. It is nil before epoch 1.
	Projection *cluster.Projection
	// Replica is nil unless this process has served in the epoch.
	Replica *replication.Replica
	// LogWrites and MarkWrites time the writes of Replica. Those of Config cover every epoch.
	LogWrites, MarkWrites stats.DiskTimer

	visibility visibility
}

// IsServing reports whether this process is an unsealed member.
func (v *View) IsServing() bool { return v.Replica != nil && !v.Replica.IsSealed() }

// NewWrongEpochError returns a WrongEpoch error that carries the view's projection.
func (v *View) NewWrongEpochError(format string, arguments ...any) error {
	message := fmt.Sprintf("server_epoch=%d: %s", v.Projection.ID().Number, fmt.Sprintf(format, arguments...))
	return &protocol.Error{Code: protocol.WrongEpoch, Message: message, Projection: v.Projection}
}

// Tracker is safe for concurrent use.
type Tracker struct {
	Config

	view atomic.Pointer[View]
	// adoption serializes Adopt, which waits for the disks.
	adoption      platform.Lock
	confirmer     confirmer
	catchUpSignal platform.Signal
	// wedgeCount counts the requests that named an unknown epoch. The server is wedged
	// until a confirmation that started after the last of them raises clearedWedgeCount.
	wedgeCount, clearedWedgeCount atomic.Uint64
	isAdoptionFailing             atomic.Bool

	mutex   sync.Mutex
	adopted platform.Condition
	// sealedThrough is the highest epoch in which this process never serves again.
	sealedThrough uint64
	sealedAt      time.Time
	haltCause     error
	isClosed      bool
	// replicas holds this process's replica of each log without a final seal.
	replicas    map[cluster.EpochID]*replication.Replica
	subscribers []platform.Signal
}

// Open loads the projection store. The caller then recovers the logs, before it calls a method that accesses one.
func Open(config Config) (*Tracker, error) {
	history, err := loadHistory(config.Store)
	if err != nil {
		return nil, fmt.Errorf("load the projection store: %w", err)
	}
	history = config.storeBundles(history, history.Length())
	t := &Tracker{Config: config, catchUpSignal: config.Runtime.NewSignal(), replicas: map[cluster.EpochID]*replication.Replica{}}
	t.view.Store(&View{History: history, Projection: history.Latest()})
	config.Store.RemoveFinalMarks(history.IsFinal)
	return t, nil
}

// MayHaveImitations reports whether a payload in log may be a valid batch for its position.
func (t *Tracker) MayHaveImitations(log cluster.EpochID) bool {
	history := t.View().History
	return history.Contains(log) && history.Find(log.Number).MayHaveImitations()
}

// Close stops this process from serving, which ends the tasks of its replica and
// fails the pending writes. It does not block.
func (t *Tracker) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	t.sealThroughLocked(math.MaxUint64)
}

// View returns the current view.
func (t *Tracker) View() *View { return t.view.Load() }

// Subscribe returns a signal that is notified when an epoch is adopted or a
// replica fails or loses a link.
func (t *Tracker) Subscribe() platform.Signal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers = append(t.subscribers, t.Runtime.NewSignal())
	return t.subscribers[len(t.subscribers)-1]
}

// Unsubscribe ends the notifications of a signal from Subscribe.
func (t *Tracker) Unsubscribe(signal platform.Signal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers = slices.DeleteFunc(t.subscribers, func(subscriber platform.Signal) bool { return subscriber == signal })
}

// NotifySubscribers wakes every subscriber.
func (t *Tracker) NotifySubscribers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, subscriber := range t.subscribers {
		subscriber.Notify()
	}
}

// SealThrough stops this process from ever serving in epoch or an earlier one,
// whether or not it has adopted that epoch yet.
func (t *Tracker) SealThrough(epoch uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sealThroughLocked(epoch)
}

func (t *Tracker) sealThroughLocked(epoch uint64) {
	t.sealedThrough = max(t.sealedThrough, epoch)
	if view := t.View(); view.IsServing() && view.Projection.Epoch <= epoch {
		t.sealedAt = t.Runtime.Now()
		view.Replica.Seal()
	}
}

// SealedAt returns when this process was sealed in the current epoch, or zero.
func (t *Tracker) SealedAt() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sealedAt
}

// FindReplica returns this process's replica of a log without a final seal, or nil.
func (t *Tracker) FindReplica(log cluster.EpochID) *replication.Replica {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.replicas[log]
}

// Halt stops this process from serving in any epoch, unless ClearConflict follows.
func (t *Tracker) Halt(cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sealThroughLocked(math.MaxUint64)
	if t.haltCause == nil {
		t.haltCause = cause
		t.Logger.Error("server halted", "error", cause)
	}
}

// HaltCause returns the argument of the first Halt, or nil.
func (t *Tracker) HaltCause() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.haltCause
}

// IsAdoptionFailing reports whether the last attempt to store a projection failed. Such a
// server cannot serve in the epochs that name it.
func (t *Tracker) IsAdoptionFailing() bool { return t.isAdoptionFailing.Load() }

// Adopt extends the history with committed projections, in epoch order. It
// stores them before it uses them, and halts the server on a conflict.
func (t *Tracker) Adopt(projections []*cluster.Projection) error {
	if len(projections) == 0 || t.View().History.Contains(projections[len(projections)-1].ID()) {
		return nil
	}
	chain := t.Topology.Snapshot().Chain
	for _, projection := range projections {
		if chain == nil || projection.ClusterID != t.ClusterID || projection.Chain != chain.ID {
			return fmt.Errorf("epoch %v belongs to chain %d of cluster %q, which is not this server's", projection.ID(), projection.Chain, projection.ClusterID)
		}
	}
	t.SealThrough(projections[len(projections)-1].Epoch - 1)
	t.adoption.Acquire(t.Runtime)
	defer t.adoption.Release()
	err := t.storeAndPublish(projections)
	if IsConflict(err) {
		t.Halt(err)
	}
	return err
}

func (t *Tracker) storeAndPublish(projections []*cluster.Projection) error {
	previous := t.View()
	history, err := previous.History.Extend(projections)
	if err != nil || history.Length() == previous.History.Length() {
		return err
	}
	if history, err = appendStoredEpochs(t.Store, history); err != nil {
		return err
	}
	t.SealThrough(history.Length() - 1)
	history, err = t.storeHistory(history, previous.History.Length())
	t.isAdoptionFailing.Store(err != nil)
	if err != nil {
		return err
	}
	view := t.publishView(history)
	t.Logger.Info("epoch adopted", "epoch", view.Projection.Epoch, "reason", view.Projection.Reason,
		"member_count", len(view.Projection.Members), "is_member", view.Replica != nil)
	t.NotifySubscribers()
	if previous.Projection != nil {
		t.Store.CloseSegments(previous.Projection.ID())
	}
	t.Store.WakeArchiver()
	return nil
}

func (t *Tracker) publishView(history *cluster.History) *View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := &View{History: history, Projection: history.Latest()}
	for log := range t.replicas {
		if history.FindSeal(log.Number).IsFinal {
			delete(t.replicas, log)
		}
	}
	t.sealedAt = time.Time{}
	if view.Projection.HasProcess(t.Name, t.Incarnation) {
		if t.sealedThrough < view.Projection.Epoch {
			view.Replica = t.startReplica(view)
			t.replicas[view.Projection.ID()] = view.Replica
		} else {
			t.sealedAt = t.Runtime.Now()
		}
	}
	t.view.Store(view)
	t.Store.RemoveFinalMarks(history.IsFinal)
	t.adopted.Broadcast()
	return view
}

func (t *Tracker) startReplica(view *View) *replication.Replica {
	projection := view.Projection
	if projection.HasMarks() && projection.IsWritable() {
		t.Store.CreateMarkFiles(projection.ID())
	}
	return replication.Start(replication.Config{
		Projection: projection, Index: projection.FindMember(t.Name), Sizes: t.Sizes, IngestLimit: t.IngestLimit,
		Runtime: t.Runtime, Network: t.Network, Logger: t.Logger,
		WriteBatches: func(batches []*batch.Batch) error {
			return t.LogWrites.Measure(t.Runtime, func() error {
				return view.LogWrites.Measure(t.Runtime, func() error { return t.Store.Write(batches) })
			})
		},
		WriteMark: func(offset uint64) error {
			return t.MarkWrites.Measure(t.Runtime, func() error {
				return view.MarkWrites.Measure(t.Runtime, func() error { return t.Store.WriteMark(projection.ID(), offset) })
			})
		},
		OnFailure: func(err error) {
			t.Logger.Error("log write failed", "epoch", projection.Epoch, "error", err)
			t.SealThrough(projection.Epoch)
			t.NotifySubscribers()
		},
		OnDisconnect: t.NotifySubscribers,
	})
}
