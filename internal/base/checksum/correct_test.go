package checksum

import (
	"bytes"
	"testing"
)

func TestCorrectOneByteOnlyInsideItsBounds(t *testing.T) {
	const start, end = 3, 9
	expected := []byte("0123456789abcdef")
	for index := range expected {
		for _, wrongBits := range []byte{1, 0x80, 0xff} {
			actual := bytes.Clone(expected)
			actual[index] ^= wrongBits
			isCorrected := CorrectOneByte(actual, Compute(expected), start, end)
			if isCorrected != (index >= start && index < end) || isCorrected != bytes.Equal(actual, expected) {
				t.Errorf("index=%d wrong_bits=%#x: is_corrected=%t data=%q", index, wrongBits, isCorrected, actual)
			}
		}
	}
}
