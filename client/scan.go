package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/ordering"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/rangeset"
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

// scan returns at least the chunks that were visible when it began and that no earlier
// scan returned. It omits those for which isUndecidable is true and an earlier scan
// returned a copy.
func (s *prefixScanner) scan(ctx context.Context, isUndecidable func(*ordering.Record) bool) ([]ordering.Record, error) {
	gaps, err := s.listGaps(ctx)
	if err != nil {
		return nil, err
	}
	found, err := s.listRecords(ctx, gaps, nil)
	if err != nil {
		return nil, err
	}
	copies, err := s.findEarlierCopies(ctx, found, isUndecidable)
	if err != nil {
		return nil, err
	}
	for start, end := 0, 1; end <= len(found); end++ {
		last := &found[end-1]
		if end == len(found) || found[end].File != last.File || found[end].Offset != last.Offset+last.Length {
			s.scanned[last.File] = s.scanned[last.File].Add(rangeset.Range{Start: found[start].Offset, End: last.Offset + last.Length})
			start = end
		}
	}
	return slices.DeleteFunc(found, func(r ordering.Record) bool { return copies[r.Identity()] }), nil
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
		return s.client.mergeNames(ctx, m.Version, cursors, func(entry *protocol.Entry) error {
			if prefix, _ := protocol.SplitFileName(entry.Name); prefix != s.prefix {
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

// listRecords returns the chunks that start in parts, in the order of parts. If filter
// is not nil, only those whose identity it contains.
func (s *prefixScanner) listRecords(ctx context.Context, parts []fileRange, filter map[ordering.Identity]bool) ([]ordering.Record, error) {
	results := make([][]ordering.Record, len(parts))
	err := runParallel(ctx, s.client.runtime, len(parts), scanConcurrency, func(ctx context.Context, index int) error {
		part := parts[index]
		return s.client.listChunks(ctx, part, func(entry *protocol.Entry) error {
			if r := ordering.NewRecord(part.file, entry); r.Offset >= part.offset && (filter == nil || filter[r.Identity()]) {
				results[index] = append(results[index], r)
			}
			return nil
		})
	})
	return slices.Concat(results...), err
}

// findEarlierCopies lists all earlier scans again if any of found is undecidable. That
// takes a blob that became visible a whole deduplication window after its successor.
func (s *prefixScanner) findEarlierCopies(ctx context.Context, found []ordering.Record, isUndecidable func(*ordering.Record) bool) (map[ordering.Identity]bool, error) {
	undecidable := map[ordering.Identity]bool{}
	for index := range found {
		if isUndecidable(&found[index]) {
			undecidable[found[index].Identity()] = true
		}
	}
	if len(undecidable) == 0 {
		return nil, nil
	}
	var parts []fileRange
	for _, file := range slices.Sorted(maps.Keys(s.scanned)) {
		var err error
		if parts, err = appendFileRanges(parts, file, s.scanned[file]); err != nil {
			return nil, err
		}
	}
	earlier, err := s.listRecords(ctx, parts, undecidable)
	copies := map[ordering.Identity]bool{}
	for index := range earlier {
		copies[earlier[index].Identity()] = true
	}
	return copies, err
}
