package httpapi

import (
	"net/http"
	"strings"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// methodNotAllowed is an error code that only this interface has.
const methodNotAllowed protocol.Code = "method_not_allowed"

var statusByCode = map[protocol.Code]int{
	protocol.InvalidArgument:     http.StatusBadRequest,
	protocol.ChecksumMismatch:    http.StatusBadRequest,
	protocol.Unauthenticated:     http.StatusUnauthorized,
	protocol.PermissionDenied:    http.StatusForbidden,
	protocol.NotFound:            http.StatusNotFound,
	methodNotAllowed:             http.StatusMethodNotAllowed,
	protocol.Unwritten:           http.StatusConflict,
	protocol.Written:             http.StatusConflict,
	frontend.LengthRequired:      http.StatusLengthRequired,
	frontend.PreconditionFailed:  http.StatusPreconditionFailed,
	protocol.TooLarge:            http.StatusRequestEntityTooLarge,
	frontend.RangeNotSatisfiable: http.StatusRequestedRangeNotSatisfiable,
	protocol.Overloaded:          http.StatusTooManyRequests,
	protocol.DataLost:            http.StatusInternalServerError,
	protocol.WrongEpoch:          http.StatusServiceUnavailable,
	protocol.Unavailable:         http.StatusServiceUnavailable,
	protocol.QuotaExceeded:       http.StatusInsufficientStorage,
	protocol.NoSpace:             http.StatusInsufficientStorage,
}

// contentHeaders describe a body that an error replaces.
var contentHeaders = []string{"Accept-Ranges", "Etag", "Last-Modified", "Location", "Repr-Digest", checksumHeader}

// sendError replaces an uncommitted response with err.
func sendError(shared *frontend.Exchange, err error) {
	x := exchange{Exchange: shared}
	failure := protocol.AsError(err)
	status, isKnown := statusByCode[failure.Code]
	if !isKnown {
		status = http.StatusInternalServerError
	}
	for _, name := range contentHeaders {
		x.Header.Del(name)
	}
	if status != http.StatusRequestedRangeNotSatisfiable {
		x.Header.Del("Content-Range")
	}
	switch status {
	case http.StatusUnauthorized:
		x.Header["Www-Authenticate"] = []string{`Basic realm="chainstore", charset="UTF-8"`, `Bearer realm="chainstore"`}
		if x.Request.Header.Get("X-Requested-With") == "fetch" {
			// A Basic challenge would hold the status page's refresh in a password dialog.
			x.Header["Www-Authenticate"] = x.Header["Www-Authenticate"][1:]
		}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		x.Header.Set("Retry-After", "1")
	}
	x.Header.Set("Cache-Control", "no-store")
	x.Header.Add("Vary", "Accept")
	x.Status = status
	// A write error means that the caller has disconnected, so it cannot be reported.
	_ = x.sendErrorBody(failure)
}

// isNavigation reports whether a browser will show the response. Some HTTP libraries
// accept text/html by default, but only browsers name XHTML too.
func (x *exchange) isNavigation() bool {
	accept := x.Request.Header.Get("Accept")
	return strings.HasPrefix(accept, "text/html") && strings.Contains(accept, "application/xhtml+xml")
}

// sendErrorBody sends a page to a browser that navigates, and JSON to everything else.
func (x *exchange) sendErrorBody(failure *protocol.Error) error {
	if x.isNavigation() {
		if page, err := statuspage.RenderError(failure, x.Request.URL.EscapedPath()); err == nil {
			x.Header.Set("Content-Security-Policy", pagePolicy)
			return x.SendBody(htmlContentType, page)
		}
	}
	return x.sendJSON(x.Status, protocol.Error{Code: failure.Code, Message: failure.Message, HasUnidentifiedLoss: failure.HasUnidentifiedLoss || x.HasUnidentifiedLoss()})
}
