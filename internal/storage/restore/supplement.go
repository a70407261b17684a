package restore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A pack is rebuilt only as a whole. Until then, some of its damaged batches may be only in files that no extent uses: the segment
// of an incomplete restore, a leftover, or a backup. A supplement makes lookups find their records. See journal/supplements.md.

// maxSupplementBytes covers the index of a full pack, and scales with the memory. Beyond it, further records are unavailable.
const minSupplementBytes, maxSupplementBytes = 8 << 20, 128 << 20

// supplement is the result of one scan of the other files that overlap the damage of a pack. It is immutable.
type supplement struct {
	*index.Supplement
	// intact holds the batches whose payloads were valid too.
	intact rangeset.Set
	// files, scanned and isPartial are the inputs of the scan.
	files     map[segment.Segment]filesystem.Stamp
	scanned   rangeset.Set
	isPartial bool
	// isComplete is false after a read error, or if memory was short.
	isComplete bool
	scanTime   time.Time
	sizeBytes  int
}

// listSupplements returns those whose packs are still Damaged, and drops the others. It does no I/O.
func (s *Service) listSupplements() []*supplement {
	current := s.supplements.Load()
	if current == nil || len(*current) == 0 {
		return nil
	}
	needed := slices.DeleteFunc(slices.Clone(*current), func(candidate *supplement) bool {
		view, _ := s.config.Extents.Find(candidate.Log, candidate.Pack.Start) // Without an extent the view is empty.
		return !view.IsPack || view.Range != candidate.Pack || len(view.Marked) == 0
	})
	if len(needed) < len(*current) {
		s.supplements.CompareAndSwap(current, &needed)
	}
	return needed
}

// ListSupplements returns the indexes that a lookup must search besides the catalog. It does no I/O.
func (s *Service) ListSupplements() (indexes []*index.Supplement) {
	for _, current := range s.listSupplements() {
		indexes = append(indexes, current.Supplement)
	}
	return indexes
}

// ListSupplementedBatches returns the Damaged batches that are intact in another file, of the packs of log that overlap ranges. It does no I/O.
func (s *Service) ListSupplementedBatches(log cluster.EpochID, ranges rangeset.Set) (intact rangeset.Set) {
	for _, current := range s.listSupplements() {
		if current.Log == log && slices.ContainsFunc(ranges, current.Pack.Overlaps) {
			intact = intact.Union(current.intact)
		}
	}
	return intact
}

// findSupplement returns that of the pack of view, or an empty one.
func (s *Service) findSupplement(view extent.View) *supplement {
	for _, current := range s.listSupplements() {
		if current.Log == view.Segment.Log && current.Pack == view.Range {
			return current
		}
	}
	return &supplement{Supplement: &index.Supplement{}}
}

// setSupplement replaces that of the pack of view with next, which may be nil. It needs supplementLock.
func (s *Service) setSupplement(view extent.View, next *supplement) {
	all := slices.DeleteFunc(slices.Clone(s.listSupplements()), func(other *supplement) bool { return other.Log == view.Segment.Log && other.Pack == view.Range })
	if next != nil {
		all = append(all, next)
	}
	s.supplements.Store(&all)
}

// isSupplementSource is false for the files of the pack of view, whose blocks repair merges.
func isSupplementSource(view extent.View, file segment.Segment) bool {
	return !file.IsPack() || file.PackID() != view.Segment.PackID()
}

