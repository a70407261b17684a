package batch

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// SectorBytes is the smallest unit in which a power loss tears a write.
const SectorBytes = 512

// metadataLengthStart is the offset of that field in a header.
const metadataLengthStart = 64

// Damage describes a batch that Merge cannot reconstruct.
type Damage struct {
	// Length is that of the batch. Without valid metadata it is the distance to the
	// next header in any copy, or to the end of the longest copy.
	Length int
	// Watermark is that of the header, or 0 without valid metadata.
	Watermark uint64
	// invalid holds the regions that no copy supplies.
	invalid []region
	// position is the encoded log and offset that the header should have. It is nil if some metadata is valid.
	position []byte
}

// HasMetadata reports whether some copy has valid metadata, so that Length is that of the batch.
func (d Damage) HasMetadata() bool { return d.position == nil }

// LocateDamage examines copies, at least one of which is not empty, after Merge has failed on them.
func LocateDamage(copies [][]byte, log cluster.EpochID, offset uint64) Damage {
	if b, storage, err := mergeMetadata(copies, log, offset); err == nil {
		defer storage.Release()
		return Damage{Length: len(b.Bytes), Watermark: b.Watermark, invalid: b.mergePayloads(copies)}
	}
	metadata := region{start: checksumStart, end: HeaderBytes}
	length := 0
	for _, source := range copies {
		length = max(length, alignLength(len(source)))
		if header, err := decodeFixedHeader(source, log, offset); err == nil {
			metadata.end = header.metadataBytes
			metadata.expected = header.checksum
		}
	}
	for next := Alignment; next < length; next += Alignment {
		if hasHeaderAt(copies, next, log, offset+uint64(next)) {
			length = next
		}
	}
	return Damage{Length: length, invalid: []region{metadata}, position: codec.AppendUint64(record.AppendLog(nil, log), offset)}
}

// hasHeaderAt reports whether copies have the header for offset of log at index start: as it is in
// one of them, or in metadata that a merge or the correction of one bit makes valid.
func hasHeaderAt(copies [][]byte, start int, log cluster.EpochID, offset uint64) bool {
	var suffixes [][]byte
	for _, source := range copies {
		suffix := source[min(start, len(source)):]
		suffixes = append(suffixes, suffix)
		if !slices.Contains(listCandidateOffsets(suffix, log), offset) {
			continue
		}
		if _, err := PeekLength(suffix, log, offset); err == nil || correctMetadata(bytes.Clone(suffix), log, offset) {
			return true
		}
	}
	_, storage, err := mergeMetadata(suffixes, log, offset)
	storage.Release()
	return err == nil
}

// CorrectFlippedBits modifies copies of the batch at offset of log, so that they supply its metadata and
// its blocks where a copy has only one flipped bit. It stops at the first part that it cannot correct.
func CorrectFlippedBits(copies [][]byte, log cluster.EpochID, offset uint64) {
	b, storage, err := mergeMetadata(copies, log, offset)
	if err != nil && slices.ContainsFunc(copies, func(source []byte) bool { return correctMetadata(source, log, offset) }) {
		b, storage, err = mergeMetadata(copies, log, offset)
	}
	if err != nil {
		return
	}
	defer storage.Release()
	for _, r := range b.mergePayloads(copies) {
		if !slices.ContainsFunc(copies, r.correctFlippedBit) {
			return
		}
	}
}

func (r region) correctFlippedBit(source []byte) bool {
	return len(source) >= r.end && checksum.CorrectFlippedBit(source[r.start:r.end], r.expected)
}

// correctMetadata reports whether it has made the metadata in source valid by inverting one bit.
func correctMetadata(source []byte, log cluster.EpochID, offset uint64) bool {
	if len(source) < HeaderBytes {
		return false
	}
	// The header holds the checksum and the length that it covers, so each of its bits is tried.
	for bit := range 8 * HeaderBytes {
		source[bit/8] ^= 1 << (bit % 8)
		header, err := decodeFixedHeader(source, log, offset)
		if err == nil && header.metadataBytes <= len(source) && checksum.Compute(source[checksumStart:header.metadataBytes]) == header.checksum {
			return true
		}
		source[bit/8] ^= 1 << (bit % 8)
	}
	header, err := decodeFixedHeader(source, log, offset)
	return err == nil && region{checksumStart, header.metadataBytes, header.checksum}.correctFlippedBit(source)
}

