// Package assembly turns the parts of stream writers, found in any order and any number of times, into
// each writer's whole frames, once and in order. It does no I/O.
//
// A writer numbers its parts without gaps, so the next frame needs no knowledge of other chains.
// Only the report of a loss needs scans of all of them.
package assembly

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// comparedPartCount is the number of the last returned parts with which a later copy is compared.
	comparedPartCount = 1 << 14
	// lossScanCount scans in a row must end with the same gap. The first may have listed the chain of the
	// missing part too early. The second finds it, and an ordering.Merger may hold it for two more.
	lossScanCount = 4
)

// Group is one frame with all of its parts, or one part with all of its frames.
type Group struct {
	Parts []ordering.Record
	// SizeBytes is the total length of Parts.
	SizeBytes uint64
	// Layout is that of the last part. Its Frames are empty if the group is one frame.
	Layout record.Part
	// Processed has the indexes of the frames that an earlier reader has returned.
	Processed rangeset.Set
	// Copies are those that were dropped since the previous group, of any writer.
	Copies []ordering.Record
	// Omitted has the parts of the frames that were skipped since the previous group, of any writer.
	Omitted []PartRange
	// Index counts the earlier groups of its Assembler.
	Index uint64
	// predecessors are those of the group's writer.
	predecessors *lineage
	// forgottenCopies are like Copies, of the parts that RecallWriters has found.
	forgottenCopies []ordering.Record
	writerLimit     int
}

// lineage lists the last part of a writer, and those of its predecessors.
type lineage struct {
	lastPart record.RequestID
	previous *lineage
}

// DependsOn reports whether g has part, or must be returned after it.
func (g *Group) DependsOn(part record.RequestID) bool {
	for l := (&lineage{g.Parts[len(g.Parts)-1].Request, g.predecessors}); l != nil; l = l.previous {
		if l.lastPart.Writer == part.Writer {
			return l.lastPart.Sequence >= part.Sequence
		}
	}
	return false
}

// waitingPart is a part that is found and not returned.
type waitingPart struct {
	ordering.Record
	layout record.Part
}

// computeFingerprint returns what is equal for the copies of a part.
func (p *waitingPart) computeFingerprint() checksum.Sum {
	layout := p.layout
	layout.ReceiptCount = 0    // A restarted writer knows of more receipts.
	layout.StartsFrame = false // It may also be of a later release.
	return p.Checksum.Extend(layout.Append(nil, p.Length))
}

// writer is the state of one stream writer.
//
// Invariant: the parts below next are returned, processed or skipped, and next starts a frame unless omittedStart is set.
// Those from next to missing are in waiting, and only the last of them can end a frame.
type writer struct {
	id            record.Digest
	next, missing uint64
	waiting       map[uint64]*waitingPart
	backlog       *backlog
	progress      writerProgress
	forgottenEnd  uint64
	// receiptCount is the highest that a part of this writer, or of a successor, states.
	receiptCount uint64
	// successors wait for the part of this writer that they name.
	successors []*writer
	// predecessors is nil until a group is returned.
	predecessors *lineage
	// predecessor is what part 1 names, and lastPart what a successor names.
	predecessor record.RequestID
	lastPart    uint64
	// The last suspicionCount scans ended without one of the parts up to suspected, which had receipts before them.
	suspected      uint64
	suspicionCount int
	// The parts up to lostEnd that are not found are lost.
	lostEnd uint64
	// omittedStart is zero, or the parts from it to next are skipped, and next may not start a frame.
	omittedStart uint64
	// maySkipFirstPart is true once no other writer has a frame that may precede those of this orphan.
	maySkipFirstPart bool
}

// Assembler is not safe for concurrent use.
type Assembler struct {
	// SkipsLostParts replaces the failure of EndScan: the frames that have a lost part are omitted.
	SkipsLostParts bool
	// OnOmission, unless nil, is told of each omission by TakeGroup.
	OnOmission func(error)
	// WriterLimit, unless zero, bounds the writers of a Progress that gets the groups.
	WriterLimit int
	// Beyond MemoryLimit waiting parts, unless that is zero, further ones are in a temporary file.
	MemoryLimit int

	writers map[record.Digest]*writer
	// ordered has the writers in the order of their discovery, and ready those that may have a group.
	ordered, ready []*writer
	progress       Progress
	waitingCount   int
	copies         []ordering.Record
	omitted        []PartRange
	// recent and older have the fingerprints of the last comparedPartCount returned parts, or up to twice as many.
	recent, older map[record.RequestID]checksum.Sum
	// retired is nil, or has the next sequence of writers that were unloaded. That left keptCount writers.
	retired   *spill.Map
	keptCount int
	// spilled is nil, or has the parts of the backlogCount backlogs so far.
	spilled      *spill.Table[ordering.Record]
	backlogCount uint64
	// forgotten is nil, or has the results of findForgottenEnd.
	forgotten       *spill.Map
	forgottenCopies []ordering.Record
	// isOrphanCheckDue is true from EndScan until releaseOrphan has found none to release.
	isOrphanCheckDue bool
	// groupCount and copyCount only grow.
	groupCount, copyCount uint64
}

