package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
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

	// Zeros are written once the live log has 1/firstPrewriteDivisor of a segment. A file has twice the length that
	// the process has logged, and at least 1/minPrewriteDivisor of a segment, so a quiet server uses little space.
	firstPrewriteDivisor = 256
	minPrewriteDivisor   = 16
	// Writing zeros takes at most 1/prewriteTimeDivisor of a disk's time, and only while the live log
	// needs less than 1/liveRateDivisor of the rate at which the disk takes them.
	prewriteTimeDivisor = 4
	liveRateDivisor     = 8
	// While the live log needs more, its rate is measured every prewritePollInterval, and the disk's every prewriteProbeInterval.
	prewritePollInterval  = 250 * time.Millisecond
	prewriteProbeInterval = 10 * time.Second
)

var errSpareReleased = errors.New("the disk has failed or needs the space")

// spareState is guarded by Store.mutex.
type spareState struct {
	// liveBytes were written to the live log since Open. No zeros are written before they reach prewriteStartBytes.
	liveBytes, prewriteStartBytes uint64
	isPrewriting                  bool
	// recycling admits one freed segment at a time to be read and completed.
	recycling platform.Lock
}

// computeSpareCapacity exceeds the length of a segment a little. A segment ends before the batch that
// does not fit, and the segments of a pack should not need one more file for the remainder.
func (s *Store) computeSpareCapacity() uint64 {
	lengthBytes := s.config.SegmentBytes
	if s.disks.HasArchive() {
		lengthBytes = min(lengthBytes, s.config.PackBytes)
	}
	return lengthBytes + min(lengthBytes/64, batch.MaxBytes/2)
}

// takeSpare returns a file for a live segment that starts with first. current is the
// open segment that could take first, or nil. It needs the mutex.
func (s *Store) takeSpare(first *batch.Batch, current *segmentWriter) (spare disk.Spare, isFound bool) {
	if current != nil && current.overwritesSpare() {
		return disk.Spare{}, false
	}
	return s.disks.TakeSpare(func(spare disk.Spare) bool {
		endsSoon := s.disks.HasArchive() && pack.FindWindowEnd(first.Offset, s.config.PackBytes)-first.Offset < spare.CapacityBytes/8
		// A growing file that runs to its end is recycled in turn, which makes up for the shortage that caused it.
		return uint64(len(first.Bytes)) <= spare.CapacityBytes && !endsSoon && (current == nil || spare.IsZeroed)
	})
}

// retireSegment replaces the deletion of the file of old, which has no other bytes and is durably in a verified pack.
func (s *Store) retireSegment(old segment.Slice) {
	d := old.Segment.Disk
	key := segment.FileKey{Segment: old.Segment}
	capacityBytes := s.computeSpareCapacity()
	spare := segment.NewSpare(s.runtime, d, max(capacityBytes, old.Length()), false)
	// The rest of the file is filled with zeros, which must cost little.
	isSuitable := !old.Segment.IsPack() && old.Length() >= capacityBytes-capacityBytes/8 && old.Length() <= s.config.SegmentBytes+batch.MaxBytes
	if !isSuitable || s.disks.SpareBytes() >= maxSparePacks*s.config.PackBytes || !spare.Register(old.Length()) {
		s.removeFile(key)
		return
	}
	if err := spare.Create(func() error { return d.FileSystem.Rename(old.Segment.Path(), spare.Path()) }); err != nil {
		spare.Discard()
		s.removeFile(key)
		return
	}
	s.files.Invalidate(key)
	s.tasks.Start(func() { s.finishSpare(spare, s.recycleSegment(old, spare)) })
}

