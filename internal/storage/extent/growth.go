package extent

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangelock"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// lockLogRange is logwriter.Owner.LockRange.
func (t *Table) lockLogRange(log cluster.EpochID, r rangeset.Range) (indexed rangeset.Set, lock *rangelock.Lock) {
	t.mutex.WithLock(func() { lock = &t.ensureTable(log).writeLock })
	lock.AcquireRange(t.config.Runtime, r)
	indexed, _ = t.FindCoverage(log)
	return indexed, lock
}

// applyGrowth is logwriter.Owner.OnGrowth. It needs the mutex.
func (t *Table) applyGrowth(growth logwriter.Growth) {
	g := growth.Segment
	if !growth.IsFirst {
		table := t.logs[g.Log]
		e := table.findExtent(g.Start)
		e.End = growth.End
		table.addCoverage(e, growth.Watermark)
		return
	}
	e := &Extent{
		Range: rangeset.Range{Start: g.Start, End: growth.End}, segment: g, builder: growth.Index,
		access: accessOpen, stampState: stampDue, fileEnd: endsWithExtent,
	}
	if growth.OverwritesSpare {
		e.fileEnd = endsWithOldContent
	}
	t.insertExtent(e, growth.Watermark)
	t.builders = append(slices.Clip(t.builders), e.builder)
}

// applyClose is logwriter.Owner.OnClose. It needs the mutex.
func (t *Table) applyClose(g segment.Segment, hasFailedWrite bool) {
	t.mutex.Broadcast()
	e := t.logs[g.Log].findExtent(g.Start)
	if e == nil || e.segment != g {
		return // The first write failed.
	}
	if g.Disk.IsUnread() {
		// The last write may have gone to a file that is no longer at its path.
		e.stampState = stampRecorded
	}
	if hasFailedWrite {
		// The batches may have reached the device all the same, and be their last copy one day.
		e.stampState = stampRecorded
		if e.fileEnd == endsWithExtent {
			e.fileEnd = endsWithFailedWrite
		} else {
			e.fileEnd = fileEndUnknown
		}
	}
	e.access = accessIdle
	t.scheduleMaintenance(e)
}

// closeExtents closes those of extents that are open, each as soon as it has no write in progress. It needs the mutex.
func (t *Table) closeExtents(extents ...*Extent) {
	t.writer.CloseSegments(func(g segment.Segment) bool {
		return slices.ContainsFunc(extents, func(e *Extent) bool { return e.segment == g })
	})
}

// CloseSegments closes the open segments of log, and indexes them in the background.
func (t *Table) CloseSegments(log cluster.EpochID) {
	t.mutex.WithLock(func() { t.writer.CloseSegments(func(g segment.Segment) bool { return g.Log == log }) })
}

// Close closes e if it is open, as soon as it has no write in progress.
func (t *Table) Close(e *Extent) { t.mutex.WithLock(func() { t.closeExtents(e) }) }

// CloseRange closes the extents that overlap r, and returns them. It closes and returns none unless r is Indexed.
func (t *Table) CloseRange(log cluster.EpochID, r rangeset.Range) (views []View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.logs[log]
	if table == nil || !table.Indexed.Contains(r) {
		return nil
	}
	extents := table.listExtentsIn(r)
	t.closeExtents(extents...)
	for _, e := range extents {
		views = append(views, t.newView(e))
	}
	return views
}

// CloseAndAwaitIndexes closes the extents that overlap r, and waits for up to timeout until the catalog has their rows.
func (t *Table) CloseAndAwaitIndexes(log cluster.EpochID, r rangeset.Range, timeout time.Duration) {
	t.mutex.WaitUntil(timeout, func() bool {
		extents := t.logs[log].listExtentsIn(r)
		t.closeExtents(extents...)
		return !slices.ContainsFunc(extents, func(e *Extent) bool { return e.builder != nil })
	})
}

// Stop stops Config.Tasks and Config.Disks, closes every segment and waits for the tasks.
func (t *Table) Stop() {
	overwriters := t.writer.ListOverwriters()
	t.mutex.Update(func() {
		t.config.Tasks.Stop()
		t.config.Disks.Stop()
		t.writer.CloseSegments(func(segment.Segment) bool { return true })
	})
	t.writer.WakePrewriting()
	t.config.Tasks.Wait()
	for _, g := range overwriters {
		_ = t.Trim(g) // It only shortens the next recovery.
	}
}
