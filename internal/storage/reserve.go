package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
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
func (s *Store) createReserveFiles(d *disk) {
	d.reserveLock.Acquire(s.runtime)
	defer d.reserveLock.Release()
	existing := s.listMetadataReserves(d)
	for number := range metadataReserveCount {
		name := fmt.Sprintf("%s%02d", metadataReservePrefix, number)
		if !slices.Contains(existing, name) && s.allocateFile(d, name, s.config.ReserveBytes/4/metadataReserveCount) != nil {
			return
		}
	}
	if s.allocateFile(d, mainReserveName, s.config.ReserveBytes) == nil && s.fileSystem.SyncDirectory(d.Path) == nil {
		s.withMutex(func() { d.hasMainReserve = true })
	}
}

func (s *Store) allocateFile(d *disk, name string, sizeBytes uint64) error {
	path := filepath.Join(d.Path, name)
	if err := s.fileSystem.Remove(path); err != nil {
		return err
	}
	file, err := s.fileSystem.Open(path, filesystem.Create)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Allocate(int64(sizeBytes))
}

func (s *Store) listMetadataReserves(d *disk) []string {
	names, _ := s.fileSystem.List(d.Path) // An unreadable disk has no usable reserve.
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, metadataReservePrefix) })
}

func (s *Store) releaseMainReserve(d *disk) {
	d.reserveLock.Acquire(s.runtime)
	defer d.reserveLock.Release()
	err := s.fileSystem.Remove(filepath.Join(d.Path, mainReserveName))
	s.withMutex(func() {
		if d.hasMainReserve && err == nil {
			s.logger.Warn("released the main reserve of a full disk", "disk", d.ID, "path", d.Path)
			d.hasMainReserve = false
		}
	})
}

// writeWithMainReserve repeats write without the main reserve if d is full.
func (s *Store) writeWithMainReserve(d *disk, write func() error) error {
	return s.trackWrite(d, 0, func() error {
		err := write()
		if filesystem.IsNoSpace(err) {
			s.releaseMainReserve(d)
			err = write()
		}
		return err
	})
}

// writeWithAllReserves is writeWithMainReserve that then deletes metadata reserves until write has space.
func (s *Store) writeWithAllReserves(d *disk, write func() error) error {
	err := s.writeWithMainReserve(d, write)
	for filesystem.IsNoSpace(err) {
		names := s.listMetadataReserves(d)
		if len(names) == 0 || s.fileSystem.Remove(filepath.Join(d.Path, names[0])) != nil {
			break
		}
		s.logger.Warn("released a metadata reserve of a full disk", "disk", d.ID, "path", d.Path, "remaining_count", len(names)-1)
		err = s.trackWrite(d, 0, write)
	}
	return err
}
