package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// A gap of up to maxPrefetchGapBytes costs less to read than another device request.
	maxPrefetchGapBytes = 16 << 10
	// maxPrefetchBytes is below the size at which Linux usually truncates a prefetch.
	maxPrefetchBytes = 512 << 10
)

// prefetch starts to load the small payloads of reads for ReadAt, which reports any
// error. One task thereby fills the device's queue, and the kernel's read-ahead, which
// would load other files' blobs, is not triggered. See journal/cold-reads.md.
func (s *Store) prefetch(reads []PayloadRead) {
	for len(reads) > 0 {
		first := &reads[0].Entry.Location
		view, err := s.viewExtent(first.Log, first.Position)
		count := 1
		for count < len(reads) && reads[count].Entry.Location.Log == first.Log && view.Overlaps(reads[count].Entry.Location.Batch) {
			count++
		}
		if err == nil && view.isReadable {
			s.files.prefetch(fileKey{segment: view.segment}, joinSmallPayloads(reads[:count], view.segment.start))
		}
		reads = reads[count:]
	}
}

// joinSmallPayloads returns the ranges that cover the payloads of at most one block,
// in a segment that starts at log offset segmentStart.
func joinSmallPayloads(reads []PayloadRead, segmentStart uint64) (ranges []rangeset.Range) {
	for position := range reads {
		entry := reads[position].Entry
		if entry.Length > record.BlockBytes {
			continue
		}
		start := entry.Location.Position - segmentStart
		end, last := start+entry.Length, len(ranges)-1
		if last >= 0 && start >= ranges[last].End && start-ranges[last].End <= maxPrefetchGapBytes && end-ranges[last].Start <= maxPrefetchBytes {
			ranges[last].End = end
		} else {
			ranges = append(ranges, rangeset.Range{Start: start, End: end})
		}
	}
	return ranges
}
