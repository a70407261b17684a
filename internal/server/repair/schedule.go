package repair

import (
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A hard disk gets one job at either end of a transfer, since a second one would add seeks. A fast disk gets
// fastDiskJobCount, because one job verifies and writes on one core. See journal/repair-speed.md.
const fastDiskJobCount = 4

// jobMemoryBytes has the buffers of one job of each kind. That of a gapJob includes its segment's index.
var jobMemoryBytes = [...]int{packJob: 20 << 20, gapJob: 40 << 20, restoreJob: 64 << 20}

var concurrentJobMessages = [...]string{
	packJob: "concurrent copy of a pack started", gapJob: "concurrent copy of a gap started", restoreJob: "concurrent restore started",
}

func countDiskJobs(isFast bool) int {
	if isFast {
		return fastDiskJobCount
	}
	return 1
}

// jobLimits is how many jobs the local disks can take: the archive disks for packs, and the log disks for batches.
type jobLimits struct{ packCount, batchCount int }

// startJobs starts the queued jobs that admitJob accepts.
func (p *pass) startJobs() {
	limits := p.computeJobLimits()
	p.queued = slices.DeleteFunc(p.queued, func(next *job) bool {
		if !p.admitJob(next, limits) {
			return false
		}
		if len(p.running) > 0 {
			p.Logger.Debug(concurrentJobMessages[next.kind], "epoch", next.log.Number, "ranges", next.ranges)
		}
		p.startJob(next)
		return true
	})
}

// admitJob reports whether memory, a local disk and a source's disk are free for next, and sets next.selected.
// One job for a pack and one for batches need no free memory or local disk, so that repair always proceeds.
// A pass without a pacer gets no others, because it runs beside the background one, whatever the appends' latency.
func (p *pass) admitJob(next *job, limits jobLimits) bool {
	isPack, limit := next.kind == packJob, limits.batchCount
	if isPack {
		limit = limits.packCount
	}
	runningCount := p.countRunning(func(running *job) bool { return (running.kind == packJob) == isPack })
	hasCapacity := runningCount == 0 || p.pacer != nil && runningCount < limit && p.sumJobMemory()+jobMemoryBytes[next.kind] <= p.MemoryBytes
	return hasCapacity && (isPack || p.err == nil) && p.countRunning(next.overlaps) == 0 && p.selectFile(next)
}

func (p *pass) computeJobLimits() (limits jobLimits) {
	health := p.Inventory.Health()
	for _, disk := range health.Disks {
		switch {
		case disk.State != protocol.DiskHealthy:
		case disk.IsArchive:
			limits.packCount += countDiskJobs(p.Inventory.IsDiskFast(disk.ID))
		default:
			limits.batchCount += countDiskJobs(p.Inventory.IsDiskFast(disk.ID))
		}
	}
	limits.packCount -= health.ArchiveJobCount
	return limits
}

func (p *pass) sumJobMemory() (sizeBytes int) {
	for _, running := range p.running {
		sizeBytes += jobMemoryBytes[running.kind]
	}
	return sizeBytes
}

func (j *job) overlaps(other *job) bool {
	return j.log == other.log && len(j.ranges.Intersect(other.ranges)) > 0 && (j.kind != packJob || !other.yieldsToPacks())
}

func (p *pass) countRunning(isCounted func(*job) bool) (count int) {
	for _, running := range p.running {
		if isCounted(running) {
			count++
		}
	}
	return count
}

// selectFile chooses a candidate of next whose disk can take another job. It prefers a disk that
// the archiver does not use, and then the source with the fewest jobs.
func (p *pass) selectFile(next *job) (canStart bool) {
	lowestLoad := math.MaxInt
	for _, file := range next.candidates {
		load := p.countRunning(func(running *job) bool { return running.selected.source == file.source })
		if file.IsDiskBusy && !file.IsDiskFast {
			load += len(p.running) + 1
		}
		usesDisk := func(running *job) bool {
			return running.selected.source == file.source && running.selected.DiskID == file.DiskID
		}
		if load < lowestLoad && p.countRunning(usesDisk) < countDiskJobs(file.IsDiskFast) {
			lowestLoad = load
			next.selected = file
		}
	}
	return len(next.candidates) == 0 || lowestLoad < math.MaxInt
}
