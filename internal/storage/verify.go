package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
)

// ReportDamage marks a batch as Damaged after a checksum mismatch or a read error.
func (s *Store) ReportDamage(log cluster.EpochID, batchRange rangeset.Range) {
	if view, err := s.extents.Find(log, batchRange.Start); err == nil {
		s.extents.MarkDamaged(view, batchRange)
	}
}

// Verify reads about 16 MiB of whole batches from the device, starting at the batch
// boundary r.Start and skipping gaps. It marks what is invalid as Damaged, and checks
// the index of each extent whose start it passes. It returns the offset of the next
// step, which is at least r.End after the last one.
func (s *Store) Verify(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (next uint64, err error) {
	next = r.Start
	for remainingBytes := uint64(extent.TransferBytes); remainingBytes > 0 && next < r.End; {
		view := s.extents.FindNext(log, next, func(*disk.Disk) bool { return true })
		if view.Extent == nil || view.Start >= r.End {
			return r.End, nil
		}
		view.Requester.Class = class
		start := max(next, view.Start)
		next, err = s.extents.Verify(view, rangeset.Range{Start: start, End: min(r.End, start+remainingBytes)})
		if err != nil {
			return start, err
		}
		remainingBytes -= min(remainingBytes, next-start)
	}
	return next, nil
}

// VerifyFrom verifies log from the batch boundary start on. It returns the ranges that
// were Indexed before that and are held after it, including those below start.
func (s *Store) VerifyFrom(log cluster.EpochID, start uint64) (held rangeset.Set, err error) {
	for {
		removedCount := s.Health().RemovedExtentCount
		indexed := s.State(log).Indexed
		state, err := s.verifyCurrentCopies(log, indexed.Subtract(rangeset.Set{}.Add(rangeset.Range{End: start})))
		if err != nil {
			return nil, err
		}
		// A catalog rebuild may have replaced a verified extent with another file's copy.
		if s.Health().RemovedExtentCount == removedCount {
			return state.Indexed.Subtract(state.Damaged).Intersect(indexed), nil
		}
	}
}

// verifyCurrentCopies verifies ranges, and returns a state of log in which no restore has
// replaced a file of ranges since that was read.
func (s *Store) verifyCurrentCopies(log cluster.EpochID, ranges rangeset.Set) (state LogState, err error) {
	for pending := ranges; ; {
		restoreCount := s.extents.RestoreCount()
		for _, unverified := range pending {
			for !unverified.IsEmpty() {
				if unverified.Start, err = s.Verify(diskqueue.Live, log, unverified); err != nil {
					return LogState{}, err
				}
			}
		}
		state = s.State(log)
		pending = s.extents.ListRestoredAfter(log, restoreCount).Intersect(ranges)
		if len(pending) == 0 {
			return state, nil
		}
	}
}
