package disk

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

const (
	probeName = "probe"
	// A disk is measured every activeInterval while it is written, full or failing.
	activeInterval = 250 * time.Millisecond
	idleInterval   = 5 * time.Second
	// A disk has hung if no write, or no queued operation, ends in hangTickCount intervals, and a failing one is
	// probed every probeTickCount. Unlike a clock, a count ignores a paused process.
	hangTickCount  = 40
	probeTickCount = 8
	// earlierWriteTimeout is below the timeout of a peer's fetch.
	earlierWriteTimeout = time.Second
)

// TrackWrite runs a write of sizeBytes to d when it is the turn of class, and updates the
// disk's state from the result. write must not use d.Queue.
func (d *Disk) TrackWrite(class diskqueue.Class, sizeBytes uint64, write func() error) error {
	return d.scheduleWrite(class, sizeBytes, sizeBytes, write)
}

// TrackOverwrite is TrackWrite for bytes that take no available space.
func (d *Disk) TrackOverwrite(class diskqueue.Class, sizeBytes uint64, write func() error) error {
	return d.scheduleWrite(class, sizeBytes, 0, write)
}

func (d *Disk) scheduleWrite(class diskqueue.Class, sizeBytes, allocatedBytes uint64, write func() error) error {
	// The wait in the queue is not part of the write, so a busy disk does not count as hung.
	return d.Queue.Run(diskqueue.Requester{Class: class}, int(sizeBytes), func() error { return d.trackWrite(allocatedBytes, write) })
}

// beginOperation makes the monitor watch for a hang until endOperation. It needs the mutex.
func (d *Disk) beginOperation() {
	d.writeCount++
	if !d.isActive {
		d.isActive = true
		d.wakeup.Notify()
	}
}

// endOperation needs the mutex.
func (d *Disk) endOperation() {
	d.writeCount--
	d.stalledTickCount = 0
	d.isHung = d.isHung && d.Queue.HasAbandonedCalls()
}

// beginTask makes the monitor watch for a hung call until endTask.
func (d *Disk) beginTask() {
	d.set.withMutex(func() {
		d.taskCount++
		d.isActive = true
		d.wakeup.Notify()
	})
}

// endTask needs the mutex.
func (d *Disk) endTask() { d.taskCount-- }

func (d *Disk) trackWrite(sizeBytes uint64, write func() error) error {
	var number uint64
	d.set.withMutex(func() {
		d.beginOperation()
		d.space.AvailableBytes -= min(sizeBytes, d.space.AvailableBytes)
		d.lastWrite++
		number = d.lastWrite
		d.pendingWrites = append(d.pendingWrites, number)
	})
	err := write()
	var isFailing bool
	d.set.withMutex(func() {
		d.endOperation()
		d.pendingWrites = slices.DeleteFunc(d.pendingWrites, func(other uint64) bool { return other == number })
		if d.writeWaiterCount > 0 {
			d.set.changed.Broadcast()
		}
		switch {
		case err == nil && number > d.lastWriteAtFailure:
			d.failureCount = 0
		case err == nil:
		case filesystem.IsNoSpace(err):
			d.space.AvailableBytes = 0
		case filesystem.IsResourceShortage(err):
		default:
			d.failureCount++
			d.lastWriteAtFailure = d.lastWrite
			isFailing = d.failureCount >= AttemptCount
		}
	})
	if filesystem.IsNoSpace(err) {
		d.releaseSpares(math.MaxUint64) // The measured space does not show a quota.
	}
	if isFailing {
		d.set.changeState(func() { d.set.failDisk(d, err) })
	}
	return err
}

// WaitForEarlierWrites reports whether the writes that are in progress end within earlierWriteTimeout. The kernel may
// already have failed one of them, and falsified a read. ListForProof shows that failure only once the write has returned.
func (d *Disk) WaitForEarlierWrites() bool {
	s := d.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastWrite := d.lastWrite
	d.writeWaiterCount++
	defer func() { d.writeWaiterCount-- }()
	return s.changed.WaitUntil(s.runtime, &s.mutex, earlierWriteTimeout, func() bool { return len(d.pendingWrites) == 0 || d.pendingWrites[0] > lastWrite })
}

// failDisk stops writing to d unless it is the last usable log disk. It needs changeState.
func (s *Set) failDisk(d *Disk, cause error) {
	if d.isUsable() && slices.ContainsFunc(s.disks, func(other *Disk) bool { return other != d && other.isUsableLogDisk() }) {
		s.logger.Error("disk failed", "disk", d.ID, "path", d.Path, "error", cause)
		d.isFailed = true
		d.wakeup.Notify()
		s.notifyOwner(s.config.Owner.OnChange, d)
	}
}

// isStalled reports whether d has operations and has completed none, or one read has lasted, for hangTickCount intervals. It needs the mutex.
func (d *Disk) isStalled() bool {
	return max(d.stalledTickCount, d.hungQueueTickCount, d.readTickCount) > hangTickCount
}

