package lookup

// A member before the tail learns of a commit late. Usually its confirmation has brought the watermark that covers
// every earlier answer. Otherwise it knows only an upper bound. If a search has the same result at its watermark and
// at that bound, it has that result at every offset between them. See journal/member-reads.md.

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// promptCommitDelay is the age of the oldest uncommitted batch up to which a search waits for the commit, which saves a query.
const promptCommitDelay = 50 * time.Millisecond

// FindCurrent is FindResult for a client's read, on the tail or a member before it. It must follow a confirmation. The
// result includes every record that any member had returned, and every record that had a receipt, before that started.
func (f *Finder) FindCurrent(view *epoch.View, search Search) (result Result, err error) {
	search.isForReader = true
	if search.EndEpoch != 0 {
		return f.FindResult(view, search)
	}
	replica, exposedEnd := view.Replica, view.FindExposedEnd()
	if exposedEnd <= view.FindReadWatermark() {
		return f.FindResult(view, search)
	}
	if search.IsSufficient != nil {
		result, err = f.FindResult(view, search)
		if err == nil && search.IsSufficient(result.Entries) && !result.MayBeSuperseded {
			return result, nil
		}
	}
	if replica.WaitForWatermark(exposedEnd, promptCommitDelay-f.Runtime.Now().Sub(replica.FindOldestPendingTime())) {
		return f.FindResult(view, search)
	}
	if result, err = f.FindResult(view, search); err == nil && f.hasResultAt(view, search, exposedEnd, result) {
		return result, nil
	}
	if err := waitForLog(view, exposedEnd, replica.WaitForWatermark); err != nil {
		return Result{}, err
	}
	return f.FindResult(view, search)
}

// hasResultAt reports whether search provably has the result expected if the log is visible up to offset.
func (f *Finder) hasResultAt(view *epoch.View, search Search, offset uint64, expected Result) bool {
	search.uncommittedEnd = offset
	actual, err := f.findOnce(view, search)
	return err == nil && slices.EqualFunc(actual.Entries, expected.Entries, func(a, b record.Entry) bool {
		return a.Name == b.Name && a.Range() == b.Range() && a.Location.Log == b.Location.Log && a.Location.Position == b.Location.Position
	})
}

// waitForLog returns nil once wait has succeeded for end. It outlasts the transfer of a large batch. A retry
// could not, since a listing of a growing file would then include a later batch.
func waitForLog(view *epoch.View, end uint64, wait func(end uint64, timeout time.Duration) bool) error {
	if wait(end, 0) {
		return nil
	}
	for range maxCommitRecordWaits {
		arrivedBytes := view.Replica.MeasureArrivedBytes()
		if wait(end, commitRecordTimeout) {
			return nil
		}
		if view.Replica.IsSealed() {
			return view.NewWrongEpochError("epoch %d was sealed before the commit of log offset %d was known", view.Projection.Epoch, end)
		}
		if view.Replica.MeasureArrivedBytes() == arrivedBytes {
			break
		}
	}
	return protocol.Errorf(protocol.Unavailable, "the commit of log offset %d of epoch %d was not known in time", end, view.Projection.Epoch)
}
