package storage

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// A live write that lacks space ends the epoch. A disk therefore counts as exhausted until
// it has shown that it has room again, and the head sends no write meanwhile.
const (
	// exhaustionLifetime outlasts the moment between the release of a reserve and its
	// capture by the program that fills the disk.
	exhaustionLifetime = 5 * time.Second
	spaceTestName      = "space-test"
)

// isExhausted reports whether a write would fail for lack of space. It needs the mutex.
func (s *Store) isExhausted() bool {
	disks := s.filterUsableDisks()
	return len(disks) > 0 && !slices.ContainsFunc(disks, func(d *disk) bool { return !d.isExhausted })
}

func (d *disk) markExhausted() { d.isExhausted, d.roomSince = true, time.Time{} }

// markDisksExhausted follows a write that no disk could take. It needs the mutex.
func (s *Store) markDisksExhausted() {
	for _, d := range s.disks {
		d.markExhausted()
		d.wakeup.Notify()
	}
}

// recordSpace applies a measurement of d, and reports whether an exhausted disk has had
// room for exhaustionLifetime. It needs the mutex.
func (s *Store) recordSpace(d *disk, space filesystem.Space) (needsSpaceTest bool) {
	d.space = space
	margin := s.computeMarginBytes()
	switch {
	case space.AvailableBytes < margin:
		d.markExhausted()
	case !d.isExhausted || space.AvailableBytes < margin+margin/2:
		d.roomSince = time.Time{}
	case d.roomSince.IsZero():
		d.roomSince = s.runtime.Now()
	default:
		return s.runtime.Now().Sub(d.roomSince).Abs() >= exhaustionLifetime
	}
	return false
}

// testSpace ends the exhaustion of d if a file can be allocated, because the measured
// space does not show a quota.
func (s *Store) testSpace(d *disk) {
	d.reserveLock.Acquire(s.runtime)
	defer d.reserveLock.Release()
	err := s.allocateFile(d, spaceTestName, s.computeMarginBytes()/4)
	_ = s.fileSystem.Remove(filepath.Join(d.Path, spaceTestName)) // The next test replaces it.
	s.withMutex(func() { d.isExhausted, d.roomSince = filesystem.IsNoSpace(err), time.Time{} })
}
