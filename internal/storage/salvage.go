package storage

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// FetchRecords returns what the index of any server has of a prefix of r.
type FetchRecords = func(r rangeset.Range) protocol.RecordList

// ListDamagedCopies returns the Damaged ranges of log that have an index and a file on a usable disk,
// and a number that changes when one of those files is rewritten. It does no I/O.
func (s *Store) ListDamagedCopies(log cluster.EpochID) (copies rangeset.Set, version uint64) {
	damaged := s.State(log).Damaged
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ranges []rangeset.Range
	for _, r := range damaged {
		for _, e := range s.logs[log].listExtentsIn(r) {
			if e.segment.Disk.IsUsable() && !e.needsRestoredIndex {
				ranges = append(ranges, e.damaged...)
				version = max(version, e.restoreNumber)
			}
		}
	}
	return rangeset.Collect(ranges), version
}

// SalvageGap stores the best available copy of each batch in gap, a committed range that starts at a batch
// boundary and is not Indexed. A batch with an invalid block becomes Indexed and Damaged. One whose records
// are unknown stays a gap, because an index without them would prove their absence.
func (s *Store) SalvageGap(log cluster.EpochID, gap rangeset.Range, fetch Fetch, fetchRecords FetchRecords) error {
	for !gap.IsEmpty() {
		s.waitForLogSpace()
		s.waitForIndexing()
		selected := s.disks.Select(min(gap.Length(), 2*transferBytes) + s.disks.MarginBytes())
		if selected == nil {
			return ErrNoSpace
		}
		// The file does not exist yet, so the restorer reads zeros in its place.
		view := extentView{Slice: segment.Slice{
			Range: gap, Segment: segment.New(s.runtime, selected, log, gap.Start, 0), Requester: diskqueue.Requester{Class: diskqueue.Repair},
		}}
		r := &restorer{store: s, view: view, fetch: s.addUnusedSegments(fetch, view.Segment), fetchRecords: fetchRecords, scanner: segment.NewScanner(view.Slice)}
		next, err := r.salvagePrefix()
		r.scanner.Close()
		if err != nil {
			return fmt.Errorf("salvage range %v of log %v: %w", gap, log, err)
		}
		gap.Start = next
	}
	return nil
}

// salvagePrefix stores about transferBytes as one extent, up to the first span whose records are unknown.
// It returns the offset after that span, and after the ambiguous batches that follow it.
func (r *restorer) salvagePrefix() (next uint64, err error) {
	s := r.store
	target := r.view.Segment
	e := &extent{Range: rangeset.Range{Start: target.Start, End: target.Start}, segment: target, builder: index.NewBuilder(target.Log, target.Start), stampState: stampDue}
	storage := buffer.Get(int(min(r.view.Length(), 2*transferBytes)))
	defer storage.Release()
	data := storage.Bytes[:0]
	var watermark uint64
	for next = e.Start; next == e.End && next < r.view.End && e.Length() < transferBytes; {
		for _, found := range r.obtainSpans(next) {
			next = found.End
			if found.Batch == nil {
				next = r.skipAmbiguousSpans(found.Range)
				break
			}
			data = append(data, found.Batch.Bytes...)
			e.builder.Add(found.Batch)
			e.End = found.End
			watermark = max(watermark, found.Batch.Watermark)
			if !found.IsIntact {
				e.damaged = e.damaged.Add(found.Range)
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
	table := s.lockLog(target.Log)
	defer table.writeLock.Release()
	if !s.isUnindexed(e) {
		return next, errExtentsChanged
	}
	s.withMutex(func() {
		s.insertExtent(e, watermark)
		s.builders = append(slices.Clip(s.builders), e.builder)
		s.scheduleMaintenance(e)
	})
	s.logger.Info("salvaged a log range", "log", target.Log, "range", e.Range, "path", target.Path(), "damaged_bytes", e.damaged.Length())
	return next, nil
}

// DiscardUnrestorableIndexes has the catalog rebuilt if the index of an extent of log is lost together with a
// batch that no repair supplies. Only that index names the extent's rows, and lookups that follow them
// fail. A rebuild replaces the extent with the batches that any local file has, and leaves gaps for the others.
// The dropped names and keys are retained. A pack that can get a placeholder keeps its rows instead, and needs no waiver.
func (s *Store) DiscardUnrestorableIndexes(log cluster.EpochID, committed CommittedLength) {
	damaged := s.State(log).Damaged
	var candidates []*extent
	s.withMutex(func() {
		for _, r := range damaged {
			for _, e := range s.logs[log].listExtentsIn(r) {
				damage := e.listDamage()
				if e.hasIncompleteAttempt() {
					damage = e.latestAttempt.damaged
				}
				if e.isIndexLost() && !committed.excludes(e.Start) && len(damage) > 0 && committed.isAbandoned(damage) {
					candidates = append(candidates, e)
				}
			}
		}
	})
	position := slices.IndexFunc(candidates, func(e *extent) bool { return s.selectPlaceholderDisk(e) == nil })
	if position < 0 {
		return
	}
	cause := fmt.Errorf("the index of range %v of log %v is lost, and so is a batch that is uncommitted or was declared lost", candidates[position].Range, log)
	if err := s.discardCatalog(cause); err != nil {
		s.logger.Warn("retaining the names that a rebuild of the catalog would drop failed", "log", log, "error", err)
	}
}
