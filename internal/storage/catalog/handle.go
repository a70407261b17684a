package catalog

import (
	"fmt"
	"iter"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// A rebuild takes hours on a full server, so a read of the catalog must fail
// readAttemptCount times, RetryDelay apart, to start one.
const (
	readAttemptCount = 5
	RetryDelay       = 250 * time.Millisecond
	// Each sync costs a compaction, whatever its size.
	minSyncInterval = 2 * time.Second
)

// Handle is an open catalog. A failed one is never used again.
type Handle struct {
	Directory string
	// Generation is positive, and higher for each catalog that a Manager opens.
	Generation uint32
	// IsLoaded is true if an earlier process filled it.
	IsLoaded bool

	manager *Manager
	catalog Catalog
	disk    *disk.Disk

	// Manager.mutex guards the fields below.
	userCount int
	// isComplete is true once it has every extent that is not indexed in RAM.
	isComplete bool
	isFailed   bool
	// isIntact is true if it was filled, and has failed only because its disk is full.
	isIntact bool
	// isSuspect is true while a failed read is repeated.
	isSuspect bool
	// isSyncLimited is true for minSyncInterval after a sync of SyncSoon. isSyncDue requests another one then.
	isSyncLimited, isSyncDue bool
}

func (h *Handle) isReady() bool { return h != nil && h.isComplete && !h.isFailed }

// IsFailed reports whether h must be replaced. A rebuild starts only after it is true.
func (h *Handle) IsFailed() bool {
	h.manager.mutex.Lock()
	defer h.manager.mutex.Unlock()
	return h.isFailed
}

// IsOnArchiveDisk reports whether the disk of h has been turned into an archive disk.
func (h *Handle) IsOnArchiveDisk() bool { return h.disk.IsArchive }

// Release ends a use that Acquire or AcquireReady began.
func (h *Handle) Release() {
	h.manager.withMutex(func() {
		h.userCount--
		if h.isFailed {
			h.manager.released.Broadcast()
		}
	})
}

// NewIterator is that of Catalog. The caller passes a read that fails to Suspect.
func (h *Handle) NewIterator() (index.Iterator, error) { return h.catalog.NewIterator() }

// NewObjectIterator is that of Catalog.
func (h *Handle) NewObjectIterator(selection *index.ObjectSelection) (index.Iterator, error) {
	return h.catalog.NewObjectIterator(selection)
}

// Insert is that of Catalog. An error can fail h, and rows may then still be in use.
func (h *Handle) Insert(rows iter.Seq2[[]byte, []byte]) error {
	if h.IsFailed() {
		return ErrNotReady
	}
	return h.checkError(filesystem.RunDetached(h.disk.Queue, func() error { return h.catalog.Insert(rows) }))
}

// Sync is that of Catalog. An error can fail h.
func (h *Handle) Sync() error {
	return h.checkError(filesystem.RunDetached(h.disk.Queue, h.catalog.Sync))
}

// SyncSoon is Sync at most once in minSyncInterval. The calls in between return at once, and share a sync at its end.
func (h *Handle) SyncSoon() error {
	var wasLimited bool
	h.manager.withMutex(func() {
		wasLimited = h.isSyncLimited
		h.isSyncLimited, h.isSyncDue = true, wasLimited
	})
	if wasLimited {
		return nil
	}
	defer h.manager.config.Tasks.Start(h.runDueSyncs)
	return h.Sync()
}

// runDueSyncs returns after an interval without a call of SyncSoon, or once h has failed.
func (h *Handle) runDueSyncs() {
	m := h.manager
	for isDue := true; isDue && m.config.Tasks.Sleep(minSyncInterval); {
		m.withMutex(func() {
			isDue = h.isSyncDue && !h.isFailed
			h.isSyncLimited, h.isSyncDue = isDue, false
			if isDue {
				h.userCount++
			}
		})
		if isDue {
			err := h.Sync()
			m.withMutex(func() { h.isSyncDue = h.isSyncDue || err != nil })
			h.Release()
		}
	}
}

// Suspect repeats a failed read in the background, and fails h if the error lasts.
func (h *Handle) Suspect(read func() error) {
	m := h.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if h.isSuspect {
		return
	}
	h.isSuspect = true
	h.userCount++
	m.config.Tasks.Start(func() {
		defer h.Release()
		_ = h.checkError(m.repeatRead(read)) // The failed lookup has returned it.
		m.withMutex(func() { h.isSuspect = false })
	})
}

// checkError returns err, which fails the catalog unless the process lacks resources or
// the disk is full. The catalog then gets the main reserve's space, and after that moves to
// another disk if one has space.
func (h *Handle) checkError(err error) error {
	if err == nil || filesystem.IsResourceShortage(err) {
		return err
	}
	config := &h.manager.config
	if filesystem.IsNoSpace(err) && (h.disk.HasMainReserve() || !config.Disks.HasAlternative(h.disk)) {
		config.Tasks.Start(h.disk.ReleaseMainReserve)
	} else {
		h.Fail(err)
	}
	return fmt.Errorf("catalog %s: %w", h.Directory, err)
}

// Fail starts a rebuild, unless h is still being filled: then the task that fills it notices.
func (h *Handle) Fail(cause error) {
	h.manager.withMutex(func() { h.manager.failHandle(h, cause) })
}
