package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	probeName = "probe"
	// A disk is measured every activeInterval while it is written, full or failing.
	activeInterval = 250 * time.Millisecond
	idleInterval   = 5 * time.Second
	// A disk has hung if no write ends in hangTickCount intervals, and a failing one is
	// probed every probeTickCount. Unlike a clock, a count ignores a paused process.
	hangTickCount  = 40
	probeTickCount = 8
)

// disk is one data directory. With a reserve of R bytes, it is full below 2R of
// available space, which leaves room for the batches in flight and for manifests. It
// takes no batch below R/2, which leaves room for indexes and projections. The main reserve
// file frees another R if something else fills the disk, and the metadata reserves R/4.
type disk struct {
	knownDisk
	formatPath string
	// lock is nil if the disk is missing.
	lock   io.Closer
	wakeup platform.Signal
	// isNew and savedIdentity are guarded by Store.identityLock.
	isNew         bool
	savedIdentity []byte
	// reserveLock and probeLock serialize access to those files.
	reserveLock, probeLock platform.Lock

	space filesystem.Space
	// isExhausted is set when the disk has no room for a batch. Since roomSince, unless that
	// is zero, every measurement has shown room.
	isExhausted bool
	roomSince   time.Time
	// writeCount writes are in progress, and none has ended for stalledTickCount intervals.
	writeCount, stalledTickCount int
	// failureCount is the number of consecutive failed writes.
	failureCount           int
	isActive, isInspecting bool
	hasMainReserve         bool
	isFailed, isHung       bool
	// readErrorCount is positive while recovery has not read everything on the disk.
	readErrorCount int
	// isReopening is true until that is so for a disk that was missing at start-up.
	isReopening bool
}

func (d *disk) isPresent() bool  { return d.lock != nil }
func (d *disk) isUsable() bool   { return d.isPresent() && !d.IsLost && !d.isFailed }
func (d *disk) isReadable() bool { return d.isPresent() && !d.IsLost && !d.isHung }

// hasAllDisks needs the mutex.
func (s *Store) hasAllDisks() bool {
	return !slices.ContainsFunc(s.disks, func(d *disk) bool { return !d.IsLost && (!d.isUsable() || d.readErrorCount > 0) })
}

func (s *Store) isFull(d *disk) bool { return d.space.AvailableBytes < 2*s.config.ReserveBytes }

// computeMarginBytes returns the free space that ordinary writes leave on a disk.
func (s *Store) computeMarginBytes() uint64 { return s.config.ReserveBytes / 2 }

// Health is a summary of the disks and the catalog.
type Health struct {
	Disks []protocol.DiskStatus
	// IsFull is true if no disk has space for new blobs.
	IsFull bool
	// IsExhausted is true from a write that failed for lack of space, or a measurement that
	// shows that every write would, until some disk has had space for exhaustionLifetime.
	IsExhausted bool
	// HasAllDisks is true if each disk was read completely and works, or was declared lost (R12).
	HasAllDisks    bool
	IsCatalogReady bool
	// ChecksumErrors counts the damage found since Open.
	ChecksumErrors uint64
	// RemovedExtentCount increases whenever a catalog rebuild shrinks LogState.Indexed, even briefly.
	RemovedExtentCount uint64
}

// Health does no I/O.
func (s *Store) Health() Health {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	health := Health{
		IsExhausted: s.isExhausted(), IsFull: true, HasAllDisks: s.hasAllDisks(), IsCatalogReady: s.catalog.isUsable(),
		ChecksumErrors: s.checksumErrors.Load(), RemovedExtentCount: s.removedExtentCount,
	}
	for _, d := range s.disks {
		state := protocol.DiskHealthy
		switch {
		case d.IsLost:
			continue
		case !d.isPresent() || d.isReopening:
			state = protocol.DiskMissing
		case d.isFailed || d.readErrorCount > 0:
			state = protocol.DiskFailed
		case s.isFull(d):
			state = protocol.DiskFull
		}
		health.IsFull = health.IsFull && (!d.isUsable() || s.isFull(d))
		health.Disks = append(health.Disks, protocol.DiskStatus{ID: d.ID, Path: d.Path, State: state, TotalBytes: d.space.TotalBytes, AvailableBytes: d.space.AvailableBytes})
	}
	return health
}

func (s *Store) listUsableDisks() []*disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.filterUsableDisks()
}

// filterUsableDisks needs the mutex.
func (s *Store) filterUsableDisks() []*disk {
	return slices.DeleteFunc(slices.Clone(s.disks), func(d *disk) bool { return !d.isUsable() })
}

// rankDisk returns a lower number for a disk that is better for new files.
func (s *Store) rankDisk(d *disk) (rank int) {
	if s.isFull(d) {
		rank++
	}
	if d.failureCount > 0 {
		rank += 2
	}
	return rank
}

// selectDisk draws one of the best-ranked disks that accept, in proportion to their
// available space, so that disks fill at the same time. It needs the mutex.
func (s *Store) selectDisk(accept func(*disk) bool) (selected *disk) {
	var totalWeight uint64
	for _, d := range s.disks {
		if !d.isUsable() || !accept(d) || selected != nil && s.rankDisk(d) > s.rankDisk(selected) {
			continue
		}
		if selected != nil && s.rankDisk(d) < s.rankDisk(selected) {
			totalWeight = 0
		}
		weight := d.space.AvailableBytes + 1
		if totalWeight += weight; s.runtime.Uint64()%totalWeight < weight {
			selected = d
		}
	}
	return selected
}

