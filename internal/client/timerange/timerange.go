// Package timerange selects objects and blobs by the time at which they were stored.
package timerange

import (
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Range is the half-open interval [Since, Until). A zero time is no bound.
type Range struct{ Since, Until time.Time }

// IsUnbounded reports whether r contains every time.
func (r Range) IsUnbounded() bool { return r.Since.IsZero() && r.Until.IsZero() }

// Contains reports whether instant is in r.
func (r Range) Contains(instant time.Time) bool {
	return !instant.Before(r.Since) && (r.Until.IsZero() || instant.Before(r.Until))
}

// Span returns a span that contains r, or zero if r is unbounded.
func (r Range) Span() protocol.TimeSpan {
	if r.IsUnbounded() {
		return protocol.TimeSpan{}
	}
	// Sub saturates where UnixNano is undefined.
	span := protocol.TimeSpan{First: int64(r.Since.Sub(time.Unix(0, 0))), Last: math.MaxInt64}
	if !r.Until.IsZero() {
		span.Last = int64(r.Until.Sub(time.Unix(0, 0)))
	}
	return span
}

// Validate fails with InvalidArgument if the bounds are reversed.
func (r Range) Validate() error {
	if !r.Until.IsZero() && r.Until.Before(r.Since) {
		return protocol.Errorf(protocol.InvalidArgument, "until=%s is before since=%s", r.Until.Format(time.RFC3339Nano), r.Since.Format(time.RFC3339Nano))
	}
	return nil
}

// Parse returns the range between two bounds, of which a nil one is absent. A bound is a time
// in RFC 3339, the start of a date in UTC, or a duration before now. It fails with InvalidArgument.
func Parse(since, until *string, now time.Time) (r Range, err error) {
	if r.Since, err = parseBound("since", since, now); err != nil {
		return Range{}, err
	}
	if r.Until, err = parseBound("until", until, now); err != nil {
		return Range{}, err
	}
	if since != nil && until != nil && *since == *until && *since == r.Since.Format(time.DateOnly) {
		return Range{}, protocol.Errorf(protocol.InvalidArgument, "since and until are both the start of %s, which selects nothing; for that day, until is %s",
			*since, r.Since.AddDate(0, 0, 1).Format(time.DateOnly))
	}
	return r, r.Validate()
}

func parseBound(name string, text *string, now time.Time) (time.Time, error) {
	if text == nil {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		// The zero time would mean no bound.
		if bound, err := time.Parse(layout, *text); err == nil && !bound.IsZero() {
			return bound, nil
		}
	}
	if age, err := time.ParseDuration(*text); err == nil && age >= 0 {
		return now.Add(-age), nil
	}
	return time.Time{}, protocol.Errorf(protocol.InvalidArgument,
		"%s is %.100q, expected a time such as 2027-01-08T15:04:05Z, a date in UTC such as 2027-01-08, or an age such as 90m", name, *text)
}
