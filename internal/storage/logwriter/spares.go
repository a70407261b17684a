package logwriter

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A sync over written blocks needs no commit of the filesystem's journal, so the live log overwrites spare
// files: the segments that the archiver frees, or else files of zeros. See journal/log-reuse.md.
const (
	// The spare files hold at most maxSparePacks of log. Ingest takes about three before the archiver frees the first.
	maxSparePacks = 4
	// A freed segment is deleted if a reader keeps it open for unpinTimeout.
	unpinTimeout  = 2 * time.Second
	unpinInterval = 10 * time.Millisecond
)

var errSpareReleased = errors.New("the spare file is not needed, or its disk has failed or needs the space")

// spareState is guarded by Writer.mutex.
type spareState struct {
	// liveBytes were written to the live log since Open. No file of zeros starts or continues before they reach prewriteDueBytes.
	liveBytes, prewriteDueBytes uint64
	// The live log has had sampleWriteCount writes since liveBytes was sampleStartBytes. A sample
	// restarts only after half a file, so that a few writes do not decide how the next file is prepared.
	sampleStartBytes, sampleWriteCount uint64
	isPrewriting                       bool
	reusedSegmentCount                 uint64
	// failedSegments have had a write error, so nothing more may be written to their files.
	failedSegments map[segment.Segment]bool
	// recycledEnds has the highest end of a segment of each log that this process may have made a spare file.
	recycledEnds map[cluster.EpochID]uint64
}

// ReusedSegmentCount returns the number of segments that have started in a spare file.
func (w *Writer) ReusedSegmentCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.spares.reusedSegmentCount
}

// ForgetSegment follows the removal of the file of g.
func (w *Writer) ForgetSegment(g segment.Segment) {
	w.withMutex(func() { delete(w.spares.failedSegments, g) })
}

// computeSpareCapacity exceeds the length of a segment a little. A segment ends before the batch that
// does not fit, and the segments of a pack should not need one more file for the remainder.
func (w *Writer) computeSpareCapacity() uint64 {
	lengthBytes := w.SegmentBytes
	if w.Disks.HasArchive() {
		lengthBytes = min(lengthBytes, w.PackBytes)
	}
	return lengthBytes + min(lengthBytes/128, batch.MaxBytes/2)
}

// takeSpare returns a file for a live segment that starts with first. current is the
// open segment that could take first, or nil. It needs the mutex.
func (w *Writer) takeSpare(first *batch.Batch, current *openSegment) (spare disk.Spare, isFound bool) {
	// A batch that is written again could overwrite its own earlier copy, and recovery would trim it as old content.
	if current != nil && current.overwritesSpare() || first.Offset < w.spares.recycledEnds[first.Log] {
		return disk.Spare{}, false
	}
	spare, isFound = w.Disks.TakeSpare(func(spare disk.Spare) bool {
		endsSoon := w.Disks.HasArchive() && pack.FindWindowEnd(first.Offset, w.PackBytes)-first.Offset < spare.CapacityBytes/8
		// A growing file that runs to its end is recycled in turn, which makes up for the shortage that caused it.
		return uint64(len(first.Bytes)) <= spare.CapacityBytes && !endsSoon && (current == nil || spare.IsZeroed)
	})
	if isFound {
		w.spares.reusedSegmentCount++
	}
	return spare, isFound
}

// retiredSegment is a segment whose file has become spare, but is not prepared yet.
type retiredSegment struct {
	segment.Slice
	spare disk.Spare
}

// Recycler turns segments of one log directory into spare files. It is not safe for concurrent use.
type Recycler struct {
	writer  *Writer
	retired []retiredSegment
}

// NewRecycler returns a Recycler, whose last call must be Start.
func (w *Writer) NewRecycler() *Recycler { return &Recycler{writer: w} }

// Rename reports whether it has taken the file of old, which has exactly that range and is durably in a verified pack.
func (r *Recycler) Rename(old segment.Slice) (isRenamed bool) {
	spare, isRenamed := r.writer.renameToSpare(old)
	if isRenamed {
		r.retired = append(r.retired, retiredSegment{old, spare})
	}
	return isRenamed
}

// Start prepares the renamed files in the background.
func (r *Recycler) Start() {
	w, retired := r.writer, r.retired
	if len(retired) == 0 {
		return
	}
	d := retired[0].Segment.Disk
	w.Tasks.Start(func() {
		// Without the sync, a power loss could give an old name to the new content.
		err := errors.Join(w.Disks.EnableRecycling(d), d.Bind(diskqueue.Archive).SyncDirectory(retired[0].Segment.Directory()))
		for _, old := range retired {
			if err != nil {
				w.finishSpare(old.spare, err)
			} else {
				w.finishSpare(old.spare, w.recycleSegment(old))
			}
		}
	})
}

func (w *Writer) renameToSpare(old segment.Slice) (spare disk.Spare, isRenamed bool) {
	d := old.Segment.Disk
	var hasFailed bool
	w.withMutex(func() {
		w.spares.recycledEnds[old.Segment.Log] = max(w.spares.recycledEnds[old.Segment.Log], old.End)
		hasFailed = w.spares.failedSegments[old.Segment]
	})
	capacityBytes := w.computeSpareCapacity()
	spare = segment.NewSpare(w.Runtime, d, max(capacityBytes, old.Length()), false)
	// The rest of the file is filled with zeros, which must cost little.
	isSuitable := !old.Segment.IsPack() && old.Length() >= capacityBytes-capacityBytes/8 && old.Length() <= w.SegmentBytes+batch.MaxBytes
	if hasFailed || !isSuitable || w.Disks.SpareBytes() >= maxSparePacks*w.PackBytes || !spare.Register(old.Length()) {
		return spare, false
	}
	if err := spare.Create(func() error { return d.FileSystem.Rename(old.Segment.Path(), spare.Path()) }); err != nil {
		spare.Discard()
		return spare, false
	}
	return spare, true
}

func (w *Writer) recycleSegment(old retiredSegment) error {
	for waited := time.Duration(0); old.spare.Disk.Pins.Contains(old.Segment.ID); waited += unpinInterval {
		if waited >= unpinTimeout || !w.Tasks.Sleep(unpinInterval) {
			return fmt.Errorf("%s is still being read", old.Segment.Path())
		}
	}
	return w.newUnpacedWriter(old.spare).Recycle(old.Slice)
}

func (w *Writer) newUnpacedWriter(spare disk.Spare) segment.SpareWriter {
	return segment.SpareWriter{Spare: spare, AwaitTurn: func(sizeBytes uint64) error { return w.checkSpare(spare, sizeBytes) }}
}

// checkSpare records that spare has sizeBytes, and fails if its preparation should end.
func (w *Writer) checkSpare(spare disk.Spare, sizeBytes uint64) error {
	if w.Tasks.IsStopped() {
		return ErrClosed
	}
	if !spare.RecordSize(sizeBytes) {
		return errSpareReleased
	}
	return nil
}

// finishSpare follows the preparation of spare, which ended with err.
func (w *Writer) finishSpare(spare disk.Spare, err error) {
	if err == nil && spare.MarkReady() {
		return
	}
	if errors.Is(err, segment.ErrImitation) {
		w.Logger.Warn("a segment that imitates batches is not reused", "error", err)
	} else if err != nil && !errors.Is(err, ErrClosed) && !errors.Is(err, errSpareReleased) && !errors.Is(err, errors.ErrUnsupported) {
		w.Logger.Info("discarding a spare file", "path", spare.Path(), "error", err)
	}
	spare.Discard()
	spare.Disk.RefreshSpace()
}
