package batch

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// decodeInPieces verifies original as a receiver does. The bytes of later pieces are zeros meanwhile.
func decodeInPieces(original []byte, pieceBytes int) (verified rangeset.Set, err error) {
	data := make([]byte, len(original))
	var metadata *Batch
	for start := 0; start < len(data); start += pieceBytes {
		end := start + copy(data[start:], original[start:min(start+pieceBytes, len(data))])
		if start == 0 {
			metadata = DecodeFirstPiece(data, end, sampleHeader.Log, sampleHeader.Offset)
		}
		if metadata != nil {
			verified = verified.Add(metadata.VerifyPiece(rangeset.Range{Start: uint64(start), End: uint64(end)}))
		}
	}
	if metadata == nil {
		_, err = decodeSample(data)
		return nil, err
	}
	return verified, metadata.VerifyRemaining(verified)
}

func TestPiecewiseVerificationFindsEveryDamagedByte(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var items []Item
		for range 1 + random.IntN(6) {
			sizes := []int{1 + random.IntN(100), record.BlockBytes, 2 * record.BlockBytes, 1 + random.IntN(5*record.BlockBytes)}
			items = append(items, newItem(sizes[random.IntN(len(sizes))]))
			if random.IntN(3) == 0 {
				items = append(items, reservation)
			}
		}
		data := encodeItems(items...)
		pieceBytes := 50 + random.IntN(1<<(5+random.IntN(15)))
		if _, err := decodeInPieces(data, pieceBytes); err != nil {
			t.Fatalf("seed=%d piece_bytes=%d: %v", seed, pieceBytes, err)
		}
		index := random.IntN(len(data))
		data[index] ^= 1
		if _, err := decodeInPieces(data, pieceBytes); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("seed=%d piece_bytes=%d: error = %v after damage at byte %d, expected ErrCorrupt", seed, pieceBytes, err, index)
		}
	}
}

func TestPiecesLeaveOnlyTheBlocksAtTheirBoundaries(t *testing.T) {
	const pieceCount, pieceBytes = 4, 8 * record.BlockBytes
	verified, err := decodeInPieces(encodeItems(newItem(pieceCount*pieceBytes)), pieceBytes)
	if expected := uint64(pieceCount * (pieceBytes - record.BlockBytes)); err != nil || verified.Length() != expected {
		t.Errorf("the pieces verified %d bytes, %v; expected %d", verified.Length(), err, expected)
	}
}

func TestDecodeRefusesAChecksumThatDiffersFromThoseOfItsBlocks(t *testing.T) {
	item := newItem(2*record.BlockBytes + 1)
	item.Record.Checksum++
	if _, err := decodeSample(encodeItems(item)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}
