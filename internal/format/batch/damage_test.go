package batch

import (
	"bytes"
	"testing"
)

func TestOnlyAHeaderOfThePositionCanBeCorrupt(t *testing.T) {
	oldHeader := sampleHeader
	oldHeader.Offset = Alignment
	old, storage := Build(oldHeader, []Item{newItem(100)})
	defer storage.Release()
	current := encodeItems(newItem(100))
	for name, testCase := range map[string]struct {
		content       []byte
		damagedOffset int
		expected      bool
	}{
		"record":           {current, HeaderBytes + 4, true},
		"magic":            {current, 0, true},
		"log":              {current, checksumStart, true},
		"offset":           {current, checksumStart + 17, true},
		"metadata length":  {current, metadataLengthStart + 3, true},
		"old batch":        {old.Bytes, HeaderBytes + 4, false},
		"old payload":      {newItem(Alignment).Payload, 100, false},
		"prewritten zeros": {make([]byte, Alignment), 100, false},
	} {
		damaged := bytes.Clone(testCase.content)
		damaged[testCase.damagedOffset] ^= 1
		damage := LocateDamage([][]byte{damaged, damaged}, sampleHeader.Log, sampleHeader.Offset)
		if actual := damage.IsCorruption(damaged, [][]byte{damaged}); actual != testCase.expected {
			t.Errorf("%s: IsCorruption = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

// encodeEmptyBatch returns a commit record for the block at blockIndex after sampleHeader.Offset.
func encodeEmptyBatch(blockIndex int) []byte {
	header := sampleHeader
	header.Offset += uint64(blockIndex) * Alignment
	b, _ := Build(header, nil)
	return b.Bytes
}

func TestDamageEndsAtAHeaderWithAFlippedBit(t *testing.T) {
	for bit := range 8 * HeaderBytes {
		damaged := append(make([]byte, Alignment), encodeEmptyBatch(1)...)
		damaged[Alignment+bit/8] ^= 1 << (bit % 8)
		if actual := LocateDamage([][]byte{damaged}, sampleHeader.Log, sampleHeader.Offset).Length; actual != Alignment {
			t.Fatalf("bit=%d: length = %d, expected %d", bit, actual, Alignment)
		}
	}
}

func TestDamageDoesNotEndAtAnImitationWithAFlippedBit(t *testing.T) {
	for bit := range 8 * HeaderBytes {
		b := &Batch{Header: sampleHeader, Bytes: append(make([]byte, Alignment), encodeEmptyBatch(1)...)}
		b.Bytes[Alignment+bit/8] ^= 1 << (bit % 8)
		if actual := LocateDamage([][]byte{b.Bytes}, b.Log, b.FindSafeOffset()).Length; actual != len(b.Bytes) {
			t.Fatalf("bit=%d: length = %d, expected %d", bit, actual, len(b.Bytes))
		}
		if !IsMisplacedHeader(b.Bytes[Alignment:], b.Log, b.Offset+3<<40) {
			t.Fatalf("bit=%d: IsMisplacedHeader = false, expected true", bit)
		}
	}
}
