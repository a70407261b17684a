package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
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

// spareState is guarded by Store.mutex.
type spareState struct {
	// liveBytes were written to the live log since Open. No file of zeros starts or continues before they reach prewriteDueBytes.
	liveBytes, prewriteDueBytes uint64
	isPrewriting                bool
	// reusedSegmentCount is reported as Health.ReusedSegmentCount.
	reusedSegmentCount uint64
	// failedSegments have had a write error, so nothing more may be written to their files.
	failedSegments map[segment.Segment]bool
}

// computeSpareCapacity exceeds the length of a segment a little. A segment ends before the batch that
// does not fit, and the segments of a pack should not need one more file for the remainder.
func (s *Store) computeSpareCapacity() uint64 {
	lengthBytes := s.config.SegmentBytes
	if s.disks.HasArchive() {
		lengthBytes = min(lengthBytes, s.config.PackBytes)
	}
	return lengthBytes + min(lengthBytes/128, batch.MaxBytes/2)
}

// takeSpare returns a file for a live segment that starts with first. current is the
// open segment that could take first, or nil. It needs the mutex.
func (s *Store) takeSpare(first *batch.Batch, current *segmentWriter) (spare disk.Spare, isFound bool) {
	// A batch that is written again could overwrite its own earlier copy, and recovery would trim it as old content.
	if current != nil && current.overwritesSpare() || first.Offset < s.logs[first.Log].recycledEnd {
		return disk.Spare{}, false
	}
	spare, isFound = s.disks.TakeSpare(func(spare disk.Spare) bool {
		endsSoon := s.disks.HasArchive() && pack.FindWindowEnd(first.Offset, s.config.PackBytes)-first.Offset < spare.CapacityBytes/8
		// A growing file that runs to its end is recycled in turn, which makes up for the shortage that caused it.
		return uint64(len(first.Bytes)) <= spare.CapacityBytes && !endsSoon && (current == nil || spare.IsZeroed)
	})
	if isFound {
		s.spares.reusedSegmentCount++
	}
	return spare, isFound
}

// retiredSegment is a segment whose file has become spare, but is not prepared yet.
type retiredSegment struct {
	segment.Slice
	spare disk.Spare
}

// retireSegments recycles or deletes the files on d of extents, which are durably in a verified pack that is locked.
func (s *Store) retireSegments(d *disk.Disk, extents []summarizedExtent) {
	var retired []retiredSegment
	recycle := func(old segment.Slice) bool {
		spare, isRenamed := s.renameToSpare(old)
		if isRenamed {
			retired = append(retired, retiredSegment{old, spare})
		}
		return isRenamed
	}
	for _, e := range extents {
		if e.segment.Disk == d {
			replaced := segment.Slice{Range: e.Range, Segment: e.segment}
			s.removeIndex(replaced)
			s.removeSegment(replaced, recycle)
		}
	}
	if len(retired) == 0 {
		return
	}
	s.tasks.Start(func() {
		// Without the sync, a power loss could give an old name to the new content.
		err := errors.Join(s.disks.EnableRecycling(d), d.Bind(diskqueue.Archive).SyncDirectory(retired[0].Segment.Directory()))
		for _, old := range retired {
			if err != nil {
				s.finishSpare(old.spare, err)
			} else {
				s.finishSpare(old.spare, s.recycleSegment(old))
			}
		}
	})
}

func (s *Store) renameToSpare(old segment.Slice) (spare disk.Spare, isRenamed bool) {
	d := old.Segment.Disk
	var hasFailed bool
	s.withMutex(func() {
		table := s.logs[old.Segment.Log]
		table.recycledEnd = max(table.recycledEnd, old.End)
		hasFailed = s.spares.failedSegments[old.Segment]
	})
	capacityBytes := s.computeSpareCapacity()
	spare = segment.NewSpare(s.runtime, d, max(capacityBytes, old.Length()), false)
	// The rest of the file is filled with zeros, which must cost little.
	isSuitable := !old.Segment.IsPack() && old.Length() >= capacityBytes-capacityBytes/8 && old.Length() <= s.config.SegmentBytes+batch.MaxBytes
	if hasFailed || !isSuitable || s.disks.SpareBytes() >= maxSparePacks*s.config.PackBytes || !spare.Register(old.Length()) {
		return spare, false
	}
	if err := spare.Create(func() error { return d.FileSystem.Rename(old.Segment.Path(), spare.Path()) }); err != nil {
		spare.Discard()
		return spare, false
	}
	return spare, true
}

func (s *Store) recycleSegment(old retiredSegment) error {
	for waited := time.Duration(0); old.spare.Disk.Pins.Contains(old.Segment.ID); waited += unpinInterval {
		if waited >= unpinTimeout || !s.tasks.Sleep(unpinInterval) {
			return fmt.Errorf("%s is still being read", old.Segment.Path())
		}
	}
	return segment.SpareWriter{Spare: old.spare, AwaitTurn: func(sizeBytes uint64) error { return s.checkSpare(old.spare, sizeBytes) }}.Recycle(old.Slice)
}

// checkSpare records that spare has sizeBytes, and fails if its preparation should end.
func (s *Store) checkSpare(spare disk.Spare, sizeBytes uint64) error {
	if s.tasks.IsStopped() {
		return errClosed
	}
	if !spare.RecordSize(sizeBytes) {
		return errSpareReleased
	}
	return nil
}

// finishSpare follows the preparation of spare, which ended with err.
func (s *Store) finishSpare(spare disk.Spare, err error) {
	if err == nil && spare.MarkReady() {
		return
	}
	if errors.Is(err, segment.ErrImitation) {
		s.logger.Warn("a segment that imitates batches is not reused", "error", err)
	} else if err != nil && !errors.Is(err, errClosed) && !errors.Is(err, errSpareReleased) {
		s.logger.Info("discarding a spare file", "path", spare.Path(), "error", err)
	}
	spare.Discard()
	spare.Disk.RefreshSpace()
}
