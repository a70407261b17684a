package batch

import (
	"bytes"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Merge reconstructs the batch at offset of log from copies that start there and
// may each be damaged or truncated. It succeeds if the metadata and each block are
// intact in some copy, or in a splice of two. The batch is valid until the caller
// releases storage.
func Merge(copies [][]byte, log cluster.EpochID, offset uint64) (b *Batch, storage *buffer.Buffer, err error) {
	b, storage, err = mergeMetadata(copies, log, offset)
	if err != nil {
		return nil, nil, err
	}
	b.mergePayloads(copies)
	if err := b.VerifyPayloads(); err != nil {
		storage.Release()
		return nil, nil, err
	}
	return b, storage, nil
}

// MergeMetadata returns the batch at offset of log with valid metadata from copies, and zeros for its payloads.
func MergeMetadata(copies [][]byte, log cluster.EpochID, offset uint64) (*Batch, error) {
	b, _, err := mergeMetadata(copies, log, offset) // The garbage collector frees it.
	return b, err
}

// MergeBlocks fills each block of b that is valid in copies, or in a splice of two, and returns the number of the
// others. Those get the bytes of the first copy that has any, which a later merge may still complete.
func (b *Batch) MergeBlocks(copies [][]byte) (invalidCount int) {
	invalid := b.mergePayloads(copies)
	for _, r := range invalid {
		r.copyFirstNonZero(b.Bytes, copies)
	}
	return len(invalid)
}

// NewUndecodable returns lengthBytes at offset of log, in which no copy has valid metadata, as one batch with the
// entries of an index. Its bytes are those of the first copy that has any, so Decode refuses them.
func NewUndecodable(copies [][]byte, log cluster.EpochID, offset uint64, lengthBytes int, entries []record.Entry) (*Batch, error) {
	b := &Batch{Header: Header{Log: log, Offset: offset}, Entries: entries, Bytes: make([]byte, lengthBytes)}
	for index := range entries {
		entry := &entries[index]
		location := &entry.Location
		payload := rangeset.Range{Start: location.Position, End: location.Position + entry.PayloadBytes()}
		if location.Log != log || !b.Range().Contains(location.Batch) || !location.Batch.Contains(payload) ||
			uint64(len(location.BlockChecksums)) != record.CountBlocks(entry.PayloadBytes()) {
			return nil, newCorruptError(log, offset, "entry %d at %+v does not fit in %d bytes", index, *location, lengthBytes)
		}
	}
	for start := 0; start < lengthBytes; start += Alignment {
		region{start: start, end: start + Alignment}.copyFirstNonZero(b.Bytes, copies)
	}
	return b, nil
}

// MergeBlock returns the block of a payload that has the checksum expected, from copies of
// lengthBytes that may each be damaged. It returns nil unless Merge could supply that block.
func MergeBlock(copies [][]byte, lengthBytes int, expected checksum.Sum) []byte {
	return region{end: lengthBytes, expected: expected}.findValidCandidate(copies)
}

// region is the part [start, end) of a batch that one checksum covers.
type region struct {
	start, end int
	expected   checksum.Sum
}

func (r region) copyFirstNonZero(destination []byte, copies [][]byte) {
	for _, source := range copies {
		if len(source) >= r.end && bytes.Count(source[r.start:r.end], []byte{0}) < r.end-r.start {
			copy(destination[r.start:], source[r.start:r.end])
			return
		}
	}
}

// listCandidates yields r from each copy that has all of it, and then the splices of each two.
func (r region) listCandidates(copies [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var parts [][]byte
		for _, source := range copies {
			if len(source) < r.end {
				continue
			}
			parts = append(parts, source[r.start:r.end])
			if !yield(source[r.start:r.end]) {
				return
			}
		}
		for _, first := range parts {
			for _, second := range parts {
				if spliced := spliceCopies(first, second); spliced != nil && !yield(spliced) {
					return
				}
			}
		}
	}
}

// spliceCopies returns the start of first and the end of second, joined midway between their
// first and last difference, or nil if they are equal. If each has one flipped bit or one
// lost sector, at different offsets, then one of the two orders gives the original.
func spliceCopies(first, second []byte) []byte {
	start := 0
	end := len(first)
	for start < end && first[start] == second[start] {
		start++
	}
	for start < end && first[end-1] == second[end-1] {
		end--
	}
	if start == end {
		return nil
	}
	middle := (start + end) / 2
	return slices.Concat(first[:middle], second[middle:])
}

// listMetadataCandidates yields prefixes of the batch whose metadata may be valid.
func listMetadataCandidates(copies [][]byte, log cluster.EpochID, offset uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for encodedHeader := range (region{end: HeaderBytes}).listCandidates(copies) {
			header, err := decodeFixedHeader(encodedHeader, log, offset)
			if err != nil {
				continue
			}
			for records := range (region{start: HeaderBytes, end: header.metadataBytes}).listCandidates(copies) {
				if !yield(slices.Concat(encodedHeader, records)) {
					return
				}
			}
		}
	}
}

// mergeMetadata returns a batch with valid metadata, followed by zeros.
func mergeMetadata(copies [][]byte, log cluster.EpochID, offset uint64) (*Batch, *buffer.Buffer, error) {
	for metadata := range listMetadataCandidates(copies, log, offset) {
		header, err := decodeFixedHeader(metadata, log, offset)
		if err != nil || checksum.Compute(metadata[checksumStart:]) != header.checksum {
			continue
		}
		storage := buffer.Get(header.length)
		clear(storage.Bytes[copy(storage.Bytes, metadata):])
		if b, err := DecodeMetadata(storage.Bytes, log, offset); err == nil {
			return b, storage, nil
		}
		storage.Release()
	}
	return nil, nil, newCorruptError(log, offset, "none of %d copies has valid metadata", len(copies))
}

// mergePayloads fills the blocks of b from copies, and returns those that they do not supply.
func (b *Batch) mergePayloads(copies [][]byte) (invalid []region) {
	for index := range b.Entries {
		entry := &b.Entries[index]
		position := int(entry.Location.Position - b.Offset)
		blockIndex := uint64(0)
		for block := range slices.Chunk(b.Payload(entry), record.BlockBytes) {
			r := region{position, position + len(block), entry.BlockChecksum(blockIndex)}
			if valid := r.findValidCandidate(copies); valid != nil {
				copy(block, valid)
			} else {
				invalid = append(invalid, r)
			}
			position = r.end
			blockIndex++
		}
	}
	return invalid
}

func (r region) findValidCandidate(copies [][]byte) []byte {
	for candidate := range r.listCandidates(copies) {
		if checksum.Compute(candidate) == r.expected {
			return candidate
		}
	}
	return nil
}
