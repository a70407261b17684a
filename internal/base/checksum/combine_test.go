package checksum

import (
	"bytes"
	"testing"
)

func TestCombineEqualsChecksumOfConcatenation(t *testing.T) {
	data := bytes.Repeat([]byte("GATTACA"), 20_000)
	expected := Compute(data)
	for _, split := range []int{0, 1, 7, 8, 65_536, len(data) - 1, len(data)} {
		if actual := Compute(data[:split]).Combine(Compute(data[split:]), uint64(len(data)-split)); actual != expected {
			t.Errorf("split=%d: checksum = %v, expected %v", split, actual, expected)
		}
	}
}
