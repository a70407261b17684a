package extent

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// This file keeps scans from taking a payload for a batch, in the logs where that can be a valid one.

// NewImitationFilter is for a scan of bytes that have no index.
func (t *Table) NewImitationFilter(log cluster.EpochID) batch.ImitationFilter {
	return batch.ImitationFilter{MayHaveImitations: t.config.MayHaveImitations(log)}
}

// FindBoundary implements segment.BoundaryFinder with the index of an extent. Damage then covers whole batches, so that no held
// range starts inside a payload, and no peer copies one as a batch. It returns the extent's end if its index is unreadable.
func (t *Table) FindBoundary(scanned segment.Slice, offset uint64) uint64 {
	if !t.NewImitationFilter(scanned.Segment.Log).MayHaveImitations {
		return offset
	}
	view, err := t.Find(scanned.Segment.Log, offset)
	if err != nil || offset == view.Start {
		return offset
	}
	view.Requester = scanned.Requester
	if view.Segment.IsPack() {
		return findPackBoundary(view, offset)
	}
	entries, isKnown := t.listIndexedRecords(view, rangeset.Range{Start: offset, End: offset + 1})
	switch {
	case !isKnown:
		return view.End
	case len(entries) > 0 && entries[0].Location.Batch.Start < offset:
		return entries[0].Location.Batch.End
	}
	return offset
}

func findPackBoundary(view View, offset uint64) (boundary uint64) {
	if !view.IsReadable {
		return view.End
	}
	err := view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) (err error) {
		boundary, err = reader.FindBatchBoundary(offset)
		return err
	})
	switch {
	case errors.Is(err, pack.ErrCorrupt):
		return offset
	case err != nil:
		return view.End
	}
	return boundary
}
