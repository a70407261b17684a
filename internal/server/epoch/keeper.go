// Package epoch tracks a server's position in its chain's history: it adopts
// projections, seals, fences requests and confirms that an epoch is current
// (R6, R7, R9, R10, R16).
package epoch

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/node"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// View is a server's state in one epoch. Only its replica changes.
type View struct {
	History *cluster.History
	// Projection is the last of History. It is nil before epoch 1.
	Projection *cluster.Projection
	// Replica is nil unless this process has served in the epoch.
	Replica *replication.Replica
}

// IsServing reports whether this process is an unsealed member.
func (v *View) IsServing() bool { return v.Replica != nil && !v.Replica.IsSealed() }

// NewWrongEpochError returns a WrongEpoch error that carries the view's projection.
func (v *View) NewWrongEpochError(format string, arguments ...any) error {
	message := fmt.Sprintf("server_epoch=%d: %s", v.Projection.ID().Number, fmt.Sprintf(format, arguments...))
	return &protocol.Error{Code: protocol.WrongEpoch, Message: message, Projection: v.Projection}
}

// Keeper is safe for concurrent use.
type Keeper struct {
	node  *node.Node
	sizes replication.Sizes
	// LogWrites times the writes of every replica.
	LogWrites node.DiskTimer

	view atomic.Pointer[View]
	// adoption serializes Adopt, which waits for the disks.
	adoption      platform.Lock
	confirmer     confirmer
	catchUpSignal platform.Signal
	// The server is wedged while clearedWedges is below node.Counters.Wedges.
	clearedWedges     atomic.Uint64
	isAdoptionFailing atomic.Bool

	mutex   sync.Mutex
	adopted platform.Condition
	// sealedThrough is the highest epoch in which this process never serves again.
	sealedThrough uint64
	sealedAt      time.Time
	haltCause     error
	// replicas holds this process's replica of each log without a final seal.
	replicas    map[cluster.EpochID]*replication.Replica
	subscribers []platform.Signal
}

// Open loads the projection store and recovers the logs.
func Open(n *node.Node, sizes replication.Sizes) (*Keeper, error) {
	var projections []*cluster.Projection
	for _, encoded := range n.Store.LoadProjections() {
		projection, err := cluster.DecodeProjection(encoded)
		if err != nil {
			return nil, fmt.Errorf("load epoch %d: %w", len(projections)+1, err)
		}
		projections = append(projections, projection)
	}
	history, err := new(cluster.History).Extend(projections)
	if err != nil {
		return nil, fmt.Errorf("load the projection store: %w", err)
	}
	if err := n.Store.Recover(history.FinalLengths()); err != nil {
		return nil, fmt.Errorf("recover the logs: %w", err)
	}
	k := &Keeper{node: n, sizes: sizes, catchUpSignal: n.Runtime.NewSignal(), replicas: map[cluster.EpochID]*replication.Replica{}}
	k.view.Store(&View{History: history, Projection: history.Latest()})
	return k, nil
}

// View returns the current view.
func (k *Keeper) View() *View { return k.view.Load() }

// Subscribe returns a signal that is notified when an epoch is adopted or a
// replica fails or loses a link.
func (k *Keeper) Subscribe() platform.Signal {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.subscribers = append(k.subscribers, k.node.Runtime.NewSignal())
	return k.subscribers[len(k.subscribers)-1]
}

// NotifySubscribers wakes every subscriber.
func (k *Keeper) NotifySubscribers() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, subscriber := range k.subscribers {
		subscriber.Notify()
	}
}

// SealThrough stops this process from ever serving in epoch or an earlier one,
// whether or not it has adopted that epoch yet (R10).
func (k *Keeper) SealThrough(epoch uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sealThroughLocked(epoch)
}

func (k *Keeper) sealThroughLocked(epoch uint64) {
	k.sealedThrough = max(k.sealedThrough, epoch)
	if view := k.View(); view.IsServing() && view.Projection.Epoch <= epoch {
		k.sealedAt = k.node.Runtime.Now()
		view.Replica.Seal()
	}
}

// SealedAt returns when this process was sealed in the current epoch, or zero.
func (k *Keeper) SealedAt() time.Time {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sealedAt
}

