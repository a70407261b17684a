package storage

import (
	"bytes"
	"iter"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

func TestBlockThatIsInvalidInEveryCopyIsNotReplacedWithZeros(t *testing.T) {
	blocks := rangeset.Range{End: pack.BlockBytes}
	expected := bytes.Repeat([]byte{1}, pack.BlockBytes)
	zeros := make([]byte, pack.BlockBytes)
	data, invalid := fetchValidBlocks(pack.ID{}, blocks, func(rangeset.Range) iter.Seq[*buffer.Buffer] {
		return func(yield func(*buffer.Buffer) bool) {
			for _, content := range [][]byte{zeros, expected, zeros} {
				copied := buffer.Get(len(content))
				copy(copied.Bytes, content)
				if !yield(copied) {
					return
				}
			}
		}
	})
	defer data.Release()
	if !bytes.Equal(data.Bytes, expected) || !slices.Equal(invalid, rangeset.Set{blocks}) {
		t.Errorf("block starts with %x and invalid = %v, expected the copy without zeros and %v", data.Bytes[:8], invalid, blocks)
	}
}
