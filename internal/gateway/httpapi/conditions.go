package httpapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// validators identify an existing representation. Both are strong, because an
// object never changes. A file can grow and has neither.
type validators struct {
	etag string
	// modified is a whole second.
	modified time.Time
}

// checkPreconditions evaluates the conditional headers in the order of RFC 9110,
// 13.2.2. current is nil if the target does not exist. isNotModified is true if
// the answer is 304.
func checkPreconditions(request *http.Request, current *validators) (isNotModified bool, err error) {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	hasTime := current != nil && !current.modified.IsZero()

	list := joinHeader(request, "If-Match")
	if hasHeader(request, "If-Match") {
		if !current.matchList(list, false) {
			return false, protocol.Errorf(preconditionFailed, "If-Match %.100q does not match", list)
		}
	} else if since, isValid := parseTimeHeader(request, "If-Unmodified-Since"); isValid && hasTime && current.modified.After(since) {
		return false, protocol.Errorf(preconditionFailed, "the object was created at %s, after If-Unmodified-Since", current.modified.Format(time.RFC3339))
	}

	if list := joinHeader(request, "If-None-Match"); list != "" {
		isMatch := current.matchList(list, true)
		if isMatch && !isRead {
			return false, protocol.Errorf(preconditionFailed, "If-None-Match %.100q matches", list)
		}
		return isMatch, nil
	}
	since, isValid := parseTimeHeader(request, "If-Modified-Since")
	return isRead && isValid && hasTime && !current.modified.After(since), nil
}

// hasWritePreconditions reports whether checkPreconditions can refuse a PUT request.
func hasWritePreconditions(request *http.Request) bool {
	return hasHeader(request, "If-Match") || hasHeader(request, "If-None-Match") || hasHeader(request, "If-Unmodified-Since")
}

// selectRanges returns the ranges that request asks for, or nothing for the whole
// representation: Range applies only to GET, and only if If-Range matches.
func selectRanges(request *http.Request, current validators) ([]rangeSpec, error) {
	if request.Method != http.MethodGet {
		return nil, nil
	}
	if query := request.URL.Query(); query.Has("offset") || query.Has("length") {
		// Ignoring them would return all bytes to a caller that expects a part.
		return nil, protocol.Errorf(protocol.InvalidArgument, `a read takes no query parameter offset or length; send the header "Range: bytes=FIRST-LAST"`)
	}
	if condition := request.Header.Get("If-Range"); condition != "" && condition != current.etag {
		modified, isValid := parseTimeHeader(request, "If-Range")
		if !isValid || !modified.Equal(current.modified) {
			return nil, nil
		}
	}
	return parseRanges(joinHeader(request, "Range"))
}

// matchList reports whether a list of entity tags matches v, which may be nil.
func (v *validators) matchList(list string, isWeakAllowed bool) bool {
	if v == nil {
		return false
	}
	if strings.Trim(list, "*, ") == "" {
		return strings.Contains(list, "*")
	}
	for tag := range strings.SplitSeq(list, ",") {
		tag = strings.TrimSpace(tag)
		if isWeakAllowed {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag != "" && tag == v.etag {
			return true
		}
	}
	return false
}

func hasHeader(request *http.Request, name string) bool { return len(request.Header.Values(name)) > 0 }

func joinHeader(request *http.Request, name string) string {
	return strings.Join(request.Header.Values(name), ",")
}

func parseTimeHeader(request *http.Request, name string) (value time.Time, isValid bool) {
	text := request.Header.Get(name)
	if text == "" {
		return time.Time{}, false
	}
	value, err := http.ParseTime(text)
	return value, err == nil
}
