// Package disk manages a server's data directories: their identity, mounts, space,
// reserves and health, and the choice of a disk for a new file.
//
// Lock order: Set.identityLock, Disk.identityLock or Disk.probeLock or Disk.mountLock, Disk.reserveLock, Owner.Mutex, Set.mutex, the mutex of Disk.Queue.
package disk

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// Config holds the identity and the dependencies of a Set. storage.Config describes the exported settings.
type Config struct {
	ClusterID, ServerName           string
	Directories, ArchiveDirectories []string
	FormatEmpty                     bool
	ReserveBytes, SegmentBytes      uint64

	Runtime    platform.Runtime
	FileSystem filesystem.FileSystem
	Logger     *slog.Logger
	Tasks      *task.Group
	// ChecksumErrors is incremented for each damaged file.
	ChecksumErrors *atomic.Uint64
	Owner          Owner
}

// Owner keeps state that depends on the disks' state.
type Owner struct {
	// Mutex is held during every change of IsUsable, IsLost, ListUnread and HasAllDisks, and
	// until the callbacks for that change have returned. Its holder therefore sees those as
	// constant, and must call no method that does I/O or makes such a change.
	Mutex sync.Locker
	// OnChange is called with Mutex held after d.IsUsable may have changed.
	OnChange func(d *Disk)
	// OnUnread is called with Mutex held when d enters ListUnread.
	OnUnread func(d *Disk)
	// OnUnmount, unless nil, is called with Mutex held when d.UnmountCount has increased. d is then unread.
	OnUnmount func(d *Disk)
	// BeforeReopen is called without a lock before a disk that was missing joins the set.
	BeforeReopen func(d *Disk)
	// OnLowSpace, unless nil, is called without a lock when d has no room for spare files. It frees what segments have left of theirs.
	OnLowSpace func(d *Disk)
}

// Set is the disks of one server. It is safe for concurrent use.
type Set struct {
	config  Config
	runtime platform.Runtime
	logger  *slog.Logger
	tasks   *task.Group
	// identityLock serializes changes of the identities. Its holder does not wait for a hung disk.
	identityLock platform.Lock

	// mutex guards the fields below and the mutable fields of each Disk.
	mutex sync.Mutex
	// changed announces Stop, a lost, hung or reopened disk, an awaited write, and a result in RunOnDisks.
	changed         platform.Condition
	disks           []*Disk
	catalogLocation CatalogLocation
	// callbacks are the calls to the owner that the current changeState has yet to make.
	callbacks []func()
	isStopped bool
	// isMarginUnusable is true from a write that the filesystem refused despite the measured space until a space test passes.
	isMarginUnusable bool
	// formatVersion is what the identity files should have. It never decreases.
	formatVersion uint32
}

// NewSet does no I/O. Open must follow.
func NewSet(config Config) *Set {
	return &Set{config: config, runtime: config.Runtime, logger: config.Logger, tasks: config.Tasks, formatVersion: baseFormatVersion}
}

// Open locks the directories, checks their identities and starts to monitor them.
func (s *Set) Open() error {
	if err := s.openDisks(); err != nil {
		s.tasks.Stop()
		s.Stop()
		return errors.Join(err, s.Close())
	}
	return nil
}

// Stop makes the set's background tasks end.
func (s *Set) Stop() {
	s.withMutex(func() {
		s.isStopped = true
		for _, d := range s.disks {
			d.wakeup.Notify()
		}
		s.changed.Broadcast()
	})
}

