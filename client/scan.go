package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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
	// Listing relistedChunkCount known chunks again costs about as much as one more request.
	relistedChunkCount = 64
)

// prefixScanner finds the chunks of one prefix that its earlier scans have not. A scan
// that finds nothing costs one listing per chain and one per group of nearby holes in a file.
type prefixScanner struct {
	client *Client
	prefix string
	// acceptsLoss is set by AllowIncomplete.
	acceptsLoss bool
	// isolatesChains makes a scan list a chain's chunks without waiting for the files of the others, one of which may be stalled.
	isolatesChains bool
	// scanned holds, by file, the chunks that were found.
	scanned map[string]scannedChunks
	// lostBlobs has the recent blobs of the reader's position that are no longer listed.
	lostBlobs map[shortDigest]bool
	// keyCopies is empty between scans.
	keyCopies []keyCopy
	// unfinished holds the chunks of the failed scans since the last one that succeeded.
	unfinished map[string]scannedChunks

	// pushMutex guards pushed, which holds the parts that the next scan need not find.
	pushMutex sync.Mutex
	pushed    map[string]foundChunks
}

type scannedChunks struct {
	ranges     rangeset.Set
	chunkCount uint64
}

// foundChunks holds the new chunks of one file in the order of their arrival.
type foundChunks struct {
	ranges     []rangeset.Range
	chunkCount uint64
}

// addChunk extends one of the last ranges if it can, since the parts of a file arrive interleaved.
func (c foundChunks) addChunk(chunk rangeset.Range) foundChunks {
	c.chunkCount++
	recent := c.ranges[max(len(c.ranges)-scanConcurrency, 0):]
	if index := slices.IndexFunc(recent, func(r rangeset.Range) bool { return r.End == chunk.Start }); index >= 0 {
		recent[index].End = chunk.End
	} else {
		c.ranges = append(c.ranges, chunk)
	}
	return c
}

// listUnknownRanges returns ranges that cover the offsets below sizeBytes without a known chunk.
func (c scannedChunks) listUnknownRanges(sizeBytes uint64) rangeset.Set {
	meanChunkBytes := c.ranges.Length() / max(c.chunkCount, 1)
	return c.ranges.Gaps(rangeset.Range{End: sizeBytes}).Bridge(relistedChunkCount * meanChunkBytes)
}

func newPrefixScanner(c *Client, prefix string) *prefixScanner {
	return &prefixScanner{client: c, prefix: prefix, scanned: map[string]scannedChunks{}, unfinished: map[string]scannedChunks{}, pushed: map[string]foundChunks{}}
}

// addPushedChunk notes a part of a stream that the reader has got without a scan. Any task may call it.
func (s *prefixScanner) addPushedChunk(file string, chunk rangeset.Range) {
	s.pushMutex.Lock()
	defer s.pushMutex.Unlock()
	s.pushed[file] = s.pushed[file].addChunk(chunk)
}

func (s *prefixScanner) takePushedChunks() {
	s.pushMutex.Lock()
	defer s.pushMutex.Unlock()
	mergeChunks(s.scanned, s.pushed)
	clear(s.pushed)
}

func mergeChunks(destination map[string]scannedChunks, found map[string]foundChunks) {
	for file, chunks := range found {
		destination[file] = destination[file].add(scannedChunks{rangeset.Collect(chunks.ranges), chunks.chunkCount})
	}
}

func (c scannedChunks) add(other scannedChunks) scannedChunks {
	return scannedChunks{c.ranges.Union(other.ranges), c.chunkCount + other.chunkCount}
}

// scan passes to add, one call at a time, at least the chunks that were visible when it began and that no
// earlier scan found. It then lets merger decide which of those that it got are copies. A failed scan may be repeated.
func (s *prefixScanner) scan(ctx context.Context, merger *ordering.Merger, add func(ordering.Record) error) error {
	s.takePushedChunks()
	err := s.client.runWithCurrentMap(ctx, func(m *cluster.Map) error { return s.listNewRecords(ctx, m, add) })
	if err == nil {
		err = s.addKeyCopies(ctx, merger)
	}
	if err == nil && merger.NeedsEarlierScans() {
		err = s.listEarlierScans(ctx, merger)
	}
	if err != nil {
		return err
	}
	for file, chunks := range s.unfinished {
		s.scanned[file] = s.scanned[file].add(chunks)
	}
	clear(s.unfinished)
	return nil
}

func (s *prefixScanner) hasScanned(r *ordering.Record) bool { return s.scanned[r.File].hasRecord(r) }

func (c scannedChunks) hasRecord(r *ordering.Record) bool {
	return c.ranges.Contains(rangeset.Range{Start: r.Offset, End: r.Offset + 1})
}

