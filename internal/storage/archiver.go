package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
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

// CommittedLength says how much of a log is committed, and may therefore be in a pack.
type CommittedLength struct {
	Bytes uint64
	// IsFinal is true if the log has a final seal.
	IsFinal bool
	// Lost holds the ranges that an operator has declared lost, so that no repair supplies them.
	Lost rangeset.Set
}

// excludes reports whether the byte at offset will never be visible.
func (c CommittedLength) excludes(offset uint64) bool { return c.IsFinal && offset >= c.Bytes }

// isAbandoned reports whether each byte of ranges was declared lost or will never be visible.
func (c CommittedLength) isAbandoned(ranges rangeset.Set) bool {
	needed := ranges.Subtract(c.Lost)
	return len(needed) == 0 || c.excludes(needed[0].Start)
}

// findCommitted knows of nothing committed before StartArchiver. It must be called without the mutex.
func (s *Store) findCommitted(log cluster.EpochID) CommittedLength {
	if find := s.committedSource.Load(); find != nil {
		return (*find)(log)
	}
	return CommittedLength{}
}

// archiver moves committed batches from segments into packs. One task finds and plans the packs in log
// order, and each is then written by a job, of which an archive disk has one at a time.
type archiver struct {
	*Store
	wakeup task.Wakeup

	// Store.mutex guards the fields below.
	// candidates has each log that may need the archiver.
	candidates map[cluster.EpochID]bool
	// misplacedPacks may be packs on a log disk.
	misplacedPacks []*extent
	// uninstalledPacks were written and read back, but the catalog does not name them.
	uninstalledPacks []segment.Segment
	jobs             []*archiveJob
	isPlanning       bool
	retryTimes       map[logOffset]time.Time
	// progressTime is the latest time at which a job succeeded or the log disks had space.
	progressTime time.Time
	// recentDisks took the latest jobs, in that order.
	recentDisks []*disk.Disk
}

type logOffset struct {
	log    cluster.EpochID
	offset uint64
}

// archiveJob writes a pack, or moves a segment, to an archive disk.
type archiveJob struct {
	log cluster.EpochID
	rangeset.Range
	disk *disk.Disk
	// target is the pack's file. Reclamation must not take it for a leftover.
	target      segment.Segment
	memoryBytes int
	startTime   time.Time
	// doneBytes of totalBytes were written or read back.
	doneBytes, totalBytes uint64
}

// window is a log range that is ready for the archiver. Its first pack has the first batch that starts in it.
type window struct {
	log cluster.EpochID
	rangeset.Range
	committed CommittedLength
	sources   []extentView
}

// StartArchiver starts to pack what findCommitted reports, if the store has archive disks. It must be
// called once, after Recover. findCommitted must not block, and is called without a lock of the store.
func (s *Store) StartArchiver(findCommitted func(cluster.EpochID) CommittedLength) {
	s.committedSource.Store(&findCommitted)
	if !s.disks.HasArchive() {
		return
	}
	a := &archiver{
		Store: s, candidates: map[cluster.EpochID]bool{}, retryTimes: map[logOffset]time.Time{}, progressTime: s.runtime.Now(),
	}
	s.withMutex(func() {
		s.archiver.Store(a)
		for _, id := range slices.SortedFunc(maps.Keys(s.logs), compareLogs) {
			for _, e := range s.logs[id].extents {
				s.notifyArchiver(e)
			}
		}
	})
	s.tasks.Start(s.runPendingReclamations)
	s.tasks.Start(a.run)
}

// WakeArchiver follows a new seal, which makes the rest of its log ready for the archiver.
func (s *Store) WakeArchiver() {
	if a := s.archiver.Load(); a != nil {
		s.tasks.Notify(&a.wakeup)
	}
}

func (a *archiver) run() {
	for !a.tasks.IsStopped() {
		logs := a.listUnarchivedLogs()
		if a.startNextJob(logs) {
			continue
		}
		interval := archiverInterval
		if !slices.ContainsFunc(logs, a.needsPolling) && !a.isLogSpaceLow() {
			interval = idleArchiverInterval
		}
		a.tasks.WaitFor(&a.wakeup, interval)
	}
}

