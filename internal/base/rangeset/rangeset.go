// Package rangeset implements sets of half-open byte ranges.
package rangeset

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// Range is the half-open interval [Start, End). It is empty if End <= Start.
type Range struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// IsEmpty reports whether r contains no offset.
func (r Range) IsEmpty() bool { return r.End <= r.Start }

// Length returns the number of offsets in r.
func (r Range) Length() uint64 { return max(r.End, r.Start) - r.Start }

// Intersect returns the offsets that are in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{Start: max(r.Start, other.Start), End: min(r.End, other.End)}
}

// Overlaps reports whether the ranges share an offset.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Contains reports whether every offset of other is in r.
func (r Range) Contains(other Range) bool { return r.Start <= other.Start && other.End <= r.End }

func (r Range) String() string { return fmt.Sprintf("[%d, %d)", r.Start, r.End) }

// Set is an immutable set of offsets: no method modifies its receiver. The zero
// value is empty.
//
// Invariant: ranges are sorted, non-empty and neither overlap nor touch.
type Set []Range

// Add returns the union of s and r.
func (s Set) Add(r Range) Set {
	if r.IsEmpty() {
		return s
	}
	first := sort.Search(len(s), func(index int) bool { return s[index].End >= r.Start })
	last := sort.Search(len(s), func(index int) bool { return s[index].Start > r.End })
	if first < last {
		r = Range{Start: min(r.Start, s[first].Start), End: max(r.End, s[last-1].End)}
	}
	return slices.Concat(s[:first], Set{r}, s[last:])
}

// Union returns the offsets that are in s or in other.
func (s Set) Union(other Set) Set {
	if len(other) == 0 {
		return s
	}
	return Collect(slices.Concat(s, other))
}

// Collect returns the union of ranges, which it may reorder.
func Collect(ranges []Range) Set {
	ranges = slices.DeleteFunc(ranges, Range.IsEmpty)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	return Set(ranges).Bridge(0)
}

// Bridge returns s together with its inner gaps of at most maxGapLength.
func (s Set) Bridge(maxGapLength uint64) Set {
	var result Set
	for _, r := range s {
		last := len(result) - 1
		if last >= 0 && (Range{Start: result[last].End, End: r.Start}).Length() <= maxGapLength {
			result[last].End = max(result[last].End, r.End)
		} else {
			result = append(result, r)
		}
	}
	return result
}

// Subtract returns the offsets of s that are not in other.
func (s Set) Subtract(other Set) Set {
	if len(other) == 0 {
		return s
	}
	var result Set
	for _, r := range s {
		result = append(result, other.Gaps(r)...)
	}
	return result
}

// Intersect returns the offsets that are in both s and other.
func (s Set) Intersect(other Set) Set { return s.Subtract(s.Subtract(other)) }

// Gaps returns the offsets of bounds that are not in s.
func (s Set) Gaps(bounds Range) Set {
	var gaps Set
	for _, r := range s[s.searchEndAfter(bounds.Start):] {
		if r.Start >= bounds.End {
			break
		}
		if r.Start > bounds.Start {
			gaps = append(gaps, Range{Start: bounds.Start, End: r.Start})
		}
		bounds.Start = r.End
	}
	if !bounds.IsEmpty() {
		gaps = append(gaps, bounds)
	}
	return gaps
}

// Contains reports whether every offset of r is in s.
func (s Set) Contains(r Range) bool { return s.ContiguousEnd(r.Start) >= r.End }

// ContiguousEnd returns the lowest offset at or after start that is not in s.
func (s Set) ContiguousEnd(start uint64) uint64 {
	if index := s.searchEndAfter(start); index < len(s) && s[index].Start <= start {
		return s[index].End
	}
	return start
}

// Length returns the number of offsets in s.
func (s Set) Length() uint64 {
	var length uint64
	for _, r := range s {
		length += r.Length()
	}
	return length
}

func (s Set) searchEndAfter(offset uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > offset })
}