// listNewRecords passes to add the chunks that are neither scanned nor unfinished, and makes them unfinished.
func (s *prefixScanner) listNewRecords(ctx context.Context, m *cluster.Map, add func(ordering.Record) error) error {
	var mutex sync.Mutex
	found := map[string]foundChunks{}
	defer mergeChunks(s.unfinished, found)
	addIfNew := func(r ordering.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		if s.hasScanned(&r) || s.unfinished[r.File].hasRecord(&r) {
			return nil
		}
		found[r.File] = found[r.File].addChunk(rangeset.Range{Start: r.Offset, End: r.Offset + r.Length})
		return add(r)
	}
	groupCount, groupSize := 1, len(m.Chains)
	if s.isolatesChains {
		groupCount, groupSize = groupSize, 1
	}
	return runParallel(ctx, s.client.runtime, groupCount, listConcurrency, func(ctx context.Context, firstChain int) error {
		gaps, err := s.listGaps(ctx, m, firstChain, groupSize)
		if err != nil {
			return err
		}
		return s.listRecords(ctx, gaps, addIfNew, nil)
	})
}

// listGaps returns at least the ranges below each file's size that have no known chunk, on chainCount chains from firstChain on.
func (s *prefixScanner) listGaps(ctx context.Context, m *cluster.Map, firstChain, chainCount int) (gaps []fileRange, err error) {
	var cursors []*nameCursor
	for chain := firstChain; chain < firstChain+chainCount; chain++ {
		// Including the first field of the file name skips the prefixes below this one.
		query := protocol.Query{Kind: protocol.QueryFiles, Name: fmt.Sprintf("%s/%04x.", s.prefix, chain)}
		cursors = append(cursors, &nameCursor{chain: uint32(chain), query: query, acceptsLoss: s.acceptsLoss})
	}
	err = s.client.mergeNames(ctx, m.ChainsVersion, cursors, func(entry *record.Entry) error {
		if prefix, _ := record.SplitFileName(entry.Name); prefix != s.prefix {
			return nil
		}
		var err error
		gaps, err = appendFileRanges(gaps, entry.Name, s.scanned[entry.Name].listUnknownRanges(entry.Length))
		return err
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

// listRecords calls consume, one call at a time, for the chunks that start in parts. It omits the rest of a part
// after a failure for which isIgnored, which may be nil, holds.
func (s *prefixScanner) listRecords(ctx context.Context, parts []fileRange, consume func(ordering.Record) error, isIgnored func(error) bool) error {
	var mutex sync.Mutex
	return runParallel(ctx, s.client.runtime, len(parts), scanConcurrency, func(ctx context.Context, index int) error {
		part := parts[index]
		err := s.client.listChunks(ctx, part, s.acceptsLoss, func(entry *record.Entry) error {
			if entry.Offset < part.offset {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			return consume(ordering.NewRecord(part.file, entry))
		})
		if err != nil && isIgnored != nil && isIgnored(err) {
			reportLoss(ctx, true)
			return nil
		}
		return err
	})
}

// listEarlierScans lists everything again. That takes a blob that became visible a whole
// deduplication window after its successor.
func (s *prefixScanner) listEarlierScans(ctx context.Context, merger *ordering.Merger) error {
	return s.listScannedChunks(ctx, s.listWholeSpans(), false, func(r ordering.Record) error {
		merger.MarkEarlier(r)
		return nil
	})
}

func (s *prefixScanner) listWholeSpans() map[string]rangeset.Range {
	spans := map[string]rangeset.Range{}
	for file := range s.scanned {
		spans[file] = rangeset.Range{End: math.MaxUint64}
	}
	return spans
}

// listScannedChunks calls consume, one call at a time, for the chunks of s.scanned in spans: if selectsParts
// for the parts of streams, and else for the others.
func (s *prefixScanner) listScannedChunks(ctx context.Context, spans map[string]rangeset.Range, selectsParts bool, consume func(ordering.Record) error) (err error) {
	var parts []fileRange
	for _, file := range slices.Sorted(maps.Keys(spans)) {
		if parts, err = appendFileRanges(parts, file, s.scanned[file].ranges.Bridge(math.MaxUint64).Intersect(rangeset.Set{spans[file]})); err != nil {
			return err
		}
	}
	return s.listRecords(ctx, parts, func(r ordering.Record) error {
		if s.hasScanned(&r) && r.IsPart() == selectsParts {
			return consume(r)
		}
		return nil
	}, s.isFileLostByRestore)
}

// isFileLostByRestore reports whether the reader accepts err, which says that a file is of an epoch or a chain that the mirror lacked.
func (s *prefixScanner) isFileLostByRestore(err error) bool {
	isRestored := slices.ContainsFunc(s.client.topology.clusterMap.Load().Chains, func(chain cluster.Chain) bool { return chain.Gap != nil })
	return s.acceptsLoss && (HasUnidentifiedLoss(err) || isRestored && errors.Is(err, ErrInvalidArgument))
}
