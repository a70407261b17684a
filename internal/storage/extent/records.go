package extent

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// ListRecords returns, in log order, the records of a non-empty prefix of r, which starts
// at a batch boundary, and the end of that prefix. It reads the batch's metadata, or the
// index if that is damaged. isKnown is false if the prefix may have had other records.
func (t *Table) ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool) {
	view, err := t.Find(log, r.Start)
	if err != nil {
		if indexed := t.State(log).Indexed.Intersect(rangeset.Set{r}); len(indexed) > 0 && indexed[0].Start > r.Start {
			return nil, indexed[0].Start, false
		}
		return nil, r.End, false
	}
	view.Requester.Class = diskqueue.Scrub
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	if view.IsPack {
		r.End = min(r.End, r.Start+TransferBytes)
	}
	found := scanner.Scan(r.Start, min(r.End, view.End))
	if found.Batch != nil {
		entries, end = found.Batch.Entries, found.End
		// The scanner has reproduced the following batches too, which the next call would repeat.
		for limit := min(r.End, view.End, r.Start+segment.ReadAheadBytes); view.IsPack && end < limit; end = found.End {
			if found = scanner.Scan(end, limit); found.Batch == nil {
				break
			}
			entries = append(entries, found.Batch.Entries...)
		}
		return entries, end, true
	}
	entries, isKnown = t.listIndexedRecords(view, found.Range)
	slices.SortFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.Location.Position, b.Location.Position) })
	if len(entries) > 0 {
		found.End = max(found.End, entries[len(entries)-1].Location.Batch.End)
	}
	return entries, found.End, isKnown
}

func (t *Table) listIndexedRecords(view View, r rangeset.Range) (entries []record.Entry, isKnown bool) {
	if view.IsPack && view.IsReadable {
		found, err := t.config.Packs.ReadRecords(view.Requester, view.Segment, r)
		return found.Entries, err == nil && found.IsComplete()
	}
	encoded, summary, err := ReadIndex(view.Slice)
	if err == nil {
		entries, err = summary.ListEntries(encoded, r)
	}
	return entries, err == nil
}
