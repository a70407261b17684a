package disk

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// SpareDirectory holds the files that later segments overwrite. They have no data that is needed, so
// their space counts as available, and they are deleted when the filesystem runs low and at each start.
const SpareDirectory = "spare"

// Spare describes a file in SpareDirectory.
type Spare struct {
	Disk *Disk
	// ID becomes that of the segment.
	ID uint64
	// CapacityBytes is the length of log that the file takes.
	CapacityBytes uint64
	// IsZeroed is true if the file was written for this purpose, and false if it was a segment.
	IsZeroed bool
}

type spareEntry struct {
	Spare
	// sizeBytes is the part of the file that is counted as available.
	sizeBytes uint64
	isReady   bool
}

// Path is that of the file.
func (p Spare) Path() string {
	return filepath.Join(p.Disk.Path, SpareDirectory, fmt.Sprintf("%016x", p.ID))
}

// computeSpareFloor returns the filesystem's free space below which spare files are deleted. It
// covers the reserves, and what other files can take between two measurements.
func (s *Set) computeSpareFloor() uint64 { return 4*s.config.ReserveBytes + 2*s.config.SegmentBytes }

// sumSpareBytes needs the mutex.
func (d *Disk) sumSpareBytes() (sizeBytes uint64) {
	for _, entry := range d.spares {
		sizeBytes += entry.sizeBytes
	}
	return sizeBytes
}

// SpareBytes returns the capacity of the spare files on usable disks, ready or not. It does no I/O.
func (s *Set) SpareBytes() (capacityBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		for _, entry := range d.spares {
			if d.isUsable() {
				capacityBytes += entry.CapacityBytes
			}
		}
	}
	return capacityBytes
}

// IsInMemory reports whether the filesystem of d has no device.
func (d *Disk) IsInMemory() bool { return d.evaluate(func(d *Disk) bool { return d.space.IsInMemory }) }

// HasFastAllocatedWrites is that of filesystem.Space.
func (d *Disk) HasFastAllocatedWrites() bool {
	return d.evaluate(func(d *Disk) bool { return d.space.HasFastAllocatedWrites })
}

// Register must precede Create. It reports whether the disk has room for p, of which sizeBytes exist.
// The caller ends with MarkReady or Discard.
func (p Spare) Register(sizeBytes uint64) (hasCapacity bool) {
	d := p.Disk
	d.set.withMutex(func() {
		hasCapacity = d.isUsableLogDisk() && d.space.AvailableBytes+sizeBytes >= d.set.computeSpareFloor()+p.CapacityBytes
		if hasCapacity {
			d.spares = append(d.spares, &spareEntry{Spare: p, sizeBytes: sizeBytes})
		}
	})
	return hasCapacity
}

// Create calls create, which gives a file the name Path.
func (p Spare) Create(create func() error) error { return p.Disk.CreateIn(create, SpareDirectory) }

// update calls change with the mutex held, and reports whether it did: p may have been deleted for its space.
func (p Spare) update(change func(*spareEntry)) (isRegistered bool) {
	p.Disk.set.withMutex(func() {
		position := slices.IndexFunc(p.Disk.spares, func(entry *spareEntry) bool { return entry.ID == p.ID })
		isRegistered = position >= 0 && p.Disk.isUsable()
		if isRegistered {
			change(p.Disk.spares[position])
		}
	})
	return isRegistered
}

// RecordSize notes the progress of the preparation of p, and reports whether that should continue.
func (p Spare) RecordSize(sizeBytes uint64) bool {
	return p.update(func(entry *spareEntry) { entry.sizeBytes = max(entry.sizeBytes, sizeBytes) })
}

// MarkReady offers p, which is complete and synced, to TakeSpare. If it returns false the caller must call Discard.
func (p Spare) MarkReady() bool { return p.update(func(entry *spareEntry) { entry.isReady = true }) }

// Discard deletes the file of p.
func (p Spare) Discard() {
	d := p.Disk
	d.set.withMutex(func() {
		d.spares = slices.DeleteFunc(d.spares, func(entry *spareEntry) bool { return entry.ID == p.ID })
	})
	if d.IsReadable() {
		_ = d.FileSystem.Remove(p.Path()) // The next start deletes a file that stays.
	}
}

// TakeSpare passes the oldest accepted spare file of a healthy disk to the caller, who renames or discards it.
func (s *Set) TakeSpare(accept func(Spare) bool) (taken Spare, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		position := slices.IndexFunc(d.spares, func(entry *spareEntry) bool { return entry.isReady && accept(entry.Spare) })
		if position >= 0 && d.isUsable() && d.computeRank() == 0 {
			taken = d.spares[position].Spare
			d.spares = slices.Delete(d.spares, position, position+1)
			return taken, true
		}
	}
	return Spare{}, false
}

// releaseSpares deletes the newest spare files until they amount to sizeBytes, and reports whether there were any.
func (d *Disk) releaseSpares(sizeBytes uint64) bool {
	var released []*spareEntry
	d.set.withMutex(func() {
		keptCount := len(d.spares)
		for releasedBytes := uint64(0); keptCount > 0 && releasedBytes < sizeBytes; keptCount-- {
			releasedBytes += d.spares[keptCount-1].sizeBytes
		}
		released = slices.Clone(d.spares[keptCount:])
		d.spares = d.spares[:keptCount]
	})
	for _, entry := range released {
		entry.Discard()
	}
	return len(released) > 0
}

// measureSpace returns the space of d, in which its spare files are available.
func (d *Disk) measureSpace() (filesystem.Space, error) {
	measure := func() (filesystem.Space, error) { return d.FileSystem.MeasureSpace(d.Path) }
	space, err := RetryTransient(measure)
	floorBytes := d.set.computeSpareFloor()
	if err == nil && d.releaseSpares(floorBytes-min(floorBytes, space.AvailableBytes)) {
		space, err = RetryTransient(measure)
	}
	if onLowSpace := d.set.config.Owner.OnLowSpace; err == nil && space.AvailableBytes < floorBytes && onLowSpace != nil {
		onLowSpace(d)
	}
	d.set.withMutex(func() { space.AvailableBytes += d.sumSpareBytes() })
	return space, err
}

// removeStaleSpares deletes the spare files of earlier processes, which may have begun to overwrite them.
func (d *Disk) removeStaleSpares() {
	directory := filepath.Join(d.Path, SpareDirectory)
	names, _ := RetryTransient(func() ([]string, error) { return d.FileSystem.List(directory) }) // The next start tries again.
	for _, name := range names {
		_ = d.FileSystem.Remove(filepath.Join(directory, name))
	}
}
