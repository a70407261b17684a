package archive

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// archiveJob writes a pack, or moves a segment, to an archive disk.
type archiveJob struct {
	log cluster.EpochID
	rangeset.Range
	disk *disk.Disk
	// target is the pack's file. It has a claim of Reclaimer, unless it is zero.
	target      segment.Segment
	memoryBytes int
	startTime   time.Time
	// doneBytes of totalBytes were written or read back.
	doneBytes, totalBytes uint64
}

// listActiveJobs omits the jobs on a disk that has failed, which may never end. It needs the mutex.
func (a *Archiver) listActiveJobs() []*archiveJob {
	return slices.DeleteFunc(slices.Clone(a.jobs), func(job *archiveJob) bool { return !job.disk.IsUsable() })
}

// copyActiveJobs is listActiveJobs for a caller without the mutex.
func (a *Archiver) copyActiveJobs() (jobs []archiveJob) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, job := range a.listActiveJobs() {
		jobs = append(jobs, *job)
	}
	return jobs
}

func (a *Archiver) sumJobMemory() (memoryBytes int) {
	for _, job := range a.copyActiveJobs() {
		memoryBytes += job.memoryBytes
	}
	return memoryBytes
}

// CountJobs returns the number of jobs on d.
func (a *Archiver) CountJobs(d *disk.Disk) (jobCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, job := range a.jobs {
		if job.disk == d {
			jobCount++
		}
	}
	return jobCount
}

// IsWritingTo reports whether a job has bytes to transfer on d. One that only installs its
// pack and deletes the segments leaves the disk to the next.
func (a *Archiver) IsWritingTo(d *disk.Disk) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isArchivingTo(d)
}

// isArchivingTo is IsWritingTo for a caller with the mutex.
func (a *Archiver) isArchivingTo(d *disk.Disk) bool {
	return slices.ContainsFunc(a.jobs, func(job *archiveJob) bool { return job.disk == d && job.doneBytes < job.totalBytes })
}

// admitJob waits for an idle archive disk with sizeBytes of space, and assigns it to job.
func (a *Archiver) admitJob(job *archiveJob, sizeBytes, transferredBytes uint64) (err error) {
	isDecided := func() bool {
		candidates := a.Disks.ListArchive(sizeBytes)
		switch {
		case a.Tasks.IsStopped():
			err = task.ErrStopped
		case len(candidates) == 0:
			err = disk.ErrNoSpace
		default:
			job.disk = a.selectIdleDisk(candidates)
		}
		if job.disk != nil {
			a.registerJob(job, transferredBytes)
		}
		return err != nil || job.disk != nil
	}
	for !a.mutex.WaitUntil(archiverInterval, isDecided) {
	}
	return err
}

// registerJob needs the mutex.
func (a *Archiver) registerJob(job *archiveJob, transferredBytes uint64) {
	job.startTime = a.Runtime.Now()
	job.totalBytes = transferredBytes
	a.jobs = append(a.jobs, job)
	a.recentDisks = append(slices.DeleteFunc(a.recentDisks, func(d *disk.Disk) bool { return d == job.disk }), job.disk)
}

// selectIdleDisk avoids the disks that repair uses, and then the half of the candidates that took the latest
// jobs, so that a long read uses several disks. Among the rest, a disk with more space is more likely. It needs the mutex.
func (a *Archiver) selectIdleDisk(candidates []*disk.Disk) *disk.Disk {
	recent := a.recentDisks[max(0, len(a.recentDisks)-len(candidates)/2):]
	idle := slices.DeleteFunc(candidates, a.isArchivingTo)
	idle = avoidDisks(idle, func(d *disk.Disk) bool { return d.Queue.Status().HasRepair })
	return a.Disks.SelectAmong(avoidDisks(idle, func(d *disk.Disk) bool { return slices.Contains(recent, d) }))
}

// avoidDisks returns the disks that are not avoided, or all if every one is.
func avoidDisks(disks []*disk.Disk, isAvoided func(*disk.Disk) bool) []*disk.Disk {
	if preferred := slices.DeleteFunc(slices.Clone(disks), isAvoided); len(preferred) > 0 {
		return preferred
	}
	return disks
}

// createTarget gives job, which has a disk, a new file of the pack id.
func (a *Archiver) createTarget(job *archiveJob, id pack.ID, generation uint64) {
	target := segment.NewPack(a.Runtime, job.disk, id, generation)
	a.Reclaimer.Claim(target)
	a.mutex.WithLock(func() { job.target = target })
}

func (a *Archiver) newPackWriter(job *archiveJob) *packfile.Writer {
	writer := a.Packs.NewWriter(diskqueue.Archive, job.target)
	writer.OnProgress = func(sizeBytes uint64) {
		a.mutex.Update(func() { job.doneBytes += sizeBytes })
		job.disk.Queue.SetArchiveUrgent(a.isArchivingUrgent())
	}
	return writer
}

// runJob runs work in the background. After a failure, the window at windowStart is delayed.
func (a *Archiver) runJob(job *archiveJob, windowStart uint64, work func() error) {
	a.Tasks.Start(func() {
		job.disk.Queue.SetArchiveUrgent(a.isArchivingUrgent())
		err := work()
		if err != nil {
			a.recordFailure(logOffset{job.log, windowStart}, err)
		}
		if job.target.IsPack() {
			a.Reclaimer.Release(job.target)
		}
		a.mutex.Update(func() {
			a.jobs = slices.DeleteFunc(a.jobs, func(other *archiveJob) bool { return other == job })
			if !a.isArchivingTo(job.disk) {
				job.disk.Queue.SetArchiveUrgent(false)
			}
			if err != nil {
				a.Reclaimer.Request(job.disk, job.log)
			} else {
				a.progressTime = a.Runtime.Now()
			}
		})
		a.Wake()
	})
}
