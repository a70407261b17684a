package restore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/reclaim"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ErrNoValidCopy reports that a restore has kept all that it obtained, and that this was not everything.
var ErrNoValidCopy = errors.New("no valid copy is available")

// Fetch yields, one peer at a time, unverified and aligned copies of a prefix of r.
// The consumer owns them.
type Fetch = func(r rangeset.Range) iter.Seq[[]byte]

// Restore repairs the extent that contains damaged.Start with fetched batches: in place if
// that is safe, and otherwise in a new file that also has the valid local ones. It succeeds if that extent is
// then no longer Damaged. Otherwise it keeps the batches, metadata and blocks that it could
// repair, and writes nothing if that is nothing.
func (s *Service) Restore(class diskqueue.Class, log cluster.EpochID, damaged rangeset.Range, fetch Fetch) error {
	view, err := s.config.Extents.Find(log, damaged.Start)
	if err != nil {
		return err
	}
	e := view.Extent
	if len(view.ListDamage()) == 0 {
		return nil
	}
	s.config.Extents.Close(e)
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return catalog.ErrNotReady
	}
	defer s.config.Extents.Unlock(e)
	damage := view.ListDamage()
	if len(damage) == 0 {
		return nil
	}
	view.Requester.Class = class
	r := s.newRestorer(view, fetch)
	defer r.scanner.Close()
	r.fetchRecords = func(part rangeset.Range) (list protocol.RecordList) {
		list.Entries, list.End, list.IsKnown = s.config.Extents.ListRecords(log, part)
		return list
	}
	if view.IsPack {
		r.fetch, r.fetchLocal = fetch, s.addUnusedSegments(fetchNothing, view.Segment)
		r.fetchRecords = nil // No pack can be built from a batch without metadata.
	}
	if disk.IsAbsent(r.scanner.Err) && view.IsPack {
		// The damage of a failed disk is not marked, and ends with its failure. Nothing would then restore the index.
		s.config.Extents.MarkRangesDamaged(view, damage)
		s.config.Extents.MarkIndexLost(view)
	} else if disk.IsAbsent(r.scanner.Err) {
		s.config.Extents.SuspectIndex(view)
	}
	// An earlier release may have recorded damage that starts inside a batch.
	for _, damaged := range damage {
		damage = damage.Add(rangeset.Range{Start: r.scanner.FindBatchStart(damaged.Start), End: damaged.End})
	}
	remaining := damage
	if view.HasIncompleteAttempt() {
		// A pack is replaced only as a whole, so another copy of the same batches would achieve nothing.
		remaining = view.LatestAttempt.Damaged.Union(view.LatestAttempt.Unverified.Intersect(damage))
	}
	if r.canRepairAny(remaining) {
		if remaining, err = r.overwriteDamage(damage); err != nil {
			remaining, err = r.replaceFile()
		}
		if isOutOfSpace(err) {
			// The error stays while there is damage that a new file might repair.
			if rest, overwriteErr := r.overwriteOnFullDisk(damage); overwriteErr == nil && len(rest) == 0 {
				return nil
			}
		}
		if err != nil && !r.clearIntactBatches(damage, err) {
			return fmt.Errorf("restore range %v of log %v: %w", view.Range, log, err)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("restore ranges %v of log %v: %w", remaining, log, ErrNoValidCopy)
	}
	return nil
}

// FindExtentEnd returns the end of what one Restore at offset covers, which is above offset.
func (s *Service) FindExtentEnd(log cluster.EpochID, offset uint64) uint64 {
	view, _ := s.config.Extents.Find(log, offset) // Without an extent the view is empty.
	return max(view.End, offset+batch.Alignment)
}

// RestoreFromBatches repairs the Damaged part of written, which batches cover.
func (s *Service) RestoreFromBatches(class diskqueue.Class, batches []*batch.Batch, written rangeset.Range) error {
	log := batches[0].Log
	fetch := func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			if !r.Overlaps(written) {
				return
			}
			// Zeros before the first batch let the restorer find it.
			data := buffer.Get(int(min(r.End, written.End) - r.Start)).Bytes
			clear(data)
			for _, b := range batches {
				if b.Offset >= r.Start && b.Offset < r.End {
					copy(data[b.Offset-r.Start:], b.Bytes)
				}
			}
			yield(data)
		}
	}
	findDamage := func() rangeset.Set {
		return rangeset.Set{written}.Subtract(s.config.Extents.State(log).Damaged.Gaps(written))
	}
	for damage := findDamage(); len(damage) > 0; {
		if err := s.checkRestorableFrom(log, damage[0].Start, written); err != nil {
			return err
		}
		err := s.Restore(class, log, damage[0], fetch)
		previousBytes := damage.Length()
		damage = findDamage()
		if damage.Length() >= previousBytes {
			return cmp.Or(err, fmt.Errorf("ranges %v were damaged again", damage))
		}
	}
	return nil
}

// MoveSegment copies e, which is no pack, to a new segment on target, and deletes the old files that are then unused.
func (s *Service) MoveSegment(e *extent.Extent, target *disk.Disk) error {
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return extent.ErrChanged
	}
	view.Requester.Class = diskqueue.Archive
	r := s.newRestorer(view, fetchNothing)
	_, err := r.replaceSegment(target)
	r.scanner.Close()
	s.config.Extents.Unlock(e)
	if r.scanner.HasUnreadBytes && disk.IsDamage(r.scanner.Err) {
		s.config.Extents.MarkRangesDamaged(view, r.remaining)
	}
	s.config.Reclaimer.ReclaimLog(view.Segment.Disk, view.Segment.Log, reclaim.VerifiedCopies{})
	view.Segment.Disk.RefreshSpace()
	return err
}

// MarkAttemptUnverified makes the next Restore of view's pack read all of its Damaged batches, and its supplement scan them. The only
// intact local copy of some is in the segment of an incomplete restore, which is no extent.
func (s *Service) MarkAttemptUnverified(view extent.View) {
	if len(s.findSupplement(view).files) > 0 {
		s.staleSupplements.Store(view.Segment.PackID(), true)
	}
	if !view.HasIncompleteAttempt() {
		return
	}
	view, isCurrent := s.config.Extents.Lock(view.Extent)
	if !isCurrent {
		return
	}
	defer s.config.Extents.Unlock(view.Extent)
	s.setUnverified(view, rangeset.Set{view.Range})
}

// setUnverified changes the latest attempt of the locked extent of view, if it has one.
func (s *Service) setUnverified(view extent.View, unverified rangeset.Set) {
	if view.LatestAttempt != nil {
		attempt := *view.LatestAttempt
		attempt.Unverified = unverified
		s.config.Extents.SetAttempt(view.Extent, &attempt)
	}
}