// listActiveJobs omits the jobs on a disk that has failed, which may never end. It needs the mutex.
func (a *archiver) listActiveJobs() []*archiveJob {
	return slices.DeleteFunc(slices.Clone(a.jobs), func(job *archiveJob) bool { return !job.disk.IsUsable() })
}

// startNextJob reports whether there was work.
func (a *archiver) startNextJob(logs []unarchivedLog) bool {
	if !a.catalog.IsReady() {
		a.withMutex(func() { a.isPlanning = false })
		return false
	}
	var found *window
	var isOverBudget bool
	a.withMutex(func() {
		now := a.runtime.Now()
		maps.DeleteFunc(a.retryTimes, func(_ logOffset, retryTime time.Time) bool {
			return !retryTime.After(now) || retryTime.Sub(now) > emptyWindowDelay
		})
		a.discardUninstalledPacks(a.isObsolete)
		memoryBytes := 0
		for _, job := range a.listActiveJobs() {
			memoryBytes += job.memoryBytes
		}
		isOverBudget = memoryBytes > resources.ReadLimits().ScaleServerBytes(maxJobMemoryBytes, 0)
		for position := 0; position < len(logs) && found == nil && !isOverBudget; position++ {
			found = a.findWindow(logs[position])
		}
		a.isPlanning = found != nil
	})
	if found == nil {
		return !isOverBudget && (a.startEviction(logs) || a.startPackMove())
	}
	if err := a.startPack(found); err != nil {
		a.recordFailure(logOffset{found.log, found.Start}, err)
	}
	return true
}

func (a *archiver) recordFailure(start logOffset, err error) {
	if !errors.Is(err, errClosed) {
		a.logger.Warn("archiving failed", "log", start.log, "offset", start.offset, "error", err)
	}
	a.delayRetry(start, archiveRetryDelay)
}

func (a *archiver) delayRetry(start logOffset, delay time.Duration) {
	a.withMutex(func() { a.retryTimes[start] = a.runtime.Now().Add(delay) })
}

// findWindow returns the first window of log that is committed and held up to its end, or nil. It needs the mutex.
func (a *archiver) findWindow(log unarchivedLog) *window {
	table := a.logs[log.id]
	windowBytes := a.config.PackBytes
	taken := table.packed.Union(log.lost)
	for _, job := range a.listActiveJobs() {
		if job.log == log.id && job.target.IsPack() {
			taken = taken.Add(job.Range)
		}
	}
	isTaken := func(offset uint64) bool { return taken.ContiguousEnd(offset) > offset }
	for _, free := range log.listCommitted().Subtract(taken) {
		start := free.Start
		if start > 0 && !isTaken(start-1) {
			// What precedes is missing, so the first known boundary of a pack is that of the next window.
			start = pack.FindWindowEnd(start-1, windowBytes)
		}
		endsPack := isTaken(free.End) || log.committed.IsFinal && free.End == log.committed.Bytes
		for ; start < free.End; start = pack.FindWindowEnd(start, windowBytes) {
			end := pack.FindWindowEnd(start, windowBytes)
			if end > free.End && !endsPack {
				break
			}
			if found := a.prepareWindow(log, rangeset.Range{Start: start, End: min(end, free.End)}); found != nil {
				return found
			}
		}
	}
	return nil
}

// prepareWindow closes the segments of r, and returns nil unless they are indexed and intact and
// an archive disk has space for them. It needs the mutex.
func (a *archiver) prepareWindow(log unarchivedLog, r rangeset.Range) *window {
	table := a.logs[log.id]
	_, isDelayed := a.retryTimes[logOffset{log.id, r.Start}]
	isMoving := slices.ContainsFunc(a.listActiveJobs(), func(job *archiveJob) bool { return job.log == log.id && job.Overlaps(r) })
	if isDelayed || isMoving || !table.Indexed.Contains(r) || len(a.disks.ListArchive(r.Length())) == 0 {
		return nil
	}
	extents := table.listExtentsIn(r)
	a.closeExtents(extents...)
	found := &window{log: log.id, Range: r, committed: log.committed}
	for _, e := range extents {
		// Nothing repairs the bytes beyond a final length.
		damage := e.listDamage()
		if e.builder != nil || len(damage) > 0 && !log.committed.excludes(damage[0].Start) {
			return nil
		}
		view := a.newView(e)
		view.Requester.Class = diskqueue.Archive
		found.sources = append(found.sources, view)
	}
	return found
}

