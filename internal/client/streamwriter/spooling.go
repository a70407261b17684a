package streamwriter

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MinSpoolBytes is the smallest SpoolConfig.LimitBytes.
	MinSpoolBytes = 64 << 10
	// A restart after a crash resends up to one segment of acknowledged frames, which also exceed the limit.
	maxSegmentBytes = 64 << 20
	minSegmentCount = 16
)

// SpoolConfig describes the spool of a Writer.
type SpoolConfig struct {
	Directory spool.Directory
	// Path names the directory in errors.
	Path      string
	ClusterID string
	// LimitBytes bounds the frames without an acknowledgment.
	LimitBytes int64
	// FullDiskTimeout fails the stream if the disk is full and no part has got a receipt for that long.
	FullDiskTimeout time.Duration
}

// spooling is the state of a Writer with a spool. Writer.mutex guards it.
type spooling struct {
	// Only runSpool changes files, and closeSpool after it.
	files *spool.Spool
	// queue has the numbered parts that are not written yet.
	queue []*part
	// usedBytes counts every part from its reservation until its frame is acknowledged. Of
	// those, openFrameBytes have receipts.
	usedBytes, openFrameBytes int64
	// hasWarned is true from a wait for space until half of the spool is free.
	hasWarned bool
	// The frames below syncedCount may be sent, and those below storedCount have receipts.
	syncedCount, storedCount uint64
	// While isDiskFull, the first part of queue waits for space. progressTime is the start of that, or of the last receipt.
	isDiskFull   bool
	progressTime time.Time
	// damagedFrames are given up. drainedCount is zero until every other frame below it has receipts.
	damagedFrames rangeset.Set
	drainedCount  uint64
	// taskCount counts runSpool and runLoader until they end. hasFailed is true if files allows only Close.
	taskCount int
	hasFailed bool
}

func (w *Writer) openSpool() (*spool.Reader, error) {
	config := w.config.Spool
	files, err := spool.Open(spool.Config{
		Directory: config.Directory, ClusterID: config.ClusterID, Prefix: w.config.Prefix, Writer: w.config.Writer,
		SegmentBytes: min(config.LimitBytes/minSegmentCount, maxSegmentBytes),
	})
	if err != nil {
		return nil, w.describeSpoolError(err)
	}
	s := &spooling{files: files, syncedCount: files.End().NextFrame, taskCount: 2}
	if s.usedBytes, err = s.measureBacklog(); err != nil {
		return nil, w.describeSpoolError(cmp.Or(err, files.Close()))
	}
	reader := files.NewReader()
	w.spooling = s
	w.layout = selectLayout(int(min(int64(w.config.WindowBytes), config.LimitBytes)))
	w.next = files.End()
	w.acknowledgedCount = reader.NextFrame()
	w.collector.nextFrame = w.acknowledgedCount
	return reader, nil
}

// describeSpoolError gives err, which may be nil, a code and the spool's path.
func (w *Writer) describeSpoolError(err error) error {
	code := protocol.Unavailable
	switch path := w.config.Spool.Path; {
	case err == nil:
		return nil
	case errors.Is(err, filelock.ErrLocked):
		return protocol.Errorf(protocol.Unavailable, "another writer uses the spool %q", path)
	case errors.Is(err, spool.ErrCorrupt):
		return protocol.Errorf(protocol.DataLost, "spool %q: %v; to give up its frames, move it away", path, err)
	case errors.Is(err, spool.ErrForeign):
		code = protocol.InvalidArgument
	case spool.IsFull(err):
		code = protocol.NoSpace
	}
	return fmt.Errorf("%w: %w", protocol.Errorf(code, "spool %q", w.config.Spool.Path), err)
}

// checkSpoolLimit refuses a frame for which the spool would never have room.
func (w *Writer) checkSpoolLimit(frameBytes int64) error {
	config := w.config.Spool
	if config != nil && frameBytes > config.LimitBytes {
		return protocol.Errorf(protocol.TooLarge, "a frame of %d bytes does not fit into the spool %q, whose limit is %d bytes", frameBytes, config.Path, config.LimitBytes)
	}
	return nil
}

// reserveSpoolSpace waits until the spool has room for a part of sizeBytes. The caller holds w.mutex.
func (w *Writer) reserveSpoolSpace(sizeBytes int) error {
	s, config := w.spooling, w.config.Spool
	if s == nil {
		return nil
	}
	requiredBytes := measureSpoolBytes(uint64(sizeBytes))
	hasCapacity := func() bool { return s.usedBytes+requiredBytes <= config.LimitBytes }
	s.hasWarned = s.hasWarned && s.usedBytes > config.LimitBytes/2
	if !hasCapacity() && !s.hasWarned && !w.isDraining() {
		s.hasWarned = true
		w.runUnlocked(func() {
			w.config.Warn(protocol.Errorf(protocol.NoSpace, "the spool %q has reached its limit of %d bytes, so frames wait for acknowledgments", config.Path, config.LimitBytes))
		})
	}
	err := w.waitUntil(hasCapacity)
	s.usedBytes += requiredBytes
	return err
}

