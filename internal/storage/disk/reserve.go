package disk

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// A program that fills a disk also takes the space that deleting the main reserve frees.
// Metadata reserves are therefore shortened only by what a projection or a cluster map
// needs, just before that is written, so that epochs can still change.
const (
	mainReserveName       = "ballast"
	metadataReservePrefix = "reserve-"
	metadataReserveCount  = 16
	// minReleasedBytes is one block of the usual filesystems.
	minReleasedBytes = 4096
)

// createReserveFiles creates the main reserve and the missing or shortened metadata reserves.
func (d *Disk) createReserveFiles() {
	d.reserveLock.Acquire(d.set.runtime)
	defer d.reserveLock.Release()
	sizeBytes := d.set.config.ReserveBytes / 4 / metadataReserveCount
	for number := range metadataReserveCount {
		name := fmt.Sprintf("%s%02d", metadataReservePrefix, number)
		if d.measureReserve(name) < sizeBytes && d.allocateFile(name, sizeBytes) != nil {
			return
		}
	}
	if d.allocateFile(mainReserveName, d.set.config.ReserveBytes) == nil && d.FileSystem.SyncDirectory(d.Path) == nil {
		d.set.withMutex(func() { d.hasMainReserve = true })
	}
}

func (d *Disk) allocateFile(name string, sizeBytes uint64) error {
	path := filepath.Join(d.Path, name)
	if err := d.FileSystem.Remove(path); err != nil {
		return err
	}
	file, err := d.FileSystem.Open(path, filesystem.Create)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Allocate(int64(sizeBytes))
}

// measureReserve returns 0 for a file that is absent or unreadable.
func (d *Disk) measureReserve(name string) uint64 {
	file, err := d.FileSystem.Open(filepath.Join(d.Path, name), 0)
	if err != nil {
		return 0
	}
	defer file.Close()
	sizeBytes, _ := file.Size() // It is 0 after an error.
	return uint64(sizeBytes)
}

// shortenReserve frees releasedBytes of the file called name. It deletes one that is no longer, or cannot be truncated.
func (d *Disk) shortenReserve(name string, releasedBytes uint64) error {
	d.reserveLock.Acquire(d.set.runtime)
	defer d.reserveLock.Release()
	path := filepath.Join(d.Path, name)
	if sizeBytes := d.measureReserve(name); sizeBytes > releasedBytes {
		file, err := d.FileSystem.Open(path, filesystem.Update)
		if err == nil && errors.Join(file.Truncate(int64(sizeBytes-releasedBytes)), file.Close()) == nil {
			return nil
		}
	}
	return d.FileSystem.Remove(path)
}

func (d *Disk) listMetadataReserves() []string {
	names, _ := d.FileSystem.List(d.Path) // An unreadable disk has no usable reserve.
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, metadataReservePrefix) })
}

// ReleaseMainReserve deletes the main reserve and the spare files, to free their space.
func (d *Disk) ReleaseMainReserve() {
	d.releaseSpares(math.MaxUint64)
	d.reserveLock.Acquire(d.set.runtime)
	defer d.reserveLock.Release()
	err := d.FileSystem.Remove(filepath.Join(d.Path, mainReserveName))
	d.set.withMutex(func() {
		if d.hasMainReserve && err == nil {
			d.set.logger.Warn("released the main reserve of a full disk", "disk", d.ID, "path", d.Path)
			d.hasMainReserve = false
		}
	})
}

// writeWithMainReserve repeats write without the main reserve if d is full.
func (d *Disk) writeWithMainReserve(write func() error) error {
	return d.TrackWrite(diskqueue.Live, 0, func() error {
		err := write()
		if filesystem.IsNoSpace(err) {
			d.ReleaseMainReserve()
			err = write()
		}
		return err
	})
}

// WriteWithAllReserves is writeWithMainReserve that then shortens the metadata reserves until write has space.
func (d *Disk) WriteWithAllReserves(write func() error) error {
	err := d.writeWithMainReserve(write)
	for releasedBytes := uint64(minReleasedBytes); filesystem.IsNoSpace(err); releasedBytes = min(2*releasedBytes, max(d.set.config.ReserveBytes, minReleasedBytes)) {
		names := d.listMetadataReserves()
		if len(names) == 0 || d.shortenReserve(names[0], releasedBytes) != nil {
			break
		}
		d.set.logger.Warn("released a metadata reserve of a full disk", "disk", d.ID, "path", d.Path, "released_bytes", releasedBytes, "file_count", len(names))
		err = d.TrackWrite(diskqueue.Live, 0, write)
	}
	return err
}
