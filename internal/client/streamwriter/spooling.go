package streamwriter

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MinSpoolBytes is the smallest SpoolConfig.LimitBytes.
	MinSpoolBytes = 64 << 10
	// A restart resends up to one segment of acknowledged frames, which also exceed the limit.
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
}

// spooling is the state of a Writer with a spool. Writer.mutex guards it.
type spooling struct {
	// Only runSpool calls the methods of files, except Read.
	files *spool.Spool
	// queue has the numbered parts that are not written yet.
	queue []*part
	// usedBytes counts every part from its reservation until its frame is acknowledged. Of
	// those, openFrameBytes have receipts.
	usedBytes, openFrameBytes int64
	// hasWarned is true from a wait for space until half of the spool is free.
	hasWarned bool
	isClosed  bool
}

func (w *Writer) openSpool() error {
	config := w.config.Spool
	files, entries, firstFrame, err := spool.Open(spool.Config{
		Directory: config.Directory, ClusterID: config.ClusterID, Prefix: w.config.Prefix, Writer: w.config.Writer,
		SegmentBytes: min(config.LimitBytes/minSegmentCount, maxSegmentBytes),
	})
	if err != nil {
		return w.describeSpoolError(err)
	}
	w.spooling = &spooling{files: files}
	w.layout = selectLayout(int(min(int64(w.config.WindowBytes), config.LimitBytes)))
	w.next = files.End()
	w.acknowledgedCount = firstFrame
	for _, entry := range entries {
		w.ledger.parts = append(w.ledger.parts, &part{Entry: entry, hasChecksum: true, isResent: true})
		w.spooling.usedBytes += measureSpoolBytes(entry.Length)
	}
	return nil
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
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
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
	if !hasCapacity() && !s.hasWarned {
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
	s.openFrameBytes += measureSpoolBytes(p.Length)
	if !p.Continues {
		s.usedBytes -= s.openFrameBytes
		s.openFrameBytes = 0
		w.spoolSignal.Notify()
	}
}

// loadPayload reads the payload of p from the spool, if there is one.
func (w *Writer) loadPayload(p *part) error {
	if w.spooling == nil {
		return nil
	}
	p.payload = buffer.Get(int(p.Length))
	return w.describeSpoolError(w.spooling.files.Read(&p.Entry, p.payload.Bytes))
}

// runSpool writes and syncs the queued parts, and deletes the acknowledged ones. A part enters the
// ledger once its whole frame is synced. When the stream ends, the queued frames are kept for the next writer.
func (w *Writer) runSpool() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s := w.spooling
	// written has the parts of a frame whose last part is not written yet.
	var written []*part
	var err error
	for isFinal := false; !isFinal && err == nil; {
		if len(s.queue) == 0 && !w.packer.isOpen() && w.err == nil {
			w.waitForEvent(w.spoolSignal)
		}
		isFinal = w.err != nil
		w.closePacker()
		queue, acknowledgedCount := s.queue, w.acknowledgedCount
		s.queue = nil
		written = append(written, queue...)
		wholeCount := countWholeFrameParts(written, len(queue))
		w.runUnlocked(func() { err = w.writeParts(queue, wholeCount > 0, acknowledgedCount) })
		if err == nil && isFinal {
			w.runUnlocked(func() { err = s.files.Trim(acknowledgedCount, true) })
		}
		if err == nil {
			w.ledger.parts = append(w.ledger.parts, written[:wholeCount]...)
			written = written[wholeCount:]
			w.sendParts()
		}
	}
	w.runUnlocked(func() { err = cmp.Or(err, s.files.Close()) })
	if err != nil && errors.Is(w.err, ErrClosed) {
		w.err = nil
	}
	s.isClosed = true
	w.fail(w.describeSpoolError(err))
}

// countWholeFrameParts returns the number of parts up to the last that ends a frame. Only the last newCount can.
func countWholeFrameParts(parts []*part, newCount int) int {
	for count := len(parts); count > len(parts)-newCount; count-- {
		if !parts[count-1].Continues {
			return count
		}
	}
	return 0
}

// writeParts moves parts from memory to the spool, after it has deleted the frames below acknowledgedCount.
func (w *Writer) writeParts(parts []*part, needsSync bool, acknowledgedCount uint64) error {
	files := w.spooling.files
	if err := files.Trim(acknowledgedCount, false); err != nil {
		return err
	}
	for _, p := range parts {
		p.completeChecksum()
		if err := files.Append(&p.Entry, p.payload.Bytes); err != nil {
			return err
		}
		p.payload.Release()
		p.payload = nil
		w.mutex.Lock()
		w.inputBytes -= int(p.Length)
		w.mutex.Unlock()
		w.callerSignal.Notify()
	}
	if needsSync {
		return files.Sync()
	}
	return nil
}
