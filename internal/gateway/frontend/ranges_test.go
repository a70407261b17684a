package frontend

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRangesAreClampedToSize(t *testing.T) {
	const size = 100
	for header, expected := range map[string][]ByteRange{
		"":                                nil,
		"items=0-1":                       nil,
		"bytes=0-0":                       {{0, 1}},
		"BYTES=99-99":                     {{99, 1}},
		"bytes=90-100":                    {{90, 10}},
		"bytes=90-":                       {{90, 10}},
		"bytes=-10":                       {{90, 10}},
		"bytes=-101":                      {{0, 100}},
		"bytes=-0":                        {{100, 0}},
		"bytes=100-":                      {{100, 0}},
		"bytes=100-200":                   {{100, 0}},
		"bytes=007-008":                   {{7, 2}},
		"bytes=1-99999999999999999999999": {{1, 99}},
		"bytes=-99999999999999999999999":  {{0, 100}},
		"bytes=99999999999999999999999-":  {{100, 0}},
		"bytes=5-6, ,\t-1,":               {{5, 2}, {99, 1}},
	} {
		specs, err := ParseRanges(header)
		var actual []ByteRange
		for _, spec := range specs {
			actual = append(actual, spec.Clamp(size))
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("Range %q = %v, %v; expected %v", header, actual, err, expected)
		}
	}
}

func TestMalformedRangesAreInvalid(t *testing.T) {
	for _, header := range []string{
		"0-5", "bytes", "bytes=", "bytes=-", "bytes=5", "bytes=5-4", "bytes=--5", "bytes=-1-5", "bytes=1-2-3", "bytes=+1-5",
		"bytes=a-b", "bytes=1 - 5", "bytes=0-1,bytes=2-3", "bytes=" + strings.Repeat("0-1,", maxRangeCount+1),
	} {
		if specs, err := ParseRanges(header); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("Range %q = %v, %v; expected %v", header, specs, err, protocol.InvalidArgument)
		}
	}
}

func FuzzParseRanges(f *testing.F) {
	f.Add("bytes=0-5,7-,-3", int64(8))
	f.Add("bytes=9223372036854775807-9223372036854775808", int64(math.MaxInt64))
	f.Fuzz(func(t *testing.T, header string, size int64) {
		size &= math.MaxInt64
		specs, _ := ParseRanges(header)
		for _, spec := range specs {
			if part := spec.Clamp(size); part.Offset < 0 || part.Length < 0 || part.Length > size-part.Offset {
				t.Errorf("Range %q resolves to %+v, outside size=%d", header, part, size)
			}
		}
	})
}

const (
	earlierTime = "Thu, 07 Jan 2027 11:59:59 GMT"
	objectTime  = "Thu, 07 Jan 2027 12:00:00 GMT"
	laterTime   = "Thu, 07 Jan 2027 12:00:01 GMT"
)

var objectValidators = Validators{`"a"`, time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)}

func TestPreconditions(t *testing.T) {
	const proceed, notModified, failed = "proceed", "304", "412"
	for _, testCase := range []struct {
		method   string
		header   http.Header
		current  *Validators
		expected string
	}{
		{"GET", http.Header{"If-Match": {`"b"`, `"a"`}}, &objectValidators, proceed},
		{"GET", http.Header{"If-Match": {`W/"a"`}}, &objectValidators, failed},
		{"GET", http.Header{"If-Match": {`*`}, "If-Unmodified-Since": {earlierTime}}, &objectValidators, proceed},
		{"GET", http.Header{"If-Unmodified-Since": {earlierTime}}, &objectValidators, failed},
		{"GET", http.Header{"If-Unmodified-Since": {objectTime}}, &objectValidators, proceed},
		{"GET", http.Header{"If-None-Match": {`"b", W/"a"`}}, &objectValidators, notModified},
		{"GET", http.Header{"If-None-Match": {`"b"`}, "If-Modified-Since": {laterTime}}, &objectValidators, proceed},
		{"HEAD", http.Header{"If-Modified-Since": {objectTime}}, &objectValidators, notModified},
		{"GET", http.Header{"If-Modified-Since": {earlierTime}}, &objectValidators, proceed},
		{"GET", http.Header{"If-Modified-Since": {"yesterday"}}, &objectValidators, proceed},
		{"PUT", http.Header{"If-None-Match": {"*"}}, &objectValidators, failed},
		{"PUT", http.Header{"If-None-Match": {"*"}}, nil, proceed},
		{"PUT", http.Header{"If-Match": {"*"}}, nil, failed},
	} {
		isNotModified, err := CheckPreconditions(&http.Request{Method: testCase.method, Header: testCase.header}, testCase.current)
		actual := proceed
		if errors.Is(err, PreconditionFailed) {
			actual = failed
		} else if isNotModified {
			actual = notModified
		}
		if actual != testCase.expected {
			t.Errorf("%s %v = %s, expected %s", testCase.method, testCase.header, actual, testCase.expected)
		}
	}
}

func TestIfRangeNeedsExactValidator(t *testing.T) {
	for condition, expected := range map[string]int{"": 1, `"a"`: 1, objectTime: 1, `"b"`: 0, `W/"a"`: 0, laterTime: 0} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header = http.Header{"Range": {"bytes=0-1"}, "If-Range": {condition}}
		if specs, err := SelectRanges(request, objectValidators); err != nil || len(specs) != expected {
			t.Errorf("If-Range %q selects %v, %v; expected %d ranges", condition, specs, err, expected)
		}
	}
}
