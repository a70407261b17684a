package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// reopenInterval is the time between attempts to open the directory of a missing disk.
const reopenInterval = time.Second

var errUnmounted = errors.New("it was unmounted, emptied or exchanged")

// checkMounted fails unless the path of d still leads to that disk, as its identity shows.
// Without that, an absent file does not prove that the disk lacks it.
func (d *Disk) checkMounted() error {
	var failures []error
	for _, name := range identityNames {
		var found identity
		data, err := d.ReadFile(filepath.Join(d.Path, name))
		// A file that shrank during the read is damaged, which does not show that anything is absent.
		if err == nil || errors.Is(err, io.EOF) {
			_, data, err = DecodeMetadata(data)
		}
		if err == nil {
			err = json.Unmarshal(data, &found)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			failures = append(failures, fmt.Errorf("read %s of disk %s at %q: %w", name, d.ID, d.Path, err))
		case found.DiskID == d.ID && found.ServerName == d.set.config.ServerName && found.ClusterID == d.set.config.ClusterID:
			return nil
		default:
			return fmt.Errorf("%q has disk %s of server %q instead of disk %s: %w", d.Path, found.DiskID, found.ServerName, d.ID, errUnmounted)
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	return fmt.Errorf("disk %s at %q has no identity file: %w", d.ID, d.Path, errUnmounted)
}

// CheckWritable fails if the path of d is known to lead to an empty mount point or to another disk.
func (d *Disk) CheckWritable() error {
	if err := d.checkMounted(); errors.Is(err, errUnmounted) {
		return err
	}
	return nil
}

// InspectMount is CheckWritable that also fails d, unless it is the last log disk, and marks it as unread. It does
// the latter too if another directory with the identity of d, such as an older snapshot, has appeared at its path.
func (d *Disk) InspectMount() error {
	s := d.set
	d.mountLock.Acquire(s.runtime)
	defer d.mountLock.Release()
	mountErr := d.checkMounted()
	switch {
	case errors.Is(mountErr, errUnmounted):
		s.changeState(func() {
			s.failDisk(d, mountErr)
			if !d.isUnmounted {
				s.recordUnmount(d, mountErr)
			}
			d.isUnmounted = true
			s.markUnread(d)
		})
		return mountErr
	case mountErr != nil:
		return nil
	}
	// This process holds the lock of the directory that it knows, so it can lock only another one.
	lock, lockErr := filesystem.OpenDetached(d.Queue.RunRead, func() (io.Closer, error) { return d.FileSystem.Lock(d.Path) })
	s.changeState(func() {
		d.isUnmounted = false
		if lockErr == nil {
			d.lock, lock = lock, d.lock
			s.recordUnmount(d, errors.New("its path leads to another directory with the same identity"))
			s.markUnread(d)
		}
	})
	if lockErr == nil {
		_ = lock.Close() // Its directory is no longer used.
		d.releaseSpares(math.MaxUint64)
	}
	return nil
}

// recordUnmount needs changeState.
func (s *Set) recordUnmount(d *Disk, cause error) {
	s.logger.Error("a disk was unmounted or exchanged; its files will be checked", "disk", d.ID, "path", d.Path, "error", cause)
	d.unmountCount++
	d.durableDirectories = nil
	if onUnmount := s.config.Owner.OnUnmount; onUnmount != nil {
		s.notifyOwner(onUnmount, d)
	}
}

// UnmountCount increases whenever the open files of d may no longer be those at their paths.
func (d *Disk) UnmountCount() uint64 {
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	return d.unmountCount
}

// ConfirmListing is ConfirmAbsence for a listing of a directory of d, which also shows that other names are absent.
func ConfirmListing(d *Disk, list func() ([]string, error)) ([]string, error) {
	names, err := ConfirmAbsence(d, list)
	if err != nil {
		return nil, err
	}
	if err := d.checkMounted(); err != nil {
		return nil, err
	}
	return names, nil
}

// ConfirmAbsence runs an operation on a path of d. It returns fs.ErrNotExist only if
// that was the result both before and after a check that d is mounted.
func ConfirmAbsence[Result any](d *Disk, operation func() (Result, error)) (Result, error) {
	result, err := operation()
	if !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	if err := d.checkMounted(); err != nil {
		return result, err
	}
	return operation()
}

// MakeDirectory creates the path of elements on d, but never in an empty mount point or on another disk.
func (d *Disk) MakeDirectory(elements ...string) error {
	if err := d.CheckWritable(); err != nil {
		return err
	}
	return d.makeDurableDirectory(d.Path, elements...)
}

// CreateIn calls create, which names a file in the directory of elements, once that directory is durable.
// On ext4 each sync of a directory commits the journal, so the latest directories are not synced again.
func (d *Disk) CreateIn(create func() error, elements ...string) error {
	const maxRememberedCount = 4
	directory := filepath.Join(elements...)
	if d.evaluate(func(d *Disk) bool { return slices.Contains(d.durableDirectories, directory) }) {
		if err := create(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.set.withMutex(func() {
		d.durableDirectories = slices.DeleteFunc(d.durableDirectories, func(other string) bool { return other == directory })
	})
	if err := d.MakeDirectory(elements...); err != nil {
		return err
	}
	d.set.withMutex(func() {
		d.durableDirectories = append(d.durableDirectories[max(0, len(d.durableDirectories)-maxRememberedCount+1):], directory)
	})
	return create()
}

// awaitsDisk reports whether a missing disk may appear at path. It needs the mutex.
func (s *Set) awaitsDisk(path string) (isAwaited bool) {
	for _, d := range s.disks {
		if d.Path == path && !d.isLost {
			if d.isPresent() {
				return false
			}
			isAwaited = true
		}
	}
	return isAwaited
}

// WatchMissing opens each directory that lacks its disk once that appears, in the background.
func (s *Set) WatchMissing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, directory := range s.listDirectories() {
		if path := filepath.Clean(directory); s.awaitsDisk(path) {
			s.tasks.Start(func() { s.watchDirectory(path) })
		}
	}
}

// watchDirectory opens the data directory at path once it has a disk of this server.
func (s *Set) watchDirectory(path string) {
	var loggedMessage string
	for !s.waitUntil(reopenInterval, func() bool { return s.isStopped || !s.awaitsDisk(path) }) {
		if err := s.reopenDirectory(path); err != nil && err.Error() != loggedMessage {
			loggedMessage = err.Error()
			s.logger.Warn("reopening a data directory failed", "path", path, "error", err)
		}
	}
}

// reopenDirectory applies the checks of Open to one directory, and never formats it.
func (s *Set) reopenDirectory(path string) error {
	opened := s.newDisk(knownDisk{Path: path})
	found, err := s.openDisk(opened, false)
	if errors.Is(err, filesystem.ErrLocked) {
		// This process keeps the lock of a lost disk.
		s.withMutex(func() {
			if index := slices.IndexFunc(s.disks, func(d *Disk) bool { return d.Path == path && d.isLost && d.isPresent() }); index >= 0 {
				err = fmt.Errorf("it has disk %s, which was declared lost: mount that disk's replacement", s.disks[index].ID)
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

func (s *Set) prepareAndAttach(opened *Disk, found *identity) (err error) {
	s.withMutex(func() { err = s.checkAttachable(opened) })
	if err != nil {
		return err
	}
	s.config.Owner.BeforeReopen(opened)
	opened.removeStaleSpares()
	if opened.space, err = opened.FileSystem.MeasureSpace(opened.Path); err != nil {
		return err
	}
	s.identityLock.Acquire(s.runtime)
	defer s.identityLock.Release()
	s.changeState(func() {
		if err = s.checkAttachable(opened); err == nil {
			s.attachDisk(opened, found)
		}
	})
	return err
}

// checkAttachable needs the mutex.
func (s *Set) checkAttachable(opened *Disk) error {
	if d := s.findDisk(opened.ID); d != nil && !d.isPresent() && d.Path != opened.Path {
		return fmt.Errorf("it has disk %s, expected at %q: restart the server to accept the new path", d.ID, d.Path)
	}
	return s.checkUnique(opened)
}

// attachDisk moves the lock of opened to its entry in s.disks. That disk is reported
// as missing until recovery has read all of it. It needs identityLock and changeState.
func (s *Set) attachDisk(opened *Disk, found *identity) {
	identities := []*identity{found}
	for _, other := range s.disks {
		if other.isPresent() {
			identities = append(identities, s.buildIdentity(other))
		}
	}
	d := s.findDisk(opened.ID)
	if d == nil {
		d = s.addDisk(knownDisk{ID: opened.ID, Path: opened.Path})
	}
	d.lock = opened.lock
	d.savedIdentity = opened.savedIdentity
	d.identityVersion = opened.identityVersion
	d.space = opened.space
	d.isReopening = true
	s.mergeIdentities(identities)
	for _, changed := range s.disks {
		s.notifyOwner(s.config.Owner.OnChange, changed)
	}
	s.logger.Info("data directory was reopened", "disk", d.ID, "path", d.Path, "is_lost", d.isLost)
	s.markUnread(d)
	s.changed.Broadcast()
	s.tasks.Start(func() { s.monitorDisk(d) })
}
