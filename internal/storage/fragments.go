package storage

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListFragments returns the parts of the files of log that lie in bounds and outside excluded, whose
// ranges start at batch boundaries. Success proves that each is readable, and that there is no other.
func (s *Store) ListFragments(log cluster.EpochID, bounds rangeset.Range, excluded rangeset.Set) (fragments []protocol.Fragment, err error) {
	err = s.visitCopies(log, bounds, func(g segment) error {
		end, err := s.findSegmentEnd(g)
		if err != nil {
			return err
		}
		for _, r := range excluded.Gaps(bounds.Intersect(rangeset.Range{Start: g.start, End: end})) {
			for start := r.Start; start < r.End; start += transferBytes {
				data, err := s.readSegment(g, rangeset.Range{Start: start, End: min(start+transferBytes, r.End)})
				if err != nil {
					return err
				}
				data.Release()
			}
			fragments = append(fragments, protocol.Fragment{Segment: g.id, Range: r})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return fragments, nil
}

// findSegmentEnd returns the log offset at which a file ends, or its start if it is absent.
func (s *Store) findSegmentEnd(g segment) (uint64, error) {
	sizeBytes, err := confirmAbsence(s, g.disk, func() (int64, error) {
		return retryTransient(func() (int64, error) { return s.measureFile(g.path()) })
	})
	if isAbsent(err) {
		return g.start, nil
	}
	return g.start + uint64(sizeBytes), err
}

// ReadFragment returns the unverified bytes of a part of a fragment. Its start is aligned.
func (s *Store) ReadFragment(log cluster.EpochID, part protocol.Fragment) (*buffer.Buffer, error) {
	segments, _ := s.listCandidateSegments(log, part.Range) // Only the named file is needed.
	index := slices.IndexFunc(segments, func(g segment) bool { return g.id == part.Segment && g.start <= part.Range.Start })
	if index < 0 || part.Range.Start%batch.Alignment != 0 {
		return nil, fmt.Errorf("no readable segment %x of log %v has a batch boundary at offset %d", part.Segment, log, part.Range.Start)
	}
	return s.readSegment(segments[index], part.Range)
}

// readSegment reads r, whose start is aligned, from the device. Bytes beyond the file's end are zeros.
func (s *Store) readSegment(g segment, r rangeset.Range) (*buffer.Buffer, error) {
	scanner := s.newScanner(extentView{Range: r, segment: g, isReadable: true})
	defer scanner.close()
	data := buffer.Get(int(r.Length()+batch.Alignment-1) / batch.Alignment * batch.Alignment)
	scanner.read(data.Bytes, r.Start)
	if scanner.file == nil || scanner.hasUnreadBytes {
		data.Release()
		return nil, fmt.Errorf("read range %v from %s: %w", r, g.path(), scanner.err)
	}
	data.Bytes = data.Bytes[:r.Length()]
	return data, nil
}

// AdoptCorrupt makes the batches in r that have valid metadata in a local file Indexed and
// Damaged, as recovery does for committed batches. Their intact blocks are then readable.
func (s *Store) AdoptCorrupt(log cluster.EpochID, r rangeset.Range) error {
	table := s.lockLog(log)
	defer table.writeLock.Release()
	segments, err := s.listCandidateSegments(log, r)
	var stored []extentView
	for _, g := range segments {
		end, _ := s.measureSegment(g, true) // A failure marks the disk as unread.
		if part := r.Intersect(rangeset.Range{Start: g.start, End: end - end%batch.Alignment}); !part.IsEmpty() {
			stored = append(stored, extentView{Range: part, segment: g, isReadable: true})
		}
	}
	s.adoptBatches(stored, r.End)
	return err
}
