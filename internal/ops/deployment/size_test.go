package deployment

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
)

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]uint64{
		"0": 0, "010": 10, "4096B": 4096, " 50 tb\r": 50e12, "8M": 8e6, "8Mi": 8 << 20, "1.5KiB": 1536, ".5GB": 5e8, "1.1KiB": 1126, "18446744073709551615": math.MaxUint64,
	} {
		if actual, err := ParseSize(text); err != nil || actual != expected {
			t.Errorf("ParseSize(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "MB", "-1", "0.5", "4.096", "1.5B", "1,5GB", "1.2.3MB", "1e3", "0x10", "200Mbit", "16EiB", "1ZB"} {
		if actual, err := ParseSize(text); err == nil {
			t.Errorf("ParseSize(%q) = %d, expected an error", text, actual)
		}
	}
}

func TestParseSizeIsExactForDecimalFractions(t *testing.T) {
	for seed := range uint64(2000) {
		kilobytes := rand.New(rand.NewPCG(seed, 0)).Uint64N(100_000)
		text := fmt.Sprintf("%d.%03dMB", kilobytes/1000, kilobytes%1000)
		if actual, err := ParseSize(text); err != nil || actual != kilobytes*1000 {
			t.Fatalf("seed=%d: ParseSize(%q) = %d, %v; expected %d", seed, text, actual, err, kilobytes*1000)
		}
	}
}

// FuzzParseSize compares each accepted size with the result of floating-point arithmetic.
func FuzzParseSize(f *testing.F) {
	for _, text := range []string{"4096", "08 GiB", "2.01MB", "1.k"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := ParseSize(text)
		if err != nil || actual > 1<<50 {
			return
		}
		if expected, err := humanize.ParseBytes(strings.TrimSpace(text)); err != nil || max(actual, expected)-min(actual, expected) > 1 {
			t.Fatalf("ParseSize(%q) = %d, expected within 1 of %d, %v", text, actual, expected, err)
		}
	})
}
