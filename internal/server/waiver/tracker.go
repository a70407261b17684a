package waiver

import (
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxWaiverCount keeps a projection below the 1 MiB that a server accepts.
const maxWaiverCount = 4096

// Store says what the server knows of its logs.
type Store interface {
	State(log cluster.EpochID) storage.LogState
	ListDamagedCopies(log cluster.EpochID) (copies rangeset.Set, version uint64)
}

// Config holds the dependencies of a Tracker. None of them may block.
type Config struct {
	Store    Store
	Epochs   interface{ View() *epoch.View }
	Topology interface{ Snapshot() *topology.Snapshot }
	// ListSalvaged is that of repair.Repairer.
	ListSalvaged func(log cluster.EpochID) rangeset.Set
}

// Tracker is safe for concurrent use. Only RunAlarm blocks.
type Tracker struct {
	Config
	// request is nil, or the latest that Waive has accepted.
	request atomic.Pointer[protocol.WaiveRequest]
	// blocking is nil, or the last result of listBlockingLosses.
	blocking atomic.Pointer[[]protocol.LossStatus]
}

// ListLosses returns ServerStatus.UnidentifiedLosses.
func (t *Tracker) ListLosses(history *cluster.History, chain *cluster.Chain) (losses []protocol.LossStatus) {
	if chain == nil {
		return nil
	}
	var epochNumbers []uint64
	for _, lost := range chain.LostRanges {
		if history.FindID(lost.Epoch).Number > 0 {
			epochNumbers = append(epochNumbers, lost.Epoch)
		}
	}
	slices.Sort(epochNumbers)
	for _, number := range slices.Compact(epochNumbers) {
		losses = append(losses, t.listLossesOfLog(history, history.FindID(number), chain.ListLostRanges(number))...)
	}
	return losses
}

func (t *Tracker) listLossesOfLog(history *cluster.History, log cluster.EpochID, declared rangeset.Set) (losses []protocol.LossStatus) {
	state := t.Store.State(log)
	copies, _ := t.Store.ListDamagedCopies(log)
	unheld := declared.Subtract(state.Indexed.Subtract(state.Damaged))
	unsalvaged := unheld.Subtract(t.ListSalvaged(log))
	applied := ListAppliedRanges(history, log.Number, state)
	everWaived := t.ListEverWaived(log.Number)
	addLoss := func(r rangeset.Range, digest cluster.RowDigest, isKnown bool) {
		losses = append(losses, protocol.LossStatus{
			UnidentifiedLoss: cluster.UnidentifiedLoss{Epoch: log.Number, Range: r, Digest: digest, RetainedDigest: state.RetainedNames.ComputeDigest(r)},
			IsSettled:        isKnown && !slices.ContainsFunc(unsalvaged, r.Overlaps), IsWaived: applied.Contains(r), WasWaived: slices.ContainsFunc(everWaived, r.Overlaps),
		})
	}
	// An extent whose file or index is gone stays Indexed until a rebuild of the catalog makes it a gap.
	for _, gap := range unheld.Subtract(copies) {
		addLoss(gap, cluster.RowDigest{}, !slices.ContainsFunc(state.Indexed, gap.Overlaps))
	}
	for _, partial := range state.PartialPacks {
		switch {
		case !slices.ContainsFunc(declared, partial.Overlaps):
		case partial.Digest == nil:
			addLoss(partial.Range, cluster.RowDigest{}, false)
		default:
			addLoss(partial.Range, *partial.Digest, true)
		}
	}
	return losses
}

// Waive accepts request if this server has exactly its losses. A request without any only shows that the server knows waivers.
func (t *Tracker) Waive(request protocol.WaiveRequest) (struct{}, error) {
	if len(request.Losses) == 0 {
		return struct{}{}, nil
	}
	view := t.Epochs.View()
	if view.Projection.ID() != request.Epoch {
		return struct{}{}, view.NewWrongEpochError("request_epoch=%v server_epoch=%v", request.Epoch, view.Projection.ID())
	}
	if count := len(view.History.Waivers()) + len(request.Losses); count > maxWaiverCount {
		return struct{}{}, protocol.Errorf(protocol.TooLarge, "the chain would have %d waivers, the limit is %d", count, maxWaiverCount)
	}
	own := t.ListLosses(view.History, t.Topology.Snapshot().Chain)
	for _, loss := range request.Losses {
		if !slices.ContainsFunc(own, func(status protocol.LossStatus) bool { return status.IsSettled && status.UnidentifiedLoss == loss }) {
			return struct{}{}, protocol.Errorf(protocol.Unavailable, "%v is not a salvaged loss with %d known names, keys and request IDs here", loss, loss.CountKnownNames())
		}
	}
	t.request.Store(&request)
	return struct{}{}, nil
}

// ListChanges returns SealResponse.WaiverChanges for the successor of the latest epoch of history.
func (t *Tracker) ListChanges(history *cluster.History) (changes []cluster.Waiver) {
	if request := t.request.Load(); request != nil && request.Epoch == history.Latest().ID() {
		for _, loss := range request.Losses {
			changes = append(changes, cluster.Waiver{UnidentifiedLoss: loss})
		}
	}
	for _, waiver := range slices.Concat(history.Waivers(), changes) {
		if !waiver.IsEnded && CompareKnowledge(t.Store.State(history.FindID(waiver.Epoch)), waiver.UnidentifiedLoss) == KnowsMore {
			changes = append(changes, cluster.Waiver{UnidentifiedLoss: waiver.UnidentifiedLoss, IsEnded: true})
		}
	}
	return changes
}

// ListEverWaived is the function of that name for the latest map and history.
func (t *Tracker) ListEverWaived(epochNumber uint64) rangeset.Set {
	return ListEverWaived(t.Topology.Snapshot().Chain, t.Epochs.View().History, epochNumber)
}
