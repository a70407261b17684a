package client

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const positionVersion = 1

// Position is the set of a prefix's blobs that a reader has processed. No single offset or time
// could describe it: a blob may appear in any chain, in an old hole, or with an earlier time.
// Its JSON has one range for each file, and one more for each hole or duplicate.
// The zero value is the start of a stream. It is not safe for concurrent use.
type Position struct {
	// files has ranges in any order.
	files map[string][]rangeset.Range
}

// Add records blob, which Cat has returned, as processed.
func (p *Position) Add(blob Blob) {
	if p.files == nil {
		p.files = map[string][]rangeset.Range{}
	}
	ranges := p.files[blob.File]
	if len(ranges) == cap(ranges) {
		ranges = rangeset.Collect(ranges)
		ranges = slices.Grow(ranges, len(ranges)+1)
	}
	p.files[blob.File] = append(ranges, rangeset.Range{Start: uint64(blob.Offset), End: uint64(blob.Offset) + uint64(len(blob.Data))})
}

// copyRanges returns sets that share no memory with p.
func (p Position) copyRanges() map[string]rangeset.Set {
	files := map[string]rangeset.Set{}
	for file, ranges := range p.files {
		files[file] = rangeset.Collect(slices.Clone(ranges))
	}
	return files
}

type encodedPosition struct {
	Version int                     `json:"version"`
	Files   map[string]rangeset.Set `json:"files"`
}

// MarshalJSON implements json.Marshaler.
func (p Position) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedPosition{positionVersion, p.copyRanges()})
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Position) UnmarshalJSON(data []byte) error {
	var encoded encodedPosition
	if err := json.Unmarshal(data, &encoded); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "decode position: %v", err)
	}
	if encoded.Version != positionVersion {
		return protocol.Errorf(ErrInvalidArgument, "position has version %d, expected %d", encoded.Version, positionVersion)
	}
	files := map[string][]rangeset.Range{}
	for file, ranges := range encoded.Files {
		for _, r := range ranges {
			if err := protocol.ValidateRange(r.Start, r.Length()); err != nil {
				return err
			}
		}
		files[file] = ranges
	}
	p.files = files
	return nil
}

// restorePosition leaves s and merger as if they had released exactly the blobs in processed.
// The merger then drops every other copy of those, whenever it becomes visible.
func (s *prefixScanner) restorePosition(ctx context.Context, merger *ordering.Merger, processed map[string]rangeset.Set) error {
	for _, file := range slices.Sorted(maps.Keys(processed)) {
		if prefix, _ := record.SplitFileName(file); prefix != s.prefix {
			return protocol.Errorf(ErrInvalidArgument, "position contains the file %.1100q, expected only files of prefix %q", file, s.prefix)
		}
		s.scanned[file] = scannedChunks{ranges: processed[file]}
	}
	err := s.listScannedRecords(ctx, func(r ordering.Record) error {
		chunks := s.scanned[r.File]
		chunks.chunkCount++
		s.scanned[r.File] = chunks
		return s.addRecord(merger, r)
	})
	if err == nil {
		err = s.addKeyCopies(ctx, merger)
	}
	if err != nil {
		return err
	}
	discard := func(ordering.Record) error { return s.client.checkDelivery(ctx) }
	if err := merger.Advance(ctx, discard); err != nil {
		return classifySortError(ctx, err)
	}
	return classifySortError(ctx, merger.Advance(ctx, discard))
}
