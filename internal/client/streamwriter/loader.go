package streamwriter

// This file passes the synced frames of a spool to the ledger, and decides what follows from damaged ones.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxNamedRanges bounds the ranges of damaged frames that an error lists. Each has had a warning.
const maxNamedRanges = 16

// measureBacklog returns what the frames of earlier writers take of the spool's limit.
func (s *spooling) measureBacklog() (usedBytes int64, err error) {
	reader := s.files.NewReader()
	defer reader.Close()
	for reader.NextFrame() < s.syncedCount {
		entry, err := reader.ReadEntry(s.syncedCount)
		if err == nil {
			usedBytes += s.measureEntry(&entry)
		} else if _, isDamaged := errors.AsType[*spool.DamageError](err); !isDamaged {
			return 0, err
		}
	}
	return usedBytes, nil
}

// measureEntry counts no part that an earlier writer has stored, so that damage to it leaves no space reserved.
func (s *spooling) measureEntry(entry *spool.Entry) int64 {
	if entry.Frame < s.files.StoredCount() {
		return 0
	}
	return measureSpoolBytes(entry.Length)
}

// runLoader reads the synced parts as the window frees, so that a backlog takes no memory.
func (w *Writer) runLoader(reader *spool.Reader) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s := w.spooling
	hasFrame := func() bool { return reader.NextFrame() < s.syncedCount }
	isDrained := func() bool {
		return w.isDraining() && w.sendBytes == 0 && (s.syncedCount == w.next.NextFrame || s.isDiskFull)
	}
	for w.waitForLoader(func() bool { return hasFrame() || isDrained() }) {
		if !hasFrame() {
			s.drainedCount = s.syncedCount
			w.fail(w.describeDamage())
			break
		}
		err := w.loadPart(reader)
		if damage, isDamaged := errors.AsType[*spool.DamageError](err); isDamaged {
			w.skipDamage(damage)
		} else if err != nil {
			w.fail(w.describeSpoolError(err))
		}
	}
	w.runUnlocked(reader.Close)
	s.taskCount--
	w.receiptSignal.Notify()
}

// The caller of each method below holds w.mutex.

// waitForLoader reports whether condition holds before the stream has ended.
func (w *Writer) waitForLoader(condition func() bool) bool {
	for w.err == nil && !condition() {
		w.waitForEvent(w.loaderSignal)
	}
	return w.err == nil
}

// computeSendLimit returns the share of the window that loaded parts may take. The rest lets frames reach the spool during an outage.
func (w *Writer) computeSendLimit() int { return w.config.WindowBytes - w.config.WindowBytes/4 }

func (w *Writer) loadPart(reader *spool.Reader) (err error) {
	p := &part{hasChecksum: true}
	syncedCount := w.spooling.syncedCount
	w.runUnlocked(func() { p.Entry, err = reader.ReadEntry(syncedCount) })
	if err != nil {
		return err
	}
	p.isResent = p.Request.Writer != w.config.Writer
	sizeBytes := int(p.Length) + p.measureOverhead()
	// The spool of an earlier writer may have a part that exceeds this window.
	hasCapacity := func() bool {
		return w.sendBytes == 0 || w.sendBytes+sizeBytes <= min(w.computeSendLimit(), w.config.WindowBytes-w.inputBytes)
	}
	if !w.waitForLoader(hasCapacity) {
		return nil
	}
	w.sendBytes += sizeBytes
	p.payload = buffer.Get(int(p.Length))
	w.runUnlocked(func() { err = reader.ReadPayload(&p.Entry, p.payload.Bytes) })
	if err != nil {
		p.payload.Release()
		w.sendBytes -= sizeBytes
		w.callerSignal.Notify()
		return err
	}
	w.ledger.parts = append(w.ledger.parts, p)
	w.sendParts()
	return nil
}

// skipDamage waits for the earlier parts. The next one then states a receipt for the damaged ones, so that
// a reader that lacks them reports the loss, or skips them. Unless they are stored, the stream starts to drain.
func (w *Writer) skipDamage(damage *spool.DamageError) {
	s := w.spooling
	if !w.waitForLoader(func() bool { return w.sendBytes == 0 }) {
		return
	}
	damage.StartFrame = max(damage.StartFrame, s.files.StoredCount())
	if damage.StartFrame >= damage.EndFrame {
		w.collector = frameCollector{nextFrame: damage.EndFrame}
		w.acknowledgedCount = damage.EndFrame
		w.callerSignal.Notify()
		w.spoolSignal.Notify()
		return
	}
	s.damagedFrames = s.damagedFrames.Add(rangeset.Range{Start: damage.StartFrame, End: damage.EndFrame})
	w.runUnlocked(func() {
		w.config.Warn(protocol.Errorf(protocol.DataLost, "spool %q: %v; the stream sends the intact frames, and then ends", w.config.Spool.Path, damage))
	})
}

// isDraining reports whether a frame is given up. The stream then takes and acknowledges no frame, since an
// acknowledgment covers every earlier one. It fails once it has sent the others.
func (w *Writer) isDraining() bool { return w.spooling != nil && len(w.spooling.damagedFrames) > 0 }

func (w *Writer) describeDamage() error {
	s := w.spooling
	var names []string
	for _, frames := range s.damagedFrames[:min(len(s.damagedFrames), maxNamedRanges)] {
		names = append(names, fmt.Sprintf("%d to %d", frames.Start, frames.End-1))
	}
	if omittedCount := len(s.damagedFrames) - len(names); omittedCount > 0 {
		names = append(names, fmt.Sprintf("and %d more ranges", omittedCount))
	}
	return protocol.Errorf(protocol.DataLost, "spool %q: frames %s are damaged, and lost unless an earlier run has stored them; "+
		"every other frame below %d is saved, and the same command continues after them", w.config.Spool.Path, strings.Join(names, ", "), s.drainedCount)
}
