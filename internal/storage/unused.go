package storage

import (
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// addUnusedSegments extends fetch with a last resort: the other local files that overlap
// a damaged segment. A crash during a restore, or a disk that returns after its content
// was copied again, leaves such files, and the catalog names only one copy of a range.
func (s *Store) addUnusedSegments(fetch Fetch, damaged segment) Fetch {
	return func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for data := range fetch(r) {
				if !yield(data) {
					return
				}
			}
			segments, _ := s.listCandidateSegments(damaged.log, r) // A later restore lists an unreadable directory again.
			for _, g := range slices.DeleteFunc(segments, func(g segment) bool { return g == damaged }) {
				if data := s.readSegmentCopy(g, r); data != nil && !yield(data) {
					s.logger.Warn("an unused segment had the only valid copy", "path", g.path(), "range", r)
					return
				}
			}
		}
	}
}

// listCandidateSegments returns the files of log that may hold a part of r. It fails
// unless it has listed every disk, and then returns the files of the others.
func (s *Store) listCandidateSegments(log cluster.EpochID, r rangeset.Range) (segments []segment, listErr error) {
	var disks []*disk
	s.withMutex(func() {
		if disks = s.filterUsableDisks(); !s.hasAllDisks() {
			listErr = errors.New("a disk is missing, failed or not read completely")
		}
	})
	for _, d := range disks {
		names, err := confirmAbsence(s, d, func() ([]string, error) { return s.fileSystem.List(segment{disk: d, log: log}.directory()) })
		if err != nil && !isAbsent(err) {
			listErr = err
		}
		for _, name := range names {
			g, indexed, isValid := parseFileName(d, log, name)
			if isValid && indexed.IsEmpty() && g.start < r.End && r.Start < g.start+s.config.SegmentBytes+batch.MaxBytes {
				segments = append(segments, g)
			}
		}
	}
	return segments, listErr
}

// readSegmentCopy returns the unverified bytes of r in g, with zeros for the rest, or nil if it has none.
func (s *Store) readSegmentCopy(g segment, r rangeset.Range) []byte {
	scanner := s.newScanner(extentView{Range: r, segment: g, isReadable: true})
	defer scanner.close()
	data, start := buffer.Get(int(r.Length())), max(g.start, r.Start)
	clear(data.Bytes[:start-r.Start])
	scanner.read(data.Bytes[start-r.Start:], start)
	if !slices.ContainsFunc(data.Bytes, func(value byte) bool { return value != 0 }) {
		data.Release()
		return nil
	}
	return data.Bytes
}
