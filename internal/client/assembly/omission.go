package assembly

// This file skips the frames that have a lost part. See journal/skipping-lost-frames.md.

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// PartRange has consecutive sequences of one writer.
type PartRange struct {
	Writer record.Digest
	rangeset.Range
}

// DescribeOmission returns the report that the frames of r are omitted. The cluster has no numbers of frames, so
// location names a part that the writer's acknowledgments have.
func (r PartRange) DescribeOmission(location string) error {
	return protocol.Errorf(protocol.DataLost, "omitted the frames in parts %d to %d of stream writer %x%s", r.Start, r.End-1, r.Writer, location)
}

// ListOpenGaps returns the first missing part of each writer that has later ones, unless it had a receipt.
func (a *Assembler) ListOpenGaps() (gaps []record.RequestID) {
	for _, w := range a.ordered {
		if w.hasWaitingParts() && w.missing > w.receiptCount && w.findPart(w.missing) == nil && !w.isBehindPredecessor() {
			gaps = append(gaps, record.RequestID{Writer: w.id, Sequence: w.missing})
		}
	}
	return gaps
}

// skipLostFrames moves w past each frame that has a lost part, and past each later part that may be a piece of one.
func (a *Assembler) skipLostFrames(w *writer) {
	if w.lostEnd == 0 || w.isOrphan() || a.isBeforePredecessor(w) {
		return
	}
	initial, unreported := w.next, w.next
	for {
		first := w.findPart(w.next)
		var end uint64
		var isFrameStart bool
		switch {
		case w.omittedStart > 0 && first != nil && first.layout.IsFrameStart(first.Length):
			end, isFrameStart = w.next, true
		case w.omittedStart > 0 && first != nil:
			end, isFrameStart = w.next+1, !first.layout.Continues
		case !w.completeFrame() && w.missing <= w.lostEnd:
			end = w.findGapEnd()
		}
		if end == 0 {
			break
		}
		a.dropParts(w, end)
		if isFrameStart || end-1 == w.lastPart || w.progress.hasPart(end) {
			a.omitted = append(a.omitted, PartRange{w.id, rangeset.Range{Start: w.omittedStart, End: end}})
			a.reportOmission(w, rangeset.Range{Start: unreported, End: end})
			w.omittedStart, unreported = 0, w.next
		}
	}
	a.reportOmission(w, rangeset.Range{Start: unreported, End: w.next})
	if w.next > initial {
		for _, successor := range w.successors {
			a.markReady(successor)
			a.skipLostFrames(successor)
		}
	}
}

// findGapEnd returns the first sequence after w.missing that is found, processed, not known to be lost, or beyond w.lastPart.
func (w *writer) findGapEnd() uint64 {
	limit := w.lostEnd + 1
	if w.missing <= w.lastPart && w.lastPart < limit {
		limit = w.lastPart + 1
	}
	limit = w.progress.Parts.Gaps(rangeset.Range{Start: w.missing, End: limit}).ContiguousEnd(w.missing)
	limit = min(limit, w.findBacklogStart(w.missing+1))
	// Neither search takes longer than the shorter of the gap and the map.
	for end := w.missing + 1; end-w.missing <= uint64(len(w.waiting)); end++ {
		if end >= limit || w.waiting[end] != nil {
			return end
		}
	}
	for sequence := range w.waiting {
		if sequence > w.missing {
			limit = min(limit, sequence)
		}
	}
	return max(limit, w.missing+1)
}

// dropParts skips the parts from w.next up to end, of which the found ones come first.
func (a *Assembler) dropParts(w *writer, end uint64) {
	if w.omittedStart == 0 {
		w.omittedStart = w.next
	}
	for sequence := w.next; sequence < end && w.findPart(sequence) != nil; sequence++ {
		a.copies = append(a.copies, w.waiting[sequence].Record)
		a.waitingCount--
		delete(w.waiting, sequence)
	}
	w.moveTo(end)
}

func (a *Assembler) reportOmission(w *writer, parts rangeset.Range) {
	if parts.IsEmpty() || a.OnOmission == nil {
		return
	}
	var location string
	if next := w.findPart(parts.End); next != nil {
		location = fmt.Sprintf(", which precede the part at offset %d of file %q", next.Offset, next.File)
	}
	if parts.Start == 1 && w.maySkipFirstPart {
		location += "; if that writer continues a spool, the last frames of its previous run may be lost too"
	}
	a.OnOmission(PartRange{w.id, parts}.DescribeOmission(location))
}
