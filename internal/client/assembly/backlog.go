package assembly

// This file bounds the memory for the parts behind a gap, which may be the rest of a long stream.
// See journal/bugs/clients-damaged-part-exhausts-reader-memory.md.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// backlog has the waiting parts of one writer that are in a temporary file, and not in writer.waiting.
type backlog struct {
	parts *spill.Table[ordering.Record]
	// number differs from that of any other backlog in parts.
	number    uint64
	sequences rangeset.Set
	// startUnixNanos is the earliest time that any of its parts has had.
	startUnixNanos int64
}

func (b *backlog) formatKey(sequence uint64) (key spill.Key) {
	binary.LittleEndian.PutUint64(key[:], b.number)
	binary.LittleEndian.PutUint64(key[8:], sequence)
	return key
}

// storePart makes part a waiting one of w.
func (a *Assembler) storePart(w *writer, part *waitingPart) {
	a.waitingCount++
	sequence := part.Request.Sequence
	if a.MemoryLimit == 0 || a.waitingCount <= a.MemoryLimit || sequence <= w.missing || sequence == math.MaxUint64 {
		w.waiting[sequence] = part
		return
	}
	if a.spilled == nil {
		a.spilled = spill.NewTable(ordering.NewRecordFormat(), a.MemoryLimit)
	}
	if w.backlog == nil {
		a.backlogCount++
		w.backlog = &backlog{parts: a.spilled, number: a.backlogCount, startUnixNanos: math.MaxInt64}
	}
	b := w.backlog
	b.parts.Set(b.formatKey(sequence), &part.Record)
	b.sequences = extendSet(b.sequences, rangeset.Range{Start: sequence, End: sequence + 1})
	b.startUnixNanos = min(b.startUnixNanos, part.UnixNanos)
}

// findPart returns the waiting part with sequence, which is then in w.waiting, or nil. After a failure of the file, checkFiles fails.
func (w *writer) findPart(sequence uint64) *waitingPart {
	b := w.backlog
	if b == nil || b.sequences.ContiguousEnd(sequence) == sequence {
		return w.waiting[sequence]
	}
	r, isFound := b.parts.Get(b.formatKey(sequence))
	if !isFound {
		return nil
	}
	w.waiting[sequence], _ = decodePart(r) // Add has decoded the same bytes.
	if first := &b.sequences[0]; first.Start != sequence {
		b.sequences = b.sequences.Subtract(rangeset.Set{{Start: sequence, End: sequence + 1}})
	} else if first.Start++; first.IsEmpty() {
		b.sequences = b.sequences[1:]
	}
	if len(b.sequences) == 0 {
		w.backlog = nil
	}
	return w.waiting[sequence]
}

func decodePart(r ordering.Record) (*waitingPart, error) {
	layout, err := record.DecodePart(&record.Record{Request: r.Request, Length: r.Length, Attributes: []byte(r.Attributes)})
	return &waitingPart{r, layout}, err
}

func (w *writer) hasWaitingParts() bool { return len(w.waiting) > 0 || w.backlog != nil }

// findEarliestTime returns at most the earliest time of a waiting part, or math.MaxInt64.
func (w *writer) findEarliestTime() (unixNanos int64) {
	unixNanos = math.MaxInt64
	if w.backlog != nil {
		unixNanos = w.backlog.startUnixNanos
	}
	for _, part := range w.waiting {
		unixNanos = min(unixNanos, part.UnixNanos)
	}
	return unixNanos
}

// findBacklogStart returns the first sequence of the backlog from start on, or math.MaxUint64.
func (w *writer) findBacklogStart(start uint64) uint64 {
	if w.backlog == nil {
		return math.MaxUint64
	}
	sequences := w.backlog.sequences
	index, _ := slices.BinarySearchFunc(sequences, start, func(r rangeset.Range, start uint64) int { return cmp.Compare(r.End-1, start) })
	if index == len(sequences) {
		return math.MaxUint64
	}
	return max(sequences[index].Start, start)
}
