package pack

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// The index of a run has one checksum, but up to 60 blocks. A record survives damage to it if its own blocks are valid.

// MayHaveSurvivors reports whether the index of run has several blocks.
func MayHaveSurvivors(run index.Run) bool { return LocateRunBlocks(run).Length() > BlockBytes }

// ListSlots returns the slots of the records of run, in order, from the batch table.
func (r Reader) ListSlots(run index.Run) (slots []index.Slot, err error) {
	header, err := r.RecoverHeader()
	if err != nil {
		return nil, err
	}
	for start := run.FirstBatchEnd - 1; start < run.LastBatchEnd; {
		batches, err := r.readTable(header, rangeset.Range{Start: start, End: min(start+tableStepBytes, run.LastBatchEnd)})
		if err != nil {
			return nil, err
		}
		for position := range batches {
			for _, candidate := range batches[position].records {
				if candidate.runStart == run.Offset {
					slots = append(slots, candidate.slot)
				}
			}
		}
		start = batches[len(batches)-1].logRange().End
	}
	return slots, nil
}

// ReadSurvivors returns the records of run that lie in valid blocks. slots is the result of ListSlots.
func (r Reader) ReadSurvivors(run index.NamedRun, slots []index.Slot) (entries []record.Entry, err error) {
	// Only appends share a run.
	if len(slots) < 2 {
		return nil, nil
	}
	encoded, invalid, err := r.readWithDamage(rangeset.Range{Start: run.Offset, End: run.Offset + run.Length})
	if err != nil {
		return nil, err
	}
	decoder := index.NewAppendDecoder(encoded, run)
	for position, slot := range slots {
		end := run.Length
		if position+1 < len(slots) {
			end = slots[position+1].IndexOffset
		}
		if slices.ContainsFunc(invalid, LocateBlocks(rangeset.Range{Start: run.Offset + slot.IndexOffset, End: run.Offset + end}).Overlaps) {
			continue
		}
		var entry record.Entry
		if _, err := decoder.DecodeEntry(slot, &entry); err != nil {
			return nil, err
		}
		entry.Location.PackPosition = run.LocatePayload(entry.Offset)
		entries = append(entries, entry)
	}
	return entries, nil
}
