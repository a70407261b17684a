package disk

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// A program that fills a disk also takes the space that deleting the main reserve frees.
// Metadata reserves are therefore deleted one at a time, each just before a projection or
// a cluster map is written, so that epochs can still change.
const (
	mainReserveName       = "ballast"
	metadataReservePrefix = "reserve-"
	metadataReserveCount  = 16
)

// createReserveFiles creates the main reserve and the missing metadata reserves.
func (d *Disk) createReserveFiles() {
	d.reserveLock.Acquire(d.set.runtime)
	defer d.reserveLock.Release()
	existing := d.listMetadataReserves()
	for number := range metadataReserveCount {
		name := fmt.Sprintf("%s%02d", metadataReservePrefix, number)
		if !slices.Contains(existing, name) && d.allocateFile(name, d.set.config.ReserveBytes/4/metadataReserveCount) != nil {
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

// WriteWithAllReserves is writeWithMainReserve that then deletes metadata reserves until write has space.
func (d *Disk) WriteWithAllReserves(write func() error) error {
	err := d.writeWithMainReserve(write)
	for filesystem.IsNoSpace(err) {
		names := d.listMetadataReserves()
		if len(names) == 0 || d.FileSystem.Remove(filepath.Join(d.Path, names[0])) != nil {
			break
		}
		d.set.logger.Warn("released a metadata reserve of a full disk", "disk", d.ID, "path", d.Path, "remaining_count", len(names)-1)
		err = d.TrackWrite(diskqueue.Live, 0, write)
	}
	return err
}
