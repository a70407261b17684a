package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// Verify reads about 16 MiB of whole batches from the device, starting at the batch
// boundary r.Start and skipping gaps. It marks what is invalid as Damaged, and checks
// the index of each extent whose start it passes. It returns the offset of the next
// step, which is at least r.End after the last one.
func (s *Store) Verify(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (next uint64, err error) {
	next = r.Start
	for remainingBytes := uint64(transferBytes); remainingBytes > 0 && next < r.End; {
		var view extentView
		s.withMutex(func() {
			if extents := s.logs[log].listExtentsFrom(next); len(extents) > 0 {
				view = s.newView(extents[0])
			}
		})
		if view.extent == nil || view.Start >= r.End {
			return r.End, nil
		}
		view.Requester.Class = class
		start := max(next, view.Start)
		next, err = s.verifyExtent(view, rangeset.Range{Start: start, End: min(r.End, start+remainingBytes)})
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
		var restoreCount uint64
		s.withMutex(func() { restoreCount = s.restoreCount })
		for _, unverified := range pending {
			for !unverified.IsEmpty() {
				if unverified.Start, err = s.Verify(diskqueue.Live, log, unverified); err != nil {
					return LogState{}, err
				}
			}
		}
		state = s.State(log)
		pending = s.listRestoredAfter(log, restoreCount).Intersect(ranges)
		if len(pending) == 0 {
			return state, nil
		}
	}
}

// listRestoredAfter returns the extents of log whose file was replaced after Store.restoreCount was restoreCount.
func (s *Store) listRestoredAfter(log cluster.EpochID, restoreCount uint64) (restored rangeset.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.logs[log].listExtentsFrom(0) {
		if e.restoreNumber > restoreCount {
			restored = restored.Add(e.Range)
		}
	}
	return restored
}

func (s *Store) verifyExtent(view extentView, r rangeset.Range) (next uint64, err error) {
	if r.Start == view.Start && view.IsReadable && !view.hasBuilder && !view.isPack {
		if _, _, err := readIndex(view.Slice); err != nil {
			s.withMutex(func() { view.extent.isIndexSuspect = true })
			// The caller expects the index to be repaired and counted on return.
			if s.maintainExtent(view.extent) != nil {
				s.withMutex(func() { s.scheduleMaintenance(view.extent) })
			}
		}
	}
	if view.Segment.Disk.IsArchive && view.IsReadable && view.Requester.Class == diskqueue.Live {
		return s.verifyUnlessHung(view, r)
	}
	return s.verifyBatches(view, r)
}

// verifyUnlessHung is verifyBatches for a repeated write or an epoch change, which must not hang with an archive disk.
func (s *Store) verifyUnlessHung(view extentView, r rangeset.Range) (uint64, error) {
	view.Requester.Class = diskqueue.SmallRead
	var next uint64
	var err error
	if refusal := view.Segment.Disk.Queue.RunUnlessHung(func() { next, err = s.verifyBatches(view, r) }); refusal != nil {
		return r.Start, refusal
	}
	return next, err
}

// verifyBatches marks the invalid batches that start in r as Damaged, and returns the end of the last one.
// It fails only if the process lacks resources.
func (s *Store) verifyBatches(view extentView, r rangeset.Range) (next uint64, err error) {
	return s.newReader(view).Verify(r, func(damaged rangeset.Range) { s.markDamaged(view, damaged) })
}
