package segment

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/content"
)

const (
	// A gap of up to maxPrefetchGapBytes costs less to read than another device request.
	maxPrefetchGapBytes = 16 << 10
	// maxPrefetchBytes is below the size at which Linux usually truncates a prefetch.
	maxPrefetchBytes = 512 << 10
)

// joinSmallPayloads returns the ranges that cover the payloads of at most one block,
// in a segment that starts at log offset segmentStart.
func joinSmallPayloads(reads []content.PayloadRead, segmentStart uint64) (ranges []rangeset.Range) {
	for _, read := range reads {
		entry := read.Entry
		if entry.Length > record.BlockBytes {
			continue
		}
		start := entry.Location.Position - segmentStart
		end := start + entry.Length
		last := len(ranges) - 1
		if last >= 0 && start >= ranges[last].End && start-ranges[last].End <= maxPrefetchGapBytes && end-ranges[last].Start <= maxPrefetchBytes {
			ranges[last].End = end
		} else {
			ranges = append(ranges, rangeset.Range{Start: start, End: end})
		}
	}
	return ranges
}
