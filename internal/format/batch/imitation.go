package batch

import (
	"encoding/binary"
	"math/bits"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// countWrongMagicBits compares the start of block, which has at least HeaderBytes, with magicAndVersion.
func countWrongMagicBits(block []byte) int {
	return bits.OnesCount64(binary.LittleEndian.Uint64(block) ^ binary.LittleEndian.Uint64([]byte(magicAndVersion)))
}

// listCandidateOffsets returns the offsets of log whose header has the magic, log and offset of block, apart from
// at most one bit. It ignores the checksum, which can cover sectors that a torn write would replace with zeros.
func listCandidateOffsets(block []byte, log cluster.EpochID) []uint64 {
	if len(block) < HeaderBytes || countWrongMagicBits(block) > 1 {
		return nil
	}
	decoder := codec.NewDecoder(block[checksumStart:HeaderBytes])
	namedLog := record.ReadLog(decoder)
	namedOffset := decoder.ReadUint64()
	wrongBitCount := countWrongMagicBits(block) + bits.OnesCount64(namedLog.Number^log.Number) + bits.OnesCount64(namedLog.Checksum^log.Checksum)
	if wrongBitCount > 1 {
		return nil
	}
	offsets := []uint64{namedOffset}
	if wrongBitCount == 0 {
		for bit := range 64 {
			offsets = append(offsets, namedOffset^1<<bit)
		}
	}
	return offsets
}

// FindSafeOffset returns the lowest aligned log offset, from b.Offset on, at which no block of b after
// the first is at one of its listCandidateOffsets. A scan or a merge can resume at such a block after a
// damaged header, so it would take a client's bytes for a batch. It reads only the first HeaderBytes of each block.
//
// Those blocks do not depend on the offset of b, and each excludes about log2(n) of n consecutive
// offsets. The result therefore exceeds b.Offset by at most about 17 times the length of b.
func (b *Batch) FindSafeOffset() uint64 {
	isExcluded := map[uint64]bool{}
	for start := Alignment; start < len(b.Bytes); start += Alignment {
		for _, candidate := range listCandidateOffsets(b.Bytes[start:], b.Log) {
			isExcluded[candidate-uint64(start)] = true
		}
	}
	offset := b.Offset
	for isExcluded[offset] {
		offset += Alignment
	}
	return offset
}
