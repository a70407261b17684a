package extent

import (
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

// The rows of a segment get their descriptions from its index file, and those of a new pack from its segments'. One
// background task describes the other extents: those of an earlier release's catalog, of a rebuild, and the packs from peers.

const (
	// describedReadBytes is the size of one read of a pack's objects, which are contiguous.
	describedReadBytes = 1 << 20
	// descriptionDelay precedes each pass over the extents. It also leaves the disks to the file checks of a start.
	descriptionDelay = 5 * time.Second
)

// noteDescriptions follows the insertion of e into the table or the catalog. It needs the mutex.
func (t *Table) noteDescriptions(e *Extent) {
	t.objectTimes = nil
	e.isDescriptionDue = !e.isDescribed && e.builder == nil
	if e.isDescriptionDue && !t.isDescribing {
		t.isDescribing = true
		t.config.Tasks.Start(t.describeExtents)
	}
}

// describeExtents starts with the latest extents. After a failure, the next start or insertion of that extent tries again.
func (t *Table) describeExtents() {
	for t.config.Tasks.Sleep(descriptionDelay) {
		if !t.config.Catalog.IsReady() {
			continue
		}
		due := t.takeUndescribed()
		if len(due) == 0 {
			return
		}
		for _, e := range slices.Backward(due) {
			if t.config.Tasks.IsStopped() {
				return
			}
			if err := t.describeExtent(e); err != nil {
				t.config.Logger.Debug("describing the objects failed", "path", t.View(e).Segment.Path(), "error", err)
			}
		}
		if handle := t.config.Catalog.AcquireReady(); handle != nil {
			_ = handle.SyncSoon() // It only spares the next start this work.
			handle.Release()
		}
	}
}

// takeUndescribed returns the extents that are due, in log order. Without one, the task must end.
func (t *Table) takeUndescribed() (due []*Extent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, log := range slices.SortedFunc(maps.Keys(t.logs), CompareLogs) {
		for _, e := range t.logs[log].extents {
			if e.isDescriptionDue {
				due = append(due, e)
			}
			e.isDescriptionDue = false
		}
	}
	t.isDescribing = len(due) > 0
	return due
}

// describeExtent reads without the lock of the extent, whose objects have the same rows in each of its files.
func (t *Table) describeExtent(e *Extent) error {
	view := t.View(e)
	// The rows of a partial pack may be a peer's, and the repair of damage inserts the extent again.
	if view.IsPartial || len(view.ListDamage()) > 0 || !t.config.Catalog.IsReady() {
		return nil
	}
	view.Requester.Class = diskqueue.Scrub
	summary, err := t.readDescriptions(view)
	if err != nil || !summary.IsDescribed {
		return err
	}
	if _, isCurrent := t.Lock(e); !isCurrent {
		return nil
	}
	defer t.Unlock(e)
	handle := t.config.Catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	if !t.mutex.WaitUntil(0, func() bool { return !e.isPartial() && e.catalogGeneration == handle.Generation }) {
		return nil
	}
	return t.insertRows(handle, e, summary.SelectObjects())
}

func (t *Table) readDescriptions(view View) (*index.Summary, error) {
	if !view.IsPack {
		_, summary, err := ReadIndex(view.Slice)
		if err == nil {
			summary.Describe()
		}
		return summary, err
	}
	return packfile.ReadSummaryWith(view.Requester.Class, view.Segment, func(reader pack.Reader, header pack.Header) (*index.Summary, error) {
		summary, err := reader.ReadSummary(header)
		if err != nil {
			return nil, err
		}
		var content []byte
		var start uint64
		summary.DescribeFromRuns(func(run *index.Run) []byte {
			if err != nil || t.config.Tasks.IsStopped() || run.Offset+run.Length > header.RunsEnd() {
				return nil
			}
			if run.Offset < start || run.Offset+run.Length > start+uint64(len(content)) {
				start = run.Offset
				length := int(min(max(describedReadBytes, run.Length), header.RunsEnd()-start))
				content = slices.Grow(content[:0], length)[:length]
				err = reader.ReadContent(content, start)
			}
			return content[run.Offset-start:][:run.Length]
		})
		return summary, err
	})
}
