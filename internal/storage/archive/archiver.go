// Package archive moves committed batches from the log disks into packs on the archive disks, and
// limits writes to the rate at which that frees space. One task finds and plans the packs in log
// order, and each is then written by a job, of which an archive disk has one at a time.
//
// Lock order: the locks of packages restore and extent, Archiver.mutex, the mutexes of reclaim.Reclaimer,
// disk.Set and task.Group. So the archiver reads the extents only without its mutex, and what it
// plans can be outdated. The replacement of the extents checks them again under their locks.
package archive

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/reclaim"
	"github.com/rivenmoor/chainstore/internal/storage/restore"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

const (
	// The archiver polls at archiverInterval while data waits for a commit, a disk or a repair.
	archiverInterval     = 100 * time.Millisecond
	idleArchiverInterval = 5 * time.Second
	// A window is skipped for archiveRetryDelay after a failure, and for emptyWindowDelay if no batch starts in it.
	archiveRetryDelay = time.Second
	emptyWindowDelay  = time.Minute
	// No pack is planned while the jobs use more than maxJobMemoryBytes. That admits 4 packs of the
	// mixed profile that are being written, or 2 of 4 KiB blobs, and as many that are being read back.
	maxJobMemoryBytes = 136 << 20
)

// Config holds the dependencies of an Archiver. storage.Config describes the sizes.
type Config struct {
	SegmentBytes, PackBytes uint64

	Runtime   platform.Runtime
	Logger    *slog.Logger
	Tasks     *task.Group
	Disks     *disk.Set
	Catalog   *catalog.Manager
	Packs     *packfile.Accessor
	Extents   *extent.Table
	Reclaimer *reclaim.Reclaimer
	Restorer  *restore.Service
	// FindCommitted must not block. It is called without a lock, and only after Start.
	FindCommitted func(cluster.EpochID) extent.CommittedLength
}

// Archiver is safe for concurrent use. NoteChange must be extent.Config.OnChange.
type Archiver struct {
	Config
	// isRunning is false until Start, and without archive disks.
	isRunning     atomic.Bool
	archivedBytes atomic.Uint64
	wakeup        task.Wakeup

	// mutex guards the fields below, and doneBytes and memoryBytes of each job.
	// It announces the progress or the end of a job, and a change of isPlanning.
	mutex *platform.Monitor
	// candidates has each log that may need the archiver, with the value of changeCount after its latest change.
	candidates  map[cluster.EpochID]uint64
	changeCount uint64
	// misplacedPacks may be packs on a log disk. isMisplaced has the same elements.
	misplacedPacks []*extent.Extent
	isMisplaced    map[*extent.Extent]bool
	// uninstalledPacks were written and read back, but the catalog does not name them. Each has a claim of Reclaimer.
	uninstalledPacks []segment.Segment
	jobs             []*archiveJob
	isPlanning       bool
	retryTimes       map[logOffset]time.Time
	// progressTime is the latest time at which a job succeeded or the log disks had space.
	progressTime time.Time
	// crowdedSince is zero unless each call of IsLogCrowded since then has found too little space.
	crowdedSince time.Time
	// recentDisks took the latest jobs, in that order.
	recentDisks []*disk.Disk
}

type logOffset struct {
	log    cluster.EpochID
	offset uint64
}

// New does no I/O.
func New(config Config) *Archiver {
	return &Archiver{
		Config: config, mutex: platform.NewMonitor(config.Runtime, &sync.Mutex{}),
		candidates: map[cluster.EpochID]uint64{}, isMisplaced: map[*extent.Extent]bool{}, retryTimes: map[logOffset]time.Time{},
	}
}

// Start starts to pack what FindCommitted reports, if there are archive disks. It must be called once, after recovery.
func (a *Archiver) Start() {
	if !a.Disks.HasArchive() {
		return
	}
	a.mutex.WithLock(func() { a.progressTime = a.Runtime.Now() })
	a.isRunning.Store(true)
	a.Extents.ReportAll()
	a.Reclaimer.EnableRequests()
	a.Tasks.Start(a.run)
}

// Wake makes the archiver look for work now. It may be called under any lock.
func (a *Archiver) Wake() {
	if a.isRunning.Load() {
		a.Tasks.Notify(&a.wakeup)
	}
}

// ArchivedBytes returns the length of log that a has packed.
func (a *Archiver) ArchivedBytes() uint64 { return a.archivedBytes.Load() }

func (a *Archiver) run() {
	for !a.Tasks.IsStopped() {
		logs := a.listUnarchivedLogs()
		if a.startNextJob(logs) {
			continue
		}
		interval := archiverInterval
		if !slices.ContainsFunc(logs, a.needsPolling) && !a.isLogSpaceLow() {
			interval = idleArchiverInterval
		}
		a.Tasks.WaitFor(&a.wakeup, interval)
	}
}

// startNextJob reports whether there was work.
func (a *Archiver) startNextJob(logs []unarchivedLog) bool {
	if !a.Catalog.IsReady() {
		a.setPlanning(false)
		return false
	}
	a.expireRetryTimes()
	a.discardUninstalledPacks(a.isObsolete)
	isOverBudget := a.sumJobMemory() > resources.ReadLimits().ScaleServerBytes(maxJobMemoryBytes, 0)
	var found *window
	for position := 0; position < len(logs) && found == nil && !isOverBudget; position++ {
		found = a.findWindow(logs[position])
	}
	a.setPlanning(found != nil)
	if found == nil {
		return !isOverBudget && (a.startEviction(logs) || a.startPackMove())
	}
	if err := a.startPack(found); err != nil {
		a.recordFailure(logOffset{found.log, found.Start}, err)
	}
	return true
}

func (a *Archiver) setPlanning(isPlanning bool) {
	a.mutex.Update(func() { a.isPlanning = isPlanning })
}

func (a *Archiver) recordFailure(start logOffset, err error) {
	if !errors.Is(err, task.ErrStopped) {
		a.Logger.Warn("archiving failed", "log", start.log, "offset", start.offset, "error", err)
	}
	a.delayRetry(start, archiveRetryDelay)
}

func (a *Archiver) delayRetry(start logOffset, delay time.Duration) {
	a.mutex.WithLock(func() { a.retryTimes[start] = a.Runtime.Now().Add(delay) })
}

func (a *Archiver) expireRetryTimes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.Runtime.Now()
	maps.DeleteFunc(a.retryTimes, func(_ logOffset, retryTime time.Time) bool {
		return !retryTime.After(now) || retryTime.Sub(now) > emptyWindowDelay
	})
}

func (a *Archiver) isDelayed(start logOffset) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, isDelayed := a.retryTimes[start]
	return isDelayed
}