// NewAssembler returns an assembler that omits the frames of progress, which it does not modify.
func NewAssembler(progress Progress) *Assembler {
	return &Assembler{writers: map[record.Digest]*writer{}, progress: progress, recent: map[record.RequestID]checksum.Sum{}}
}

func (a *Assembler) loadWriter(id record.Digest) *writer {
	w := a.writers[id]
	if w == nil {
		w = &writer{id: id, waiting: map[uint64]*waitingPart{}}
		if progress := a.progress.writers[id]; progress != nil {
			w.progress = *progress
		}
		w.forgottenEnd = a.findForgottenEnd(id)
		w.moveTo(max(a.findNext(id), w.forgottenEnd))
		a.writers[id] = w
		a.ordered = append(a.ordered, w)
	}
	return w
}

// moveTo makes the first unprocessed part from sequence on the next.
func (w *writer) moveTo(sequence uint64) {
	w.next = w.progress.Parts.ContiguousEnd(sequence)
	w.missing = w.next
}

// HasStarted reports whether a frame of the writer id has been returned or processed.
func (a *Assembler) HasStarted(id record.Digest) bool {
	return a.progress.writers[id] != nil || a.findNext(id) > 1
}

// WaitingCount returns the number of parts that are found and not returned.
func (a *Assembler) WaitingCount() int { return a.waitingCount }

// CopyCount returns the number of copies that Add has dropped.
func (a *Assembler) CopyCount() uint64 { return a.copyCount }

// HasReceipt reports whether a later part states that part, which Add has taken, had a receipt.
func (a *Assembler) HasReceipt(part record.RequestID) bool {
	return part.Sequence <= a.writers[part.Writer].receiptCount
}

// Add takes a visible part. It fails if an earlier one with that number has other bytes.
func (a *Assembler) Add(r ordering.Record) error {
	part, err := decodePart(r)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "offset %d of file %q may need a later release: %v", r.Offset, r.File, err)
	}
	layout := part.layout
	w, sequence := a.loadWriter(r.Request.Writer), r.Request.Sequence
	if err := a.checkFiles(); err != nil {
		return err
	}
	w.receiptCount = max(w.receiptCount, layout.ReceiptCount)
	if sequence < w.forgottenEnd {
		a.forgottenCopies = append(a.forgottenCopies, r)
		return nil
	}
	if sequence < w.next || w.findPart(sequence) != nil || w.progress.hasPart(sequence) {
		a.copies = append(a.copies, r)
		a.copyCount++
		return a.compareCopy(w, part)
	}
	if layout.Predecessor.Sequence > 0 {
		predecessor := a.loadWriter(layout.Predecessor.Writer)
		predecessor.receiptCount = max(predecessor.receiptCount, layout.Predecessor.Sequence)
		predecessor.successors = append(predecessor.successors, w)
		predecessor.lastPart = layout.Predecessor.Sequence
		w.predecessor = layout.Predecessor
	}
	a.storePart(w, part)
	a.markReady(w)
	return nil
}

func (a *Assembler) markReady(w *writer) {
	if !slices.Contains(a.ready, w) {
		a.ready = append(a.ready, w)
	}
}

func (a *Assembler) compareCopy(w *writer, part *waitingPart) error {
	actual := part.computeFingerprint()
	expected := cmp.Or(a.recent[part.Request], a.older[part.Request], actual)
	if first := w.waiting[part.Request.Sequence]; first != nil {
		expected = first.computeFingerprint()
	}
	if actual != expected {
		return protocol.Errorf(protocol.ChecksumMismatch, "writer %x has stored two different parts with number %d, one at offset %d of file %q", w.id, part.Request.Sequence, part.Offset, part.File)
	}
	return nil
}

func (a *Assembler) rememberPart(part *waitingPart) {
	if len(a.recent) == comparedPartCount {
		a.older, a.recent = a.recent, make(map[record.RequestID]checksum.Sum, comparedPartCount)
	}
	a.recent[part.Request] = part.computeFingerprint()
}

// hasGroup advances w.missing, and reports whether the parts below it complete a frame that may be returned.
func (a *Assembler) hasGroup(w *writer) bool {
	return w.omittedStart == 0 && w.completeFrame() && !a.isBeforePredecessor(w)
}

// completeFrame advances w.missing, and reports whether the parts below it end a frame.
func (w *writer) completeFrame() bool {
	for w.missing == w.next || w.waiting[w.missing-1].layout.Continues {
		if w.findPart(w.missing) == nil {
			return false
		}
		w.missing++
	}
	return true
}