// UpdateSupplement scans the other files of the damaged pack at offset of log, if they or the damage have changed.
// It calls beforeUse with each new index of a partial pack, and does not use that after an error. The caller has locked no extent.
func (s *Service) UpdateSupplement(log cluster.EpochID, offset uint64, beforeUse func(*index.Supplement) error) error {
	s.supplementLock.Acquire(s.config.Runtime)
	defer s.supplementLock.Release()
	view, _ := s.config.Extents.Find(log, offset) // Without an extent the view is empty.
	if !view.IsPack || len(view.Marked) == 0 {
		return nil
	}
	next := &supplement{
		Supplement: &index.Supplement{Log: log, Pack: view.Range}, files: map[segment.Segment]filesystem.Stamp{},
		scanned: view.Marked, isPartial: view.IsPartial, isComplete: true, scanTime: s.config.Runtime.Now(),
	}
	// A proof lists the files again, so one that is missed here only stays unknown.
	candidates, _ := s.ListCandidateSegments(log, view.Range)
	var sources []segment.Slice
	for _, file := range slices.DeleteFunc(candidates, func(file segment.Segment) bool { return !isSupplementSource(view, file) }) {
		stamp, err := file.ReadStamp()
		if err != nil && !disk.IsAbsent(err) {
			return err
		}
		stored := rangeset.Range{Start: file.Start, End: file.ComputeEnd(stamp)}
		if err == nil && stored.Overlaps(view.Range) {
			next.files[file] = stamp
			sources = append(sources, segment.Slice{Range: stored, Segment: file, IsReadable: true, Requester: diskqueue.Requester{Class: diskqueue.Repair}})
		}
	}
	if len(sources) == 0 {
		s.setSupplement(view, nil)
		return nil
	}
	previous := s.findSupplement(view)
	_, isStale := s.staleSupplements.LoadAndDelete(view.Segment.PackID())
	if !isStale && previous.hasInputsOf(next) && (previous.isComplete || next.scanTime.Sub(previous.scanTime).Abs() < recheckInterval) {
		return previous.checkNamesKnown()
	}
	availableBytes := s.computeSupplementAllowance() + previous.sizeBytes
	for _, source := range sources {
		s.scanSupplementSource(next, source, availableBytes)
	}
	if view.IsPartial {
		if err := beforeUse(next.Supplement); err != nil {
			return fmt.Errorf("index the other files of %v: %w", view.Segment.PackID(), err)
		}
	}
	s.setSupplement(view, next)
	return next.checkNamesKnown()
}

// computeSupplementAllowance returns the memory that further supplements may take.
func (s *Service) computeSupplementAllowance() int {
	availableBytes := resources.ReadLimits().ScaleServerBytes(maxSupplementBytes, minSupplementBytes)
	for _, other := range s.listSupplements() {
		availableBytes -= other.sizeBytes
	}
	return availableBytes
}

// checkNamesKnown fails if the files may have a name that was not retained, which a waiver would make absent.
func (p *supplement) checkNamesKnown() error {
	if p.isPartial && !p.isComplete {
		return fmt.Errorf("the segments in range %v of log %v, whose pack has lost records, are unreadable or exceed the memory for their index: "+
			"restore all segments of that range, or move these away to give them up", p.Pack, p.Log)
	}
	return nil
}

func (p *supplement) hasInputsOf(other *supplement) bool {
	return maps.Equal(p.files, other.files) && len(other.scanned.Subtract(p.scanned)) == 0 && p.isPartial == other.isPartial
}

// scanSupplementSource adds the batches of source in next.scanned, until next has availableBytes.
func (s *Service) scanSupplementSource(next *supplement, source segment.Slice, availableBytes int) {
	source.End -= source.End % batch.Alignment
	scanner := segment.NewScanner(source)
	defer scanner.Close()
	for _, r := range next.scanned.Intersect(rangeset.Set{source.Range}) {
		filter := s.config.Extents.NewImitationFilter(next.Log)
		for found := range scanner.ScanRange(r) {
			if next.sizeBytes >= availableBytes {
				next.isComplete = false
				return
			}
			isAmbiguous := filter.IsAmbiguous(found.Start)
			filter.Advance(found.Range, found.Batch != nil, found.IsIntact)
			if found.Batch == nil || isAmbiguous || !next.Pack.Contains(found.Range) {
				continue
			}
			next.sizeBytes += next.Add(found.Batch)
			if found.IsIntact {
				next.intact = next.intact.Add(found.Range)
			}
		}
	}
	next.isComplete = next.isComplete && !scanner.HasUnreadBytes
}

// ErrNotScanned reports that a file may have records that no supplement has yet.
var ErrNotScanned = errors.New("a file that overlaps the damaged pack was not scanned")

