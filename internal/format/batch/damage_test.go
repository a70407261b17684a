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