// releaseSpoolSpace follows the acknowledgment of the frames that end in p. The caller holds w.mutex.
func (w *Writer) releaseSpoolSpace(p *part) {
	s := w.spooling
	if s == nil {
		return
	}
	s.openFrameBytes += s.measureEntry(&p.Entry)
	if !p.Continues {
		s.usedBytes -= s.openFrameBytes
		s.openFrameBytes = 0
		w.spoolSignal.Notify()
	}
}

// recordStoredFrames precedes the acknowledgment of complete. The caller holds w.mutex.
func (w *Writer) recordStoredFrames(complete *part) {
	s := w.spooling
	if s == nil || complete.Frame+complete.CountFrames() <= max(s.storedCount, s.files.StoredCount()) {
		return
	}
	last := complete
	if w.ledger.receiptCount > 0 {
		last = w.ledger.parts[w.ledger.receiptCount-1]
	}
	storedCount := last.Frame + last.CountFrames()
	s.storedCount = storedCount
	w.runUnlocked(func() { s.files.RecordStored(storedCount) })
}

// runSpool writes and syncs the queued parts, and deletes the acknowledged ones. When the stream ends, the queued
// frames are kept for the next writer. On a full disk, it waits while acknowledgments can free space.
func (w *Writer) runSpool() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s := w.spooling
	var trimmedCount uint64
	var fullError error
	for isFinal := false; !isFinal; {
		if s.isDiskFull {
			w.waitForDiskSpace(trimmedCount, fullError)
		} else if len(s.queue) == 0 && !w.packer.isOpen() && w.err == nil {
			w.waitForEvent(w.spoolSignal)
		}
		isFinal = w.err != nil
		w.closePacker()
		queue, wasDiskFull := s.queue, s.isDiskFull
		s.queue, trimmedCount = nil, w.acknowledgedCount
		var err error
		w.runUnlocked(func() { queue, fullError, err = w.writeParts(queue, trimmedCount, wasDiskFull) })
		if err != nil {
			s.hasFailed = true
			w.failSpool(err)
			break
		}
		s.queue = append(queue, s.queue...)
		s.syncedCount = s.files.End().NextFrame
		s.isDiskFull = len(queue) > 0
		if s.isDiskFull && !wasDiskFull {
			s.progressTime = w.config.Runtime.Now()
		}
		if s.isDiskFull && wasDiskFull && trimmedCount == s.syncedCount {
			w.failSpool(fullError)
		}
		w.loaderSignal.Notify()
	}
	s.taskCount--
	w.receiptSignal.Notify()
}

// waitForDiskSpace returns once another Trim than that of trimmedCount may free space, or the stream has ended.
func (w *Writer) waitForDiskSpace(trimmedCount uint64, fullError error) {
	s := w.spooling
	for w.err == nil && w.acknowledgedCount == trimmedCount && trimmedCount < s.syncedCount {
		remaining := w.config.Spool.FullDiskTimeout - w.config.Runtime.Now().Sub(s.progressTime).Abs()
		if remaining <= 0 {
			w.failSpool(fullError)
			return
		}
		w.waitForEventUntil(w.spoolSignal, remaining)
	}
}

// failSpool ends the stream with err, which also replaces the success of Close.
func (w *Writer) failSpool(err error) {
	if errors.Is(w.err, ErrClosed) {
		w.err = nil
	}
	w.fail(w.describeSpoolError(err))
}

// closeSpool follows the last acknowledgment and the spool's tasks. The caller holds w.mutex.
func (w *Writer) closeSpool() {
	s := w.spooling
	trimmedCount := max(w.acknowledgedCount, s.drainedCount)
	var err error
	w.runUnlocked(func() {
		if s.drainedCount > 0 {
			s.files.RecordStored(s.drainedCount)
		}
		if !s.hasFailed {
			err = s.files.Trim(trimmedCount, true, true)
		}
		err = cmp.Or(err, s.files.Close())
	})
	if err != nil {
		w.failSpool(err)
	}
}

// writeParts moves parts from memory to the spool and syncs them, after it has deleted the frames below
// acknowledgedCount. It returns the parts for which the disk has no space, and that error.
func (w *Writer) writeParts(parts []*part, acknowledgedCount uint64, wasDiskFull bool) (remaining []*part, fullError, err error) {
	files := w.spooling.files
	err = files.Trim(acknowledgedCount, wasDiskFull, false)
	for ; err == nil && len(parts) > 0; parts = parts[1:] {
		p := parts[0]
		p.completeChecksum()
		if err = files.Append(&p.Entry, p.payload.Bytes); err != nil {
			break
		}
		p.payload.Release()
		w.mutex.Lock()
		w.inputBytes -= int(p.Length)
		w.mutex.Unlock()
		w.callerSignal.Notify()
	}
	if err != nil && !spool.IsFull(err) {
		return nil, nil, err
	}
	return parts, err, files.Sync()
}
