package storage

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// These methods add the supplements of damaged packs to those of the store's parts.

// Restore is restore.Service.Restore. In the background, it then indexes what other files have of a pack that stays damaged.
func (s *Store) Restore(class diskqueue.Class, log cluster.EpochID, damaged rangeset.Range, fetch Fetch) error {
	err := s.Service.Restore(class, log, damaged, fetch)
	if err == nil || class == diskqueue.Live {
		return err
	}
	if updateErr := s.UpdateSupplement(log, damaged.Start, s.retainSupplementNames); updateErr != nil {
		return updateErr
	}
	return err
}

// Patch is restore.Service.Patch. One that cannot replace a pack leaves a segment, which lookups need in its supplement.
func (s *Store) Patch(log cluster.EpochID, batchRange rangeset.Range, position uint64, data []byte) error {
	err := s.Service.Patch(log, batchRange, position, data)
	if err != nil {
		return errors.Join(err, s.UpdateSupplement(log, batchRange.Start, s.retainSupplementNames))
	}
	return nil
}

// CheckReadable is restore.Service.CheckReadable that also fails if another file may have unknown names of a partial pack at r.Start.
func (s *Store) CheckReadable(log cluster.EpochID, r rangeset.Range) error {
	if err := s.UpdateSupplement(log, r.Start, s.retainSupplementNames); err != nil {
		return err
	}
	return s.Service.CheckReadable(log, r)
}

// ReceivePackBesideSegments is that of restore.Service, and then indexes the replaced segments.
func (s *Store) ReceivePackBesideSegments(id pack.ID, fetch FetchPack) error {
	err := s.Service.ReceivePackBesideSegments(id, fetch)
	if _, isInstalled := s.extents.FindPack(id); !isInstalled {
		return err
	}
	return s.UpdateSupplement(id.Log, id.Start, s.retainSupplementNames)
}

// loadSupplements ends recovery. A waived partial pack would otherwise report as lost what its supplement has.
func (s *Store) loadSupplements() {
	for _, log := range slices.SortedFunc(slices.Values(s.extents.ListLogs()), extent.CompareLogs) {
		for _, partial := range s.State(log).PartialPacks {
			if err := s.UpdateSupplement(log, partial.Start, s.retainSupplementNames); err != nil {
				s.logger.Warn("indexing the segments beside a partial pack failed", "log", log, "range", partial.Range, "error", err)
			}
		}
	}
}

// retainSupplementNames keeps every waiver from applying to the names and keys that only supplement has.
func (s *Store) retainSupplementNames(supplement *index.Supplement) error {
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	names, err := supplement.CollectUncatalogedNames(rows)
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	return s.UpdateRetainedNames(supplement.Log, names)
}

// ListRecords is extent.Table.ListRecords that also knows the batches of a supplement.
func (s *Store) ListRecords(log cluster.EpochID, r rangeset.Range) (entries []record.Entry, end uint64, isKnown bool) {
	entries, end, isKnown = s.extents.ListRecords(log, r)
	view, _ := s.extents.Find(log, r.Start) // Without an extent the view is empty.
	supplement := index.FindSupplement(s.ListSupplements(), log, view.Start)
	if isKnown || !view.IsPack || supplement == nil {
		return entries, end, isKnown
	}
	described := supplement.Described.Intersect(rangeset.Set{{Start: r.Start, End: end}})
	switch {
	case len(described) == 0:
		return entries, end, false
	case described[0].Start > r.Start:
		end = described[0].Start
		return slices.DeleteFunc(entries, func(entry record.Entry) bool { return entry.Location.Batch.Start >= end }), end, false
	}
	entries, end = supplement.ListEntries(described[0]), described[0].End
	if len(entries) > 0 {
		end = max(end, entries[len(entries)-1].Location.Batch.End)
	}
	return entries, end, true
}
