package epoch

import (
	"errors"
	"fmt"
	"maps"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// IsConflict reports whether err is a conflict of histories, which a rebuild of the registry resolves.
func IsConflict(err error) bool {
	return errors.Is(err, cluster.ErrConflict) || errors.Is(err, storage.ErrProjectionConflict)
}

// ListCommittedEpochs returns the numbers of those of projections in whose log this
// server has seen a commit.
func (k *Keeper) ListCommittedEpochs(projections []*cluster.Projection) (numbers []uint64) {
	for _, projection := range projections {
		replica := k.FindReplica(projection.ID())
		if k.node.Store.State(projection.ID()).RecordedWatermark > 0 || replica != nil && replica.Watermark() > 0 {
			numbers = append(numbers, projection.Epoch)
		}
	}
	return numbers
}

// ReplaceBranch discards the epoch that contradicts replacement and all later ones, and
// adopts replacement. It does nothing if no epoch contradicts it. The server stays
// halted until ClearConflict, because a peer may still announce a discarded epoch.
func (k *Keeper) ReplaceBranch(replacement *cluster.Projection) error {
	k.adoption.Acquire(k.node.Runtime)
	defer k.adoption.Release()
	previous := k.View().History
	if !previous.Contradicts(replacement.ID()) {
		return nil
	}
	history, err := new(cluster.History).Extend(previous.Page(1, int(replacement.Epoch-1)))
	if err == nil {
		history, err = history.Extend([]*cluster.Projection{replacement})
	}
	if err != nil {
		return err
	}
	discarded := previous.Page(replacement.Epoch, int(previous.Length()))
	if committed := k.ListCommittedEpochs(discarded); len(committed) > 0 {
		return fmt.Errorf("epochs %v have commits, so epoch %v cannot replace them", committed, replacement.ID())
	}
	k.Halt(fmt.Errorf("%w: epoch %v replaces %v", cluster.ErrConflict, replacement.ID(), discarded[0].ID()))
	if err := k.node.Store.DiscardProjections(replacement.Epoch); err != nil {
		return err
	}
	if err := k.node.Store.PutProjection(replacement.Epoch, replacement.Encoded()); err != nil {
		return err
	}
	k.forgetReplicasOutside(history)
	k.publishView(history)
	k.node.Logger.Warn("discarded epochs without receipts", "from_epoch", replacement.Epoch, "epoch_count", len(discarded))
	k.NotifySubscribers()
	return nil
}

func (k *Keeper) forgetReplicasOutside(history *cluster.History) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.replicas, func(log cluster.EpochID, _ *replication.Replica) bool { return !history.Contains(log) })
}

// ClearConflict ends a halt that a conflict of histories caused. The process stays sealed
// through lastEpoch, which must be at least the length of every conflicting history.
func (k *Keeper) ClearConflict(lastEpoch uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if IsConflict(k.haltCause) {
		k.haltCause, k.sealedThrough = nil, max(lastEpoch, k.View().History.Length())
		k.node.Logger.Info("conflict of histories resolved", "sealed_through", k.sealedThrough)
	}
}