// monitorDisk inspects d, detects hung operations and probes a failing disk.
func (s *Set) monitorDisk(d *Disk) {
	for tickCount := 0; ; tickCount++ {
		var isIdle bool
		isQueueHung := d.Queue.Status().IsHung
		s.changeState(func() {
			var callTickCount int
			d.readTickCount, callTickCount = d.Queue.TickCalls()
			d.hungQueueTickCount++
			if !isQueueHung {
				d.hungQueueTickCount = 0
			}
			switch {
			case d.writeCount > 0:
				d.stalledTickCount++
			case d.taskCount > 0:
				d.stalledTickCount = min(d.stalledTickCount+1, callTickCount)
			default:
				d.stalledTickCount = 0
			}
			isInUse := d.writeCount > 0 || d.taskCount > 0
			if d.isStalled() && !d.isHung {
				s.failDisk(d, fmt.Errorf("no operation completed in %v", hangTickCount*activeInterval))
				d.isHung = d.isFailed
				s.changed.Broadcast()
			}
			if d.isStalled() && d.isHung {
				d.Queue.AbandonCalls()
			}
			isFailing := d.isFailed || d.failureCount > 0
			// A task without a call in progress may be waiting for the recovery of d.
			hasCall := d.writeCount > 0 || d.taskCount > 0 && callTickCount > 0
			if isFailing && !hasCall && !isQueueHung && tickCount%probeTickCount == 0 {
				s.startProbe(d)
			}
			isIdle = !d.isActive && !isQueueHung && !isInUse && d.readTickCount == 0 && !isFailing && !d.isFull() && !d.isExhausted && !s.isStopped
			d.isActive = false
		})
		if isIdle {
			d.wakeup.Wait(context.Background(), idleInterval)
		}
		if s.waitUntil(activeInterval, func() bool { return s.isStopped || d.isLost }) {
			return
		}
		s.withMutex(func() {
			// It has its own task, because it may hang with the disk.
			if !d.isInspecting && !d.isNew {
				d.isInspecting = true
				s.tasks.Start(func() { s.inspectDisk(d) })
			}
		})
	}
}

// inspectDisk measures d, or fails it if it is no longer mounted.
func (s *Set) inspectDisk(d *Disk) {
	if d.InspectMount() == nil {
		d.RefreshSpace()
	}
	s.withMutex(func() { d.isInspecting = false })
}

// RefreshSpace measures d, and creates or releases its main reserve.
func (d *Disk) RefreshSpace() {
	space, err := d.measureSpace()
	if err != nil {
		return
	}
	var needsReserveFiles, needsSpaceTest bool
	d.set.withMutex(func() {
		needsSpaceTest = d.set.recordSpace(d, space)
		needsReserveFiles = !d.hasMainReserve && d.isUsable()
	})
	if needsSpaceTest {
		d.testSpace()
	}
	if reserve := d.set.config.ReserveBytes; space.AvailableBytes < reserve/4 {
		d.ReleaseMainReserve()
	} else if needsReserveFiles && space.AvailableBytes >= 3*reserve {
		d.createReserveFiles()
	}
}

// Probe writes and syncs a small file on a disk that new segments would use. It
// succeeds on a full disk, as long as that can store a projection.
func (s *Set) Probe() error {
	selected := s.Select(0)
	if selected == nil {
		return ErrNoDisk
	}
	err := s.probeDisk(selected)
	if filesystem.IsNoSpace(err) && len(selected.listMetadataReserves()) > 0 {
		return selected.FileSystem.SyncDirectory(selected.Path)
	}
	return err
}

// StartProbes starts a test write on each usable disk that has no write in progress.
func (s *Set) StartProbes() {
	s.withMutex(func() {
		for _, d := range s.disks {
			if !s.isStopped && d.isUsable() && d.writeCount == 0 {
				s.startProbe(d)
			}
		}
	})
}

// startProbe needs the mutex. TrackWrite records the result.
func (s *Set) startProbe(d *Disk) { s.tasks.Start(func() { _ = s.probeDisk(d) }) }

func (s *Set) probeDisk(d *Disk) error {
	d.probeLock.Acquire(s.runtime)
	defer d.probeLock.Release()
	err := d.CheckWritable()
	if err == nil {
		err = d.WriteFile(filepath.Join(d.Path, probeName), []byte(probeName))
	}
	// A failed disk returns only on proof that it is the one at its path.
	if err == nil && !d.IsUsable() {
		err = d.checkMounted()
	}
	if err != nil {
		return fmt.Errorf("probe disk %s: %w", d.ID, err)
	}
	s.changeState(func() {
		if d.isFailed && !d.isHung {
			s.logger.Info("disk recovered", "disk", d.ID, "path", d.Path)
			d.isFailed = false
			s.notifyOwner(s.config.Owner.OnChange, d)
		}
	})
	return nil
}
