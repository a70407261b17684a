package extent

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangelock"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// TransferBytes bounds one raw read, one fetch and one step of verification.
const TransferBytes = 16 << 20

// ErrChanged reports that a catalog rebuild or another replacement came first.
var ErrChanged = errors.New("the extents of the range have changed")

// Config holds the dependencies of a Table. storage.Config describes the sizes.
type Config struct {
	SegmentBytes, PackBytes uint64
	// Limits scales the indexes in RAM and the number of concurrent scans.
	Limits resources.Limits

	Runtime platform.Runtime
	Logger  *slog.Logger
	Tasks   *task.Group
	Disks   *disk.Set
	Catalog *catalog.Manager
	Files   *segment.FileCache
	Packs   *packfile.Accessor
	// ChecksumErrors counts the damage that is found.
	ChecksumErrors *atomic.Uint64

	// Mutex is disk.Owner.Mutex of Disks, whose OnChange must call ApplyDiskChange.
	Mutex *sync.Mutex
	// OnChange is called with Mutex held after e, which is stored in file, was inserted or unlocked.
	OnChange func(e *Extent, file segment.Segment, isPack bool)
	// FindRetainedNames is called with Mutex held, and returns LogState.RetainedNames.
	FindRetainedNames func(cluster.EpochID) *index.RetainedNames
	// FindMark returns the persist mark of a log, or 0.
	FindMark func(cluster.EpochID) uint64
	// HasSlowLogDisk is that of logwriter.Config.
	HasSlowLogDisk func() bool
	// MayHaveImitations reports whether a payload in a log may be a valid batch for its position.
	MayHaveImitations func(cluster.EpochID) bool
}

// Table holds the extents of all logs of one store. It is safe for concurrent use.
type Table struct {
	config Config
	writer *logwriter.Writer

	// hasPacks is set by the first extent that is a pack.
	hasPacks atomic.Bool
	// regressionCount changes only with the mutex held.
	regressionCount atomic.Uint64

	// scanMutex guards scans, which are in the order of their arrival, and announces the end of one.
	scanMutex *platform.Monitor
	scans     []*scan

	// mutex guards the fields below, and those of each logTable and Extent.
	// It announces that an extent was closed, unlocked, indexed or replaced, or that a segment was trimmed.
	mutex *platform.Monitor
	logs  map[cluster.EpochID]*logTable
	// builders holds the indexes that the catalog lacks. It is copied on write.
	builders []*index.Builder
	// indexingCount extents are being encoded and inserted into the catalog.
	indexingCount int
	// startingCount tasks of scheduleMaintenance have not begun their first pass.
	startingCount int
	// unindexed has at least the current extents with needsRestoredIndex.
	unindexed []*Extent
	// removedExtentCount is reported as Health.RemovedExtentCount.
	removedExtentCount uint64
	// restoreCount counts the replacements of files by restores and by the archiver.
	restoreCount uint64
	// replacingCount calls of Replace may have changed the catalog but not yet the extents.
	replacingCount int
	// receivedPacks has at least the complete files from peers whose range is not Indexed yet.
	receivedPacks []segment.Segment
	// trimming has the segments that a task trims.
	trimming map[segment.Segment]bool
	// isDescribing is true while describeExtents runs.
	isDescribing bool
	// objectTimes is the result of listObjectTimes, or nil after a change.
	objectTimes []extentTimes
}

// NewTable returns an empty table, and the writer whose segments become its extents. It does no I/O.
func NewTable(config Config) (*Table, *logwriter.Writer) {
	t := &Table{config: config, mutex: platform.NewMonitor(config.Runtime, config.Mutex), logs: map[cluster.EpochID]*logTable{}, trimming: map[segment.Segment]bool{}}
	t.scanMutex = platform.NewMonitor(config.Runtime, &sync.Mutex{})
	t.writer = logwriter.New(logwriter.Config{
		SegmentBytes: config.SegmentBytes, PackBytes: config.PackBytes, Runtime: config.Runtime, Logger: config.Logger, Tasks: config.Tasks, Disks: config.Disks,
		HasSlowLogDisk: config.HasSlowLogDisk, MaxIndexSize: t.computeMaxIndexSize(),
		Owner: logwriter.Owner{Mutex: t.mutex, LockRange: t.lockLogRange, OnGrowth: t.applyGrowth, OnClose: t.applyClose},
	})
	return t, t.writer
}

// ensureTable needs the mutex.
func (t *Table) ensureTable(log cluster.EpochID) *logTable {
	if t.logs[log] == nil {
		t.logs[log] = &logTable{regressionCount: &t.regressionCount}
	}
	return t.logs[log]
}

// contains reports whether neither a catalog rebuild nor Replace has removed e. It needs the mutex.
func (t *Table) contains(e *Extent) bool { return t.logs[e.segment.Log].findExtent(e.Start) == e }

