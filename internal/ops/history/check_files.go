package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxUnattributedBytes bounds a run of read bytes that no write explains. Only
// fragments without a whole cell, of appends without a receipt, are legitimate.
const maxUnattributedBytes = 16 * cellBytes

// checkFiles verifies durability, write-once and read-after-write for every file.
func (c *checker) checkFiles(files []*fileEvidence) {
	for _, file := range files {
		slices.SortStableFunc(file.observations, func(a, b observation) int { return cmp.Compare(a.Start, b.Start) })
		c.checkContent(file)
		written := c.checkBlobs(file)
		c.checkReceiptOverlap(file)
		c.checkReservations(file)
		c.checkRejectedWrites(file, written)
		c.checkVisibility(file)
	}
}

// checkContent verifies that all observations of a byte agree. It suffices to
// compare each with the earlier one that extends furthest.
func (c *checker) checkContent(file *fileEvidence) {
	var furthest observation
	for _, current := range file.observations {
		if current.content.Length == 0 {
			continue
		}
		if offset, isDifferent := findDifference(furthest, current); isDifferent {
			c.addViolation("P1", fmt.Sprintf("byte %d of file %s has two values", offset, file.name), current.witness, furthest.witness)
		}
		if current.End > furthest.End {
			furthest = current
		}
	}
}

func findDifference(a, b observation) (offset uint64, isDifferent bool) {
	areGenerated := len(a.content.Literal) == 0 && len(b.content.Literal) == 0
	if areGenerated && a.content.Seed == b.content.Seed && a.Start-a.content.Position == b.Start-b.content.Position {
		return 0, false
	}
	shared := a.Intersect(b.Range)
	for offset := shared.Start; offset < shared.End; offset++ {
		if a.content.getByte(offset-a.Start) != b.content.getByte(offset-b.Start) {
			return offset, true
		}
	}
	return 0, false
}

// checkBlobs verifies that blobs are disjoint and account for the bytes that were
// read. It returns their union.
func (c *checker) checkBlobs(file *fileEvidence) rangeset.Set {
	var written rangeset.Set
	var previous observation
	for _, current := range file.observations {
		if current.source == nil || current.Range == previous.Range {
			continue
		}
		if current.Overlaps(previous.Range) {
			c.addViolation("P2", fmt.Sprintf("blobs %v and %v of file %s overlap", previous.Range, current.Range, file.name), current.witness, previous.witness)
		}
		previous = current
		written = written.Add(current.Range)
	}
	for _, current := range file.observations {
		if gaps := written.Gaps(current.Range); gaps.Length() > maxUnattributedBytes {
			c.addViolation("P2", fmt.Sprintf("read returned bytes at %v that no client wrote", gaps), current.witness)
		}
	}
	return written
}

// checkReceiptOverlap verifies that the head assigned each range once, and that
// one write won it. Only a write and a reservation may share a range.
func (c *checker) checkReceiptOverlap(file *fileEvidence) {
	slices.SortStableFunc(file.receipts, func(a, b *Operation) int { return cmp.Compare(a.Result.Offset, b.Result.Offset) })
	furthest := map[Kind]*Operation{}
	for _, current := range file.receipts {
		for _, kind := range []Kind{KindAppend, KindReserve, KindWrite} {
			earlier := furthest[kind]
			switch {
			case earlier == nil || !earlier.Result.Range().Overlaps(current.Result.Range()):
			case kind != current.Kind && kind != KindAppend && current.Kind != KindAppend:
			case earlier.Key != "" && earlier.Key == current.Key && earlier.Result == current.Result:
			default:
				c.addViolation("P2", "two receipts overlap", current, earlier)
			}
		}
		if earlier := furthest[current.Kind]; earlier == nil || current.Result.Range().End > earlier.Result.Range().End {
			furthest[current.Kind] = current
		}
	}
}

// checkReservations verifies that a write is refused as unreserved exactly if it
// is not inside one reservation. file.receipts are sorted by offset.
func (c *checker) checkReservations(file *fileEvidence) {
	reservations := slices.DeleteFunc(slices.Clone(file.receipts), func(o *Operation) bool { return o.Kind != KindReserve })
	for _, o := range file.requests {
		index := sort.Search(len(reservations), func(index int) bool { return reservations[index].Result.Range().End > o.Offset })
		if o.Kind != KindWrite || index == len(reservations) {
			continue
		}
		switch reserved := reservations[index].Result.Range(); {
		case o.Error == "" && reserved.Overlaps(o.Range()) && !reserved.Contains(o.Range()):
			c.addViolation("R3", "write crosses the boundary of a reservation", o, reservations[index])
		case o.Error == protocol.InvalidArgument && reserved.Contains(o.Range()) && c.precedes(reservations[index], o):
			c.addViolation("P3", "write inside a reservation was refused as invalid", o, reservations[index])
		}
	}
}