// startPack plans the first pack of w, and starts its job once a disk is idle.
func (a *archiver) startPack(w *window) error {
	builder, err := a.planPack(w.sources, w.Range, func(builder *pack.Builder) bool { return builder.IsFull(a.config.PackBytes) })
	if err != nil {
		return err
	}
	if builder == nil {
		a.delayRetry(logOffset{w.log, w.Start}, emptyWindowDelay)
		return nil
	}
	id := builder.ID()
	if err := cmp.Or(a.splitExtent(id.Log, id.Start, w.committed), a.splitExtent(id.Log, id.End, w.committed)); err != nil {
		return err
	}
	const writeBufferBytes = 3 * packChunkBytes
	job := &archiveJob{log: id.Log, Range: id.Range, memoryBytes: builder.IndexBytes() + writeBufferBytes}
	layout := builder.Finish()
	fileBytes := layout.Header.FileBytes()
	if a.resumePack(job, id, fileBytes) {
		a.runJob(job, w.Start, func() error { return a.finishPack(job, w, a.newPackWriter(job).readBack(job.target.Path())) })
		return nil
	}
	if err := a.admitJob(job, fileBytes, 2*fileBytes); err != nil {
		return err
	}
	a.withMutex(func() { job.target = segment.NewPack(a.runtime, job.disk, id, 0) })
	a.runJob(job, w.Start, func() error {
		writer := a.newPackWriter(job)
		return a.finishPack(job, w, writer.write(func() error {
			err := writer.gather(layout, w.sources)
			layout = nil // Reading back does not need it.
			a.withMutex(func() { job.memoryBytes = packReadDepth * packChunkBytes })
			return err
		}))
	})
	return nil
}

func (a *archiver) newPackWriter(job *archiveJob) *packWriter {
	return &packWriter{store: a.Store, class: diskqueue.Archive, target: job.target, onProgress: func(sizeBytes uint64) {
		a.update(func() { job.doneBytes += sizeBytes })
		job.disk.Queue.SetArchiveUrgent(a.isArchivingUrgent())
	}}
}

// finishPack installs the file of job, unless writing it or reading it back has failed with err.
func (a *archiver) finishPack(job *archiveJob, w *window, err error) error {
	if err != nil {
		return err
	}
	if err := a.installPack(job.target); err != nil {
		// While the catalog fails, reclamation cannot delete the file, and each new attempt would add another.
		a.withMutex(func() { a.uninstalledPacks = append(a.uninstalledPacks, job.target) })
		return err
	}
	a.archivedBytes.Add(job.Length())
	if w.committed.excludes(job.End) {
		a.requestFinalReclamation(job.log)
	}
	a.logger.Info("archived a pack", "log", job.log, "range", job.Range, "path", job.target.Path())
	return nil
}

// resumePack makes job continue with the uninstalled file of the pack id, and reports whether there is one.
// isWritingPack has kept reclamation from that file since its creation.
func (a *archiver) resumePack(job *archiveJob, id pack.ID, fileBytes uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.discardUninstalledPacks(func(file segment.Segment) bool {
		return file.Log == id.Log && file.PackID().Overlaps(id.Range) && file.PackID() != id
	})
	position := slices.IndexFunc(a.uninstalledPacks, func(file segment.Segment) bool { return file.PackID() == id })
	if position < 0 {
		return false
	}
	job.target = a.uninstalledPacks[position]
	job.disk = job.target.Disk
	a.uninstalledPacks = slices.Delete(a.uninstalledPacks, position, position+1)
	a.registerJob(job, fileBytes)
	return true
}

// isObsolete reports whether no job will install file. It needs the mutex.
func (a *archiver) isObsolete(file segment.Segment) bool {
	return !file.Disk.IsUsable() || slices.ContainsFunc(a.logs[file.Log].packed, file.PackID().Overlaps)
}

