package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

const namePrefix = "catalog-"

// Config holds the dependencies of a Manager.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Tasks   *task.Group
	Disks   *disk.Set
	Open    Opener
	// Fill inserts every row into the empty catalog of a rebuild. It is called without a lock.
	Fill func(*Handle) error
	// Retain reads an intact catalog before it is replaced because its disk is full. It is called without a lock.
	Retain func(*Handle)
}

// Manager owns the current catalog, and replaces it when it fails. It is safe for
// concurrent use. With its mutex held it only queries Disks and starts tasks, so methods
// that do no I/O may be called with the mutex of the disks' owner.
type Manager struct {
	config Config

	mutex sync.Mutex
	// released announces the end of a use of a failed handle.
	released    platform.Condition
	current     *Handle
	openedCount uint32
}

// NewManager does no I/O. Load or Create must follow, and then FinishRecovery.
func NewManager(config Config) *Manager { return &Manager{config: config} }

// Close closes the current catalog. Every task must have ended.
func (m *Manager) Close() error {
	var handle *Handle
	m.withMutex(func() {
		handle = m.current
		m.current = nil
	})
	if handle == nil {
		return nil
	}
	return handle.catalog.Close()
}

func (m *Manager) withMutex(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

// IsReady reports whether the current catalog is complete and has not failed.
func (m *Manager) IsReady() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current.isReady()
}

// Acquire returns the current catalog, which may still be incomplete, or ErrNotReady.
func (m *Manager) Acquire() (*Handle, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current == nil || m.current.isFailed {
		return nil, ErrNotReady
	}
	m.current.userCount++
	return m.current, nil
}

// AcquireReady returns the current catalog if IsReady, and otherwise nil.
func (m *Manager) AcquireReady() *Handle {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.current.isReady() {
		return nil
	}
	m.current.userCount++
	return m.current
}

// FailOnDisk fails the current catalog if it is on d, which has become unusable.
func (m *Manager) FailOnDisk(d *disk.Disk) {
	m.withMutex(func() {
		if m.current != nil && m.current.disk == d {
			m.failHandle(m.current, fmt.Errorf("disk %s failed or was declared lost", d.ID))
		}
	})
}

// failHandle needs the mutex.
func (m *Manager) failHandle(handle *Handle, cause error) {
	if !handle.isFailed {
		handle.isIntact = filesystem.IsNoSpace(cause) && (handle.isComplete || handle.IsLoaded)
	}
	if handle.isReady() {
		m.startRebuild(handle, cause)
	}
	handle.isFailed = true
}

func (m *Manager) startRebuild(failed *Handle, cause error) {
	m.config.Logger.Error("rebuilding the catalog", "path", failed.Directory, "error", cause)
	m.config.Tasks.Start(func() { m.config.Tasks.RetryUntilStopped("catalog rebuild failed", m.rebuild) })
}

// repeatRead calls read until it succeeds or its error counts as lasting. An
// attempt that lacked descriptors or memory does not count.
func (m *Manager) repeatRead(read func() error) error {
	for failureCount := 0; ; {
		err := read()
		if !filesystem.IsResourceShortage(err) {
			failureCount++
		}
		if err == nil || failureCount == readAttemptCount {
			return err
		}
		m.config.Logger.Warn("reading the catalog failed", "error", err)
		if !m.config.Tasks.Sleep(RetryDelay) {
			return err
		}
	}
}

// Load opens the catalog that the identity files name and passes it to read, repeatedly if that fails.
func (m *Manager) Load(read func(*Handle) error) (*Handle, error) {
	location := m.config.Disks.CatalogLocation()
	d := m.config.Disks.Find(location.DiskID)
	if d == nil || !d.IsUsable() {
		return nil, fmt.Errorf("disk %q of the catalog is not usable", location.DiskID)
	}
	var handle *Handle
	err := m.repeatRead(func() (err error) {
		if handle == nil {
			handle, err = m.open(d, location.Name)
		}
		if err != nil {
			return err
		}
		m.withMutex(func() { handle.IsLoaded = true })
		return read(handle)
	})
	return handle, err
}

// Create deletes every catalog and opens an empty one. If that is impossible it returns a
// failed handle, which FinishRecovery replaces.
func (m *Manager) Create() *Handle {
	handle, err := disk.RetryTransient(m.create)
	if err != nil {
		m.config.Logger.Error("starting without a catalog", "error", err)
		return &Handle{manager: m, isFailed: true}
	}
	return handle
}

