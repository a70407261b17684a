package record

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
)

func TestComputeChecksumsEqualsSeparateComputations(t *testing.T) {
	data := make([]byte, 3*BlockBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, length := range []int{1, BlockBytes, BlockBytes + 1, 2 * BlockBytes, 3*BlockBytes - 1, len(data)} {
		var expectedBlocks []checksum.Sum
		for block := range slices.Chunk(data[:length], BlockBytes) {
			if length > BlockBytes {
				expectedBlocks = append(expectedBlocks, checksum.Compute(block))
			}
		}
		whole, blocks := ComputeChecksums(data[:length])
		if expected := checksum.Compute(data[:length]); whole != expected || !slices.Equal(blocks, expectedBlocks) {
			t.Errorf("length=%d: checksums = %v, %v; expected %v, %v", length, whole, blocks, expected, expectedBlocks)
		}
	}
}
