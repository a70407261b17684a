package batch

import (
	"bytes"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Decode is DecodeMetadata followed by VerifyPayloads.
func Decode(data []byte, log cluster.EpochID, offset uint64) (*Batch, error) {
	b, err := DecodeMetadata(data, log, offset)
	if err != nil {
		return nil, err
	}
	if err := b.VerifyPayloads(); err != nil {
		return nil, err
	}
	return b, nil
}

// DecodeFirstPiece is DecodeMetadata that reads only the first pieceBytes of data. It returns nil unless those have valid metadata.
func DecodeFirstPiece(data []byte, pieceBytes int, log cluster.EpochID, offset uint64) *Batch {
	if header, err := decodeFixedHeader(data[:pieceBytes], log, offset); err != nil || header.metadataBytes > pieceBytes {
		return nil
	}
	b, _ := DecodeMetadata(data, log, offset)
	return b
}

// VerifyPiece checks the payload blocks that lie wholly in the range piece of b.Bytes, and reads no other byte.
// It returns the range of those that precede the first invalid one.
func (b *Batch) VerifyPiece(piece rangeset.Range) (verified rangeset.Range) {
	firstIndex := sort.Search(len(b.Entries), func(index int) bool { return b.locatePayload(&b.Entries[index]).End > piece.Start })
	for index := firstIndex; index < len(b.Entries); index++ {
		entry := &b.Entries[index]
		for blockIndex := range countChecksums(entry) {
			switch block := b.locateBlock(entry, blockIndex); {
			case block.Start < piece.Start:
			case block.End > piece.End || !b.isBlockValid(entry, blockIndex):
				return verified
			case verified.IsEmpty():
				verified = block
			default:
				verified.End = block.End
			}
		}
	}
	return verified
}

// VerifyPayloads checks every payload checksum and block checksum, and the padding.
func (b *Batch) VerifyPayloads() error { return b.VerifyRemaining(nil) }

// VerifyRemaining is VerifyPayloads that skips the blocks in verified, which has results of VerifyPiece.
func (b *Batch) VerifyRemaining(verified rangeset.Set) error {
	for index := range b.Entries {
		entry := &b.Entries[index]
		blocks := entry.Location.BlockChecksums
		isValid := len(blocks) == 0 || record.CombineBlockChecksums(blocks, entry.Length) == entry.Checksum
		for blockIndex := range countChecksums(entry) {
			block := b.locateBlock(entry, blockIndex)
			isValid = isValid && (!block.IsEmpty() && verified.Contains(block) || b.isBlockValid(entry, blockIndex))
		}
		if !isValid {
			return newCorruptError(b.Log, b.Offset, "payload checksum mismatch in record %d", index)
		}
	}
	if padding := b.Bytes[len(b.Bytes)-b.CountPaddingBytes():]; bytes.Count(padding, []byte{0}) != len(padding) {
		return newCorruptError(b.Log, b.Offset, "padding is not zero")
	}
	return nil
}

// countChecksums returns the number of blocks for which entry.BlockChecksum is defined.
func countChecksums(entry *record.Entry) uint64 {
	if !entry.Kind.HasPayload() {
		return 0
	}
	return max(uint64(len(entry.Location.BlockChecksums)), 1)
}

// locatePayload returns a range of b.Bytes, like locateBlock.
func (b *Batch) locatePayload(entry *record.Entry) rangeset.Range {
	start := entry.Location.Position - b.Offset
	return rangeset.Range{Start: start, End: start + entry.PayloadBytes()}
}

func (b *Batch) locateBlock(entry *record.Entry, blockIndex uint64) rangeset.Range {
	payload := b.locatePayload(entry)
	start := payload.Start + blockIndex*record.BlockBytes
	return rangeset.Range{Start: start, End: min(start+record.BlockBytes, payload.End)}
}

func (b *Batch) isBlockValid(entry *record.Entry, blockIndex uint64) bool {
	block := b.locateBlock(entry, blockIndex)
	return checksum.Compute(b.Bytes[block.Start:block.End]) == entry.BlockChecksum(blockIndex)
}