// SearchRunCopies follows a read of run that found invalid bytes in its pack. It returns the index of run from another file of
// that pack. Otherwise nil and no error prove that the pack is Damaged on the device, and that only known has more of its records.
func (s *Service) SearchRunCopies(requester diskqueue.Requester, run index.Run, known []*index.Supplement) (encoded []byte, err error) {
	batches := rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd}
	view, _ := s.config.Extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	damaged := view.ListDamage().Intersect(rangeset.Set{batches})
	if !view.IsPack || len(damaged) == 0 {
		return nil, fmt.Errorf("range %v of log %v is not marked as damaged in a pack", batches, run.Log)
	}
	current := s.findSupplement(view)
	isCurrent := current.isComplete && len(damaged.Subtract(current.scanned)) == 0 && slices.Contains(known, current.Supplement)
	err = s.VisitCopies(run.Log, batches, func(file segment.Segment) (err error) {
		switch {
		case file == view.Segment || encoded != nil:
			return nil
		case !isSupplementSource(view, file):
			encoded, err = s.config.Files.NewPackReader(requester, file, 0).ReadRun(run)
			return err
		}
		stamp, err := file.ReadStamp()
		if disk.IsAbsent(err) {
			return nil
		}
		if err == nil && file.ComputeEnd(stamp) > batches.Start && (!isCurrent || current.files[file] != stamp) {
			return ErrNotScanned
		}
		return err
	})
	if encoded != nil {
		return encoded, nil
	}
	return nil, err
}

// checkSupplementFits fails unless a supplement has the memory for the records that replaced have in ranges.
func (s *Service) checkSupplementFits(replaced []extent.Summarized, ranges rangeset.Set) error {
	const runCostBytes, indexCostFactor = 2048, 4
	availableBytes := s.computeSupplementAllowance()
	for _, e := range replaced {
		if !slices.ContainsFunc(ranges, e.Overlaps) {
			continue
		}
		runs, err := e.Summary.ListRuns(rangeset.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End})
		if err != nil {
			return err
		}
		for _, run := range runs {
			availableBytes -= runCostBytes + indexCostFactor*int(run.Length)
		}
	}
	if availableBytes < 0 {
		return fmt.Errorf("%w for range %v, and the memory does not suffice to keep its segments beside the pack", packfile.ErrNoValidBlock, ranges[0])
	}
	return nil
}

// checkSegmentsIntact reads the extents in the range of the pack id, and fails unless a supplement would find each of their records.
// It has only the batches' own metadata, whereas an extent also has an index, which describes a batch with a damaged header.
func (s *Service) checkSegmentsIntact(id pack.ID) error {
	mayHaveImitations := s.config.Extents.NewImitationFilter(id.Log).MayHaveImitations
	for _, view := range slices.Collect(s.config.Extents.Iterate(id.Log, id.Range)) {
		view.Requester.Class = diskqueue.Repair
		if mayHaveImitations || view.Segment.IsPack() || !areBatchesIntact(view.Slice, view.Intersect(id.Range)) {
			return fmt.Errorf("%w for a gap in %v, which cannot replace %s: that is damaged, or has an old format", packfile.ErrNoValidBlock, id, view.Segment.Path())
		}
	}
	return nil
}

func areBatchesIntact(file segment.Slice, r rangeset.Range) bool {
	scanner := segment.NewScanner(file)
	defer scanner.Close()
	for found := range scanner.ScanRange(r) {
		if !found.IsIntact {
			return false
		}
	}
	return true
}

// HasSupplementedBatch reads back the batch at batchRange, and reports whether a file of a supplement has it intact.
func (s *Service) HasSupplementedBatch(log cluster.EpochID, batchRange rangeset.Range) bool {
	if batchRange.IsEmpty() || !s.ListSupplementedBatches(log, rangeset.Set{batchRange}).Contains(batchRange) {
		return false
	}
	view, _ := s.config.Extents.Find(log, batchRange.Start) // Without an extent the view is empty.
	files, _ := s.ListCandidateSegments(log, batchRange)    // One copy is enough.
	return view.IsPack && slices.ContainsFunc(files, func(file segment.Segment) bool {
		return isSupplementSource(view, file) && file.Start <= batchRange.Start &&
			areBatchesIntact(segment.Slice{Range: batchRange, Segment: file, IsReadable: true}, batchRange)
	})
}