// Close unlocks the directories. Every task must have ended.
func (s *Set) Close() (err error) {
	for _, d := range s.listDisks((*Disk).isPresent) {
		d.Queue.WaitForAbandonedCalls() // They must not overlap the next owner of the directory.
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

func (s *Set) withMutex(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// changeState runs change with the owner's mutex and the set's, and then its callbacks with only the owner's.
func (s *Set) changeState(change func()) {
	s.config.Owner.Mutex.Lock()
	defer s.config.Owner.Mutex.Unlock()
	var callbacks []func()
	s.withMutex(func() {
		change()
		callbacks = s.callbacks
		s.callbacks = nil
	})
	for _, callback := range callbacks {
		callback()
	}
}

// notifyOwner needs changeState.
func (s *Set) notifyOwner(callback func(*Disk), d *Disk) {
	s.callbacks = append(s.callbacks, func() { callback(d) })
}

// waitUntil evaluates predicate with the mutex held until it is true or timeout elapses.
func (s *Set) waitUntil(timeout time.Duration, predicate func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed.WaitUntil(s.runtime, &s.mutex, timeout, predicate)
}

// filterDisks needs the mutex.
func (s *Set) filterDisks(isSelected func(*Disk) bool) []*Disk {
	return slices.DeleteFunc(slices.Clone(s.disks), func(d *Disk) bool { return !isSelected(d) })
}

func (s *Set) listDisks(isSelected func(*Disk) bool) []*Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.filterDisks(isSelected)
}

// ListUsable returns the disks that take writes.
func (s *Set) ListUsable() []*Disk { return s.listDisks((*Disk).isUsable) }

// ListForProof is ListUsable that also reports whether every disk was read completely and
// works, or was declared lost. Only then does absence from these disks prove absence. A disk
// whose latest write failed does not work, since ext4 may then return zeros for synced bytes. The monitor probes it.
func (s *Set) ListForProof() (usable []*Disk, hasAllDisks bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usable = s.filterDisks((*Disk).isUsable)
	return usable, s.hasAllDisks() && !slices.ContainsFunc(usable, func(d *Disk) bool { return d.failureCount > 0 })
}

// Find returns the disk with this ID, or nil.
func (s *Set) Find(id string) *Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findDisk(id)
}

// findDisk needs the mutex.
func (s *Set) findDisk(id diskID) *Disk {
	if index := slices.IndexFunc(s.disks, func(d *Disk) bool { return d.ID == id }); index >= 0 && id != "" {
		return s.disks[index]
	}
	return nil
}

var errInProgress = errors.New("write did not complete")

// RunOnDisks calls action for all disks in parallel. It stops waiting for a disk that
// hangs, which stays unusable until that call returns. The whole action counts as one operation of its disk.
func (s *Set) RunOnDisks(disks []*Disk, action func(*Disk) error) (results []error) {
	return s.RunOnPromptDisks(disks, action, platform.NoTimeout, false)
}

// RunOnPromptDisks is RunOnDisks for an action that needs only one disk. After timeout, it stops
// waiting for the others once one has succeeded, or at once if hasSucceeded is true. Their actions go on.
func (s *Set) RunOnPromptDisks(disks []*Disk, action func(*Disk) error, timeout time.Duration, hasSucceeded bool) (results []error) {
	isFinished := s.startOnDisks(disks, action, func(d *Disk) { s.withMutex(d.beginOperation) }, (*Disk).endOperation, &results)
	if !s.waitUntil(timeout, isFinished) && !hasSucceeded {
		s.waitUntil(platform.NoTimeout, func() bool { return isFinished() || slices.Contains(results, nil) })
	}
	return results
}

// RunTask is RunOnDisks for an action that also waits for locks, peers or other disks. Only its calls to d can show a hang.
func (s *Set) RunTask(d *Disk, action func() error) error {
	var results []error
	s.waitUntil(platform.NoTimeout, s.startOnDisks([]*Disk{d}, func(*Disk) error { return action() }, (*Disk).beginTask, (*Disk).endTask, &results))
	return results[0]
}

// startOnDisks calls begin before each action, and end with the mutex held after it. isFinished needs
// the mutex, updates results, and reports whether each action has ended or its disk hangs.
func (s *Set) startOnDisks(disks []*Disk, action func(*Disk) error, begin, end func(*Disk), results *[]error) (isFinished func() bool) {
	pending := slices.Repeat([]error{errInProgress}, len(disks))
	for index, d := range disks {
		s.tasks.Start(func() {
			begin(d)
			err := action(d)
			s.withMutex(func() {
				end(d)
				pending[index] = err
				s.changed.Broadcast()
			})
		})
	}
	return func() bool {
		*results = slices.Clone(pending)
		for index, d := range disks {
			if errors.Is(pending[index], errInProgress) && !d.isHung && !s.isStopped {
				return false
			}
		}
		return true
	}
}