// FinishRecovery lets lookups use the handle that recovery has filled, or starts a rebuild if it failed.
func (m *Manager) FinishRecovery(handle *Handle) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if handle.isFailed {
		m.startRebuild(handle, errors.New("catalog failed during recovery"))
		return
	}
	handle.isComplete = true
	handle.userCount++
	m.config.Tasks.Start(func() {
		defer handle.Release()
		_ = handle.Sync() // It only shortens the next recovery.
	})
}

// open makes the catalog called name on d the current one.
func (m *Manager) open(d *disk.Disk, name string) (_ *Handle, err error) {
	handle := &Handle{Directory: filepath.Join(d.Path, name), manager: m, disk: d}
	// RunRead would take the slow open of a large catalog for a hang.
	handle.catalog, err = filesystem.OpenDetached(d.Queue.RunCall, func() (Catalog, error) {
		return m.config.Open(handle.Directory, d.Queue, func(err error) { _ = handle.checkError(err) })
	})
	if filesystem.IsNoSpace(err) {
		d.ReleaseMainReserve()
	}
	if err != nil {
		return nil, fmt.Errorf("open catalog %s: %w", handle.Directory, err)
	}
	m.withMutex(func() {
		m.openedCount++
		handle.Generation = m.openedCount
		m.current = handle
	})
	return handle, nil
}

func (m *Manager) create() (*Handle, error) {
	disks := m.config.Disks
	var previous *Handle
	m.withMutex(func() {
		previous = m.current
		m.current = nil
		if previous != nil {
			previous.isFailed = true
			m.config.Tasks.Start(func() { m.discard(previous) })
		}
	})
	var selected *disk.Disk
	var keptDirectory string
	if previous != nil {
		selected = disks.SelectAlternative(previous.disk)
		keptDirectory = previous.Directory
	}
	if selected == nil {
		selected = disks.Select(0)
	}
	if selected == nil {
		return nil, disk.ErrNoDisk
	}
	if err := selected.CheckWritable(); err != nil {
		return nil, err
	}
	for _, d := range disks.ListUsable() {
		removeAllExcept(d, keptDirectory)
	}
	name := fmt.Sprintf("%s%016x", namePrefix, m.config.Runtime.Uint64())
	if err := disks.SaveCatalogLocation(disk.CatalogLocation{DiskID: selected.ID, Name: name}); err != nil {
		return nil, err
	}
	return m.open(selected, name)
}

// RemoveAll deletes the catalogs on d, none of which is open.
func RemoveAll(d *disk.Disk) { removeAllExcept(d, "") }

func removeAllExcept(d *disk.Disk, keptDirectory string) {
	names, _ := disk.ConfirmListing(d, func() ([]string, error) { return d.FileSystem.List(d.Path) }) // A catalog that stays is never opened.
	for _, name := range names {
		if path := filepath.Join(d.Path, name); strings.HasPrefix(name, namePrefix) && path != keptDirectory {
			_ = d.FileSystem.Remove(path)
		}
	}
}

// discard closes and deletes a failed catalog after its last use.
func (m *Manager) discard(handle *Handle) {
	m.withMutex(func() {
		m.released.WaitUntil(m.config.Runtime, &m.mutex, platform.NoTimeout, func() bool { return handle.userCount == 0 })
	})
	handle.disk.Queue.WaitForAbandonedCalls()
	if err := errors.Join(handle.catalog.Close(), handle.disk.FileSystem.Remove(handle.Directory)); err != nil {
		m.config.Logger.Warn("discarding a catalog failed", "path", handle.Directory, "error", err)
	}
}

// rebuild fills a new catalog while the store runs.
func (m *Manager) rebuild() error {
	var intact *Handle
	m.withMutex(func() {
		if m.current != nil && m.current.isIntact {
			intact = m.current
		}
	})
	if intact != nil {
		m.config.Retain(intact)
	}
	handle, err := m.create()
	if err != nil {
		return err
	}
	if err := m.config.Fill(handle); err != nil {
		return err
	}
	if err := handle.Sync(); err != nil && !filesystem.IsNoSpace(err) {
		return err
	}
	// A disk that fails after this check reaches FailOnDisk, which waits for the mutex.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	handle.isComplete = !handle.isFailed && handle.disk.IsUsable()
	if !handle.isComplete {
		return fmt.Errorf("catalog %s failed while it was filled", handle.Directory)
	}
	return nil
}