// FindReplica returns this process's replica of a log without a final seal, or nil.
func (k *Keeper) FindReplica(log cluster.EpochID) *replication.Replica {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.replicas[log]
}

// Halt stops this process from serving in any epoch, unless ClearConflict follows.
func (k *Keeper) Halt(cause error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sealThroughLocked(math.MaxUint64)
	if k.haltCause == nil {
		k.haltCause = cause
		k.node.Logger.Error("server halted", "error", cause)
	}
}

// HaltCause returns the argument of the first Halt, or nil.
func (k *Keeper) HaltCause() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.haltCause
}

// IsAdoptionFailing reports whether the last attempt to store a projection failed. Such a
// server cannot serve in the epochs that name it.
func (k *Keeper) IsAdoptionFailing() bool { return k.isAdoptionFailing.Load() }

// Adopt extends the history with committed projections, in epoch order. It
// stores them before it uses them, and halts the server on a conflict.
func (k *Keeper) Adopt(projections []*cluster.Projection) error {
	if len(projections) == 0 || k.View().History.Contains(projections[len(projections)-1].ID()) {
		return nil
	}
	chain := k.node.Topology().Chain
	for _, projection := range projections {
		if chain == nil || projection.ClusterID != k.node.ClusterID || projection.Chain != chain.ID {
			return fmt.Errorf("epoch %v belongs to chain %d of cluster %q, which is not this server's", projection.ID(), projection.Chain, projection.ClusterID)
		}
	}
	k.SealThrough(projections[len(projections)-1].Epoch - 1)
	k.adoption.Acquire(k.node.Runtime)
	defer k.adoption.Release()
	err := k.storeAndPublish(projections)
	if IsConflict(err) {
		k.Halt(err)
	}
	return err
}

func (k *Keeper) storeAndPublish(projections []*cluster.Projection) error {
	previous := k.View()
	history, err := previous.History.Extend(projections)
	if err != nil || history.Length() == previous.History.Length() {
		return err
	}
	for _, projection := range history.Page(previous.History.Length()+1, len(projections)) {
		err := k.node.Store.PutProjection(projection.Epoch, projection.Encoded())
		k.isAdoptionFailing.Store(err != nil)
		if err != nil {
			return fmt.Errorf("store epoch %d: %w", projection.Epoch, err)
		}
	}
	view := k.publishView(history)
	k.node.Logger.Info("epoch adopted", "epoch", view.Projection.Epoch, "reason", view.Projection.Reason,
		"member_count", len(view.Projection.Members), "is_member", view.Replica != nil)
	k.NotifySubscribers()
	if previous.Projection != nil {
		k.node.Store.CloseSegments(previous.Projection.ID())
	}
	return nil
}

func (k *Keeper) publishView(history *cluster.History) *View {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	view := &View{History: history, Projection: history.Latest()}
	for log := range k.replicas {
		if history.Seals()[log.Number-1].IsFinal() {
			delete(k.replicas, log)
		}
	}
	k.sealedAt = time.Time{}
	if view.Projection.HasProcess(k.node.Name, k.node.Incarnation) {
		if k.sealedThrough < view.Projection.Epoch {
			view.Replica = k.startReplica(view.Projection)
			k.replicas[view.Projection.ID()] = view.Replica
		} else {
			k.sealedAt = k.node.Runtime.Now()
		}
	}
	k.view.Store(view)
	k.adopted.Broadcast()
	return view
}

func (k *Keeper) startReplica(projection *cluster.Projection) *replication.Replica {
	n := k.node
	return replication.Start(replication.Config{
		Projection: projection, Index: projection.FindMember(n.Name), Sizes: k.sizes,
		Runtime: n.Runtime, Network: n.Network, Logger: n.Logger,
		WriteBatches: func(batches []*batch.Batch) error {
			return k.LogWrites.Measure(n.Runtime, func() error { return n.Store.Write(batches) })
		},
		OnFailure: func(err error) {
			n.Logger.Error("log write failed", "epoch", projection.Epoch, "error", err)
			k.SealThrough(projection.Epoch)
			k.NotifySubscribers()
		},
		OnDisconnect: k.NotifySubscribers,
	})
}
