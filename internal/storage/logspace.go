package storage

import (
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// The archiver frees log space a pack at a time, which can be tens of seconds apart. Writes are therefore
// limited to the rate at which the remaining space lasts until then, instead of stopping when it is gone.
const (
	// minSpaceHorizon exceeds the age of a limit when the head applies it.
	minSpaceHorizon = 2 * time.Second
	maxSpaceHorizon = time.Minute
	// A log disk that stays full for fullLogTimeout without a job holds something that the archiver cannot move.
	fullLogTimeout = 5 * time.Second
	// assumedJobRate is the speed of a job, in bytes per second, before it has shown its own.
	assumedJobRate = 150e6
	// maxRepairDelay is the wait of each write of repair while appends may need the remaining log space.
	maxRepairDelay = time.Second
)

// hasArchiveSpace reports whether an archive disk can take at least a segment.
func (s *Store) hasArchiveSpace() bool {
	return len(s.disks.ListArchive(s.config.SegmentBytes+min(s.config.SegmentBytes, batch.MaxBytes))) > 0
}

// applyArchiveSpace makes health describe the space of the archive, if one of its disks works. It needs the mutex.
func (s *Store) applyArchiveSpace(health *Health) {
	a := s.archiver.Load()
	if a == nil || len(s.disks.ListArchive(0)) == 0 {
		return
	}
	jobs := a.listActiveJobs()
	health.ArchiveJobCount = len(jobs)
	headroomBytes, _ := s.disks.MeasureLogSpace()
	if headroomBytes > 0 {
		a.progressTime = s.runtime.Now()
	}
	if s.isLogSpaceLow() {
		s.WakeArchiver()
	}
	isStuck := health.IsFull && len(jobs) == 0 && !a.isPlanning && s.runtime.Now().Sub(a.progressTime).Abs() > fullLogTimeout
	health.IsFull = isStuck || !s.hasArchiveSpace()
	if health.IsFull {
		return
	}
	horizon := minSpaceHorizon
	if len(jobs) > 0 {
		remaining := maxSpaceHorizon
		for _, job := range jobs {
			remaining = min(remaining, job.estimateRemainingTime(s.runtime.Now()))
		}
		horizon += remaining
	}
	health.IngestLimit = new(uint64(float64(headroomBytes) / horizon.Seconds()))
}

func (job *archiveJob) estimateRemainingTime(now time.Time) time.Duration {
	// One second at the assumed rate steadies the estimate of a job that has just started.
	rate := (float64(job.doneBytes) + assumedJobRate) / (now.Sub(job.startTime).Abs().Seconds() + 1)
	seconds := float64(job.totalBytes-min(job.doneBytes, job.totalBytes)) / rate
	return time.Duration(min(seconds, maxSpaceHorizon.Seconds()) * float64(time.Second))
}

// isLogSpaceLow reports whether the remaining log space should be left to appends.
func (s *Store) isLogSpaceLow() bool {
	headroomBytes, totalBytes := s.disks.MeasureLogSpace()
	return headroomBytes < min(totalBytes/4, max(s.config.PackBytes/2, 2*s.config.SegmentBytes))
}

// isArchivingUrgent reports whether appends could fill the log disks during a job that gets only its normal
// share of a disk. At the full share, a chain's peak load adds one pack during a job.
func (s *Store) isArchivingUrgent() bool {
	headroomBytes, _ := s.disks.MeasureLogSpace()
	return headroomBytes < 3*s.config.PackBytes
}

// waitForLogSpace delays repair while the archiver is freeing log space that appends may need
// before then. Repair stops if that space is low, and otherwise keeps a minimum rate.
func (s *Store) waitForLogSpace() {
	a := s.archiver.Load()
	isArchiverIdle := func() bool { return a == nil || s.tasks.IsStopped() || !a.isPlanning && len(a.listActiveJobs()) == 0 }
	s.waitUntil(maxRepairDelay, func() bool {
		headroomBytes, totalBytes := s.disks.MeasureLogSpace()
		return isArchiverIdle() || headroomBytes >= min(totalBytes/2, 2*s.config.PackBytes)
	})
	for !s.waitUntil(archiverInterval, func() bool { return isArchiverIdle() || !s.isLogSpaceLow() }) {
	}
}

// startEviction moves a segment that cannot be packed to an archive disk, and reports whether it found
// one. That is any with a lost range or beyond the final length of its log. While log space is low and no job will free some, it
// is any at all: its window may be damaged, incomplete or larger than the log disks.
func (a *archiver) startEviction(logs []unarchivedLog) bool {
	var view extentView
	a.withMutex(func() {
		if len(a.listActiveJobs()) > 0 {
			return
		}
		isLow := a.isLogSpaceLow()
		for _, log := range logs {
			ranges := log.ranges
			if !isLow {
				ranges = log.listUnpackable()
			}
			for _, r := range ranges {
				if view.extent == nil {
					view = a.findEvictable(log, r)
				}
			}
		}
	})
	if view.extent == nil {
		return false
	}
	job := &archiveJob{log: view.Segment.Log, Range: view.Range}
	if err := a.admitJob(job, view.Length(), view.Length()); err != nil {
		return false
	}
	a.runJob(job, view.Start, func() error { return a.moveExtent(view.extent, job) })
	return true
}

// findEvictable returns the first extent in r that is on a log disk, or nothing. It needs the mutex.
func (a *archiver) findEvictable(log unarchivedLog, r rangeset.Range) extentView {
	extents := a.logs[log.id].listExtentsIn(r)
	position := slices.IndexFunc(extents, func(e *extent) bool {
		_, isDelayed := a.retryTimes[logOffset{log.id, e.Start}]
		// Closing a small segment that still grows would free too little.
		isSmallAndOpen := e.isOpen && !log.committed.IsFinal && !a.isLogFull()
		return r.Contains(e.Range) && !e.isPack && !e.segment.Disk.IsArchive && e.segment.Disk.IsUsable() && !isDelayed && !isSmallAndOpen &&
			len(a.disks.ListArchive(e.Length())) > 0
	})
	if position < 0 {
		return extentView{}
	}
	a.closeExtents(extents[position])
	return a.newView(extents[position])
}

// isLogFull reports whether less than an eighth of a segment fits on the log disks.
func (s *Store) isLogFull() bool {
	headroomBytes, _ := s.disks.MeasureLogSpace()
	return headroomBytes < s.config.SegmentBytes/8
}

func (a *archiver) moveExtent(e *extent, job *archiveJob) error {
	view, isCurrent := a.lockExtent(e)
	if !isCurrent {
		return errExtentsChanged
	}
	view.Requester.Class = diskqueue.Archive
	r := &restorer{store: a.Store, view: view, fetch: a.addUnusedSegments(fetchNothing, view.Segment), scanner: segment.NewScanner(view.Slice)}
	_, err := r.replaceSegment(job.disk)
	r.scanner.Close()
	a.unlockExtent(e)
	if r.scanner.HasUnreadBytes && isDamage(r.scanner.Err) {
		a.markRangesDamaged(view, r.remaining)
	}
	a.reclaimLog(view.Segment.Disk, view.Segment.Log, verifiedCopies{})
	view.Segment.Disk.RefreshSpace()
	return err
}

// startPackMove moves a pack from a log disk to an archive disk, and reports whether it found one.
func (a *archiver) startPackMove() bool {
	var view extentView
	a.withMutex(func() {
		a.misplacedPacks = slices.DeleteFunc(a.misplacedPacks, func(e *extent) bool {
			e.isMisplaced = !e.segment.Disk.IsArchive && a.logs[e.segment.Log].findExtent(e.Start) == e
			return !e.isMisplaced
		})
		position := slices.IndexFunc(a.misplacedPacks, func(e *extent) bool {
			_, isDelayed := a.retryTimes[logOffset{e.segment.Log, e.Start}]
			return !isDelayed && len(e.listDamage()) == 0 && len(a.disks.ListArchive(e.Length())) > 0
		})
		if position >= 0 && len(a.listActiveJobs()) == 0 {
			view = a.newView(a.misplacedPacks[position])
		}
	})
	if view.extent == nil {
		return false
	}
	job := &archiveJob{log: view.Segment.Log, Range: view.Range}
	if err := a.admitJob(job, view.Length(), view.Length()); err != nil {
		return false
	}
	id := view.Segment.PackID()
	a.withMutex(func() { job.target = segment.NewPack(a.runtime, job.disk, id, view.Segment.Generation()+1) })
	a.runJob(job, view.Start, func() error { return a.movePack(view.extent, job) })
	return true
}

// movePack copies the file of e to job.target, and leaves the old one to reclamation, which reads the new one back.
func (a *archiver) movePack(e *extent, job *archiveJob) error {
	id := job.target.PackID()
	fetch := func(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
		return func(yield func(*buffer.Buffer) bool) {
			if data, err := a.ReadPack(diskqueue.Requester{Class: diskqueue.Archive}, id, blocks); err == nil {
				yield(data)
			}
		}
	}
	header, err := fetchHeader(id, fetch)
	if err != nil {
		return err
	}
	writer := a.newPackWriter(job)
	writer.isReadBackDeferred = true
	if err := writer.write(func() error { return writer.receive(header, fetch) }); err != nil {
		return err
	}
	return a.switchPack(e, job.target, nil)
}
