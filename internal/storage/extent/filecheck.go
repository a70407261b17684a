package extent

import (
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// ListUnchecked returns the closed extents on d, except those whose stamp this process is about to read.
func (t *Table) ListUnchecked(d *disk.Disk) (extents []*Extent) {
	t.visitExtents(func(e *Extent) {
		if e.segment.Disk == d && e.access != accessOpen && e.stampState != stampDue {
			extents = append(extents, e)
		}
	})
	return extents
}

// CheckFiles scans e if it is on d and its file has another stamp, marks what is absent or invalid
// as Damaged, and rebuilds an absent index file. It calls onScan before a scan.
func (t *Table) CheckFiles(e *Extent, d *disk.Disk, onScan func(segment.Segment)) error {
	var view View
	var isCurrent bool
	t.mutex.WithLock(func() { view, isCurrent = t.newView(e), t.contains(e) })
	view.Requester.Class = diskqueue.Repair
	switch {
	case !isCurrent || view.Segment.Disk != d || d.IsLost() || t.config.Tasks.IsStopped():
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
		scanErr = t.checkStamp(view, end, digestStamp(stamp), onScan)
	case view.Segment.IsPack() && !view.IsPack:
		// A scan has adopted these batches from a damaged pack. They need neither its header nor its summary.
		scanErr = t.markInvalidBatches(view, view.End)
	default:
		t.MarkDamaged(view, view.Range)
	}
	if scanErr != nil {
		return scanErr
	}
	if view.Builder != nil {
		return nil
	}
	if view.IsPack {
		if disk.IsAbsent(err) {
			t.MarkIndexLost(view)
		}
		// An earlier process may have repaired blocks without adding their rows.
		t.mutex.WithLock(func() {
			if e.isPartial() {
				t.scheduleMaintenance(e)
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
	t.mutex.WithLock(func() { e.isIndexSuspect = true })
	return t.maintainExtent(e)
}

// checkStamp scans the extent of view unless its file, which ends at the log offset end, still has its stamp.
// It records stamp, which was read before the scan, only together with the damage that the scan has found.
func (t *Table) checkStamp(view View, end uint64, stamp stampDigest, onScan func(segment.Segment)) (err error) {
	e := view.Extent
	t.RecordFileEnd(view, end)
	var isUnchanged, isAssumed bool
	t.mutex.WithLock(func() {
		isUnchanged = e.stampState == stampDue || e.stampState == stampRecorded && e.stamp == stamp
		isAssumed = e.stampState == stampAssumed && end == view.End
	})
	if !isUnchanged && !isAssumed {
		onScan(view.Segment)
	}
	switch {
	case isUnchanged:
		// The file may have been truncated before its stamp was read.
		if end < view.End {
			t.MarkTruncated(view, end)
		}
		return nil
	case isAssumed:
	case view.IsPack:
		t.RunScan(view.Segment.Disk, ScanBytes, func() { _, err = t.VerifyPack(view, packfile.SelectWholeFile) })
	default:
		t.RunScan(view.Segment.Disk, ScanBytes, func() { err = t.markInvalidBatches(view, end) })
	}
	if err != nil {
		return err
	}
	current, isCurrent := t.Lock(e)
	if !isCurrent {
		return nil
	}
	defer t.Unlock(e)
	if current.Segment != view.Segment {
		return nil
	}
	t.mutex.WithLock(func() { e.stamp, e.stampState = stamp, stampRecorded })
	// A full catalog must not keep the server from counting as a copy. Without the row, the next start repeats the scan.
	syncCatalog := (*catalog.Handle).Sync
	if isAssumed {
		syncCatalog = skipSync
	}
	_ = t.insertIntoCatalog(e, nil, syncCatalog)
	return nil
}

// excludeFileFault returns nil if err, the result of an access to a file of g, says something about that
// file. It does not if the process lacks resources, or the disk is unmounted or cannot list the directory.
func excludeFileFault(g segment.Segment, err error) error {
	if !disk.IsDamage(err) {
		return err
	}
	_, err = disk.ConfirmAbsence(g.Disk, func() ([]string, error) { return g.Disk.Bind(diskqueue.Repair).List(g.Directory()) })
	if disk.IsAbsent(err) {
		return nil
	}
	return err
}
