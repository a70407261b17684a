package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/reclaim"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// lockSegmentExtents locks the extents that make up exactly r, none of which is a pack, and reads their rows.
func (s *Service) lockSegmentExtents(log cluster.EpochID, r rangeset.Range) (locked []extent.Summarized, err error) {
	for offset := r.Start; offset < r.End && err == nil; {
		view, viewErr := s.config.Extents.Find(log, offset)
		isCurrent := false
		// An extent without an index may be open, and its lock would wait for a close that nobody requests.
		if viewErr == nil && !view.IsPack && view.Builder == nil && view.Start == offset && view.End <= r.End {
			view, isCurrent = s.config.Extents.Lock(view.Extent)
		}
		if !isCurrent {
			err = extent.ErrChanged
			break
		}
		view.Requester.Class = diskqueue.Archive
		var summary *index.Summary
		_, summary, err = extent.ReadIndex(view.Slice)
		if disk.IsDamage(err) {
			s.config.Extents.SuspectIndex(view)
		}
		if err == nil {
			summary.ReleaseFile()
		}
		locked = append(locked, extent.Summarized{Extent: view.Extent, Summary: summary})
		offset = view.End
	}
	if err != nil {
		s.unlockExtents(locked)
		return nil, err
	}
	return locked, nil
}

func (s *Service) unlockExtents(extents []extent.Summarized) {
	for _, e := range extents {
		s.config.Extents.Unlock(e.Extent)
	}
}

// SplitExtent makes the batch boundary offset the start of an extent, if it is inside one.
// Both parts stay in the same file. The second ends at any damage that committed excludes.
func (s *Service) SplitExtent(log cluster.EpochID, offset uint64, committed extent.CommittedLength) error {
	view, err := s.config.Extents.Find(log, offset)
	if err != nil || view.Start == offset {
		return nil //nolint:nilerr // Without an extent there is nothing to split.
	}
	locked, err := s.lockSegmentExtents(log, view.Range)
	if err != nil {
		s.DiscardUnrestorableIndexes(log, committed)
		return err
	}
	defer s.unlockExtents(locked)
	view = s.config.Extents.View(locked[0].Extent)
	view.Requester.Class = diskqueue.Archive
	var parts []extent.Summarized
	for _, r := range [...]rangeset.Range{{Start: view.Start, End: offset}, {Start: offset, End: view.End}} {
		summary, err := s.writeIndexOfPart(view, r, committed)
		if err != nil {
			return fmt.Errorf("split %s at log offset %d: %w", view.Segment.Path(), offset, err)
		}
		if summary != nil {
			parts = append(parts, view.Extent.NewPart(summary))
		}
	}
	if err := s.config.Extents.Replace(locked, parts); err != nil {
		return err
	}
	s.config.Extents.RemoveIndex(view.Slice)
	return nil
}

// writeIndexOfPart returns no summary if the part is empty.
func (s *Service) writeIndexOfPart(view extent.View, r rangeset.Range, committed extent.CommittedLength) (*index.Summary, error) {
	builder := index.NewBuilder(view.Segment.Log, r.Start)
	scanner := segment.NewCachedScanner(view.Slice)
	defer scanner.Close()
	for found := range scanner.ScanRange(r) {
		if !found.IsIntact && committed.Excludes(found.Start) {
			r.End = found.Start
			break
		}
		if !found.IsIntact {
			return nil, s.config.Extents.NewPackSource(view).ReportFailure(found.Range, scanner.Err)
		}
		builder.Add(found.Batch)
	}
	if r.IsEmpty() {
		return nil, nil
	}
	encoded := builder.Encode()
	summary, err := index.DecodeSummary(encoded, view.Segment.Log, r)
	if err != nil {
		return nil, err
	}
	return summary, s.config.Extents.WriteIndex(view.Segment, r, encoded)
}

// InstallPack makes the catalog name file, a pack that has just been verified, instead of the
// segments of its range. It deletes those only once that record is durable.
func (s *Service) InstallPack(file segment.Segment) error {
	id := file.PackID()
	added, removed, err := s.replaceWithPack(file, nil, false)
	if err != nil {
		// If only the sync failed, the segments are now unused.
		s.requestReclamationOf(removed)
		return err
	}
	// A catalog rebuild may have replaced the pack with its segments again.
	if _, isCurrent := s.config.Extents.Lock(added); !isCurrent {
		s.requestReclamationOf(removed)
		return nil
	}
	var disks []*disk.Disk
	for _, old := range removed {
		if d := old.Segment.Disk; !slices.Contains(disks, d) {
			disks = append(disks, d)
			s.config.Reclaimer.RetireSegments(d, removed, file)
		}
	}
	s.config.Extents.Unlock(added)
	verified := reclaim.VerifiedCopies{added: file}
	for _, d := range disks {
		if d.IsUsable() {
			s.config.Reclaimer.ReclaimLog(d, id.Log, verified)
			d.RefreshSpace()
		}
	}
	return nil
}

// replaceWithPack durably substitutes file for the extents and the gaps in its range, and deletes no file.
// It replaces no extent that overlaps damaged, the batches that file lacks, unless mayOverlap.
func (s *Service) replaceWithPack(file segment.Segment, damaged rangeset.Set, mayOverlap bool) (added *extent.Extent, removed []segment.Slice, err error) {
	id := file.PackID()
	summary, err := packfile.ReadSummary(diskqueue.Archive, file)
	if err != nil {
		return nil, nil, err
	}
	var replaced []extent.Summarized
	defer func() { s.unlockExtents(replaced) }()
	indexed := s.config.Extents.State(id.Log).Indexed.Intersect(rangeset.Set{id.Range})
	overlap := indexed.Intersect(damaged)
	if len(overlap) > 0 && !mayOverlap {
		return nil, nil, fmt.Errorf("%w for range %v of %v, which is stored in a segment", packfile.ErrNoValidBlock, overlap[0], id)
	}
	for _, r := range indexed {
		locked, err := s.lockSegmentExtents(id.Log, r)
		if err != nil {
			return nil, removed, err
		}
		replaced = append(replaced, locked...)
		for _, e := range locked {
			removed = append(removed, e.Slice())
		}
	}
	if len(overlap) > 0 {
		if err := errors.Join(s.checkSupplementFits(replaced, overlap), s.checkSegmentsIntact(id)); err != nil {
			return nil, nil, err
		}
	}
	// Only a gap needs the lock that the live log's writes wait for.
	if !indexed.Contains(id.Range) {
		defer s.config.Extents.LockLog(id.Log).Release()
		if s.config.Extents.State(id.Log).Indexed.Intersect(rangeset.Set{id.Range}).Length() != indexed.Length() {
			return nil, removed, extent.ErrChanged
		}
	}
	replacement := extent.NewPack(file, damaged, summary)
	return replacement.Extent, removed, s.config.Extents.Replace(replaced, []extent.Summarized{replacement})
}

func (s *Service) requestReclamationOf(removed []segment.Slice) {
	for _, old := range removed {
		s.config.Reclaimer.Request(old.Segment.Disk, old.Segment.Log)
	}
}

// SwitchPack replaces the file of e with another of the same pack, so the catalog's other rows stay.
func (s *Service) SwitchPack(e *extent.Extent, file segment.Segment, damaged rangeset.Set) error {
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return extent.ErrChanged
	}
	defer s.config.Extents.Unlock(e)
	s.config.Extents.SwitchFile(view, file, damaged, nil)
	s.config.Reclaimer.Request(view.Segment.Disk, file.Log)
	return nil
}