// insertExtent needs the mutex.
func (t *Table) insertExtent(e *Extent, watermark uint64) {
	l := t.ensureTable(e.segment.Log)
	if e.segment.IsPack() {
		// Only committed batches are packed. Damage to a pack can mark its intact ones too, so a seal must not depend on them.
		watermark = max(watermark, e.End)
	}
	if e.isPack {
		l.packed = l.packed.Add(e.Range)
		t.hasPacks.Store(true)
		l.updatePartial(e)
	}
	l.extents = slices.Insert(l.extents, len(l.extents)-len(l.listExtentsFrom(e.Start)), e)
	l.addCoverage(e, watermark)
	t.noteDescriptions(e)
	t.reportChange(e)
}

// reportChange needs the mutex.
func (t *Table) reportChange(e *Extent) { t.config.OnChange(e, e.segment, e.isPack) }

// visitExtents calls visit for each extent, in log order, with the mutex held.
func (t *Table) visitExtents(visit func(*Extent)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, log := range slices.SortedFunc(maps.Keys(t.logs), CompareLogs) {
		for _, e := range t.logs[log].extents {
			visit(e)
		}
	}
}

// ReportAll calls Config.OnChange for each extent.
func (t *Table) ReportAll() { t.visitExtents(t.reportChange) }

// ListLogs returns the logs that t has accessed, in no order.
func (t *Table) ListLogs() []cluster.EpochID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.logs))
}

// State does no I/O.
func (t *Table) State(log cluster.EpochID) (state LogState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if table := t.logs[log]; table != nil {
		table.refreshDamage()
		state = table.LogState
	}
	state.RetainedNames = t.config.FindRetainedNames(log)
	return state
}

// RegressionCount increases whenever a range that was held or Indexed may have stopped being so.
// While it stays the same, a log that State showed to be complete still is.
func (t *Table) RegressionCount() uint64 { return t.regressionCount.Load() }

// HasPacks reports whether any extent has been a pack.
func (t *Table) HasPacks() bool { return t.hasPacks.Load() }

// FindCoverage returns LogState.Indexed, and its part that is in packs.
func (t *Table) FindCoverage(log cluster.EpochID) (indexed, packed rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if table := t.logs[log]; table != nil {
		return table.Indexed, table.packed
	}
	return nil, nil
}

// SumPackedBytes returns the length of all logs that is in packs.
func (t *Table) SumPackedBytes() (packedBytes uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range t.logs {
		packedBytes += table.packed.Length()
	}
	return packedBytes
}

// IsUnindexed reports whether no extent overlaps r.
func (t *Table) IsUnindexed(log cluster.EpochID, r rangeset.Range) bool {
	indexed, _ := t.FindCoverage(log)
	return indexed.Gaps(r).Length() == r.Length()
}

// ListUsedFiles returns the files on d that the extents of log use.
func (t *Table) ListUsedFiles(log cluster.EpochID, d *disk.Disk) map[segment.Segment]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUsed := map[segment.Segment]bool{}
	for _, e := range t.logs[log].listExtentsFrom(0) {
		if e.segment.Disk == d {
			isUsed[e.segment] = true
		}
	}
	return isUsed
}

// LockLog returns the lock, now held, under which the extents of log are added or grow.
func (t *Table) LockLog(log cluster.EpochID) *rangelock.Lock {
	var table *logTable
	t.mutex.WithLock(func() { table = t.ensureTable(log) })
	table.writeLock.Acquire(t.config.Runtime)
	return &table.writeLock
}

// Lock waits until e is closed and no other task works on its files. It fails
// if a catalog rebuild or Replace has removed e.
func (t *Table) Lock(e *Extent) (view View, isCurrent bool) {
	t.mutex.WaitUntil(platform.NoTimeout, func() bool {
		if e.access != accessIdle {
			return false
		}
		view = t.newView(e)
		isCurrent = t.contains(e)
		if isCurrent {
			e.access = accessLocked
		}
		return true
	})
	return view, isCurrent
}

// TryLockRange locks all extents that overlap r, or none. It locks none unless r is Indexed and isAllowed, which is called
// with the mutex held, returns true. isBusy is true if the only obstacle is an extent that is open or locked.
func (t *Table) TryLockRange(log cluster.EpochID, r rangeset.Range, isAllowed func() bool) (locked []*Extent, isBusy bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.logs[log]
	if table == nil || !table.Indexed.Contains(r) || !isAllowed() {
		return nil, false
	}
	extents := table.listExtentsIn(r)
	if slices.ContainsFunc(extents, func(e *Extent) bool { return e.access != accessIdle }) {
		return nil, true
	}
	for _, e := range extents {
		e.access = accessLocked
	}
	return slices.Clone(extents), false
}

// Unlock follows the indexing of e and every replacement of its file.
func (t *Table) Unlock(e *Extent) {
	t.mutex.Update(func() {
		e.access = accessIdle
		t.reportChange(e)
	})
}
