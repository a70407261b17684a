package pack

import (
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

func encodeRandomBlocks(id ID, blockCount int) []byte {
	blocks, content := buffer.Get(blockCount*BlockBytes).Bytes, make([]byte, blockCount*blockContentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	id.encodeBlocks(blocks, content, 0)
	return blocks
}

func TestEachFlippedBitInvalidatesItsBlock(t *testing.T) {
	id := ID{Range: rangeset.Range{End: 1 << 20}}
	blocks := encodeRandomBlocks(id, 1)
	if invalid := id.FindInvalidBlocks(blocks, 0); len(invalid) > 0 {
		t.Fatalf("invalid ranges of an intact block = %v, expected none", invalid)
	}
	for bit := range 8 * BlockBytes {
		blocks[bit/8] ^= 1 << (bit % 8)
		if len(id.FindInvalidBlocks(blocks, 0)) == 0 {
			t.Fatalf("flipped bit %d was not detected", bit)
		}
		blocks[bit/8] ^= 1 << (bit % 8)
	}
}

func BenchmarkFindInvalidBlocks(b *testing.B) {
	var id ID
	blocks := encodeRandomBlocks(id, 64)
	b.SetBytes(int64(len(blocks)))
	for b.Loop() {
		id.FindInvalidBlocks(blocks, 0)
	}
}