// trackWrite runs a write of sizeBytes to d and updates the disk's state from the result.
func (s *Store) trackWrite(d *disk, sizeBytes uint64, write func() error) error {
	s.withMutex(func() {
		d.writeCount++
		d.space.AvailableBytes -= min(sizeBytes, d.space.AvailableBytes)
		if !d.isActive {
			d.isActive = true
			d.wakeup.Notify()
		}
	})
	err := write()
	s.withMutex(func() {
		d.writeCount--
		d.stalledTickCount, d.isHung = 0, false
		switch {
		case err == nil:
			d.failureCount = 0
		case filesystem.IsNoSpace(err):
			d.space.AvailableBytes = 0
		case filesystem.IsResourceShortage(err):
		default:
			if d.failureCount++; d.failureCount >= attemptCount {
				s.failDisk(d, err)
			}
		}
	})
	return err
}

// writeFile replaces a small file on d.
func (s *Store) writeFile(d *disk, path string, data []byte) error {
	return s.writeWithMainReserve(d, func() error { return filesystem.WriteFileAtomically(s.fileSystem, path, data) })
}

// failDisk stops writing to d unless it is the last usable disk. It needs the mutex.
func (s *Store) failDisk(d *disk, cause error) {
	if d.isUsable() && slices.ContainsFunc(s.disks, func(other *disk) bool { return other != d && other.isUsable() }) {
		s.logger.Error("disk failed", "disk", d.ID, "path", d.Path, "error", cause)
		d.isFailed = true
		d.wakeup.Notify()
		s.applyDiskChange(d)
	}
}

// applyDiskChange follows a change of d.isUsable. It needs the mutex.
func (s *Store) applyDiskChange(d *disk) {
	for _, table := range s.logs {
		table.isDamageStale = true
	}
	if !d.isUsable() {
		s.closeWriters(func(writer *segmentWriter) bool { return writer.extent.segment.disk == d })
		if s.catalog != nil && s.catalog.disk == d {
			s.failCatalog(s.catalog, fmt.Errorf("disk %s failed or was declared lost", d.ID))
		}
	}
}

// monitorDisk inspects d, detects hung writes and probes a failing disk.
func (s *Store) monitorDisk(d *disk) {
	for tickCount := 0; ; tickCount++ {
		var isIdle bool
		s.withMutex(func() {
			if d.writeCount > 0 {
				d.stalledTickCount++
			}
			if d.stalledTickCount > hangTickCount && !d.isHung {
				s.failDisk(d, fmt.Errorf("no write completed in %v", hangTickCount*activeInterval))
				d.isHung = d.isFailed
				s.changed.Broadcast()
			}
			isFailing := d.isFailed || d.failureCount > 0
			if isFailing && d.writeCount == 0 && tickCount%probeTickCount == 0 {
				s.startTask(func() { _ = s.probeDisk(d) }) // trackWrite records the result.
			}
			isIdle, d.isActive = !d.isActive && d.writeCount == 0 && !isFailing && !s.isFull(d) && !d.isExhausted && !s.isClosed, false
		})
		if isIdle {
			d.wakeup.Wait(context.Background(), idleInterval)
		}
		if s.waitUntil(activeInterval, func() bool { return s.isClosed || d.IsLost }) {
			return
		}
		s.withMutex(func() {
			// It has its own task, because it may hang with the disk.
			if !d.isInspecting {
				d.isInspecting = true
				s.startTask(func() { s.inspectDisk(d) })
			}
		})
	}
}

// inspectDisk measures d, or fails it if it is no longer mounted.
func (s *Store) inspectDisk(d *disk) {
	if err := s.checkMounted(d); errors.Is(err, errUnmounted) {
		s.withMutex(func() { s.failDisk(d, err) })
		s.checkRecoveryError(d, err)
	} else {
		s.refreshSpace(d)
	}
	s.withMutex(func() { d.isInspecting = false })
}

// refreshSpace measures d, and creates or releases its main reserve.
func (s *Store) refreshSpace(d *disk) {
	space, err := retryTransient(func() (filesystem.Space, error) { return s.fileSystem.MeasureSpace(d.Path) })
	if err != nil {
		return
	}
	var needsReserveFiles, needsSpaceTest bool
	s.withMutex(func() {
		needsSpaceTest = s.recordSpace(d, space)
		needsReserveFiles = !d.hasMainReserve && d.isUsable()
	})
	if needsSpaceTest {
		s.testSpace(d)
	}
	if reserve := s.config.ReserveBytes; space.AvailableBytes < reserve/4 {
		s.releaseMainReserve(d)
	} else if needsReserveFiles && space.AvailableBytes >= 3*reserve {
		s.createReserveFiles(d)
	}
}

// Probe writes and syncs a small file on a disk that new segments would use. It
// succeeds on a full disk, as long as that can store a projection.
func (s *Store) Probe() error {
	var selected *disk
	s.withMutex(func() { selected = s.selectDisk(func(*disk) bool { return true }) })
	if selected == nil {
		return errNoDisk
	}
	err := s.probeDisk(selected)
	if filesystem.IsNoSpace(err) && len(s.listMetadataReserves(selected)) > 0 {
		return s.fileSystem.SyncDirectory(selected.Path)
	}
	return err
}

var errNoDisk = errors.New("every disk is missing, failed or lost")

func (s *Store) probeDisk(d *disk) error {
	d.probeLock.Acquire(s.runtime)
	defer d.probeLock.Release()
	err := s.checkMounted(d)
	if !errors.Is(err, errUnmounted) {
		err = s.writeFile(d, filepath.Join(d.Path, probeName), []byte(probeName))
	}
	if err != nil {
		return fmt.Errorf("probe disk %s: %w", d.ID, err)
	}
	s.withMutex(func() {
		if d.isFailed {
			s.logger.Info("disk recovered", "disk", d.ID, "path", d.Path)
			d.isFailed = false
			s.applyDiskChange(d)
		}
	})
	return nil
}
