package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// reopenInterval is the time between attempts to open the directory of a missing disk.
const reopenInterval = time.Second

var errUnmounted = errors.New("directory has no identity file: it was unmounted or emptied")

// checkMounted fails unless the path of d still leads to a data directory. Without
// that, an absent file does not prove that the disk lacks it.
func (s *Store) checkMounted(d *disk) error {
	names, err := retryTransient(func() ([]string, error) { return s.fileSystem.List(d.Path) })
	if err != nil && !isAbsent(err) {
		return err
	}
	if !slices.Contains(names, identityNames[0]) && !slices.Contains(names, identityNames[1]) {
		return fmt.Errorf("disk %s at %q: %w", d.ID, d.Path, errUnmounted)
	}
	return nil
}

// confirmAbsence runs an operation on a path of d. It returns fs.ErrNotExist only if
// that was the result both before and after a check that d is mounted.
func confirmAbsence[Result any](s *Store, d *disk, operation func() (Result, error)) (Result, error) {
	result, err := operation()
	if !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	if err := s.checkMounted(d); err != nil {
		return result, err
	}
	return operation()
}

// makeDiskDirectory creates the path of elements on d, but never in an empty mount point.
func (s *Store) makeDiskDirectory(d *disk, elements ...string) error {
	if err := s.checkMounted(d); errors.Is(err, errUnmounted) {
		return err
	}
	return s.makeDurableDirectory(d.Path, elements...)
}

// awaitsDisk reports whether a missing disk may appear at path. It needs the mutex.
func (s *Store) awaitsDisk(path string) (isAwaited bool) {
	for _, d := range s.disks {
		if d.Path == path && !d.IsLost {
			if d.isPresent() {
				return false
			}
			isAwaited = true
		}
	}
	return isAwaited
}

// watchDirectory opens the data directory at path once it has a disk of this server.
func (s *Store) watchDirectory(path string) {
	var loggedMessage string
	for !s.waitUntil(reopenInterval, func() bool { return s.isClosed || !s.awaitsDisk(path) }) {
		if err := s.reopenDirectory(path); err != nil && err.Error() != loggedMessage {
			loggedMessage = err.Error()
			s.logger.Warn("reopening a data directory failed", "path", path, "error", err)
		}
	}
}

// reopenDirectory applies the checks of Open to one directory, and never formats it.
func (s *Store) reopenDirectory(path string) error {
	opened := s.newDisk(knownDisk{Path: path})
	found, err := s.openDisk(opened, false)
	if errors.Is(err, filesystem.ErrLocked) {
		// This process keeps the lock of a lost disk.
		s.withMutex(func() {
			if position := slices.IndexFunc(s.disks, func(d *disk) bool { return d.Path == path && d.IsLost && d.isPresent() }); position >= 0 {
				err = fmt.Errorf("it has disk %s, which was declared lost: mount that disk's replacement", s.disks[position].ID)
			}
		})
	}
	if found == nil {
		return err
	}
	if err := s.prepareAndAttach(opened, found); err != nil {
		return errors.Join(err, opened.lock.Close())
	}
	return s.saveIdentities() // After a failure, the next start rebuilds the catalog.
}

func (s *Store) prepareAndAttach(opened *disk, found *identity) (err error) {
	if s.withMutex(func() { err = s.checkAttachable(opened) }); err != nil {
		return err
	}
	// The current catalog was opened or created without this disk.
	s.removeCatalogs(opened, nil)
	if opened.space, err = s.fileSystem.MeasureSpace(opened.Path); err != nil {
		return err
	}
	s.identityLock.Acquire(s.runtime)
	defer s.identityLock.Release()
	s.update(func() {
		if err = s.checkAttachable(opened); err == nil {
			s.attachDisk(opened, found)
		}
	})
	return err
}

// checkAttachable needs the mutex.
func (s *Store) checkAttachable(opened *disk) error {
	if d := s.findDisk(opened.ID); d != nil && !d.isPresent() && d.Path != opened.Path {
		return fmt.Errorf("it has disk %s, expected at %q: restart the server to accept the new path", d.ID, d.Path)
	}
	return s.checkUnique(opened)
}

// attachDisk moves the lock of opened to its entry in s.disks. That disk is reported
// as missing until recovery has read all of it (R12). It needs identityLock and the mutex.
func (s *Store) attachDisk(opened *disk, found *identity) {
	identities := []*identity{found}
	for _, other := range s.disks {
		if other.isPresent() {
			identities = append(identities, s.buildIdentity(other))
		}
	}
	d := s.findDisk(opened.ID)
	if d == nil {
		d = s.addDisk(opened.knownDisk)
	}
	d.lock, d.formatPath, d.savedIdentity, d.space, d.isReopening = opened.lock, opened.formatPath, opened.savedIdentity, opened.space, true
	s.mergeIdentities(identities)
	for _, changed := range s.disks {
		s.applyDiskChange(changed)
	}
	s.logger.Info("data directory was reopened", "disk", d.ID, "path", d.Path, "is_lost", d.IsLost)
	s.markUnread(d)
	s.startTask(func() { s.monitorDisk(d) })
}
