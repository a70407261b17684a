package assembly

// This file orders the orphans: the writers whose part 1 is lost, which alone names the predecessor. All parts of that had
// receipts before the orphan sent any, so the orphan waits for the proofs of earlier gaps. A gap without a stated receipt
// is never passed, since it may be a part in flight of an unrelated writer. See journal/skipping-lost-frames.md.

import (
	"math"
	"slices"
	"time"
)

// maxClockOffset is how much later than an orphan's start the last parts of its predecessor may seem, by the clocks of other heads.
const maxClockOffset = time.Second

// isOrphan reports whether part 1 of w is lost, and may not be skipped yet.
func (w *writer) isOrphan() bool {
	return w.lostEnd > 0 && w.next == 1 && w.findPart(1) == nil && !w.maySkipFirstPart
}

// findStartTime returns the earliest time of a waiting part of w and its successors, or math.MaxInt64.
func (w *writer) findStartTime() (unixNanos int64) {
	unixNanos = w.findEarliestTime()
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
	return w.backlog != nil && w.backlog.startUnixNanos < unixNanos
}
