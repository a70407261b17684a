package storage

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListFragments returns the parts of the files of log that lie in bounds and outside excluded, whose
// ranges start at batch boundaries. Success proves that each is readable, and that there is no other.
func (s *Store) ListFragments(log cluster.EpochID, bounds rangeset.Range, excluded rangeset.Set) (fragments []protocol.Fragment, err error) {
	err = s.VisitCopies(log, bounds, func(g segment.Segment) error {
		end, err := g.FindEnd()
		if err != nil {
			return err
		}
		for _, r := range excluded.Gaps(bounds.Intersect(rangeset.Range{Start: g.Start, End: end})) {
			for start := r.Start; start < r.End; start += extent.TransferBytes {
				data, err := g.Read(rangeset.Range{Start: start, End: min(start+extent.TransferBytes, r.End)})
				if err != nil {
					return err
				}
				data.Release()
			}
			fragments = append(fragments, protocol.Fragment{Segment: g.ID, Range: r})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return fragments, nil
}

// ListInvalidRanges returns the ranges in which recovery found no intact batch, and that are still not Indexed. It does no I/O.
func (s *Store) ListInvalidRanges() (ranges []protocol.LogRange) {
	var invalid map[cluster.EpochID]rangeset.Set
	s.withMutex(func() { invalid = maps.Clone(s.invalidRanges) })
	for _, log := range slices.SortedFunc(maps.Keys(invalid), extent.CompareLogs) {
		for _, r := range invalid[log].Subtract(s.State(log).Indexed) {
			ranges = append(ranges, protocol.LogRange{Log: log, Range: r})
		}
	}
	return ranges
}

// ReadFragment returns the unverified bytes of a part of a fragment. Its start is aligned.
func (s *Store) ReadFragment(log cluster.EpochID, part protocol.Fragment) (*buffer.Buffer, error) {
	segments, _ := s.ListCandidateSegments(log, part.Range) // Only the named file is needed.
	index := slices.IndexFunc(segments, func(g segment.Segment) bool { return g.ID == part.Segment && g.Start <= part.Range.Start })
	if index < 0 || part.Range.Start%batch.Alignment != 0 {
		return nil, fmt.Errorf("no readable segment %x of log %v has a batch boundary at offset %d", part.Segment, log, part.Range.Start)
	}
	return segments[index].Read(part.Range)
}

// AdoptCorrupt makes the batches in r that have valid metadata in a local file Indexed and
// Damaged, as recovery does for committed batches. Their intact blocks are then readable.
// Ambiguous batches stay a gap.
func (s *Store) AdoptCorrupt(log cluster.EpochID, r rangeset.Range) error {
	defer s.extents.LockLog(log).Release()
	if s.extents.NewImitationFilter(log).MayHaveImitations {
		// The caller may have found r.Start by a scan. Only the start of its gap is a known boundary.
		if gaps := s.State(log).Indexed.Gaps(rangeset.Range{End: r.Start}); len(gaps) > 0 && gaps[len(gaps)-1].End == r.Start {
			r.Start = gaps[len(gaps)-1].Start
		}
	}
	segments, err := s.ListCandidateSegments(log, r)
	var stored []segment.Slice
	for _, g := range segments {
		end, _ := g.MeasureForRecovery(true) // A failure marks the disk as unread.
		if part := r.Intersect(rangeset.Range{Start: g.Start, End: end - end%batch.Alignment}); !part.IsEmpty() {
			stored = append(stored, segment.Slice{Range: part, Segment: g, IsReadable: true})
		}
	}
	s.adoptBatches(stored, r.End)
	if err == nil {
		// A batch at r.Start has been adopted, or has an invalid header.
		s.extents.ResolveAmbiguity(log, r.Start)
	}
	return err
}
