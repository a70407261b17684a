package rangeset

import (
	"math"
	"math/bits"
	"slices"
	"testing"
)

// The model of a set of offsets below 64 is a bit mask.

func maskRange(r Range) (mask uint64) {
	for offset := r.Start; offset < r.End; offset++ {
		mask |= 1 << offset
	}
	return mask
}

// buildSet returns the only Set that has the offsets of mask and keeps the invariant.
func buildSet(mask uint64) (s Set) {
	for mask != 0 {
		start := uint64(bits.TrailingZeros64(mask))
		r := Range{Start: start, End: start + uint64(bits.TrailingZeros64(^(mask >> start)))}
		s, mask = append(s, r), mask&^maskRange(r)
	}
	return s
}

func checkAgainstModel(t *testing.T, mask, otherMask uint64, r Range) {
	s, other, rangeMask := buildSet(mask), buildSet(otherMask), maskRange(r)
	for _, result := range []struct {
		operation string
		actual    Set
		expected  uint64
	}{
		{"Add", s.Add(r), mask | rangeMask},
		{"Union", s.Union(other), mask | otherMask},
		{"Subtract", s.Subtract(other), mask &^ otherMask},
		{"Gaps", s.Gaps(r), rangeMask &^ mask},
		{"receiver afterwards", s, mask},
		{"argument afterwards", other, otherMask},
	} {
		if expected := buildSet(result.expected); !slices.Equal(result.actual, expected) {
			t.Fatalf("set=%v other=%v range=%v: %s = %v, expected %v", s, other, r, result.operation, result.actual, expected)
		}
	}
	if actual, expected := s.Contains(r), rangeMask&^mask == 0; actual != expected {
		t.Fatalf("%v.Contains(%v) = %t, expected %t", s, r, actual, expected)
	}
	if actual, expected := s.ContiguousEnd(r.Start), r.Start+uint64(bits.TrailingZeros64(^(mask>>r.Start))); actual != expected {
		t.Fatalf("%v.ContiguousEnd(%d) = %d, expected %d", s, r.Start, actual, expected)
	}
	if actual, expected := s.Length(), uint64(bits.OnesCount64(mask)); actual != expected {
		t.Fatalf("%v.Length() = %d, expected %d", s, actual, expected)
	}
	for _, member := range s {
		if actual, expected := member.Overlaps(r), maskRange(member)&rangeMask != 0; actual != expected {
			t.Fatalf("%v.Overlaps(%v) = %t, expected %t", member, r, actual, expected)
		}
	}
}

func TestEverySmallSetMatchesModel(t *testing.T) {
	const offsetCount = 6
	for masks := range uint64(1 << (2 * offsetCount)) {
		for start := range uint64(offsetCount + 1) {
			for end := range uint64(offsetCount + 2) {
				checkAgainstModel(t, masks>>offsetCount, masks%(1<<offsetCount), Range{Start: start, End: end})
			}
		}
	}
}

func FuzzSetMatchesModel(f *testing.F) {
	f.Add(uint64(0xf0f0f0f0f0f0f0f0), uint64(0x123456789abcdef), uint8(3), uint8(64))
	f.Fuzz(func(t *testing.T, mask, otherMask uint64, start, end uint8) {
		checkAgainstModel(t, mask, otherMask, Range{Start: uint64(start % 65), End: uint64(end % 65)})
	})
}

func TestSetHandlesLargestOffset(t *testing.T) {
	everything := Range{End: math.MaxUint64}
	actual := Set{}.Add(Range{Start: 5, End: math.MaxUint64}).Gaps(everything)
	if expected := (Set{{End: 5}}); !slices.Equal(actual, expected) {
		t.Errorf("Gaps = %v, expected %v", actual, expected)
	}
}
