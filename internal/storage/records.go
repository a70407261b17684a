package storage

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
// index if that is damaged. isKnown is false if it has neither.
func (s *Store) ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool) {
	view, err := s.viewExtent(log, r.Start)
	if err != nil {
		if indexed := s.State(log).Indexed.Intersect(rangeset.Set{r}); len(indexed) > 0 && indexed[0].Start > r.Start {
			return nil, indexed[0].Start, false
		}
		return nil, r.End, false
	}
	view.Requester.Class = diskqueue.Scrub
	scanner := segment.NewScanner(view.Slice)
	defer scanner.Close()
	found := scanner.Scan(r.Start, min(r.End, view.End))
	if found.Batch != nil {
		return found.Batch.Entries, found.End, true
	}
	encoded, summary, err := readIndex(view.Slice)
	if err == nil {
		entries, err = summary.ListEntries(encoded, found.Range)
	}
	slices.SortFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.Location.Position, b.Location.Position) })
	return entries, found.End, err == nil
}
