package frontend

import (
	"net/http"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Validators identify an existing representation. Both are strong, because an
// object never changes. A file can grow and has neither.
type Validators struct {
	EntityTag string
	// Modified is a whole second.
	Modified time.Time
}

// CheckPreconditions evaluates the conditional headers in the order of RFC 9110,
// 13.2.2. current is nil if the target does not exist. isNotModified is true if
// the answer is 304.
func CheckPreconditions(request *http.Request, current *Validators) (isNotModified bool, err error) {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	hasTime := current != nil && !current.Modified.IsZero()

	list := JoinHeader(request, "If-Match")
	if HasHeader(request, "If-Match") {
		if !current.matchList(list, false) {
			return false, protocol.Errorf(PreconditionFailed, "If-Match %.100q does not match", list)
		}
	} else if since, isValid := parseTimeHeader(request, "If-Unmodified-Since"); isValid && hasTime && current.Modified.After(since) {
		return false, protocol.Errorf(PreconditionFailed, "the object was created at %s, after If-Unmodified-Since", current.Modified.Format(time.RFC3339))
	}

	if list := JoinHeader(request, "If-None-Match"); list != "" {
		isMatch := current.matchList(list, true)
		if isMatch && !isRead {
			return false, protocol.Errorf(PreconditionFailed, "If-None-Match %.100q matches", list)
		}
		return isMatch, nil
	}
	since, isValid := parseTimeHeader(request, "If-Modified-Since")
	return isRead && isValid && hasTime && !current.Modified.After(since), nil
}

// hasWritePreconditions reports whether CheckPreconditions can refuse a PUT request.
func hasWritePreconditions(request *http.Request) bool {
	return HasHeader(request, "If-Match") || HasHeader(request, "If-None-Match") || HasHeader(request, "If-Unmodified-Since")
}

// SelectRanges returns the ranges that request asks for, or nothing for the whole
// representation: Range applies only if If-Range matches.
func SelectRanges(request *http.Request, current Validators) ([]RangeSpec, error) {
	if condition := request.Header.Get("If-Range"); condition != "" && condition != current.EntityTag {
		modified, isValid := parseTimeHeader(request, "If-Range")
		if !isValid || !modified.Equal(current.Modified) {
			return nil, nil
		}
	}
	return ParseRanges(JoinHeader(request, "Range"))
}

// matchList reports whether a list of entity tags matches v, which may be nil.
func (v *Validators) matchList(list string, isWeakAllowed bool) bool {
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
		if tag != "" && tag == v.EntityTag {
			return true
		}
	}
	return false
}

// HasHeader reports whether request has a header called name, which may be empty.
func HasHeader(request *http.Request, name string) bool { return len(request.Header.Values(name)) > 0 }

// JoinHeader returns all values of the header called name as one list.
func JoinHeader(request *http.Request, name string) string {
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

// PreconditionFailed is the error code of a conditional header that does not hold.
const PreconditionFailed protocol.Code = "precondition_failed"
