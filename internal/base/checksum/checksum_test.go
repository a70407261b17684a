package checksum

import (
	"hash/crc64"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestComputeReturnsStandardCheckValue(t *testing.T) {
	if actual, expected := Compute([]byte("123456789")).String(), "crc64nvme:ae8b14860a799888"; actual != expected {
		t.Errorf("checksum = %s, expected %s", actual, expected)
	}
}

// The lengths and alignments cover the scalar and the vectorized implementations.
func TestExtendMatchesReferenceAtEverySplit(t *testing.T) {
	const reversedPolynomial = 0x9a6c9329ac4bc9b5
	data := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	expected := Sum(crc64.Checksum(data, crc64.MakeTable(reversedPolynomial)))
	for split := range len(data) + 1 {
		if actual := Compute(data[:split]).Extend(data[split:]); actual != expected {
			t.Fatalf("split=%d: checksum = %v, expected %v", split, actual, expected)
		}
	}
}

func TestUnmarshalText(t *testing.T) {
	for text, isValid := range map[string]bool{
		"crc64nvme:00000000000000ab":  true,
		"CRC64NVME:00000000000000AB":  true,
		"":                            false,
		"00000000000000ab":            false,
		"crc64nvme:ab":                false,
		"crc64nvme:000000000000000ab": false,
		"crc64nvme:+0000000000000ab":  false,
		"crc64nvme:0x000000000000ab":  false,
		"crc32:00000000000000ab":      false,
	} {
		var actual Sum
		if err := actual.UnmarshalText([]byte(text)); (err == nil) != isValid || isValid && actual != 0xab {
			t.Errorf("UnmarshalText(%q) = %v, %v; expected is_valid=%t", text, actual, err, isValid)
		}
	}
}

func FuzzUnmarshalText(f *testing.F) {
	f.Add("crc64nvme:ae8b14860a799888")
	f.Fuzz(func(t *testing.T, text string) {
		var sum Sum
		if sum.UnmarshalText([]byte(text)) != nil {
			return
		}
		if actual, _ := sum.MarshalText(); !strings.EqualFold(string(actual), text) {
			t.Errorf("MarshalText = %q, expected %q", actual, text)
		}
	})
}
