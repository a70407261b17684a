package protocol

import "math"

// TimeSpan is the closed interval from First to Last, in Unix nanoseconds.
type TimeSpan struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

var (
	// EveryTime overlaps every span, and NoTime only EveryTime.
	EveryTime = TimeSpan{math.MinInt64, math.MaxInt64}
	NoTime    = TimeSpan{math.MaxInt64, math.MinInt64}
)

// IsZero reports whether s is the zero value, which restricts no Query.
func (s TimeSpan) IsZero() bool { return s == TimeSpan{} }

// Overlaps reports whether s and other have a time in common.
func (s TimeSpan) Overlaps(other TimeSpan) bool {
	return s.First <= other.Last && other.First <= s.Last
}

// Extend returns the shortest span that contains s and other.
func (s TimeSpan) Extend(other TimeSpan) TimeSpan {
	return TimeSpan{min(s.First, other.First), max(s.Last, other.Last)}
}
