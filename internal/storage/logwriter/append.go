package logwriter

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// maxOpenSegments leaves one for the live log beside the concurrent transfers of repair.
const maxOpenSegments = 20

// Request is one call of Append.
type Request struct {
	// Batches are verified, consecutive batches of one log, at least one. Their Bytes are aligned, and their Entries are retained.
	Batches []*batch.Batch
	Class   diskqueue.Class
	// MarginBytes of a disk's space stay free.
	MarginBytes uint64
	// IsLiveLog allows the use of a spare file, which a short copy would waste.
	IsLiveLog bool
}

// Append stores the batches that have no extent. After an error it tries again in a new segment, never in the same one.
// Calls run concurrently unless their ranges of one log overlap or are adjacent.
func (w *Writer) Append(request Request) error {
	written := rangeset.Range{Start: request.Batches[0].Offset, End: request.Batches[len(request.Batches)-1].Range().End}
	indexed, lock := w.Owner.LockRange(request.Batches[0].Log, written)
	defer lock.ReleaseRange(written)
	for failureCount := 0; len(request.Batches) > 0; {
		count, err := w.appendToSegment(request, indexed)
		if err != nil {
			failureCount++
			if failureCount == disk.AttemptCount || errors.Is(err, ErrNoSpace) {
				return err
			}
		}
		request.Batches = request.Batches[count:]
	}
	return nil
}

// appendToSegment stores or skips the first count batches with one write and one sync.
func (w *Writer) appendToSegment(request Request, indexed rangeset.Set) (count int, err error) {
	if w.Tasks.IsStopped() {
		return 0, ErrClosed
	}
	if indexed.Contains(request.Batches[0].Range()) {
		return 1, nil
	}
	var open *openSegment
	var idle []*openSegment
	w.withMutex(func() { open, idle = w.reserveSegment(request) })
	for _, previous := range idle {
		w.withOwnerMutex(func() { w.finishClose(previous) })
	}
	if open == nil {
		return 0, ErrNoSpace
	}
	batches := request.Batches[:w.countFittingBatches(open, request.Batches, indexed)]
	sizeBytes := batches[len(batches)-1].Range().End - open.end
	err = open.Disk.TrackWrite(request.Class, sizeBytes, func() error { return w.writeAndSync(open, batches) })
	if err != nil {
		w.abandonSegment(open, err)
		return 0, err
	}
	w.publishBatches(open, batches, request.IsLiveLog)
	return len(batches), nil
}

// withOwnerMutex calls action with Owner.Mutex held.
func (w *Writer) withOwnerMutex(action func()) {
	w.Owner.Mutex.Lock()
	defer w.Owner.Mutex.Unlock()
	action()
}

// publishBatches ends the write of batches, which open has synced.
func (w *Writer) publishBatches(open *openSegment, batches []*batch.Batch, isLiveLog bool) {
	growth := Growth{
		Segment: open.Segment, End: batches[len(batches)-1].Range().End, Index: open.index,
		IsFirst: open.isEmpty(), OverwritesSpare: open.overwritesSpare(),
	}
	for _, b := range batches {
		if open.index.Enqueue(b) {
			w.Tasks.Start(open.index.IndexQueued)
		}
		growth.Watermark = max(growth.Watermark, b.Watermark)
	}
	w.withOwnerMutex(func() {
		w.Owner.OnGrowth(growth)
		var isClosing bool
		w.withMutex(func() {
			if isLiveLog {
				w.recordLiveWrite(open.Disk, growth.End-open.end)
			}
			w.latestDisks[open.Log] = open.Disk
			open.end = growth.End
			open.isWriting = false
			open.isClosing = open.isClosing || w.isSegmentFull(open, open.end, open.index.Size())
			isClosing = open.isClosing
		})
		if isClosing {
			w.finishClose(open)
		}
	})
}

