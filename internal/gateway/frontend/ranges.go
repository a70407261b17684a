package frontend

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxRangeCount bounds the reads that one Range header causes.
	maxRangeCount = 64
	// omitted marks the side of a RangeSpec that the header leaves out.
	omitted = -1
	// UnknownSize is the size of a file whose end was not looked up.
	UnknownSize = -1
)

// RangeSpec is one element of a Range header (RFC 9110, 14.1.2): first-last,
// first-, or -last, in which last is the length of a suffix.
type RangeSpec struct{ First, Last int64 }

// ByteRange is a resolved range of a representation.
type ByteRange struct{ Offset, Length int64 }

// ParseRanges parses a Range header. It returns nothing for an empty header and
// for a unit other than bytes, which a server must ignore.
func ParseRanges(header string) ([]RangeSpec, error) {
	unit, list, hasList := strings.Cut(header, "=")
	if header == "" || hasList && !strings.EqualFold(strings.TrimSpace(unit), "bytes") {
		return nil, nil
	}
	var specs []RangeSpec
	for element := range strings.SplitSeq(list, ",") {
		element = strings.Trim(element, " \t")
		if element == "" {
			continue
		}
		spec, isValid := parseRangeSpec(element)
		if !isValid {
			return nil, protocol.Errorf(protocol.InvalidArgument, "range %.100q is not N-M with N <= M, N- or -N", element)
		}
		specs = append(specs, spec)
	}
	if len(specs) == 0 || len(specs) > maxRangeCount {
		return nil, protocol.Errorf(protocol.InvalidArgument, `Range header %.100q is not "bytes=" and 1 to %d ranges`, header, maxRangeCount)
	}
	return specs, nil
}

func parseRangeSpec(text string) (spec RangeSpec, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	if !hasDash || text == "-" || strings.Trim(firstText+lastText, "0123456789") != "" {
		return RangeSpec{}, false
	}
	spec = RangeSpec{parsePosition(firstText), parsePosition(lastText)}
	return spec, spec.Last == omitted || spec.First <= spec.Last
}

// parsePosition converts decimal digits. A number too large for an int64 is legal
// and becomes math.MaxInt64, which is past every end.
func parsePosition(digits string) int64 {
	if digits == "" {
		return omitted
	}
	position, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return position
}

// IsClosed reports whether s has both positions.
func (s RangeSpec) IsClosed() bool { return s.First != omitted && s.Last != omitted }

// Clamp returns the part of s within size bytes. Its length is zero if there is none.
func (s RangeSpec) Clamp(size int64) ByteRange {
	start := min(s.First, size)
	end := size
	switch {
	case s.First == omitted:
		start = max(size-s.Last, 0)
	case s.Last != omitted && s.Last < size:
		end = s.Last + 1
	}
	return ByteRange{start, end - start}
}

// formatContentRange returns the Content-Range of r in a representation of size bytes.
func (r ByteRange) formatContentRange(size int64) string {
	total := "*"
	if size != UnknownSize {
		total = strconv.FormatInt(size, 10)
	}
	return fmt.Sprintf("bytes %d-%d/%s", r.Offset, r.Offset+r.Length-1, total)
}

// RangeNotSatisfiable is the error code of a Range that selects no byte.
const RangeNotSatisfiable protocol.Code = "range_not_satisfiable"