// discardUninstalledPacks leaves the selected files to reclamation. It needs the mutex.
func (a *archiver) discardUninstalledPacks(isSelected func(segment.Segment) bool) {
	a.uninstalledPacks = slices.DeleteFunc(a.uninstalledPacks, func(file segment.Segment) bool {
		if !isSelected(file) {
			return false
		}
		a.requestReclamation(file.Disk, file.Log)
		return true
	})
}

// admitJob waits for an idle archive disk with sizeBytes of space, and assigns it to job.
func (a *archiver) admitJob(job *archiveJob, sizeBytes, transferredBytes uint64) (err error) {
	isDecided := func() bool {
		candidates := a.disks.ListArchive(sizeBytes)
		switch {
		case a.tasks.IsStopped():
			err = errClosed
		case len(candidates) == 0:
			err = ErrNoSpace
		default:
			job.disk = a.selectIdleDisk(candidates)
		}
		if job.disk != nil {
			a.registerJob(job, transferredBytes)
		}
		return err != nil || job.disk != nil
	}
	for !a.waitUntil(archiverInterval, isDecided) {
	}
	return err
}

// registerJob needs the mutex.
func (a *archiver) registerJob(job *archiveJob, transferredBytes uint64) {
	job.startTime = a.runtime.Now()
	job.totalBytes = transferredBytes
	a.jobs = append(a.jobs, job)
	a.recentDisks = append(slices.DeleteFunc(a.recentDisks, func(d *disk.Disk) bool { return d == job.disk }), job.disk)
}

// selectIdleDisk avoids the disks that repair uses, and then the half of the candidates that took the latest
// jobs, so that a long read uses several disks. Among the rest, a disk with more space is more likely. It needs the mutex.
func (a *archiver) selectIdleDisk(candidates []*disk.Disk) *disk.Disk {
	recent := a.recentDisks[max(0, len(a.recentDisks)-len(candidates)/2):]
	idle := slices.DeleteFunc(candidates, a.isArchivingTo)
	idle = avoidDisks(idle, func(d *disk.Disk) bool { return d.Queue.Status().HasRepair })
	return a.disks.SelectAmong(avoidDisks(idle, func(d *disk.Disk) bool { return slices.Contains(recent, d) }))
}

// avoidDisks returns the disks that are not avoided, or all if every one is.
func avoidDisks(disks []*disk.Disk, isAvoided func(*disk.Disk) bool) []*disk.Disk {
	if preferred := slices.DeleteFunc(slices.Clone(disks), isAvoided); len(preferred) > 0 {
		return preferred
	}
	return disks
}

// isArchivingTo reports whether a job has bytes to transfer on d. One that only installs its
// pack and deletes the segments leaves the disk to the next. It needs the mutex.
func (s *Store) isArchivingTo(d *disk.Disk) bool {
	a := s.archiver.Load()
	return a != nil && slices.ContainsFunc(a.jobs, func(job *archiveJob) bool { return job.disk == d && job.doneBytes < job.totalBytes })
}

// runJob runs work in the background. After a failure, the window at windowStart is delayed.
func (a *archiver) runJob(job *archiveJob, windowStart uint64, work func() error) {
	a.tasks.Start(func() {
		job.disk.Queue.SetArchiveUrgent(a.isArchivingUrgent())
		err := work()
		if err != nil {
			a.recordFailure(logOffset{job.log, windowStart}, err)
		}
		a.update(func() {
			a.jobs = slices.DeleteFunc(a.jobs, func(other *archiveJob) bool { return other == job })
			if !a.isArchivingTo(job.disk) {
				job.disk.Queue.SetArchiveUrgent(false)
			}
			if err != nil {
				a.requestReclamation(job.disk, job.log)
			} else {
				a.progressTime = a.runtime.Now()
			}
		})
		a.WakeArchiver()
	})
}

// isWritingPack reports whether a job or a transfer is creating or installing file. It needs the mutex.
func (s *Store) isWritingPack(file segment.Segment) bool {
	if slices.ContainsFunc(s.incomingPacks, func(incoming *incomingPack) bool { return incoming.file == file }) {
		return true
	}
	a := s.archiver.Load()
	return a != nil && (slices.Contains(a.uninstalledPacks, file) || slices.ContainsFunc(a.jobs, func(job *archiveJob) bool { return job.target == file }))
}
