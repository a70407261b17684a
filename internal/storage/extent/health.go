package extent

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Health is the state of the disks, the catalog and the extents at one instant. storage.Health describes the fields.
type Health struct {
	disk.Health
	IsCatalogReady, HasUninstalledPack bool
	RemovedExtentCount                 uint64
}

// Health does no I/O.
func (t *Table) Health() Health {
	// The mutex keeps HasAllDisks and RemovedExtentCount constant while the catalog is queried.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	health := Health{Health: t.config.Disks.Health(), IsCatalogReady: t.config.Catalog.IsReady(), RemovedExtentCount: t.removedExtentCount}
	t.receivedPacks = slices.DeleteFunc(t.receivedPacks, func(file segment.Segment) bool {
		return file.Disk.IsLost() || t.ensureTable(file.Log).Indexed.Contains(file.PackID().Range)
	})
	health.HasUninstalledPack = len(t.receivedPacks) > 0
	return health
}

// SetPackReceived records whether file is a complete pack from a peer, for Health.HasUninstalledPack.
func (t *Table) SetPackReceived(file segment.Segment, isReceived bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receivedPacks = slices.DeleteFunc(t.receivedPacks, func(other segment.Segment) bool { return other == file })
	if isReceived {
		t.receivedPacks = append(t.receivedPacks, file)
	}
}

// ListUnreliable returns the ranges that do not count as a copy, even where they are held: those without
// an index, and those on a disk that is reported as failed or missing. isChecked is false while
// the catalog is incomplete, or one of unchecked counts as a copy. It does no I/O.
func (t *Table) ListUnreliable(unchecked []*disk.Disk) (unreliable map[cluster.EpochID]rangeset.Set, isChecked bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ranges := map[cluster.EpochID][]rangeset.Range{}
	for _, e := range t.listUnindexed() {
		ranges[e.segment.Log] = append(ranges[e.segment.Log], e.Range)
	}
	// The extents on a disk that is not usable are Damaged.
	var failed []*disk.Disk
	for _, status := range t.config.Disks.Health().Disks {
		if d := t.config.Disks.Find(status.ID); d != nil && d.IsUsable() && (status.State == protocol.DiskFailed || status.State == protocol.DiskMissing) {
			failed = append(failed, d)
		}
	}
	isPending := func(d *disk.Disk) bool { return d.IsUsable() && !slices.Contains(failed, d) }
	if len(failed) > 0 {
		for log, table := range t.logs {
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
	return unreliable, t.config.Catalog.IsReady() && !slices.ContainsFunc(unchecked, isPending)
}

// ApplyDiskChange follows a change of d.IsUsable. The caller holds Config.Mutex.
func (t *Table) ApplyDiskChange(d *disk.Disk) {
	for _, table := range t.logs {
		table.noteRegression()
	}
	if d.IsUsable() {
		t.renewExtents(d)
	} else {
		t.closeFiles(d)
	}
}

// ApplyUnmount ends the use of the open files of d, which may return with other ones, and requires a scan of
// the extents that have no stamp yet. The last log disk stays usable meanwhile. The caller holds Config.Mutex.
func (t *Table) ApplyUnmount(d *disk.Disk) {
	t.renewExtents(d)
	t.closeFiles(d)
}

// closeFiles needs the mutex.
func (t *Table) closeFiles(d *disk.Disk) {
	t.writer.CloseSegments(func(g segment.Segment) bool { return g.Disk == d })
	t.config.Catalog.FailOnDisk(d)
}

// WaitForClosingSegments fails unless the segments on d that were closed during a write end it in time. ListUnchecked omits them until then.
func (t *Table) WaitForClosingSegments(d *disk.Disk) error {
	if !t.mutex.WaitUntil(overwriterTimeout, func() bool { return !t.writer.HasClosingSegment(d) }) {
		return fmt.Errorf("a write to disk %s has not returned for %v", d.ID, overwriterTimeout)
	}
	return nil
}

// renewExtents treats the files of a disk that has returned as replaced, because a verification
// in progress has passed over them while they were unreadable. It needs the mutex.
func (t *Table) renewExtents(d *disk.Disk) {
	t.restoreCount++
	for _, table := range t.logs {
		for _, e := range table.extents {
			if e.segment.Disk == d {
				e.restoreNumber = t.restoreCount
				if e.stampState == stampDue {
					e.stampState = stampRecorded
				}
			}
		}
	}
}
