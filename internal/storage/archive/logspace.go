package archive

import (
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// The archiver frees log space a pack at a time, which can be tens of seconds apart. Writes are therefore
// limited to the rate at which the remaining space lasts until then, instead of stopping when it is gone.
const (
	// minSpaceHorizon exceeds the age of a limit when the head applies it.
	minSpaceHorizon = 2 * time.Second
	maxSpaceHorizon = time.Minute
	// A log disk that stays full for fullLogTimeout without a job holds something that the archiver cannot move.
	fullLogTimeout = 5 * time.Second
	// The space of a replaced segment returns within crowdedLogTimeout.
	crowdedLogTimeout = time.Second
	// assumedJobRate is the speed of a job, in bytes per second, before it has shown its own.
	assumedJobRate = 150e6
	// livePackCount packs of log space hold what a chain appends at its peak load until the first of them is archived.
	livePackCount = 3
	// maxRepairDelay is the wait of each write of repair while appends may need the remaining log space.
	maxRepairDelay = time.Second
)

// Space describes the archive for storage.Health, which documents the fields.
type Space struct {
	JobCount    int
	IsFull      bool
	IngestLimit *uint64
}

// hasArchiveSpace reports whether an archive disk can take at least a segment.
func (a *Archiver) hasArchiveSpace() bool {
	return len(a.Disks.ListArchive(a.SegmentBytes+min(a.SegmentBytes, batch.MaxBytes))) > 0
}

// MeasureSpace returns the space of the archive, if one of its disks works, and else that of the log disks. It does no I/O.
func (a *Archiver) MeasureSpace(areLogDisksFull bool) (space Space) {
	if !a.isRunning.Load() || len(a.Disks.ListArchive(0)) == 0 {
		return Space{IsFull: areLogDisksFull}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	jobs := a.listActiveJobs()
	space.JobCount = len(jobs)
	headroomBytes, _ := a.Disks.MeasureLogSpace()
	if headroomBytes > 0 {
		a.progressTime = a.Runtime.Now()
	}
	if a.isLogSpaceLow() {
		a.Wake()
	}
	isStuck := areLogDisksFull && len(jobs) == 0 && !a.isPlanning && a.Runtime.Now().Sub(a.progressTime).Abs() > fullLogTimeout
	space.IsFull = isStuck || !a.hasArchiveSpace()
	if space.IsFull {
		return space
	}
	horizon := minSpaceHorizon
	if len(jobs) > 0 {
		remaining := maxSpaceHorizon
		for _, job := range jobs {
			remaining = min(remaining, job.estimateRemainingTime(a.Runtime.Now()))
		}
		horizon += remaining
	}
	space.IngestLimit = new(uint64(float64(headroomBytes) / horizon.Seconds()))
	return space
}

// IsLogCrowded reports whether the log disks would stay full even without any segment, so that archiving cannot help. It does no I/O.
func (a *Archiver) IsLogCrowded() bool {
	if !a.isRunning.Load() {
		return false
	}
	isCrowded := a.isLogFull() && a.hasArchiveSpace()
	if isCrowded {
		headroomBytes, _ := a.Disks.MeasureLogSpace()
		isCrowded = headroomBytes+a.sumMovableBytes() < a.computeMinHeadroom()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case !isCrowded || len(a.misplacedPacks) > 0:
		a.crowdedSince = time.Time{}
		return false
	case a.crowdedSince.IsZero():
		a.crowdedSince = a.Runtime.Now()
	}
	return a.Runtime.Now().Sub(a.crowdedSince).Abs() >= crowdedLogTimeout
}

// sumMovableBytes returns the size of the segments on the log disks.
func (a *Archiver) sumMovableBytes() (sizeBytes uint64) {
	for _, log := range a.listUnarchivedLogs() {
		for view := range a.Extents.Iterate(log.id, log.ranges...) {
			if !view.Segment.Disk.IsArchive {
				sizeBytes += view.Length()
			}
		}
	}
	return sizeBytes
}

func (job *archiveJob) estimateRemainingTime(now time.Time) time.Duration {
	// One second at the assumed rate steadies the estimate of a job that has just started.
	rate := (float64(job.doneBytes) + assumedJobRate) / (now.Sub(job.startTime).Abs().Seconds() + 1)
	seconds := float64(job.totalBytes-min(job.doneBytes, job.totalBytes)) / rate
	return time.Duration(min(seconds, maxSpaceHorizon.Seconds()) * float64(time.Second))
}

// isLogSpaceLow reports whether the remaining log space should be left to appends.
func (a *Archiver) isLogSpaceLow() bool {
	headroomBytes, totalBytes := a.Disks.MeasureLogSpace()
	return headroomBytes < min(totalBytes/4, max(a.PackBytes/2, 2*a.SegmentBytes))
}

// isLogFull reports whether less than an eighth of a segment fits on the log disks.
func (a *Archiver) isLogFull() bool {
	headroomBytes, _ := a.Disks.MeasureLogSpace()
	return headroomBytes < a.computeMinHeadroom()
}

func (a *Archiver) computeMinHeadroom() uint64 { return a.SegmentBytes / 8 }

// isArchivingUrgent reports whether appends could fill the log disks during a job that gets only its normal
// share of a disk. At the full share, a chain's peak load adds one pack during a job.
func (a *Archiver) isArchivingUrgent() bool {
	headroomBytes, _ := a.Disks.MeasureLogSpace()
	return headroomBytes < livePackCount*a.PackBytes
}

// ComputeRepairAllowance returns how many bytes of segments repair can put on the log disks without
// slowing appends until the archiver has packed them. It does no I/O.
func (a *Archiver) ComputeRepairAllowance() uint64 {
	if !a.isRunning.Load() || !a.hasArchiveSpace() {
		return math.MaxUint64
	}
	minimumBytes := max(a.PackBytes/8, a.SegmentBytes)
	if slices.ContainsFunc(a.Disks.ListUsable(), (*disk.Disk).IsBusyLogDisk) {
		return minimumBytes
	}
	_, totalBytes := a.Disks.MeasureLogSpace()
	return max(totalBytes-min(totalBytes, livePackCount*a.PackBytes), minimumBytes)
}

// WaitForLogSpace delays repair while the archiver is freeing log space that appends may need
// before then. Repair stops if that space is low, and otherwise keeps a minimum rate.
func (a *Archiver) WaitForLogSpace() {
	isArchiverIdle := func() bool { return a.Tasks.IsStopped() || !a.isPlanning && len(a.listActiveJobs()) == 0 }
	a.mutex.WaitUntil(maxRepairDelay, func() bool {
		headroomBytes, totalBytes := a.Disks.MeasureLogSpace()
		return isArchiverIdle() || headroomBytes >= min(totalBytes/2, 2*a.PackBytes)
	})
	for !a.mutex.WaitUntil(archiverInterval, func() bool { return isArchiverIdle() || !a.isLogSpaceLow() }) {
	}
}
