package logwriter

import (
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// Without a spare file, the next segment is allocated, or written with zeros. Those keep pace with the live log, so an
// idle server writes none, and servers that share a device cause no burst. See journal/log-reuse.md and journal/device-bytes.md.
const (
	// A sync over blocks that are only allocated commits about journalCommitBytes to the filesystem's
	// journal. Zeros save that, so they are written for smaller writes, and on a disk that must seek for a commit.
	journalCommitBytes = 16 << 10
	// The first file starts after 1/firstPrewriteDivisor of a segment.
	firstPrewriteDivisor = 256
	// A file has 1/minPrewriteDivisor of a segment, and 1/prewriteGrowthDivisor of what the process
	// has logged. With zerosPerLiveByte it is then complete before the previous one is full.
	minPrewriteDivisor    = 16
	prewriteGrowthDivisor = 3
	zerosPerLiveByte      = 1.5
	// Zeros take at most 1/prewriteTimeDivisor of a disk's time, and are written only while the live
	// log needs less than 1/liveRateDivisor of the rate at which the disk takes them.
	prewriteTimeDivisor = 4
	liveRateDivisor     = 8
	// While the live log needs more, its rate is measured every prewritePollInterval, and the disk's every prewriteProbeInterval.
	prewritePollInterval  = 250 * time.Millisecond
	prewriteProbeInterval = 10 * time.Second
	// While the live log is idle, a file that was deleted for its space is closed within prewriteIdleInterval.
	prewriteIdleInterval = 5 * time.Second
)

// recordLiveWrite follows a write to d, and starts or continues a file of zeros. It needs the mutex.
func (w *Writer) recordLiveWrite(d *disk.Disk, sizeBytes uint64) {
	state := &w.spares
	state.liveBytes += sizeBytes
	state.sampleWriteCount++
	capacityBytes := w.computeSpareCapacity()
	if state.liveBytes < max(state.prewriteDueBytes, capacityBytes/firstPrewriteDivisor) {
		return
	}
	if state.isPrewriting {
		state.prewriteDueBytes = math.MaxUint64
		w.changed.Broadcast()
		return
	}
	state.prewriteDueBytes = state.liveBytes + capacityBytes/firstPrewriteDivisor
	if w.Disks.SpareBytes() > 0 {
		return
	}
	// The short files after a start count as one segment in the choice of a disk.
	if shortBytes := capacityBytes/minPrewriteDivisor + state.liveBytes/prewriteGrowthDivisor; shortBytes < capacityBytes {
		capacityBytes = shortBytes
	} else {
		d = w.Disks.Select(capacityBytes)
	}
	if d == nil || d.IsInMemory() && !d.HasFastAllocatedWrites() {
		return
	}
	spare := segment.NewSpare(w.Runtime, d, capacityBytes, true)
	if !spare.Register(0) {
		return
	}
	state.isPrewriting = true
	pacer := &prewritePacer{writer: w, spare: spare, sampleTime: w.Runtime.Now(), sampleBytes: state.liveBytes, liveRate: math.MaxInt64, paidBytes: state.liveBytes}
	prepare := segment.SpareWriter{Spare: spare, AwaitTurn: pacer.awaitTurn}.WriteZeros
	hasSmallWrites := state.liveBytes-state.sampleStartBytes < state.sampleWriteCount*journalCommitBytes
	if state.liveBytes-state.sampleStartBytes >= capacityBytes/2 {
		state.sampleStartBytes, state.sampleWriteCount = state.liveBytes, 0
	}
	// The queue takes every disk for a hard disk at first, and a busy one later too.
	isHardDisk := w.HasSlowLogDisk() && d.Queue.Status().IsSeekLimited
	if d.IsInMemory() || !hasSmallWrites && !isHardDisk {
		prepare = w.newUnpacedWriter(spare).AllocateZeros
	}
	w.Tasks.Start(func() { w.finishPrewriting(spare, prepare()) })
}

// finishPrewriting follows the creation of spare, which ended with err.
func (w *Writer) finishPrewriting(spare disk.Spare, err error) {
	w.finishSpare(spare, err)
	w.withMutex(func() {
		w.spares.isPrewriting = false
		w.spares.prewriteDueBytes = w.spares.liveBytes
		if err != nil {
			w.spares.prewriteDueBytes += spare.CapacityBytes
		}
	})
}

// prewritePacer writes one file of zeros with the bandwidth that the live log cannot use.
type prewritePacer struct {
	writer            *Writer
	spare             disk.Spare
	chunkStartTime    time.Time
	meanChunkDuration time.Duration
	// paidBytes is the value of spareState.liveBytes that the chunks so far have required.
	paidBytes uint64
	// sampleBytes is spareState.liveBytes at sampleTime, and liveRate the bytes per second before that.
	sampleTime  time.Time
	sampleBytes uint64
	liveRate    float64
}

// awaitTurn admits the first chunk at once, which measures the disk.
func (p *prewritePacer) awaitTurn(sizeBytes uint64) error {
	w := p.writer
	if sizeBytes > 0 {
		duration := min(w.Runtime.Now().Sub(p.chunkStartTime).Abs(), time.Second)
		p.meanChunkDuration += (duration - p.meanChunkDuration) / time.Duration(min(8, sizeBytes/segment.SpareChunkBytes))
		isRunning := w.Tasks.Sleep((prewriteTimeDivisor - 1) * duration)
		p.awaitLiveBytes(sizeBytes)
		for waited := time.Duration(0); isRunning && waited < prewriteProbeInterval && !p.hasSpareBandwidth(); waited += prewritePollInterval {
			isRunning = w.Tasks.Sleep(prewritePollInterval)
		}
	}
	if w.Disks.SpareBytes() > p.spare.CapacityBytes {
		return errSpareReleased // The archiver has freed segments.
	}
	p.chunkStartTime = w.Runtime.Now()
	return w.checkSpare(p.spare, sizeBytes)
}

// awaitLiveBytes waits until the live log has grown enough for the next chunk, or the file is abandoned.
func (p *prewritePacer) awaitLiveBytes(sizeBytes uint64) {
	w := p.writer
	chunkLiveBytes := uint64(math.Round(segment.SpareChunkBytes / zerosPerLiveByte))
	w.withMutex(func() {
		// The credit covers one of the largest batches. A time without spare bandwidth earns no later burst of zeros.
		const maxCreditBytes = 8 << 20
		p.paidBytes = max(p.paidBytes, w.spares.liveBytes-min(w.spares.liveBytes, maxCreditBytes)) + chunkLiveBytes
		w.spares.prewriteDueBytes = p.paidBytes
	})
	mayContinue := func() bool { return w.spares.liveBytes >= p.paidBytes || w.checkSpare(p.spare, sizeBytes) != nil }
	w.withMutex(func() {
		for !w.changed.WaitUntil(w.Runtime, &w.mutex, prewriteIdleInterval, mayContinue) {
		}
	})
}

// WakePrewriting must follow Config.Tasks.Stop. It also makes a file of zeros that was deleted release its space.
func (w *Writer) WakePrewriting() { w.withMutex(w.changed.Broadcast) }

func (p *prewritePacer) hasSpareBandwidth() bool {
	return p.measureLiveRate()*p.meanChunkDuration.Seconds() < segment.SpareChunkBytes/liveRateDivisor
}

func (p *prewritePacer) measureLiveRate() float64 {
	const minSampleDuration = 50 * time.Millisecond
	now := p.writer.Runtime.Now()
	if elapsed := now.Sub(p.sampleTime).Abs(); elapsed >= minSampleDuration {
		var liveBytes uint64
		p.writer.withMutex(func() { liveBytes = p.writer.spares.liveBytes })
		p.liveRate = float64(liveBytes-p.sampleBytes) / elapsed.Seconds()
		p.sampleTime = now
		p.sampleBytes = liveBytes
	}
	return p.liveRate
}