// IsCorruption reports whether a torn write cannot explain the damage in source.
// others are the copies of other servers.
//
// A torn write leaves a short file, or whole sectors of zeros or of stale bytes. So each
// invalid region must have one flipped bit, or match another server's copy in every sector.
func (d Damage) IsCorruption(source []byte, others [][]byte) bool {
	// Members overwrite equal files, so damaged old content after the end of their logs matches too.
	if d.position != nil && !hasPosition(source, d.position) {
		return false
	}
	for _, r := range d.invalid {
		if len(source) < r.end {
			return false
		}
		isMatch := func(other []byte) bool { return len(other) >= r.end && r.hasMatchingSectors(source, other) }
		if !checksum.HasOneFlippedBit(source[r.start:r.end], r.expected) && !slices.ContainsFunc(others, isMatch) {
			return false
		}
	}
	return len(d.invalid) > 0
}

// hasPosition reports whether source starts with a header that names position, or whose checksum shows that it did.
func hasPosition(source, position []byte) bool {
	if len(source) < HeaderBytes {
		return false
	}
	if bytes.HasPrefix(source[checksumStart:], position) {
		return true
	}
	metadataBytes := int(binary.LittleEndian.Uint32(source[metadataLengthStart:]))
	if metadataBytes < HeaderBytes || metadataBytes > len(source) {
		return false
	}
	restored := checksum.Compute(position).Extend(source[checksumStart+len(position) : metadataBytes])
	return uint64(restored) == binary.LittleEndian.Uint64(source[len(magicAndVersion):])
}

// ListTornRanges returns the log ranges of b that a torn write may have missed: the padding, and
// the blocks that are neither valid nor have one flipped bit.
func (b *Batch) ListTornRanges() (torn rangeset.Set) {
	offset := b.Offset + uint64(b.metadataBytes)
	for index := range b.Entries {
		entry := &b.Entries[index]
		blockIndex := uint64(0)
		for block := range slices.Chunk(b.Payload(entry), record.BlockBytes) {
			expected := entry.BlockChecksum(blockIndex)
			if checksum.Compute(block) != expected && !checksum.HasOneFlippedBit(block, expected) {
				torn = torn.Add(rangeset.Range{Start: offset, End: offset + uint64(len(block))})
			}
			offset += uint64(len(block))
			blockIndex++
		}
	}
	return torn.Add(rangeset.Range{Start: offset, End: b.Range().End})
}

// IsMisplacedHeader reports whether block, which is at offset of log, starts like a batch of any other position,
// or would after CorrectFlippedBits.
func IsMisplacedHeader(block []byte, log cluster.EpochID, offset uint64) bool {
	if len(block) < HeaderBytes || countWrongMagicBits(block) > 1 {
		return false
	}
	_, err := decodeFixedHeader(block, log, offset)
	return err != nil
}

// hasMatchingSectors reports whether each sector that overlaps r is not zero in either
// copy, and is equal in more than half of its bytes.
func (r region) hasMatchingSectors(first, second []byte) bool {
	isZero := func(sector []byte) bool { return bytes.Count(sector, []byte{0}) == len(sector) }
	for start := r.start / SectorBytes * SectorBytes; start < r.end; start += SectorBytes {
		end := start + SectorBytes
		if end > min(len(first), len(second)) || isZero(first[start:end]) || isZero(second[start:end]) {
			return false
		}
		equalCount := 0
		for index := start; index < end; index++ {
			if first[index] == second[index] {
				equalCount++
			}
		}
		if equalCount <= SectorBytes/2 {
			return false
		}
	}
	return true
}