// checkRejectedWrites verifies that a write which failed with `written` overlaps
// a blob, once a later listing has shown every blob.
func (c *checker) checkRejectedWrites(file *fileEvidence, written rangeset.Set) {
	var lastListing *Operation
	for _, o := range file.requests {
		if o.Kind == KindListChunks && o.Error == "" {
			lastListing = o
		}
	}
	for _, o := range file.requests {
		if o.Error == protocol.Written && lastListing != nil && c.precedes(o, lastListing) && written.Gaps(o.Range()).Length() == o.Length {
			c.addViolation("R3", "write failed with `written`, but no byte of its range is written", o, lastListing)
		}
	}
}

// checkVisibility verifies that no operation misses a range that was seen before it started.
func (c *checker) checkVisibility(file *fileEvidence) {
	slices.SortStableFunc(file.observations, func(a, b observation) int { return compareEnds(a.witness, b.witness) })
	timeline := visibilityTimeline{checker: c, observations: file.observations}
	slices.SortStableFunc(file.requests, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	for _, o := range file.requests {
		visible := timeline.advanceTo(o)
		switch {
		case o.Kind == KindRead && isAbsence(o.Error) && visible.Contains(o.Range()):
			timeline.reportOmission(o, o.Range())
		case o.Kind == KindListChunks && (o.Error == "" || isAbsence(o.Error)):
			var listed rangeset.Set
			for _, chunk := range o.Entries {
				listed = listed.Add(chunk.Range())
			}
			if omitted := visible.Subtract(listed).Subtract(file.listOmissible(o)); len(omitted) > 0 {
				timeline.reportOmission(o, omitted[0])
			}
		}
	}

	timeline = visibilityTimeline{checker: c, observations: file.observations}
	slices.SortStableFunc(file.sizes, func(a, b sizeReport) int { return cmp.Compare(a.operation.Start, b.operation.Start) })
	for _, report := range file.sizes {
		visible := timeline.advanceTo(report.operation)
		if omissible := file.listOmissible(report.operation); len(omissible) > 0 {
			visible = visible.Subtract(omissible)
		}
		if len(visible) > 0 && report.size < visible[len(visible)-1].End {
			timeline.reportOmission(report.operation, rangeset.Range{Start: report.size, End: visible[len(visible)-1].End})
		}
	}
}

// listOmissible returns the WaivedRanges of a flagged listing, without the bytes that any receipt or read has shown.
func (f *fileEvidence) listOmissible(listing *Operation) rangeset.Set {
	omissible := listing.WaivedRanges[f.name]
	if !listing.HasUnidentifiedLoss || len(omissible) == 0 {
		return nil
	}
	for _, seen := range f.observations {
		if kind := seen.witness.Kind; kind != KindListFiles && kind != KindListChunks && kind != KindFileSize {
			omissible = omissible.Subtract(rangeset.Set{seen.Range})
		}
	}
	return omissible
}

// visibilityTimeline replays a file's observations in the order in which they ended.
type visibilityTimeline struct {
	*checker
	observations  []observation
	replayedCount int
	visible       rangeset.Set
}

// advanceTo returns the ranges that were seen before o started. Starts must not decrease.
func (t *visibilityTimeline) advanceTo(o *Operation) rangeset.Set {
	for ; t.replayedCount < len(t.observations) && t.precedes(t.observations[t.replayedCount].witness, o); t.replayedCount++ {
		if seen := t.observations[t.replayedCount].Range; !t.visible.Contains(seen) {
			t.visible = t.visible.Add(seen)
		}
	}
	return t.visible
}

func (t *visibilityTimeline) reportOmission(o *Operation, omitted rangeset.Range) {
	index := slices.IndexFunc(t.observations, func(seen observation) bool { return seen.Overlaps(omitted) })
	if index >= 0 {
		t.addViolation("P3", fmt.Sprintf("%s misses range %v, which an earlier operation saw", o.Kind, omitted), o, t.observations[index].witness)
	}
}
