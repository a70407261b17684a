package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/filesystem"
)

// A program that fills a disk also takes the space that deleting the ballast frees.
// Reserve files are therefore deleted one at a time, each just before a projection or
// a cluster map is written, so that epochs can still change.
const (
	ballastName       = "ballast"
	reserveNamePrefix = "reserve-"
	reserveFileCount  = 16
)

// createBallast creates the ballast and the missing reserve files.
func (s *Store) createBallast(d *disk) {
	d.ballastLock.Acquire(s.runtime)
	defer d.ballastLock.Release()
	existing := s.listReserveFiles(d)
	for number := range reserveFileCount {
		name := fmt.Sprintf("%s%02d", reserveNamePrefix, number)
		if !slices.Contains(existing, name) && s.allocateFile(d, name, s.config.ReserveBytes/4/reserveFileCount) != nil {
			return
		}
	}
	if s.allocateFile(d, ballastName, s.config.ReserveBytes) == nil && s.fileSystem.SyncDirectory(d.Path) == nil {
		s.withMutex(func() { d.hasBallast = true })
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

func (s *Store) listReserveFiles(d *disk) []string {
	names, _ := s.fileSystem.List(d.Path) // An unreadable disk has no usable reserve.
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, reserveNamePrefix) })
}

func (s *Store) releaseBallast(d *disk) {
	d.ballastLock.Acquire(s.runtime)
	defer d.ballastLock.Release()
	err := s.fileSystem.Remove(filepath.Join(d.Path, ballastName))
	s.withMutex(func() {
		if d.hasBallast && err == nil {
			s.logger.Warn("released the ballast of a full disk", "disk", d.ID, "path", d.Path)
			d.hasBallast = false
		}
	})
}

// writeWithBallast repeats write without the ballast if d is full.
func (s *Store) writeWithBallast(d *disk, write func() error) error {
	return s.trackWrite(d, 0, func() error {
		err := write()
		if filesystem.IsNoSpace(err) {
			s.releaseBallast(d)
			err = write()
		}
		return err
	})
}

// writeWithReserve is writeWithBallast that then deletes reserve files until write has space.
func (s *Store) writeWithReserve(d *disk, write func() error) error {
	err := s.writeWithBallast(d, write)
	for filesystem.IsNoSpace(err) {
		names := s.listReserveFiles(d)
		if len(names) == 0 || s.fileSystem.Remove(filepath.Join(d.Path, names[0])) != nil {
			break
		}
		s.logger.Warn("released a reserve file of a full disk", "disk", d.ID, "path", d.Path, "remaining_count", len(names)-1)
		err = s.trackWrite(d, 0, write)
	}
	return err
}
