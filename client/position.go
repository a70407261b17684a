package client

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A position has blobPositionVersion, which every release reads, until it has a frame.
	blobPositionVersion   = 1
	streamPositionVersion = 2
	// With forgetfulPositionVersion it lacks the numbers of some stream writers. v0.6 refuses that.
	forgetfulPositionVersion = 3
	// assumedPartBytes stands for the size of the parts that a resumed scanner does not list again.
	assumedPartBytes = 1 << 10
)

// Position is the set of a prefix's blobs and frames that a reader has processed. No single offset or time
// could describe it: a blob may appear in any chain, in an old hole, or with an earlier time.
// Its JSON has one range for each file, one more for each hole, the numbers of the recent stream writers, and up to 3 KB for the last blobs.
// The zero value is the start of a stream. It is not safe for concurrent use.
type Position struct {
	// files has ranges in any order.
	files map[string][]rangeset.Range
	// blobSpans has, by file, a range that covers the processed chunks that are no parts of a stream.
	blobSpans map[string]rangeset.Range
	writers   assembly.Progress
	// recent has the last plain blobs that were added, and earlierDigests those that were decoded.
	recent         []ordering.Identity
	earlierDigests []byte
	// copies wait for one of their locations. The last matchCopies has left unmatchedCount.
	copies         []copyPair
	unmatchedCount int
}

// Add records blob, which Cat has returned, as processed. A split frame counts with its last Blob.
func (p *Position) Add(blob Blob) {
	if p.files == nil {
		p.files = map[string][]rangeset.Range{}
		p.blobSpans = map[string]rangeset.Range{}
	}
	if blob.Frame == nil {
		p.addBlobRange(chunkLocation{blob.File, rangeset.Range{Start: uint64(blob.Offset), End: uint64(blob.Offset) + uint64(len(blob.Data))}})
		if blob.ID != nil {
			p.addBlobID(blob.ID)
		}
	} else if blob.Remaining == 0 {
		p.writers.Add(blob.Frame.group, blob.Frame.index, func(r *ordering.Record) {
			p.addRange(r.File, rangeset.Range{Start: r.Offset, End: r.Offset + r.Length})
		})
	}
}

func (p *Position) addBlobRange(chunk chunkLocation) {
	span := cmp.Or(p.blobSpans[chunk.file], chunk.Range)
	p.blobSpans[chunk.file] = rangeset.Range{Start: min(span.Start, chunk.Start), End: max(span.End, chunk.End)}
	p.addRange(chunk.file, chunk.Range)
}

// collectRanges returns a value that shares no memory with p.
func (p *Position) collectRanges() map[string]rangeset.Set {
	files := map[string]rangeset.Set{}
	for file, ranges := range p.files {
		files[file] = rangeset.Collect(slices.Clone(ranges))
	}
	return files
}

func (p *Position) addRange(file string, chunk rangeset.Range) {
	ranges := p.files[file]
	if len(ranges) == cap(ranges) {
		ranges = rangeset.Collect(ranges)
		ranges = slices.Grow(ranges, len(ranges)+1)
	}
	p.files[file] = append(ranges, chunk)
}

type encodedPosition struct {
	Version   int                       `json:"version"`
	Files     map[string]rangeset.Set   `json:"files"`
	BlobSpans map[string]rangeset.Range `json:"blob_spans,omitempty"`
	Writers   assembly.Progress         `json:"writers,omitzero"`
	// ForgottenPartCount is that of Writers.
	ForgottenPartCount uint64 `json:"forgotten_part_count,omitempty"`
	// RecentBlobs has a shortDigest of each. v0.6 ignores it, so it needs no version.
	RecentBlobs []byte `json:"recent_blobs,omitempty"`
}

func selectPositionVersion(writers assembly.Progress) int {
	switch {
	case writers.IsZero():
		return blobPositionVersion
	case writers.ForgottenPartCount > 0:
		return forgetfulPositionVersion
	}
	return streamPositionVersion
}

// encode returns a value that shares no memory with p.
func (p Position) encode() encodedPosition {
	matched := Position{files: map[string][]rangeset.Range{}, blobSpans: maps.Clone(p.blobSpans), copies: slices.Clone(p.copies)}
	for file, ranges := range p.files {
		matched.files[file] = slices.Clone(ranges)
	}
	matched.matchCopies()
	return encodedPosition{selectPositionVersion(p.writers), matched.collectRanges(), matched.blobSpans, p.writers.Clone(), p.writers.ForgottenPartCount, p.encodeRecentBlobs()}
}

// MarshalJSON implements json.Marshaler.
func (p Position) MarshalJSON() ([]byte, error) {
	encoded := p.encode()
	if encoded.Version == blobPositionVersion {
		encoded.BlobSpans = nil
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Position) UnmarshalJSON(data []byte) error {
	var encoded encodedPosition
	if err := json.Unmarshal(data, &encoded); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "decode position: %v", err)
	}
	encoded.Writers.ForgottenPartCount = encoded.ForgottenPartCount
	if expected := selectPositionVersion(encoded.Writers); encoded.Version != expected {
		return protocol.Errorf(ErrInvalidArgument, "position has version %d, expected %d", encoded.Version, expected)
	}
	if len(encoded.RecentBlobs)%len(shortDigest{}) != 0 {
		return protocol.Errorf(ErrInvalidArgument, "position has %d bytes of recent_blobs, expected a multiple of %d", len(encoded.RecentBlobs), len(shortDigest{}))
	}
	decoded := Position{files: map[string][]rangeset.Range{}, blobSpans: map[string]rangeset.Range{}, writers: encoded.Writers, earlierDigests: encoded.RecentBlobs}
	for file, ranges := range encoded.Files {
		for _, r := range ranges {
			if err := protocol.ValidateRange(r.Start, r.Length()); err != nil {
				return err
			}
		}
		decoded.files[file] = ranges
		if encoded.Version == blobPositionVersion {
			decoded.blobSpans[file] = rangeset.Range{End: record.MaxOffset}
		} else if span := encoded.BlobSpans[file]; !span.IsEmpty() {
			decoded.blobSpans[file] = span
		}
	}
	*p = decoded
	return nil
}

// restorePosition leaves s and merger as if they had released exactly the blobs of start. The merger then drops
// every other copy of those, whenever it becomes visible. A stream writer's numbers do that for its parts.
func (s *prefixScanner) restorePosition(ctx context.Context, merger *ordering.Merger, start *encodedPosition) error {
	for _, file := range slices.Sorted(maps.Keys(start.Files)) {
		if prefix, _ := record.SplitFileName(file); prefix != s.prefix {
			return protocol.Errorf(ErrInvalidArgument, "position contains the file %.1100q, expected only files of prefix %q", file, s.prefix)
		}
		ranges := start.Files[file]
		s.scanned[file] = scannedChunks{ranges, ranges.Subtract(rangeset.Set{start.BlobSpans[file]}).Length() / assumedPartBytes}
	}
	var lostBlobs map[shortDigest]bool
	if s.acceptsLoss {
		lostBlobs = collectDigests(start.RecentBlobs)
	}
	err := s.listScannedChunks(ctx, start.BlobSpans, false, func(r ordering.Record) error {
		if len(lostBlobs) > 0 {
			delete(lostBlobs, computeBlobDigest(r.Identity()))
		}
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
	s.lostBlobs = lostBlobs
	discard := func(ordering.Record) error { return s.client.checkDelivery(ctx) }
	if err := merger.Advance(ctx, discard); err != nil {
		return classifySortError(ctx, err)
	}
	return classifySortError(ctx, merger.Advance(ctx, discard))
}
