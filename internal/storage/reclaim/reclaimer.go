// Package reclaim deletes the files of a log that no extent uses, once it has verified another copy of their
// whole range. Nothing else in the store deletes a file that has had a synced batch.
//
// Lock order: the locks of package extent, Reclaimer.mutex. Nothing is called with the latter held.
package reclaim

import (
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/logwriter"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// A pass lists every log directory, so it follows start-up and is then rare.
const (
	firstReclamationDelay = 10 * time.Second
	reclamationInterval   = 6 * time.Hour
	// The archiver depends on the space of its leftovers, so their directories are examined more often.
	pendingReclamationInterval = 2 * time.Second
)

// Config holds the dependencies of a Reclaimer.
type Config struct {
	Logger  *slog.Logger
	Tasks   *task.Group
	Disks   *disk.Set
	Catalog *catalog.Manager
	Files   *segment.FileCache
	Extents *extent.Table
	Writer  *logwriter.Writer
	// FindCommitted is called without a lock, and only after EnableRequests.
	FindCommitted func(cluster.EpochID) extent.CommittedLength
}

// Reclaimer is safe for concurrent use.
type Reclaimer struct {
	Config
	takesRequests atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending holds the directories with files that should be examined again soon.
	pending []logDirectory
	// claimCounts has the files that are being written or installed.
	claimCounts map[segment.Segment]int
}

// logDirectory is the directory of one log on one disk.
type logDirectory struct {
	disk *disk.Disk
	log  cluster.EpochID
}

// New does no I/O.
func New(config Config) *Reclaimer {
	return &Reclaimer{Config: config, claimCounts: map[segment.Segment]int{}}
}

// Start begins the periodic passes over all disks. It follows recovery.
func (c *Reclaimer) Start() { c.Tasks.Start(c.runPasses) }

// EnableRequests must be called once if the store archives. Until then, Request does nothing.
func (c *Reclaimer) EnableRequests() {
	c.takesRequests.Store(true)
	c.Tasks.Start(c.runRequests)
}

// Request has the directory of log on d examined within pendingReclamationInterval. It does not block.
func (c *Reclaimer) Request(d *disk.Disk, log cluster.EpochID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if directory := (logDirectory{d, log}); c.takesRequests.Load() && !slices.Contains(c.pending, directory) {
		c.pending = append(c.pending, directory)
	}
}

// Claim keeps file, which no extent may use yet, until the matching Release. It reports whether that is its only claim.
func (c *Reclaimer) Claim(file segment.Segment) (isExclusive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimCounts[file]++
	return c.claimCounts[file] == 1
}

// Release ends one Claim of file.
func (c *Reclaimer) Release(file segment.Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimCounts[file]--
	if c.claimCounts[file] <= 0 {
		delete(c.claimCounts, file)
	}
}

func (c *Reclaimer) isClaimed(file segment.Segment) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.claimCounts[file] > 0
}

func (c *Reclaimer) takeRequests() []logDirectory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending := c.pending
	c.pending = nil
	return pending
}

func (c *Reclaimer) runRequests() {
	for c.Tasks.Sleep(pendingReclamationInterval) {
		for _, directory := range c.takeRequests() {
			c.ReclaimLog(directory.disk, directory.log, VerifiedCopies{})
		}
	}
}

// runPasses deletes the segments that no extent uses: those of an interrupted
// restore, and those that were replaced while their disk was missing or had failed.
func (c *Reclaimer) runPasses() {
	for delay := firstReclamationDelay; c.Tasks.Sleep(delay); delay = reclamationInterval {
		for _, d := range c.Disks.ListUsable() {
			names, _ := d.FileSystem.List(filepath.Join(d.Path, segment.LogsDirectory)) // The next pass tries again.
			for _, name := range names {
				if log, isValid := segment.ParseLogName(name); isValid {
					c.ReclaimLog(d, log, VerifiedCopies{})
				}
			}
		}
	}
}
