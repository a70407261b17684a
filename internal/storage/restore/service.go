// Package restore gives extents new bytes or new files. It repairs segments and packs in place or by a copy, receives packs
// from peers, salvages gaps, and replaces extents for the archiver. Its sources are the valid local bytes, the copies that a
// caller fetches, and the local files that no extent uses.
//
// Each operation locks its extents, makes the new bytes durable, commits them in extent.Table, and only then gives the old files to reclaim.Reclaimer.
//
// Lock order: Service.supplementLock, an entry of Service.incomingPacks, the locks of an extent and of its log, Service.mutex, the mutex of extent.Table.
// Service.mutex is never held during I/O.
package restore

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/reclaim"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// Config holds the dependencies of a Service.
type Config struct {
	// SegmentBytes is that of storage.Config.
	SegmentBytes uint64

	Runtime   platform.Runtime
	Logger    *slog.Logger
	Disks     *disk.Set
	Catalog   *catalog.Manager
	Files     *segment.FileCache
	Packs     *packfile.Accessor
	Extents   *extent.Table
	Reclaimer *reclaim.Reclaimer

	// FindCommitted must not block.
	FindCommitted func(cluster.EpochID) extent.CommittedLength
	// DiscardCatalog starts a rebuild of the catalog.
	DiscardCatalog func(cause error) error
	// WaitForLogSpace precedes each step of a salvage.
	WaitForLogSpace func()
	// CountArchiveJobs returns the number of the archiver's jobs on a disk. It must not block.
	CountArchiveJobs func(*disk.Disk) int
}

// Service is safe for concurrent use.
type Service struct {
	config Config

	// supplements is copied on write. supplementLock is held for a scan. staleSupplements has the pack.ID of each one that needs another.
	supplements      atomic.Pointer[[]*supplement]
	supplementLock   platform.Lock
	staleSupplements sync.Map

	// mutex guards the fields below.
	mutex sync.Mutex
	// incomingPacks are being received or repaired. changed announces the end of one.
	incomingPacks []*incomingPack
	changed       platform.Condition
	// recheckTimes has the extents in which clearIntactBatches has recently found no intact batch.
	recheckTimes map[*extent.Extent]time.Time
}

// New does no I/O.
func New(config Config) *Service {
	return &Service{config: config, recheckTimes: map[*extent.Extent]time.Time{}}
}

// withMutex calls action with the mutex held.
func (s *Service) withMutex(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}
