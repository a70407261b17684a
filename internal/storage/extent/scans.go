package extent

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

const (
	// ScanBytes is the memory of one scan: the chunks of a pack, or the batches and the index of a segment.
	ScanBytes = packfile.ReadDepth * packfile.ChunkBytes
	// scanPollInterval is how often a waiting scan checks whether an earlier one has hung.
	scanPollInterval = 250 * time.Millisecond
)

// scan is one call of RunScan.
type scan struct {
	disk        *disk.Disk
	memoryBytes int
}

// RunScan calls read, which uses memoryBytes to read d in the background, once that fits beside the earlier scans.
// Those of a hung disk do not count, so that it stops no other disk. The caller must hold no lock.
func (t *Table) RunScan(d *disk.Disk, memoryBytes int, read func()) {
	next := &scan{d, memoryBytes}
	t.scanMutex.WithLock(func() {
		t.scans = append(t.scans, next)
		for !t.scanMutex.WaitLocked(scanPollInterval, func() bool { return t.isScanAdmitted(next) || t.config.Tasks.IsStopped() }) {
		}
	})
	defer t.scanMutex.Update(func() { t.scans = slices.DeleteFunc(t.scans, func(other *scan) bool { return other == next }) })
	read()
}

// isScanAdmitted needs scanMutex.
func (t *Table) isScanAdmitted(next *scan) bool {
	availableBytes := t.config.Limits.ComputeScanBytes() - next.memoryBytes
	for _, earlier := range t.scans[:slices.Index(t.scans, next)] {
		if !earlier.disk.Queue.Status().IsHung {
			availableBytes -= earlier.memoryBytes
		}
		if availableBytes < 0 {
			return false
		}
	}
	return true
}
