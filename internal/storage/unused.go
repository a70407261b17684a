package storage

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// addUnusedSegments extends fetch with a last resort: the other local files that overlap
// a damaged segment. A crash during a restore, or a disk that returns after its content
// was copied again, leaves such files, and the catalog names only one copy of a range.
func (s *Store) addUnusedSegments(fetch Fetch, damaged segment.Segment) Fetch {
	return func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for data := range fetch(r) {
				if !yield(data) {
					return
				}
			}
			segments, _ := s.listCandidateSegments(damaged.Log, r) // A later restore lists an unreadable directory again.
			for _, g := range slices.DeleteFunc(segments, func(g segment.Segment) bool { return g == damaged }) {
				if data := g.ReadCopy(r); data != nil && !yield(data) {
					s.logger.Warn("an unused segment had the only valid copy", "path", g.Path(), "range", r)
					return
				}
			}
		}
	}
}

func (s *Store) computeMaxSegmentBytes() uint64 {
	sizeBytes := s.config.SegmentBytes + batch.MaxBytes
	if s.disks.HasArchive() || s.hasPacks.Load() {
		sizeBytes += s.config.PackBytes // The restore of a pack copies it to a segment.
	}
	return sizeBytes
}

// listCandidateSegments returns the files of log that may hold a part of r, and no old content. It fails
// unless it has listed every disk, and then returns the files of the others.
func (s *Store) listCandidateSegments(log cluster.EpochID, r rangeset.Range) (segments []segment.Segment, listErr error) {
	maxSegmentBytes := s.computeMaxSegmentBytes()
	disks, hasAllDisks := s.disks.ListForProof()
	if !hasAllDisks {
		listErr = errors.New("a disk is missing, failed or not read completely")
	}
	for _, d := range disks {
		names, err := disk.ConfirmListing(d, func() ([]string, error) { return d.FileSystem.List(segment.Segment{Disk: d, Log: log}.Directory()) })
		if err != nil && !disk.IsAbsent(err) {
			listErr = err
		}
		for _, name := range names {
			g, indexed, isValid := segment.ParseFileName(d, log, name)
			isCandidate := isValid && indexed.IsEmpty() && g.Start < r.End && r.Start < cmp.Or(g.PackEnd, g.Start+maxSegmentBytes)
			if !isCandidate {
				continue
			}
			if err := s.trimSegment(g); err != nil {
				listErr = err
				continue
			}
			segments = append(segments, g)
		}
	}
	return segments, listErr
}
