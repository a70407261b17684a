package httpapi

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
	// omitted marks the side of a rangeSpec that the header leaves out.
	omitted = -1
	// unknownSize is the size of a file whose end was not looked up.
	unknownSize = -1
)

// rangeSpec is one element of a Range header (RFC 9110, 14.1.2): first-last,
// first-, or -last, in which last is the length of a suffix.
type rangeSpec struct{ first, last int64 }

// byteRange is a resolved range of a representation.
type byteRange struct{ offset, length int64 }

// parseRanges parses a Range header. It returns nothing for an empty header and
// for a unit other than bytes, which a server must ignore.
func parseRanges(header string) ([]rangeSpec, error) {
	unit, list, hasList := strings.Cut(header, "=")
	if header == "" || hasList && !strings.EqualFold(strings.TrimSpace(unit), "bytes") {
		return nil, nil
	}
	var specs []rangeSpec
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

func parseRangeSpec(text string) (spec rangeSpec, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	if !hasDash || text == "-" || strings.Trim(firstText+lastText, "0123456789") != "" {
		return rangeSpec{}, false
	}
	spec = rangeSpec{parsePosition(firstText), parsePosition(lastText)}
	return spec, spec.last == omitted || spec.first <= spec.last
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

func (s rangeSpec) isClosed() bool { return s.first != omitted && s.last != omitted }

// clamp returns the part of s within size bytes. Its length is zero if there is none.
func (s rangeSpec) clamp(size int64) byteRange {
	start := min(s.first, size)
	end := size
	switch {
	case s.first == omitted:
		start = max(size-s.last, 0)
	case s.last != omitted && s.last < size:
		end = s.last + 1
	}
	return byteRange{start, end - start}
}

// formatContentRange returns the Content-Range of r in a representation of size bytes.
func (r byteRange) formatContentRange(size int64) string {
	total := "*"
	if size != unknownSize {
		total = strconv.FormatInt(size, 10)
	}
	return fmt.Sprintf("bytes %d-%d/%s", r.offset, r.offset+r.length-1, total)
}
