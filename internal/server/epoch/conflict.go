package epoch

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// IsConflict reports whether err is a conflict of histories, which a rebuild of the registry resolves.
func IsConflict(err error) bool {
	return errors.Is(err, cluster.ErrConflict) || errors.Is(err, storage.ErrProjectionConflict)
}

// ListCommittedEpochs returns the numbers of those of projections in whose log this
// server has seen a commit, or a persist mark.
func (t *Tracker) ListCommittedEpochs(projections []*cluster.Projection) (numbers []uint64) {
	for _, projection := range projections {
		replica := t.FindReplica(projection.ID())
		if t.Store.State(projection.ID()).RecordedWatermark > 0 || replica != nil && replica.Watermark() > 0 || t.hasMark(projection) {
			numbers = append(numbers, projection.Epoch)
		}
	}
	return numbers
}

// hasMark reports whether the log of projection has a mark here, or a seal that stands for one. The marks are deleted once that is final.
func (t *Tracker) hasMark(projection *cluster.Projection) bool {
	if !projection.HasMarks() {
		return false
	}
	// A mark is deleted only after the view with its final seal is published, so it is read first.
	mark := t.Store.FindMark(projection.ID())
	history := t.View().History
	isMarked := func(seal cluster.Seal) bool { return seal.Epoch == projection.Epoch && seal.Mark > 0 }
	return mark > 0 || history.VisibleLength(projection.ID(), 0) > 0 || slices.ContainsFunc(history.ProvisionalSeals(), isMarked)
}

// ReplaceBranch discards the epoch that contradicts replacement and all later ones, and
// adopts replacement. It does nothing if no epoch contradicts it. The server stays
// halted until ClearConflict, because a peer may still announce a discarded epoch.
func (t *Tracker) ReplaceBranch(replacement *cluster.Projection) error {
	t.adoption.Acquire(t.Runtime)
	defer t.adoption.Release()
	previous := t.View().History
	if !previous.Contradicts(replacement.ID()) {
		return nil
	}
	history, err := previous.Truncate(replacement.Epoch - 1)
	if err == nil {
		history, err = history.Extend([]*cluster.Projection{replacement})
	}
	if err != nil {
		return err
	}
	discarded := previous.Page(replacement.Epoch, int(previous.Length()))
	if committed := t.ListCommittedEpochs(discarded); len(committed) > 0 {
		return fmt.Errorf("epochs %v have commits, so epoch %v cannot replace them", committed, replacement.ID())
	}
	t.Halt(fmt.Errorf("%w: epoch %v replaces %v", cluster.ErrConflict, replacement.ID(), discarded[0].ID()))
	if err := t.Store.DiscardProjections(replacement.Epoch); err != nil {
		return err
	}
	// A discarded bundle may have held earlier epochs too.
	history, err = t.storeHistory(history, history.BundledLength())
	if err != nil {
		return err
	}
	t.forgetReplicasOutside(history)
	t.publishView(history)
	t.Logger.Warn("discarded epochs without receipts", "from_epoch", replacement.Epoch, "epoch_count", len(discarded))
	t.NotifySubscribers()
	return nil
}

func (t *Tracker) forgetReplicasOutside(history *cluster.History) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.replicas, func(log cluster.EpochID, _ *replication.Replica) bool { return !history.Contains(log) })
}

// ClearConflict ends a halt that a conflict of histories caused. The process stays sealed
// through lastEpoch, which must be at least the length of every conflicting history.
func (t *Tracker) ClearConflict(lastEpoch uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if IsConflict(t.haltCause) && !t.isClosed {
		t.haltCause, t.sealedThrough = nil, max(lastEpoch, t.View().History.Length())
		t.Logger.Info("conflict of histories resolved", "sealed_through", t.sealedThrough)
	}
}
