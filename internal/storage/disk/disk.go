package disk

import (
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A hard log disk keeps 150 ms between background syncs for segments of 256 MiB, each of which needs about five.
const syncSpacingBytesPerSecond = 1.8e9

// Disk is one data directory. With a reserve of R bytes, it is full below 2R of
// available space, which leaves space for the batches in flight and for manifests. It
// takes no batch below R/2, which leaves space for indexes and projections. The main reserve
// file frees another R if something else fills the disk, and the metadata reserves R/4.
type Disk struct {
	// ID is 16 random hex digits, or empty for a directory that was never formatted.
	ID, Path string
	// IsArchive is true for an archive disk, and false for a log disk.
	IsArchive bool
	// FileSystem serves every access to the disk's files, except a catalog's own.
	// A direct call is not delayed, so whatever the live log does not wait for goes through Queue.
	FileSystem filesystem.FileSystem
	Queue      *diskqueue.Queue
	Pins       PinSet

	set *Set
	// lock is nil if the disk is missing.
	lock   io.Closer
	wakeup platform.Signal
	// mountLock serializes InspectMount.
	mountLock platform.Lock
	// identityLock, reserveLock and probeLock serialize access to those files.
	identityLock, reserveLock, probeLock platform.Lock

	// Set.mutex guards the fields below.
	isLost bool
	// isSavingLoss keeps a lost disk in Health until DeclareLost has written the identities.
	isSavingLoss bool
	// isNew is true from the start of a format until the identity is written.
	isNew         bool
	savedIdentity []byte
	// identityVersion is the format version of both identity files, or 0 if they differ.
	identityVersion uint32
	// space counts the spare files as available.
	space  filesystem.Space
	spares []*spareEntry
	// durableDirectories are the latest that CreateIn has synced, relative to Path.
	durableDirectories []string
	// isExhausted is set when the disk has no space for a batch. Since spaceSince, unless that
	// is zero, every measurement has shown space.
	isExhausted bool
	spaceSince  time.Time
	// writeCount writes or calls of RunOnDisks are in progress, and none has ended for stalledTickCount intervals.
	// While only the taskCount calls of RunTask are, stalledTickCount is at most the age of the oldest call to the disk.
	writeCount, taskCount, stalledTickCount int
	// hungQueueTickCount is the number of intervals for which Queue has been hung, and readTickCount the age of its oldest read.
	hungQueueTickCount, readTickCount int
	// Tracked writes are numbered from 1. pendingWrites has those in progress, in order. Those up to
	// lastWriteAtFailure began before the latest failure. writeWaiterCount tasks are in WaitForEarlierWrites.
	pendingWrites                 []uint64
	lastWrite, lastWriteAtFailure uint64
	writeWaiterCount              int
	// failureCount is the number of failed writes since one that began after them has succeeded.
	failureCount           int
	isActive, isInspecting bool
	hasMainReserve         bool
	isFailed, isHung       bool
	// readErrorCount is positive while recovery has not read everything on the disk.
	readErrorCount int
	// catalogErrorCount of those errors were the catalog's.
	catalogErrorCount int
	// isReopening is true until recovery has read a disk that was missing at start-up.
	isReopening bool
	// isUnmounted is the last conclusive result of InspectMount.
	isUnmounted  bool
	unmountCount uint64
}

func (d *Disk) isPresent() bool  { return d.lock != nil }
func (d *Disk) isUsable() bool   { return d.isPresent() && !d.isLost && !d.isFailed }
func (d *Disk) isReadable() bool { return d.isPresent() && !d.isLost && !d.isHung }

func (d *Disk) isFull() bool { return d.space.AvailableBytes < 2*d.set.config.ReserveBytes }

// hasOwnFailure ignores errors of the catalog. The last log disk stays in use after its failure, so isFailed does not show that.
func (d *Disk) hasOwnFailure() bool {
	return d.isFailed || d.readErrorCount > d.catalogErrorCount || d.failureCount >= AttemptCount || d.isStalled()
}

func (s *Set) newDisk(known knownDisk) *Disk {
	d := &Disk{
		ID: known.ID, Path: known.Path, IsArchive: s.isArchivePath(known.Path), Queue: diskqueue.New(s.runtime), set: s,
		wakeup: s.runtime.NewSignal(), isLost: known.IsLost,
	}
	fileSystem := s.config.FileSystem
	// A server's only log disk is never declared hung.
	if d.IsArchive || len(s.config.Directories) > 1 {
		fileSystem = d.Queue.Detach(fileSystem)
	}
	d.FileSystem = guardedFileSystem{fileSystem, d}
	if d.IsArchive {
		d.Queue.MarkArchive()
	} else if s.HasArchive() {
		d.Queue.SpaceSyncs(time.Duration(float64(s.config.SegmentBytes) / syncSpacingBytesPerSecond * float64(time.Second)))
	}
	return d
}

// IsUsable reports whether d is present, not lost and not failed. Only then does its content count as held.
func (d *Disk) IsUsable() bool { return d.evaluate((*Disk).isUsable) }

// IsReadable reports whether d is present, not lost and not hung.
func (d *Disk) IsReadable() bool { return d.evaluate((*Disk).isReadable) }

// IsLost reports whether d was declared lost, which is permanent.
func (d *Disk) IsLost() bool { return d.evaluate(func(d *Disk) bool { return d.isLost }) }

// HasMainReserve reports whether ReleaseMainReserve would free space.
func (d *Disk) HasMainReserve() bool {
	return d.evaluate(func(d *Disk) bool { return d.hasMainReserve })
}

// HasAvailableBytes reports whether d has sizeBytes of free space, including its margin.
func (d *Disk) HasAvailableBytes(sizeBytes uint64) bool {
	return d.evaluate(func(d *Disk) bool { return d.space.AvailableBytes >= sizeBytes })
}

func (d *Disk) evaluate(predicate func(*Disk) bool) bool {
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	return predicate(d)
}

// hasAllDisks needs the mutex.
func (s *Set) hasAllDisks() bool {
	return !slices.ContainsFunc(s.disks, func(d *Disk) bool { return !d.isLost && (!d.isUsable() || d.readErrorCount > 0) })
}

// ListIDs returns the IDs of all disks that can have extents, including missing and lost ones.
func (s *Set) ListIDs() (ids []string) {
	for _, d := range s.listDisks(func(d *Disk) bool { return d.ID != "" }) {
		ids = append(ids, d.ID)
	}
	return ids
}

// MarginBytes returns the free space that ordinary writes leave on a disk.
func (s *Set) MarginBytes() uint64 { return s.config.ReserveBytes / 2 }

// Health is a summary of the disks. storage.Health describes its fields.
type Health struct {
	Disks                                          []protocol.DiskStatus
	IsFull, IsExhausted, HasAllDisks, LacksLogDisk bool
	PathsWithoutInodes, LostPaths                  []string
	// HasOnlyStalledLogDisks is true while an operation hangs on the last usable log disk, which stays in use.
	HasOnlyStalledLogDisks bool
}

// Health does no I/O.
func (s *Set) Health() Health {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasLogDisk := slices.ContainsFunc(s.disks, (*Disk).isUsableLogDisk)
	hasFailedLogDisk := slices.ContainsFunc(s.disks, func(d *Disk) bool { return !d.IsArchive && !d.isLost && d.hasOwnFailure() })
	health := Health{IsExhausted: s.isExhausted(), IsFull: hasLogDisk, HasAllDisks: s.hasAllDisks(), LacksLogDisk: !hasLogDisk}
	health.HasOnlyStalledLogDisks = hasLogDisk && !slices.ContainsFunc(s.disks, func(d *Disk) bool { return d.isUsableLogDisk() && !d.isStalled() })
	for _, d := range s.disks {
		// A listed disk that is not read must not count as one without bytes.
		health.HasAllDisks = health.HasAllDisks && !d.isSavingLoss
		state := protocol.DiskHealthy
		switch {
		case d.isLost && !d.isSavingLoss:
			health.LostPaths = append(health.LostPaths, d.Path)
			continue
		case !d.isPresent() || d.isReopening:
			state = protocol.DiskMissing
		// Only a failed or missing disk makes `declare-lost range` refuse, so one is listed while any disk is unread.
		case d.hasOwnFailure() || d.readErrorCount > 0 && !hasFailedLogDisk:
			state = protocol.DiskFailed
		case d.isFull():
			state = protocol.DiskFull
			if d.space.LacksInodes {
				health.PathsWithoutInodes = append(health.PathsWithoutInodes, d.Path)
			}
		}
		health.IsFull = health.IsFull && (!d.isUsableLogDisk() || d.isFull())
		health.Disks = append(health.Disks, protocol.DiskStatus{ID: d.ID, Path: d.Path, IsArchive: d.IsArchive, State: state, TotalBytes: d.space.TotalBytes, AvailableBytes: d.space.AvailableBytes, Filesystem: d.space.Filesystem})
	}
	return health
}