// isBeforePredecessor reports whether the frames of w must wait for those of an earlier writer.
func (a *Assembler) isBeforePredecessor(w *writer) bool {
	return w.predecessor.Sequence > 0 && a.findNext(w.predecessor.Writer) <= w.predecessor.Sequence
}

// updateReady leaves in a.ready only the writers that have a group.
func (a *Assembler) updateReady() {
	for _, w := range a.ready {
		a.skipLostFrames(w)
	}
	a.ready = slices.DeleteFunc(a.ready, func(w *writer) bool { return !a.hasGroup(w) })
}

// TakeGroup returns the earliest next group of any writer, or nil if no writer has one.
func (a *Assembler) TakeGroup() (*Group, error) {
	a.updateReady()
	for len(a.ready) == 0 && a.releaseOrphan() {
		a.updateReady()
	}
	if err := a.checkFiles(); err != nil || len(a.ready) == 0 {
		return nil, err
	}
	w := a.ready[0]
	for _, other := range a.ready[1:] {
		if other.waiting[other.next].UnixNanos < w.waiting[w.next].UnixNanos {
			w = other
		}
	}
	if w.predecessor.Sequence > 0 && w.predecessors == nil {
		w.predecessors = &lineage{w.predecessor, a.loadWriter(w.predecessor.Writer).predecessors}
	}
	group := &Group{
		Layout: w.waiting[w.missing-1].layout, Processed: w.progress.Frames[w.next], Copies: a.copies, Omitted: a.omitted,
		Index: a.groupCount, predecessors: w.predecessors, forgottenCopies: a.forgottenCopies, writerLimit: a.WriterLimit,
	}
	a.copies, a.omitted, a.forgottenCopies = nil, nil, nil
	a.groupCount++
	for sequence := w.next; sequence < w.missing; sequence++ {
		group.Parts = append(group.Parts, w.waiting[sequence].Record)
		group.SizeBytes += w.waiting[sequence].Length
		a.rememberPart(w.waiting[sequence])
		delete(w.waiting, sequence)
	}
	if len(group.Parts) > 1 && len(group.Layout.Frames) > 0 {
		return nil, protocol.Errorf(protocol.InvalidArgument, "part %d of writer %x has whole frames, but follows a frame that continues", w.missing-1, w.id)
	}
	a.waitingCount -= len(group.Parts)
	w.moveTo(w.missing)
	for _, successor := range w.successors {
		a.markReady(successor)
	}
	return group, nil
}

// EndScan follows a scan of every chain that has proven what it lacks, once TakeGroup has returned nil. It fails if a part
// that had a receipt is lost, or with SkipsLostParts lets TakeGroup skip it. If isSuspected, another scan must decide that.
func (a *Assembler) EndScan() (isSuspected bool, err error) {
	for _, w := range a.ordered {
		isSuspected = isSuspected || w.isOrphan()
		if !a.needsProof(w) {
			continue
		}
		if max(w.missing, w.lostEnd+1) > w.suspected {
			w.suspected, w.suspicionCount = w.receiptCount, 0
		}
		w.suspicionCount++
		if w.suspicionCount >= lossScanCount && !a.SkipsLostParts {
			return false, protocol.Errorf(protocol.DataLost, "part %d of stream writer %x had a receipt, and no chain has it", w.missing, w.id)
		}
		if w.suspicionCount >= lossScanCount {
			w.lostEnd = min(w.suspected, math.MaxUint64-1)
			a.markReady(w)
		}
		// A skip may reach a later gap.
		isSuspected = true
	}
	a.isOrphanCheckDue = isSuspected && a.SkipsLostParts
	return isSuspected, a.checkFiles()
}

// FindSuspectedPart returns a missing part that had a receipt, or zero. It is lost only if EndScan says so.
func (a *Assembler) FindSuspectedPart() record.RequestID {
	if index := slices.IndexFunc(a.ordered, func(w *writer) bool { return a.needsProof(w) || w.isOrphan() }); index >= 0 {
		return record.RequestID{Writer: a.ordered[index].id, Sequence: a.ordered[index].missing}
	}
	return record.RequestID{}
}

// needsProof reports whether w may lack a part that had a receipt, and is not known to be lost. With SkipsLostParts,
// the scans that release a predecessor also prove the gaps of its successors.
func (a *Assembler) needsProof(w *writer) bool {
	if w.isBehindPredecessor() {
		return a.SkipsLostParts && max(w.missing, w.lostEnd+1) <= min(w.receiptCount, math.MaxUint64-1)
	}
	return w.lostEnd < w.missing && w.missing <= w.receiptCount && w.findPart(w.missing) == nil
}

// isBehindPredecessor reports whether w has a whole frame, which only its predecessor can hold back.
func (w *writer) isBehindPredecessor() bool {
	return w.missing > w.next && !w.waiting[w.missing-1].layout.Continues
}
