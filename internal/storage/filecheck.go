package storage

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The catalog names the files of all disks, so it cannot show that one of them was restored from a backup
// or copied incompletely. Each file is therefore opened once after a start, and after its disk has returned.

// fileCheckState is guarded by Store.mutex.
type fileCheckState struct {
	// checks holds at most one per disk. Each has a task, which removes it when it is done.
	checks []*diskCheck
	// unindexed has at least the current extents with needsRestoredIndex.
	unindexed []*extent
	// adoptionLock precedes every other lock. adoptionCount passes of AdoptFiles have started under it. Neither needs the mutex.
	adoptionLock  platform.Lock
	adoptionCount atomic.Uint64
}

type diskCheck struct {
	disk    *disk.Disk
	pending []*extent
	// hasScanned belongs to the task.
	hasScanned bool
}

// startFileCheck scans the extents on d whose file has another stamp, marks what is absent or invalid
// as Damaged, and rebuilds absent index files. It runs in the background, so that it does not delay the start. It needs the mutex.
func (s *Store) startFileCheck(d *disk.Disk) {
	var extents []*extent
	for _, log := range slices.SortedFunc(maps.Keys(s.logs), compareLogs) {
		for _, e := range s.logs[log].extents {
			if e.segment.Disk == d && !e.isOpen && e.stampState != stampDue {
				extents = append(extents, e)
			}
		}
	}
	s.ensureDiskCheck(d).pending = extents
}

// ensureDiskCheck returns the check of d. The caller holds the mutex until it has added its extents.
func (s *Store) ensureDiskCheck(d *disk.Disk) *diskCheck {
	if position := slices.IndexFunc(s.fileCheck.checks, func(check *diskCheck) bool { return check.disk == d }); position >= 0 {
		return s.fileCheck.checks[position]
	}
	check := &diskCheck{disk: d}
	s.fileCheck.checks = append(s.fileCheck.checks, check)
	s.tasks.Start(func() {
		for e := s.takePendingExtent(check); e != nil; e = s.takePendingExtent(check) {
			s.tasks.RetryUntilStopped("checking a file failed", func() error { return s.checkExtentFiles(check, e) })
		}
		if handle := s.catalog.AcquireReady(); handle != nil {
			_ = handle.Sync() // It records the assumed stamps.
			handle.Release()
		}
	})
	return check
}

// takePendingExtent ends check if it returns nil.
func (s *Store) takePendingExtent(check *diskCheck) *extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(check.pending) == 0 {
		s.fileCheck.checks = slices.DeleteFunc(s.fileCheck.checks, func(other *diskCheck) bool { return other == check })
		return nil
	}
	next := check.pending[0]
	check.pending = check.pending[1:]
	return next
}

func (s *Store) checkExtentFiles(check *diskCheck, e *extent) error {
	d := check.disk
	var view extentView
	var isCurrent bool
	s.withMutex(func() { view, isCurrent = s.newView(e), s.logs[e.segment.Log].findExtent(e.Start) == e })
	view.Requester.Class = diskqueue.Repair
	switch {
	case !isCurrent || view.Segment.Disk != d || d.IsLost() || s.tasks.IsStopped():
		return nil
	case !d.IsUsable():
		return view.NewUnreadableError()
	}
	end, stamp, err := view.Segment.MeasureStoredEnd(diskqueue.Repair)
	if err := excludeFileFault(view.Segment, err); err != nil {
		return err
	}
	var scanErr error
	switch {
	case err == nil && (!view.Segment.IsPack() || end >= view.End):
		scanErr = s.checkStamp(check, view, end, digestStamp(stamp))
	case view.Segment.IsPack() && !view.isPack:
		// A scan has adopted these batches from a damaged pack. They need neither its header nor its summary.
		scanErr = s.markInvalidBatches(view, view.End)
	default:
		s.markDamaged(view, view.Range)
	}
	if scanErr != nil {
		return scanErr
	}
	if view.hasBuilder {
		return nil
	}
	if view.isPack {
		if disk.IsAbsent(err) {
			s.markIndexLost(view)
		}
		// An earlier process may have repaired blocks without adding their rows.
		s.withMutex(func() {
			if e.isPartial {
				s.scheduleMaintenance(e)
			}
		})
		return nil
	}
	file, err := d.Bind(diskqueue.Repair).Open(view.Segment.IndexPath(view.Range), 0)
	if err == nil {
		return file.Close()
	}
	if err := excludeFileFault(view.Segment, err); err != nil {
		return err
	}
	s.withMutex(func() { e.isIndexSuspect = true })
	return s.maintainExtent(e)
}