// abandonSegment ends the write to open that failed with cause, and closes open.
func (w *Writer) abandonSegment(open *openSegment, cause error) {
	w.Logger.Warn("segment write failed", "path", open.Path(), "error", cause)
	if open.isEmpty() {
		_ = open.Disk.FileSystem.Remove(open.Path()) // Recovery ignores what is not valid in it.
	}
	w.withMutex(func() {
		open.isClosing, open.hasFailedWrite = true, true
		if !open.isEmpty() {
			w.spares.failedSegments[open.Segment] = true
		}
	})
	w.withOwnerMutex(func() { w.finishClose(open) })
	if filesystem.IsNoSpace(cause) {
		open.Disk.RefreshSpace()
	}
}

// isSegmentFull reports whether open takes no batch after the log offset end.
func (w *Writer) isSegmentFull(open *openSegment, end uint64, indexSize index.Size) bool {
	// A segment that ends with its pack can be deleted as soon as that is recorded.
	endsPack := w.Disks.HasArchive() && end >= pack.FindWindowEnd(open.Start, w.PackBytes)
	return end-open.Start >= cmp.Or(open.spare.CapacityBytes, w.SegmentBytes) || indexSize.Reaches(w.MaxIndexSize) || endsPack
}

// countFittingBatches returns the number of leading batches that open takes.
func (w *Writer) countFittingBatches(open *openSegment, batches []*batch.Batch, indexed rangeset.Set) int {
	indexSize := open.index.Size()
	for count, next := range batches {
		if indexed.Contains(next.Range()) || w.isSegmentFull(open, next.Offset, indexSize) || !open.fits(next) {
			return count
		}
		indexSize = indexSize.Add(index.EstimateMaxSize(next.Entries))
	}
	return len(batches)
}

// reserveSegment needs the mutex. It returns the segment for the first batch with isWriting set, or nil
// if no disk has space. The caller must call finishClose for idle.
func (w *Writer) reserveSegment(request Request) (current *openSegment, idle []*openSegment) {
	first := request.Batches[0]
	requiredBytes := request.Batches[len(request.Batches)-1].Range().End - first.Offset + request.MarginBytes
	for _, open := range w.segments {
		if open.Log == first.Log && open.end == first.Offset && !open.isClosing {
			current = open
		}
	}
	if current != nil {
		keepsFile, hasSpace := w.Disks.SelectForAppend(current.Disk, requiredBytes)
		if !hasSpace {
			return nil, nil
		}
		if !keepsFile || !current.fits(first) {
			idle = current.beginClose(idle)
			current = nil
		}
	}
	if request.IsLiveLog {
		if spare, isFound := w.takeSpare(first, current); isFound {
			if current != nil {
				idle = current.beginClose(idle)
			}
			current, idle = w.addSegment(segment.Segment{Disk: spare.Disk, Log: first.Log, Start: first.Offset, ID: spare.ID}, idle)
			current.spare = spare
		}
	}
	if current == nil {
		d := w.selectDisk(request.Class, requiredBytes)
		if d == nil {
			return nil, idle
		}
		current, idle = w.addSegment(segment.New(w.Runtime, d, first.Log, first.Offset, 0), idle)
	}
	w.segments = append(slices.DeleteFunc(w.segments, func(open *openSegment) bool { return open == current }), current)
	current.isWriting = true
	return current, idle
}

// selectDisk needs the mutex. It spreads the transfers of repair, each of which can occupy a disk.
func (w *Writer) selectDisk(class diskqueue.Class, requiredBytes uint64) *disk.Disk {
	if class != diskqueue.Repair {
		return w.Disks.Select(requiredBytes)
	}
	segmentCounts := map[*disk.Disk]int{}
	for _, open := range w.segments {
		if !open.isClosing {
			segmentCounts[open.Disk]++
		}
	}
	return w.Disks.SelectLeastLoaded(requiredBytes, segmentCounts)
}

// addSegment needs the mutex. It closes the least recently written segment if maxOpenSegments are open.
func (w *Writer) addSegment(g segment.Segment, idle []*openSegment) (*openSegment, []*openSegment) {
	others := slices.DeleteFunc(slices.Clone(w.segments), func(open *openSegment) bool { return open.isClosing })
	if len(others) >= maxOpenSegments {
		idle = others[0].beginClose(idle)
	}
	open := &openSegment{Segment: g, index: index.NewBuilder(g.Log, g.Start), end: g.Start}
	w.segments = append(w.segments, open)
	return open, idle
}
