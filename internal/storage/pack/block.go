package pack

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// BlockBytes is the unit in which a pack file is verified. It divides the file's size.
	BlockBytes        = buffer.Alignment
	blockContentBytes = BlockBytes - 8
)

// ErrCorrupt is wrapped by every error that reports invalid pack bytes.
var ErrCorrupt = errors.New("corrupt pack")

// ID names a pack, and thereby determines its bytes.
type ID struct {
	Log cluster.EpochID
	rangeset.Range
}

func (id ID) String() string { return fmt.Sprintf("pack %v of log %v", id.Range, id.Log) }

func (id ID) newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %v: %s", ErrCorrupt, id, fmt.Sprintf(format, arguments...))
}

func (id ID) appendTo(data []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(record.AppendLog(data, id.Log), id.Start), id.End)
}

// blockHasher computes the checksums of one pack's blocks. It is not safe for concurrent use.
type blockHasher struct {
	idChecksum checksum.Sum
	number     [8]byte
}

func newBlockHasher(id ID) *blockHasher {
	return &blockHasher{idChecksum: checksum.Compute(id.appendTo(nil))}
}

// computePrefixChecksum returns the checksum of the ID and the number of the block at fileOffset.
func (h *blockHasher) computePrefixChecksum(fileOffset uint64) checksum.Sum {
	binary.LittleEndian.PutUint64(h.number[:], fileOffset/BlockBytes)
	return h.idChecksum.Extend(h.number[:])
}

func (h *blockHasher) computeChecksum(block []byte, fileOffset uint64) uint64 {
	return uint64(h.computePrefixChecksum(fileOffset).Extend(block[:blockContentBytes]))
}

// crcResidue is the checksum of bytes that end with 8 others if, and only if, those are their checksum. No bytes have the checksum 0.
var crcResidue = checksum.Compute(make([]byte, 8))

// isValid includes the stored checksum in the computation, because the vector code takes only multiples of 128 bytes.
func (h *blockHasher) isValid(block []byte, fileOffset uint64) bool {
	return h.computePrefixChecksum(fileOffset).Extend(block[:BlockBytes]) == crcResidue
}

// encodeBlocks fills blocks, which will be at fileOffset, with content and then zeros.
func (id ID) encodeBlocks(blocks, content []byte, fileOffset uint64) {
	hasher := newBlockHasher(id)
	for start := 0; start < len(blocks); start += BlockBytes {
		block := blocks[start : start+BlockBytes]
		count := copy(block[:blockContentBytes], content)
		clear(block[count:blockContentBytes])
		content = content[count:]
		binary.LittleEndian.PutUint64(block[blockContentBytes:], hasher.computeChecksum(block, fileOffset+uint64(start)))
	}
}

// FindInvalidBlocks verifies blocks, which were read at the block boundary fileOffset, and
// returns the file ranges of those that are invalid or incomplete.
func (id ID) FindInvalidBlocks(blocks []byte, fileOffset uint64) (invalid rangeset.Set) {
	hasher := newBlockHasher(id)
	for start := 0; start < len(blocks); start += BlockBytes {
		block, offset := blocks[start:], fileOffset+uint64(start)
		if len(block) < BlockBytes || !hasher.isValid(block, offset) {
			invalid = invalid.Add(rangeset.Range{Start: offset, End: offset + BlockBytes})
		}
	}
	return invalid
}

// LocateBlocks returns the file range of the blocks that hold a range of positions.
func LocateBlocks(positions rangeset.Range) rangeset.Range {
	return rangeset.Range{
		Start: positions.Start / blockContentBytes * BlockBytes,
		End:   (positions.End + blockContentBytes - 1) / blockContentBytes * BlockBytes,
	}
}

// copyContent fills destination with the content at position. blocks starts with the block that has position.
func copyContent(destination, blocks []byte, position uint64) {
	for skippedBytes := position % blockContentBytes; len(destination) > 0; skippedBytes = 0 {
		count := copy(destination, blocks[skippedBytes:blockContentBytes])
		destination = destination[count:]
		blocks = blocks[BlockBytes:]
	}
}
