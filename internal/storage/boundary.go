package storage

// This file keeps scans from taking a payload for a batch, in the logs where that can be a valid one.

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// newImitationFilter is for a scan of bytes that have no index.
func (s *Store) newImitationFilter(log cluster.EpochID) batch.ImitationFilter {
	return batch.ImitationFilter{MayHaveImitations: s.mayHaveImitations != nil && s.mayHaveImitations(log)}
}

// extentBoundaries implements segment.BoundaryFinder with the index of an extent. Damage then covers whole
// batches, so that no held range starts inside a payload, and no peer copies one as a batch.
type extentBoundaries struct{ store *Store }

// FindBoundary returns the extent's end if its index is unreadable.
func (b extentBoundaries) FindBoundary(scanned segment.Slice, offset uint64) uint64 {
	s := b.store
	if !s.newImitationFilter(scanned.Segment.Log).MayHaveImitations {
		return offset
	}
	view, err := s.viewExtent(scanned.Segment.Log, offset)
	if err != nil || offset == view.Start {
		return offset
	}
	view.Requester = scanned.Requester
	if view.Segment.IsPack() {
		return findPackBoundary(view, offset)
	}
	entries, isKnown := s.listIndexedRecords(view, rangeset.Range{Start: offset, End: offset + 1})
	switch {
	case !isKnown:
		return view.End
	case len(entries) > 0 && entries[0].Location.Batch.Start < offset:
		return entries[0].Location.Batch.End
	}
	return offset
}

func findPackBoundary(view extentView, offset uint64) (boundary uint64) {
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

// skipAmbiguousSpans returns the first offset after unknown, a span without known records, at which a batch cannot be part of a payload.
func (r *restorer) skipAmbiguousSpans(unknown rangeset.Range) (next uint64) {
	filter := r.store.newImitationFilter(r.view.Segment.Log)
	filter.Advance(unknown, false, false)
	for next = unknown.End; next < r.view.End && filter.IsAmbiguous(next); {
		for _, found := range r.obtainSpans(next) {
			if filter.IsAmbiguous(next) {
				filter.Advance(found.Range, found.Batch != nil, found.IsIntact)
				next = found.End
			}
		}
	}
	return next
}

// extendToBoundary returns damaged, which ends where a copy has a header or the scan has stopped, up to the next batch.
func (r *restorer) extendToBoundary(damaged segment.Span) segment.Span {
	if damaged.Batch == nil {
		damaged.End = r.scanner.FindBoundary(damaged.End)
	}
	return damaged
}
