package restore

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// FetchRecords returns what the index of any server has of a prefix of r.
type FetchRecords = func(r rangeset.Range) protocol.RecordList

// ListDamagedCopies returns the Damaged ranges of log that have an index and a file on a usable disk,
// and a number that changes when one of those files is rewritten. It does no I/O.
func (s *Service) ListDamagedCopies(log cluster.EpochID) (copies rangeset.Set, version uint64) {
	var ranges []rangeset.Range
	for view := range s.config.Extents.Iterate(log, s.config.Extents.State(log).Damaged...) {
		if view.Segment.Disk.IsUsable() && !view.NeedsRestoredIndex {
			ranges = append(ranges, view.Marked...)
			version = max(version, view.RestoreNumber)
		}
	}
	return rangeset.Collect(ranges), version
}

// SalvageGap stores the best available copy of each batch in gap, a committed range that starts at a batch
// boundary and is not Indexed. A batch with an invalid block becomes Indexed and Damaged. One whose records
// are unknown stays a gap, because an index without them would prove their absence.
func (s *Service) SalvageGap(log cluster.EpochID, gap rangeset.Range, fetch Fetch, fetchRecords FetchRecords) error {
	for !gap.IsEmpty() {
		s.config.WaitForLogSpace()
		s.config.Extents.WaitForIndexing()
		selected := s.config.Disks.Select(min(gap.Length(), 2*extent.TransferBytes) + s.config.Disks.MarginBytes())
		if selected == nil {
			return disk.ErrNoSpace
		}
		// The file does not exist yet, so the restorer reads zeros in its place.
		view := extent.View{Slice: segment.Slice{
			Range: gap, Segment: segment.New(s.config.Runtime, selected, log, gap.Start, 0), Requester: diskqueue.Requester{Class: diskqueue.Repair},
		}}
		r := s.newRestorer(view, fetch)
		r.fetchRecords = fetchRecords
		next, err := r.salvagePrefix()
		r.scanner.Close()
		if err != nil {
			return fmt.Errorf("salvage range %v of log %v: %w", gap, log, err)
		}
		gap.Start = next
	}
	return nil
}

// salvagePrefix stores about extent.TransferBytes as one extent, up to the first span whose records are unknown.
// It returns the offset after that span, and after the ambiguous batches that follow it.
func (r *restorer) salvagePrefix() (next uint64, err error) {
	s := r.service
	target := r.view.Segment
	e := extent.NewScanned(target, target.Start)
	storage := buffer.Get(int(min(r.view.Length(), 2*extent.TransferBytes)))
	defer storage.Release()
	data := storage.Bytes[:0]
	var watermark, damagedBytes uint64
	for next = e.Start; next == e.End && next < r.view.End && e.Length() < extent.TransferBytes; {
		for _, found := range r.obtainSpans(next) {
			next = found.End
			if found.Batch == nil {
				next = r.skipAmbiguousSpans(found.Range)
				break
			}
			data = append(data, found.Batch.Bytes...)
			e.AddSpan(found)
			watermark = max(watermark, found.Batch.Watermark)
			if !found.IsIntact {
				damagedBytes += found.Length()
			}
		}
	}
	if e.IsEmpty() {
		return next, nil
	}
	if err := writeSegmentFile(diskqueue.Repair, target, func(file filesystem.File) error {
		return target.Disk.TrackWrite(diskqueue.Repair, e.Length(), func() error { return file.WriteBuffers([][]byte{data}, 0) })
	}); err != nil {
		return next, err
	}
	defer s.config.Extents.LockLog(target.Log).Release()
	if !s.config.Extents.IsUnindexed(target.Log, e.Range) {
		return next, extent.ErrChanged
	}
	s.config.Extents.InsertScanned(target.Log, []*extent.Extent{e}, watermark, nil)
	s.config.Logger.Info("salvaged a log range", "log", target.Log, "range", e.Range, "path", target.Path(), "damaged_bytes", damagedBytes)
	return next, nil
}

// skipAmbiguousSpans returns the first offset after unknown, a span without known records, at which a batch cannot be part of a payload.
func (r *restorer) skipAmbiguousSpans(unknown rangeset.Range) (next uint64) {
	filter := r.service.config.Extents.NewImitationFilter(r.view.Segment.Log)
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

// DiscardUnrestorableIndexes has the catalog rebuilt if the index of an extent of log is lost together with a
// batch that no repair supplies. Only that index names the extent's rows, and lookups that follow them
// fail. A rebuild replaces the extent with the batches that any local file has, and leaves gaps for the others.
// The dropped names and keys are retained. A pack that can get a placeholder keeps its rows instead, and needs no waiver.
func (s *Service) DiscardUnrestorableIndexes(log cluster.EpochID, committed extent.CommittedLength) {
	var candidates []*extent.Extent
	for view := range s.config.Extents.Iterate(log, s.config.Extents.State(log).Damaged...) {
		damage := view.ListDamage()
		if view.HasIncompleteAttempt() {
			damage = view.LatestAttempt.Damaged
		}
		if view.IsIndexLost() && !committed.Excludes(view.Start) && len(damage) > 0 && committed.IsAbandoned(damage) {
			candidates = append(candidates, view.Extent)
		}
	}
	position := slices.IndexFunc(candidates, func(e *extent.Extent) bool { return s.selectPlaceholderDisk(e) == nil })
	if position < 0 {
		return
	}
	cause := fmt.Errorf("the index of range %v of log %v is lost, and so is a batch that is uncommitted or was declared lost", candidates[position].Range, log)
	if err := s.config.DiscardCatalog(cause); err != nil {
		s.config.Logger.Warn("retaining the names that a rebuild of the catalog would drop failed", "log", log, "error", err)
	}
}