func (s *Store) recycleSegment(old segment.Slice, spare disk.Spare) error {
	d := spare.Disk
	for waited := time.Duration(0); d.Pins.Contains(old.Segment.ID); waited += unpinInterval {
		if waited >= unpinTimeout || !s.tasks.Sleep(unpinInterval) {
			return fmt.Errorf("%s is still being read", old.Segment.Path())
		}
	}
	s.spares.recycling.Acquire(s.runtime)
	defer s.spares.recycling.Release()
	if err := s.disks.EnableRecycling(d); err != nil {
		return err
	}
	// Otherwise a power loss could give the old name to the new content.
	if err := d.Bind(diskqueue.Archive).SyncDirectory(old.Segment.Directory()); err != nil {
		return err
	}
	return segment.SpareWriter{Spare: spare, AwaitTurn: func(sizeBytes uint64) error { return s.checkSpare(spare, sizeBytes) }}.Recycle(old)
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

// recordLiveWrite starts to write zeros if the segment after writer would have no spare file. It needs the mutex.
func (s *Store) recordLiveWrite(writer *segmentWriter, sizeBytes uint64) {
	state := &s.spares
	state.liveBytes += sizeBytes
	capacityBytes := s.computeSpareCapacity()
	isDue := state.liveBytes >= max(state.prewriteStartBytes, capacityBytes/firstPrewriteDivisor) && writer.extent.Length() >= writer.spare.CapacityBytes/2
	if !isDue || state.isPrewriting {
		return
	}
	state.prewriteStartBytes = state.liveBytes + capacityBytes/firstPrewriteDivisor
	if s.disks.SpareBytes() > 0 {
		return
	}
	// The short files after a start count as one segment in the choice of a disk.
	d := writer.extent.segment.Disk
	if shortBytes := max(capacityBytes/minPrewriteDivisor, 2*state.liveBytes); shortBytes < capacityBytes {
		capacityBytes = shortBytes
	} else {
		d = s.disks.Select(capacityBytes)
	}
	if d == nil || d.IsInMemory() {
		return
	}
	spare := segment.NewSpare(s.runtime, d, capacityBytes, true)
	if !spare.Register(0) {
		return
	}
	state.isPrewriting = true
	s.tasks.Start(func() {
		pacer := &prewritePacer{store: s, spare: spare}
		err := segment.SpareWriter{Spare: spare, AwaitTurn: pacer.awaitTurn}.WriteZeros()
		s.finishSpare(spare, err)
		s.withMutex(func() {
			state.isPrewriting = false
			if err != nil {
				state.prewriteStartBytes = state.liveBytes + capacityBytes
			}
		})
	})
}

// prewritePacer leaves a disk to the live log, apart from the bandwidth that this cannot use.
type prewritePacer struct {
	store *Store
	spare disk.Spare
	// chunkStartTime is zero before the first chunk.
	chunkStartTime    time.Time
	meanChunkDuration time.Duration
	// sampleBytes is spareState.liveBytes at sampleTime, and liveRate the bytes per second before that.
	sampleTime  time.Time
	sampleBytes uint64
	liveRate    float64
}

func (p *prewritePacer) awaitTurn(sizeBytes uint64) error {
	s := p.store
	delay := time.Duration(0)
	if !p.chunkStartTime.IsZero() {
		duration := min(s.runtime.Now().Sub(p.chunkStartTime).Abs(), time.Second)
		p.meanChunkDuration += (duration - p.meanChunkDuration) / time.Duration(min(8, max(1, sizeBytes/segment.SpareChunkBytes)))
		delay = (prewriteTimeDivisor - 1) * duration
	}
	for waited := time.Duration(0); ; waited += prewritePollInterval {
		s.tasks.Sleep(delay)
		if err := s.checkSpare(p.spare, sizeBytes); err != nil {
			return err
		}
		if p.measureLiveRate()*p.meanChunkDuration.Seconds() < segment.SpareChunkBytes/liveRateDivisor || waited >= prewriteProbeInterval {
			p.chunkStartTime = s.runtime.Now()
			return nil
		}
		delay = prewritePollInterval
	}
}

func (p *prewritePacer) measureLiveRate() float64 {
	const minSampleDuration = 50 * time.Millisecond
	now := p.store.runtime.Now()
	if elapsed := now.Sub(p.sampleTime).Abs(); elapsed >= minSampleDuration {
		var liveBytes uint64
		p.store.withMutex(func() { liveBytes = p.store.spares.liveBytes })
		p.liveRate = float64(liveBytes-p.sampleBytes) / elapsed.Seconds()
		p.sampleTime = now
		p.sampleBytes = liveBytes
	}
	return p.liveRate
}