// checkStamp scans the extent of view unless its file, which ends at the log offset end, still has its stamp.
// It records stamp, which was read before the scan, only together with the damage that the scan has found.
func (s *Store) checkStamp(check *diskCheck, view extentView, end uint64, stamp stampDigest) (err error) {
	e := view.extent
	s.recordFileEnd(view, end)
	var isUnchanged, isAssumed bool
	s.withMutex(func() {
		isUnchanged = e.stampState == stampDue || e.stampState == stampRecorded && e.stamp == stamp
		isAssumed = e.stampState == stampAssumed && end == view.End
	})
	if !isUnchanged && !isAssumed && !check.hasScanned {
		check.hasScanned = true
		s.logger.Info("scanning the files of a disk that have a new or no stamp", "disk", check.disk.ID, "first_path", view.Segment.Path())
	}
	switch {
	case isUnchanged:
		// The file may have been truncated before its stamp was read.
		if end < view.End {
			s.markTruncated(view, end)
		}
		return nil
	case isAssumed:
	case view.isPack:
		_, err = s.verifyPack(view, selectWholeFile)
	default:
		err = s.markInvalidBatches(view, end)
	}
	if err != nil {
		return err
	}
	current, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return nil
	}
	defer s.unlockExtent(e)
	if current.Segment != view.Segment {
		return nil
	}
	s.withMutex(func() { e.stamp, e.stampState = stamp, stampRecorded })
	// A full catalog must not keep the server from counting as a copy. Without the row, the next start repeats the scan.
	_ = s.insertIntoCatalog(e, nil, !isAssumed)
	return nil
}

// markInvalidBatches marks what is invalid or unreadable in the extent of view as Damaged. Its file ends at
// the log offset storedEnd. Unlike verifyBatches, it does not lock the log. It fails if a read was inconclusive.
func (s *Store) markInvalidBatches(view extentView, storedEnd uint64) error {
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	var intact rangeset.Set
	for found := range scanner.ScanRange(rangeset.Range{Start: view.Start, End: min(storedEnd, view.End)}) {
		if s.tasks.IsStopped() {
			return errClosed
		}
		if found.IsIntact {
			intact = intact.Add(found.Range)
		}
	}
	if !view.IsReadable || disk.IsInconclusive(scanner.Err) {
		return scanner.Err
	}
	s.markRangesDamaged(view, intact.Gaps(view.Range))
	return nil
}

// excludeFileFault returns nil if err, the result of an access to a file of g, says something about that
// file. It does not if the process lacks resources, or the disk is unmounted or cannot list the directory.
func excludeFileFault(g segment.Segment, err error) error {
	if !isDamage(err) {
		return err
	}
	_, err = disk.ConfirmAbsence(g.Disk, func() ([]string, error) { return g.Disk.Bind(diskqueue.Repair).List(g.Directory()) })
	if disk.IsAbsent(err) {
		return nil
	}
	return err
}

// markIndexLost records that lookups in the extent of view fail until it is restored.
func (s *Store) markIndexLost(view extentView) {
	s.withMutex(func() {
		if view.extent.segment == view.Segment {
			s.setIndexLost(view.extent, true)
		}
	})
}

// setIndexLost needs the mutex.
func (s *Store) setIndexLost(e *extent, isLost bool) {
	if isLost && !slices.Contains(s.fileCheck.unindexed, e) {
		s.fileCheck.unindexed = append(s.fileCheck.unindexed, e)
	}
	e.needsRestoredIndex = isLost
}

// listUnindexed returns the extents with needsRestoredIndex. It needs the mutex.
func (s *Store) listUnindexed() []*extent {
	s.fileCheck.unindexed = slices.DeleteFunc(s.fileCheck.unindexed, func(e *extent) bool {
		return !e.needsRestoredIndex || s.logs[e.segment.Log].findExtent(e.Start) != e
	})
	return s.fileCheck.unindexed
}

// ListUnreliable returns the ranges that do not count as a copy, even where they are held: those without
// an index, and those on a disk that is reported as failed or missing. isChecked is false while
// the catalog is incomplete, or names files that this process has not opened yet. It does no I/O.
func (s *Store) ListUnreliable() (unreliable map[cluster.EpochID]rangeset.Set, isChecked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranges := map[cluster.EpochID][]rangeset.Range{}
	for _, e := range s.listUnindexed() {
		ranges[e.segment.Log] = append(ranges[e.segment.Log], e.Range)
	}
	// The extents on a disk that is not usable are Damaged.
	var failed []*disk.Disk
	for _, status := range s.disks.Health().Disks {
		if d := s.disks.Find(status.ID); d != nil && d.IsUsable() && (status.State == protocol.DiskFailed || status.State == protocol.DiskMissing) {
			failed = append(failed, d)
		}
	}
	isPending := func(check *diskCheck) bool { return check.disk.IsUsable() && !slices.Contains(failed, check.disk) }
	if len(failed) > 0 {
		for log, table := range s.logs {
			for _, e := range table.extents {
				if slices.Contains(failed, e.segment.Disk) {
					ranges[log] = append(ranges[log], e.Range)
				}
			}
		}
	}
	unreliable = map[cluster.EpochID]rangeset.Set{}
	for log, list := range ranges {
		unreliable[log] = rangeset.Collect(list)
	}
	return unreliable, s.catalog.IsReady() && !slices.ContainsFunc(s.fileCheck.checks, isPending)
}
