package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A long range is listed in up to maxScanParts parallel parts of at least
	// minScanPartBytes, since the pages of one part are sequential.
	maxScanParts     = 8
	minScanPartBytes = 4 << 20
	// scanConcurrency bounds the parts that are listed at once.
	scanConcurrency = 16
)

// prefixScanner finds the chunks of one prefix that its earlier scans have not. A scan
// that finds nothing costs one listing per chain and one per hole in a file.
type prefixScanner struct {
	client *Client
	prefix string
	// scanned holds, by file, the ranges of the chunks that were found.
	scanned map[string]rangeset.Set
}

func newPrefixScanner(c *Client, prefix string) *prefixScanner {
	return &prefixScanner{c, prefix, map[string]rangeset.Set{}}
}

// scan gives merger at least the chunks that were visible when it began and that no
// earlier scan found.
func (s *prefixScanner) scan(ctx context.Context, merger *ordering.Merger) error {
	gaps, err := s.listGaps(ctx)
	if err != nil {
		return err
	}
	found, err := s.listRecords(ctx, gaps, merger.Add)
	if err == nil && merger.NeedsEarlierScans() {
		err = s.listEarlierScans(ctx, merger)
	}
	if err != nil {
		return err
	}
	for index, ranges := range found {
		for _, r := range ranges {
			s.scanned[gaps[index].file] = s.scanned[gaps[index].file].Add(r)
		}
	}
	return nil
}

// listGaps returns the ranges below each file's size that have no known chunk.
func (s *prefixScanner) listGaps(ctx context.Context) (gaps []fileRange, err error) {
	err = s.client.runWithCurrentMap(ctx, func(m *cluster.Map) error {
		gaps = nil
		cursors := make([]*nameCursor, len(m.Chains))
		for index := range cursors {
			// Including the first field of the file name skips the prefixes below this one.
			query := protocol.Query{Kind: protocol.QueryFiles, Name: fmt.Sprintf("%s/%04x.", s.prefix, index)}
			cursors[index] = &nameCursor{chain: uint32(index), query: query}
		}
		return s.client.mergeNames(ctx, m.Version, cursors, func(entry *record.Entry) error {
			if prefix, _ := record.SplitFileName(entry.Name); prefix != s.prefix {
				return nil
			}
			var err error
			gaps, err = appendFileRanges(gaps, entry.Name, s.scanned[entry.Name].Gaps(rangeset.Range{End: entry.Length}))
			return err
		})
	})
	return gaps, err
}

// appendFileRanges appends the ranges of file to parts, with long ones split.
func appendFileRanges(parts []fileRange, file string, ranges rangeset.Set) ([]fileRange, error) {
	for _, r := range ranges {
		whole, err := parseFileRange(file, int64(r.Start), int64(r.Length()))
		if err != nil {
			return nil, err
		}
		partBytes := max(minScanPartBytes, whole.length/maxScanParts+1)
		for start := uint64(0); start < whole.length; start += partBytes {
			parts = append(parts, whole.slice(start, partBytes))
		}
	}
	return parts, nil
}

// listRecords calls consume, one call at a time, for the chunks that start in parts. It
// returns their ranges for each part.
func (s *prefixScanner) listRecords(ctx context.Context, parts []fileRange, consume func(ordering.Record) error) ([][]rangeset.Range, error) {
	var mutex sync.Mutex
	found := make([][]rangeset.Range, len(parts))
	return found, runParallel(ctx, s.client.runtime, len(parts), scanConcurrency, func(ctx context.Context, index int) error {
		part := parts[index]
		return s.client.listChunks(ctx, part, func(entry *record.Entry) error {
			if entry.Offset < part.offset {
				return nil
			}
			if ranges := found[index]; len(ranges) > 0 && ranges[len(ranges)-1].End == entry.Offset {
				ranges[len(ranges)-1].End += entry.Length
			} else {
				found[index] = append(ranges, entry.Range())
			}
			mutex.Lock()
			defer mutex.Unlock()
			return consume(ordering.NewRecord(part.file, entry))
		})
	})
}

// listEarlierScans lists everything again. That takes a blob that became visible a whole
// deduplication window after its successor.
func (s *prefixScanner) listEarlierScans(ctx context.Context, merger *ordering.Merger) (err error) {
	var parts []fileRange
	for _, file := range slices.Sorted(maps.Keys(s.scanned)) {
		if parts, err = appendFileRanges(parts, file, s.scanned[file]); err != nil {
			return err
		}
	}
	_, err = s.listRecords(ctx, parts, func(r ordering.Record) error {
		merger.MarkEarlier(r)
		return nil
	})
	return err
}
