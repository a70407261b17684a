package assembly

// This file orders the orphans: the writers whose part 1 is lost, which names the predecessor. All parts of that had receipts
// before the orphan sent any. The orphan's ID identifies it too, unless v0.6 drew that. So the orphan also waits for the proofs of
// earlier gaps. No other gap is passed, since it may be a part in flight of an unrelated writer. See journal/skipping-lost-frames.md.

import (
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

// maxClockOffset is how much later than an orphan's start the last parts of its predecessor may seem, by the clocks of other heads.
const maxClockOffset = time.Second

// isOrphan reports whether part 1 of w is lost, and may not be skipped yet.
func (w *writer) isOrphan() bool {
	return w.lostEnd > 0 && w.next == 1 && w.waiting[1] == nil && !w.maySkipFirstPart
}

// findLastKnown returns the highest sequence of w that is found, passed or stated to have had a receipt.
func (w *writer) findLastKnown() uint64 {
	sequence := max(w.next-1, w.receiptCount)
	for found := range w.waiting {
		sequence = max(sequence, found)
	}
	return sequence
}

// findLinkedPart returns the last known part of the nearest writer that the ID of w follows. It is zero
// unless there is exactly one, since the copies of a spool have writers at equal distances.
func (a *Assembler) findLinkedPart(w *writer) (nearest record.RequestID, distance record.LinkDistance) {
	distance.WriterCount = math.MaxUint64
	compare := func(part record.RequestID) {
		switch other, isLinked := record.MeasureLink(part, w.id); {
		case !isLinked:
		case other.WriterCount < distance.WriterCount:
			nearest, distance = part, other
		case other.WriterCount == distance.WriterCount:
			nearest = record.RequestID{}
		}
	}
	for _, other := range a.ordered {
		compare(record.RequestID{Writer: other.id, Sequence: other.findLastKnown()})
	}
	for id, progress := range a.progress.writers {
		if count := len(progress.Parts); a.writers[id] == nil && count > 0 {
			compare(record.RequestID{Writer: id, Sequence: progress.Parts[count-1].End - 1})
		}
	}
	return nearest, distance
}

// linkOrphan gives an orphan the predecessor that its ID names, if that has parts which are not returned.
func (a *Assembler) linkOrphan(w *writer) {
	if !w.isOrphan() || w.predecessor.Sequence > 0 {
		return
	}
	part, distance := a.findLinkedPart(w)
	predecessor := a.writers[part.Writer]
	if part.Sequence == 0 || predecessor == nil || len(predecessor.waiting) == 0 {
		return
	}
	if distance.WriterCount == 0 {
		part.Sequence += distance.PartCount
		predecessor.lastPart = part.Sequence
	} else if last := predecessor.waiting[part.Sequence]; last != nil && last.layout.Continues {
		// The number of its last part is unknown, but a spool ends with a whole frame.
		part.Sequence++
	}
	a.addPredecessor(w, part)
}

// findStartTime returns the earliest time of a waiting part of w and its successors, or math.MaxInt64.
func (w *writer) findStartTime() (unixNanos int64) {
	unixNanos = math.MaxInt64
	for _, part := range w.waiting {
		unixNanos = min(unixNanos, part.UnixNanos)
	}
	for _, successor := range w.successors {
		unixNanos = min(unixNanos, successor.findStartTime())
	}
	return unixNanos
}

// releaseOrphan lets the earliest orphan skip its part 1, unless an earlier part waits for a proof. No writer may have a group.
func (a *Assembler) releaseOrphan() (isReleased bool) {
	if !a.isOrphanCheckDue {
		return false
	}
	var earliest *writer
	var startUnixNanos int64
	for _, w := range a.ordered {
		if !w.isOrphan() {
			continue
		}
		if unixNanos := w.findStartTime(); earliest == nil || unixNanos < startUnixNanos {
			earliest, startUnixNanos = w, unixNanos
		}
	}
	mayPrecede := func(w *writer) bool { return w.mayPrecede(startUnixNanos) }
	if earliest == nil || startUnixNanos < math.MaxInt64 && slices.ContainsFunc(a.ordered, mayPrecede) && slices.ContainsFunc(a.ordered, a.needsProof) {
		a.isOrphanCheckDue = false
		return false
	}
	earliest.maySkipFirstPart = true
	a.markReady(earliest)
	return true
}

// mayPrecede reports whether w has a waiting part before unixNanos. A writer that has started earlier gets maxClockOffset more.
func (w *writer) mayPrecede(unixNanos int64) bool {
	if w.next > 1 {
		unixNanos += int64(maxClockOffset)
	}
	for _, part := range w.waiting {
		if part.UnixNanos < unixNanos {
			return true
		}
	}
	return false
}
