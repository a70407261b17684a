// Package logwriter appends batches to segments. It selects each segment's disk and file, writes and syncs it,
// decides when it is closed, and prepares the spare files that the live log overwrites. Its owner keeps the extents.
//
// Lock order: the lock of Owner.LockRange, Owner.Mutex, Writer.mutex, the mutex of disk.Set. Only the first is held during a write.
package logwriter

import (
	"log/slog"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangelock"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

var (
	// ErrNoSpace reports that no disk has space outside its reserve.
	ErrNoSpace = disk.ErrNoSpace
	// ErrClosed reports that Config.Tasks is stopped.
	ErrClosed = task.ErrStopped
)

// Config holds the dependencies of a Writer. storage.Config describes the sizes.
type Config struct {
	SegmentBytes, PackBytes uint64
	// MaxIndexSize is the size of its index at which a segment is closed.
	MaxIndexSize index.Size

	Runtime platform.Runtime
	Logger  *slog.Logger
	Tasks   *task.Group
	Disks   *disk.Set
	Owner   Owner

	// HasSlowLogDisk reports whether the test at the start found a disk that syncs like a hard disk. It takes no lock.
	HasSlowLogDisk func() bool
}

// Owner keeps the extents, of which each open segment with a synced batch has one.
type Owner struct {
	// Mutex is held during OnGrowth and OnClose.
	Mutex sync.Locker
	// LockRange acquires r in lock, and then returns the ranges of log that have an extent. Until r is released, only OnGrowth changes those in r.
	LockRange func(log cluster.EpochID, r rangeset.Range) (indexed rangeset.Set, lock *rangelock.Lock)
	// OnGrowth follows each sync.
	OnGrowth func(Growth)
	// OnClose is the last call for g, which may have had no Growth. hasFailedWrite is true if its file may have a part of another write after its last Growth.
	OnClose func(g segment.Segment, hasFailedWrite bool)
}

// Growth states that Segment has synced batches up to the log offset End.
type Growth struct {
	Segment segment.Segment
	End     uint64
	// Watermark is the highest one in the headers of the new batches.
	Watermark uint64
	// Index is the same for each Growth of a segment.
	Index *index.Builder
	// IsFirst is true for the first Growth of a segment.
	IsFirst bool
	// OverwritesSpare is true if old content follows End in the file.
	OverwritesSpare bool
}

// Writer holds the open segments of one store. It is safe for concurrent use.
type Writer struct {
	Config

	// mutex guards the fields below and the mutable fields of each openSegment.
	mutex sync.Mutex
	// changed wakes the task that writes a file of zeros.
	changed platform.Condition
	// segments are least recently written first. One stays until OnClose.
	segments []*openSegment
	// latestDisks has the disk of each log's latest synced write.
	latestDisks map[cluster.EpochID]*disk.Disk
	spares      spareState
}

// New does no I/O.
func New(config Config) *Writer {
	return &Writer{
		Config: config, latestDisks: map[cluster.EpochID]*disk.Disk{},
		spares: spareState{failedSegments: map[segment.Segment]bool{}, recycledEnds: map[cluster.EpochID]uint64{}},
	}
}

// withMutex calls action with the mutex held.
func (w *Writer) withMutex(action func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	action()
}

// hasSegment reports whether isSelected is true for one of w.segments.
func (w *Writer) hasSegment(isSelected func(*openSegment) bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.segments, isSelected)
}

// IsOpen reports whether g takes more batches, or IsOverwriting is true.
func (w *Writer) IsOpen(g segment.Segment) bool {
	return w.hasSegment(func(open *openSegment) bool { return open.Segment == g && (!open.isClosing || open.overwritesSpare()) })
}

// IsOverwriting reports whether g is in a spare file, and OnClose has yet to be called for it.
func (w *Writer) IsOverwriting(g segment.Segment) bool {
	return w.hasSegment(func(open *openSegment) bool { return open.Segment == g && open.overwritesSpare() })
}

// HasClosingSegment reports whether a segment on d takes no more batches, and OnClose has yet to be called for it.
func (w *Writer) HasClosingSegment(d *disk.Disk) bool {
	return w.hasSegment(func(open *openSegment) bool { return open.Disk == d && open.isClosing })
}

// ListOverwriters returns the segments in spare files that take more batches.
func (w *Writer) ListOverwriters() (segments []segment.Segment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, open := range w.segments {
		if open.overwritesSpare() && !open.isClosing {
			segments = append(segments, open.Segment)
		}
	}
	return segments
}

// FindLatestDisk returns the disk of the latest write of log that w has synced, or nil.
func (w *Writer) FindLatestDisk(log cluster.EpochID) *disk.Disk {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.latestDisks[log]
}

// CloseSegments needs Owner.Mutex. It calls OnClose for the selected segments, except that a write in progress does so when it ends.
func (w *Writer) CloseSegments(isSelected func(segment.Segment) bool) {
	var idle []*openSegment
	w.withMutex(func() {
		for _, open := range w.segments {
			if !open.isClosing && isSelected(open.Segment) {
				idle = open.beginClose(idle)
			}
		}
	})
	for _, open := range idle {
		w.finishClose(open)
	}
}

// finishClose needs Owner.Mutex. Its caller has closed open while that was idle, or has made the last write.
func (w *Writer) finishClose(open *openSegment) {
	if open.file != nil {
		_ = open.file.Close() // Everything that is held was synced.
	}
	w.withMutex(func() {
		w.segments = slices.DeleteFunc(w.segments, func(other *openSegment) bool { return other == open })
	})
	w.Owner.OnClose(open.Segment, open.hasFailedWrite)
}
