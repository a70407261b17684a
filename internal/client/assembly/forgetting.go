package assembly

// This file bounds a Progress. It forgets the writers that were used least recently, and counts their parts. Their chunks
// stay in the reader's position, so the next reader lists those again. See journal/forgetting-writers.md.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// forgetWriters halves the writers once they exceed writerLimit, unless that is zero. It keeps each one whose
// progress no listing shows: that with an omission, or with some frames of a part.
func (p *Progress) forgetWriters(writerLimit int) {
	if writerLimit == 0 || len(p.writers) <= p.pinnedCount+writerLimit {
		return
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(p.writers)), func(id record.Digest) bool {
		return p.writers[id].HasOmission || len(p.writers[id].Frames) > 0
	})
	p.pinnedCount = len(p.writers) - len(ids)
	if len(ids) <= writerLimit {
		return
	}
	slices.SortFunc(ids, func(a, b record.Digest) int {
		return cmp.Or(cmp.Compare(p.writers[a].LastUse, p.writers[b].LastUse), bytes.Compare(a[:], b[:]))
	})
	for _, id := range ids[:len(ids)-(writerLimit+1)/2] {
		p.ForgottenPartCount += p.writers[id].Parts.Length()
		delete(p.writers, id)
	}
}

var requestFormat = spill.Format[record.RequestID]{
	SizeBytes: len(record.Digest{}) + 8,
	Append: func(data []byte, id *record.RequestID) []byte {
		return append(codec.AppendUint64(data, id.Sequence), id.Writer[:]...)
	},
	Decode: func(data []byte) record.RequestID {
		decoder := codec.NewDecoder(data)
		sequence := decoder.ReadUint64()
		return record.RequestID{Writer: record.Digest(decoder.Remaining()), Sequence: sequence}
	},
}

func compareRequests(a, b record.RequestID) int {
	return cmp.Or(bytes.Compare(a.Writer[:], b.Writer[:]), cmp.Compare(a.Sequence, b.Sequence))
}

// RecallWriters precedes Add. If the assembler's Progress has forgotten writers, it calls listParts, which must visit each part
// that the Progress has released. It fails if one of those is lost, since a copy of that would pass for a new frame.
// Beyond memoryLimit parts or writers it uses temporary files. It may be repeated after a failure of listParts.
func (a *Assembler) RecallWriters(memoryLimit int, listParts func(visit func(record.RequestID)) error) error {
	expectedCount := a.progress.ForgottenPartCount
	if expectedCount == 0 {
		return nil
	}
	parts := spill.NewSorter(requestFormat, compareRequests, memoryLimit)
	defer parts.Close()
	err := listParts(func(part record.RequestID) {
		if !a.progress.writers[part.Writer].hasPart(part.Sequence) {
			parts.Add(part)
		}
	})
	if err != nil {
		return err
	}
	parts.Sort()
	a.progress, a.forgotten = a.progress.Clone(), spill.NewMap(memoryLimit)
	var foundCount uint64
	for parts.Peek() != nil {
		id := parts.Peek().Writer
		var sequences rangeset.Set
		for parts.Peek() != nil && parts.Peek().Writer == id {
			sequence := parts.Pop().Sequence
			sequences = extendSet(sequences, rangeset.Range{Start: sequence, End: sequence + 1})
		}
		foundCount += sequences.Length()
		if end := sequences.ContiguousEnd(1); end == sequences[len(sequences)-1].End {
			a.forgotten.Set(id, end)
		} else {
			w := a.progress.loadWriter(id)
			w.Parts = w.Parts.Union(sequences)
		}
	}
	if err := cmp.Or(parts.Err(), a.forgotten.Err()); err != nil || foundCount >= expectedCount {
		return err
	}
	return protocol.Errorf(protocol.DataLost, "%d parts of the position's earlier writers are lost, so their copies would pass for new frames; start a new position", expectedCount-foundCount)
}

// findForgottenEnd returns the sequence below which RecallWriters has found every part of the writer id, or zero.
func (a *Assembler) findForgottenEnd(id record.Digest) uint64 {
	if a.forgotten == nil {
		return 0
	}
	return a.forgotten.Get(id)
}
