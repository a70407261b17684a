package packfile

import (
	"bytes"
	"iter"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestBlockThatIsInvalidInEveryCopyIsNotReplacedWithZeros(t *testing.T) {
	blocks := rangeset.Range{End: pack.BlockBytes}
	expected := bytes.Repeat([]byte{1}, pack.BlockBytes)
	zeros := make([]byte, pack.BlockBytes)
	data, invalid := FetchValidBlocks(pack.ID{}, blocks, func(rangeset.Range) iter.Seq[*buffer.Buffer] {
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

func TestTransferPrefersASubstituteToADamagedHeader(t *testing.T) {
	id := pack.ID{Range: rangeset.Range{End: pack.BlockBytes}}
	damaged := bytes.Repeat([]byte{1}, pack.BlockBytes)
	var expected []byte
	keepLastWrite := func(blocks *buffer.Buffer, _ uint64, _ rangeset.Set) error {
		expected = bytes.Clone(blocks.Bytes)
		return nil
	}
	testutil.RequireNoError(t, pack.Reader{ID: id, File: bytes.NewReader(damaged)}.WriteSubstitutes(index.PackRows{}, pack.BlockBytes, keepLastWrite))
	actual, invalid := FetchValidBlocks(id, rangeset.Range{End: pack.BlockBytes}, func(rangeset.Range) iter.Seq[*buffer.Buffer] {
		return slices.Values([]*buffer.Buffer{buffer.Copy(damaged), buffer.Copy(expected), buffer.Copy(damaged)})
	})
	defer actual.Release()
	if !bytes.Equal(actual.Bytes, expected) || len(invalid) == 0 {
		t.Errorf("block starts with %q, invalid = %v; expected the substitute, which is invalid", actual.Bytes[:8], invalid)
	}
}
