package disk

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// A live write that lacks space ends the epoch. A disk therefore counts as exhausted until
// it has shown that it has space again, and the head sends no write meanwhile.
const (
	// exhaustionLifetime outlasts the moment between the release of a reserve and its
	// capture by the program that fills the disk.
	exhaustionLifetime = 5 * time.Second
	spaceTestName      = "space-test"
)

// isExhausted reports whether a write would fail for lack of space. It needs the mutex.
func (s *Set) isExhausted() bool {
	disks := s.filterDisks((*Disk).isUsableLogDisk)
	return len(disks) > 0 && !slices.ContainsFunc(disks, func(d *Disk) bool { return !d.isExhausted })
}

func (d *Disk) markExhausted() {
	d.isExhausted = true
	d.spaceSince = time.Time{}
}

// ForwardMarginBytes returns the free space that a batch of redirects and forwards leaves on a disk.
func (s *Set) ForwardMarginBytes() uint64 { return s.MarginBytes() / 8 }

// HasForwardSpace reports whether a disk, even an exhausted one, takes a forward and those in flight before it.
func (s *Set) HasForwardSpace() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isMarginUnusable && slices.ContainsFunc(s.disks, func(d *Disk) bool {
		return d.isUsableLogDisk() && d.space.AvailableBytes >= 2*s.ForwardMarginBytes()
	})
}

// MarkExhausted follows a write that no disk could take. isRefused is true if the filesystem refused it.
func (s *Set) MarkExhausted(isRefused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMarginUnusable = s.isMarginUnusable || isRefused
	for _, d := range s.filterDisks(func(d *Disk) bool { return !d.IsArchive }) {
		d.markExhausted()
		d.wakeup.Notify()
	}
}

// recordSpace applies a measurement of d, and reports whether an exhausted disk has had
// space for exhaustionLifetime. It needs the mutex.
func (s *Set) recordSpace(d *Disk, space filesystem.Space) (needsSpaceTest bool) {
	d.space = space
	margin := s.MarginBytes()
	switch {
	case space.AvailableBytes < margin:
		d.markExhausted()
	case !d.isExhausted || space.AvailableBytes < margin+margin/2:
		d.spaceSince = time.Time{}
	case d.spaceSince.IsZero():
		d.spaceSince = s.runtime.Now()
	default:
		return s.runtime.Now().Sub(d.spaceSince).Abs() >= exhaustionLifetime
	}
	return false
}

// testSpace ends the exhaustion of d if a file can be allocated, because the measured
// space does not show a quota.
func (d *Disk) testSpace() {
	d.reserveLock.Acquire(d.set.runtime)
	defer d.reserveLock.Release()
	err := d.allocateFile(spaceTestName, d.set.MarginBytes()/4)
	_ = d.FileSystem.Remove(filepath.Join(d.Path, spaceTestName)) // The next test replaces it.
	d.set.withMutex(func() {
		d.isExhausted = filesystem.IsNoSpace(err)
		d.set.isMarginUnusable = d.set.isMarginUnusable && d.isExhausted
		d.spaceSince = time.Time{}
	})
}
